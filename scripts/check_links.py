#!/usr/bin/python3
"""Checks the relative links and anchors of the repository's Markdown files.

Prints each broken link as FILE:LINE, and exits with 1 if there is one.
"""

import collections
import functools
import re
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent
FILE_PATTERNS = ("*.md", "docs/**/*.md", "journal/**/*.md", "tests/README.md")
LINK_TARGET = re.compile(r"\]\(([^)\s]+)\)")


def read_prose_lines(path: Path) -> Iterator[tuple[int, str]]:
    """Yields the number and text of each line outside the fenced code blocks."""
    is_in_code_block = False
    for line_number, line in enumerate(path.read_text(encoding="utf-8").splitlines(), start=1):
        if line.lstrip().startswith("```"):
            is_in_code_block = not is_in_code_block
        elif not is_in_code_block:
            yield line_number, line


@functools.cache
def read_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `path`."""
    anchors = set()
    occurrence_counts: collections.Counter[str] = collections.Counter()
    for _, line in read_prose_lines(path):
        if heading := re.fullmatch(r"#+ +(.*)", line):
            text = LINK_TARGET.sub("", heading[1]).strip().lower()
            anchor = re.sub(r"[^\w -]", "", text).replace(" ", "-")
            count = occurrence_counts[anchor]
            anchors.add(f"{anchor}-{count}" if count else anchor)
            occurrence_counts[anchor] += 1
    return anchors


def find_broken_links(path: Path) -> Iterator[str]:
    for line_number, line in read_prose_lines(path):
        for target in LINK_TARGET.findall(re.sub(r"`[^`]*`", "", line)):
            if re.match(r"[a-z]+:", target):
                continue
            file_name, _, anchor = target.partition("#")
            target_path = (path.parent / file_name).resolve() if file_name else path
            location = f"{path.relative_to(REPOSITORY_DIRECTORY)}:{line_number}"
            if not target_path.exists():
                yield f"{location}: no such file: {target}"
            elif anchor and target_path.suffix == ".md" and anchor not in read_anchors(target_path):
                yield f"{location}: no such heading: {target}"


def main() -> int:
    paths = [path for pattern in FILE_PATTERNS for path in REPOSITORY_DIRECTORY.glob(pattern)]
    errors = [error for path in sorted(paths) for error in find_broken_links(path)]
    for error in errors:
        print(error)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
