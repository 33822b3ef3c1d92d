#!/usr/bin/python3
"""Mutates valid rulesets, and compares `flowring policy check` with `nft -c`. Needs root.

It runs in a network namespace of its own, so nft resolves no mistyped address through DNS. It exits
with 1 if Flowring loads a file in which nft finds a syntax error, reports a syntax error in a file
that nft accepts, or crashes.
"""

import argparse
import collections
import ctypes
import os
import random
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
RULESET_PATTERNS = ("examples/*.nft", "tests/fuzz/corpus/policy_fuzz/*.nft")
CLONE_NEWNET = 0x40000000
TOKEN_PATTERN = re.compile(r'[ \t]*(?:#.*|"[^"\n]*"|[\w./-]+|[!<>=]=|\n|.)')
EXTRA_TOKENS = ("\n", "\n\n", "\\\n", "# comment\n", '"text"', "1", "-1", "0x1", "1s", "1x", "1:2",
                "1.2", "word", "word*", "*", "$", "@", "(", ")", "[", "]", "::1", "[::1]", "+")
# Where releases after nftables 1.0.6 differ from it. Its units and times may have trailing text.
RELEASE_DIFFERENCES = re.compile("|".join([
    r"\b(destroy|last|never|tunnel|vxlan|geneve|gre|gretap|check|taddr|parameter-problem)\b",
    r"icmpv6 daddr|dccp option|(set|to|name) fib|^\s*map .*(gc-interval|typeof .*: counter)",
    r"elements.*(quota|(comment|timeout|expires) \S+ (counter|limit|ct))",
    r"elements.*counter (bytes|packets \d+ *[,}])",
    r"bytes[\w.-]|(timeout|gc-interval|expires) [dhms]\d",
]))
FAILURES = ("loads a syntax error", "rejects valid syntax", "crashes")


@dataclass(frozen=True)
class Comparison:
    outcome: str
    changed_lines: tuple[str, ...]
    message: str


def split_tokens(text: str) -> list[str]:
    """Each token includes the white space before it."""
    return TOKEN_PATTERN.findall(text)


def read_grammar_words() -> list[str]:
    text = "".join(path.read_text()
                   for path in sorted(REPOSITORY_DIRECTORY.glob("src/policy/syntax_*")))
    return sorted(set(" ".join(re.findall(r'"([a-z0-9 -]+)"', text)).split()))


def mutate_tokens(tokens: list[str], vocabulary: list[str], generator: random.Random) -> list[str]:
    index = generator.randrange(len(tokens) - 1)
    token, next_token = tokens[index:index + 2]
    nearby_token = generator.choice(tokens[max(0, index - 12):index + 12])
    other_token = " " + generator.choice(
        generator.choice([vocabulary, EXTRA_TOKENS, tokens, [nearby_token]])).lstrip(" \t")
    start = generator.randrange(len(tokens))
    replacement = generator.choice([
        [next_token],
        [],
        [token, token, next_token],
        [next_token, token],
        [other_token, next_token],
        [other_token, next_token],
        [token, other_token, next_token],
        [token, *tokens[start:start + generator.randint(2, 4)], next_token],
        [token, next_token.lstrip(" \t")],
        [' "' + token.strip() + '"', next_token],
        [re.sub(r"([./-])", r" \1 ", token), next_token],
    ])
    return tokens[:index] + replacement + tokens[index + 2:]


def classify_results(nft: subprocess.CompletedProcess[str],
                     flowring: subprocess.CompletedProcess[str]) -> tuple[str, str]:
    """Returns the outcome, and the error of the program that alone rejects the file."""
    if flowring.returncode not in (0, 1):
        return "crashes", flowring.stderr
    if nft.returncode < 0:
        return "nft crashes", ""
    # The kernel sees a ruleset last, and may lack a module or a device.
    nft_errors = re.findall("Error: (?!Could not process rule).*", nft.stderr)
    if flowring.returncode == 0 and nft_errors:
        is_syntax = "syntax error" in nft.stderr
        return "loads a syntax error" if is_syntax else "loads another error", nft_errors[0]
    if flowring.returncode != 0 and not nft_errors:
        is_syntax = "nftables syntax error" in flowring.stderr
        return "rejects valid syntax" if is_syntax else "unsupported", flowring.stderr.strip()
    return "both reject" if nft_errors else "both accept", ""


def compare_programs(executable: Path, text: str, original: str) -> Comparison:
    with tempfile.NamedTemporaryFile("w", suffix=".nft") as file:
        file.write(text)
        file.flush()
        nft, flowring = (
            subprocess.run([*command, file.name], capture_output=True, text=True, errors="replace")
            for command in (["nft", "-c", "-f"], [executable, "policy", "check"]))
    outcome, message = classify_results(nft, flowring)
    original_lines = set(original.splitlines())
    changed_lines = tuple(line for line in text.splitlines() if line not in original_lines)
    if outcome in FAILURES[:2] and any(map(RELEASE_DIFFERENCES.search, changed_lines)):
        outcome = "depends on the release"
    return Comparison(outcome, changed_lines, message.rpartition(file.name + ": ")[2])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rulesets", nargs="*", type=Path, help="default: examples and corpus")
    parser.add_argument("--executable", type=Path,
                        default=REPOSITORY_DIRECTORY / "build/release/flowring")
    parser.add_argument("--count", type=int, default=2000, help="the number of mutated files")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9),
                        help="of the first file; each further one has the next")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--verbose", action="store_true",
                        help="also print the differences that are not of syntax")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        sys.exit(f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}")
    paths = arguments.rulesets or sorted(
        path for pattern in RULESET_PATTERNS for path in REPOSITORY_DIRECTORY.glob(pattern))
    texts = [path.read_text() for path in paths]
    for path, text in zip(paths, texts):
        comparison = compare_programs(arguments.executable, text, text)
        if comparison.outcome != "both accept":
            sys.exit(f"{path} is not valid: {comparison.outcome}: {comparison.message}")
    vocabulary = read_grammar_words()

    def compare_mutation(seed: int) -> Comparison:
        generator = random.Random(seed)
        original = generator.choices(texts, weights=list(map(len, texts)))[0]
        tokens = mutate_tokens(split_tokens(original), vocabulary, generator)
        # nft needs the last newline, and Flowring does not.
        return compare_programs(arguments.executable, "".join(tokens) + "\n", original)

    seeds = range(arguments.seed, arguments.seed + arguments.count)
    counts: collections.Counter[str] = collections.Counter()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for seed, comparison in zip(seeds, executor.map(compare_mutation, seeds)):
            counts[comparison.outcome] += 1
            if comparison.outcome in FAILURES or (arguments.verbose and comparison.message):
                print(f"{comparison.outcome}: seed={seed} {comparison.changed_lines}: "
                      f"{comparison.message}", flush=True)
    print(f"seed={arguments.seed} {dict(sorted(counts.items()))}")
    return 1 if any(counts[outcome] for outcome in FAILURES) else 0


if __name__ == "__main__":
    sys.exit(main())
