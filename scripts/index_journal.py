#!/usr/bin/python3
"""Writes journal/README.md from the title and the status of each journal entry."""

import re
import sys
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parent.parent / "journal"
SUPERSESSION = re.compile(r"Superseded( in part)? by \[[^]]*\]\(([^)#]+)")
INTRODUCTION = """\
# Journal

The journal has one entry for each design decision and each bug, with the attempts that failed.
An entry describes the code of its time; the [manual](../README.md#manual) describes the present.
[`experiments/`](experiments) holds the rejected designs, outside the build.

`scripts/index_journal.py` generates this page. An entry starts with `# Title`. The next paragraph
starts with `Open.` if the bug is not fixed, and with `Superseded by [title](path)` or
`Superseded in part by [title](path)` if its mechanism was replaced.
"""


def read_title_and_status(path: Path) -> tuple[str, str]:
    """Returns the title of the entry `path`, and the text that follows it."""
    first_line, _, text = path.read_text(encoding="utf-8").partition("\n")
    if not first_line.startswith("# "):
        sys.exit(f"{path}: the first line must be '# Title'")
    return first_line.removeprefix("# "), text.lstrip()


def format_link(path: Path) -> str:
    return f"[{read_title_and_status(path)[0]}]({path.relative_to(JOURNAL_DIRECTORY)})"


def is_open(path: Path) -> bool:
    return read_title_and_status(path)[1].startswith("Open.")


def format_entry(path: Path) -> str:
    line = f"- {format_link(path)}"
    if is_open(path):
        return f"{line}: **open**"
    if supersession := SUPERSESSION.match(read_title_and_status(path)[1]):
        successor = (path.parent / supersession[2]).resolve()
        return f"{line}: *superseded{supersession[1] or ''}* by {format_link(successor)}"
    return line


def format_section(heading: str, paths: list[Path]) -> str:
    return f"\n## {heading}\n\n" + "".join(f"{format_entry(path)}\n" for path in sorted(paths))


def main() -> None:
    open_bugs = [path for path in JOURNAL_DIRECTORY.glob("bugs/*/*.md") if is_open(path)]
    text = INTRODUCTION + format_section("Open bugs", open_bugs)
    text += format_section("Decisions", list(JOURNAL_DIRECTORY.glob("decisions/*.md")))
    for directory in sorted(JOURNAL_DIRECTORY.glob("bugs/*/")):
        text += format_section(f"Bugs: {directory.name}", list(directory.glob("*.md")))
    (JOURNAL_DIRECTORY / "README.md").write_text(text, encoding="utf-8")


if __name__ == "__main__":
    main()
