"""Checks policy files as operators write them."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import EXECUTABLE, REPOSITORY_DIRECTORY

RULESETS = sorted((Path(__file__).parent / "rulesets").glob("*.nft"))
FORWARD_CHAIN = "table inet t { chain c { type filter hook forward priority 0;\n%s\n}\n}\n"


def check_policy(path):
    return subprocess.run([EXECUTABLE, "policy", "check", path], capture_output=True, text=True)


def list_error_positions(path):
    result = check_policy(path)
    positions = re.findall(r"([\w.]+): line (\d+): ", result.stderr) if result.returncode else []
    assert positions or result.stdout.startswith("valid"), result.stderr
    return [(name, int(line)) for name, line in positions]


@pytest.mark.parametrize("path", RULESETS, ids=lambda path: path.stem)
def test_router_ruleset_has_an_error_on_exactly_its_unsupported_lines(path):
    lines = enumerate(path.read_text().splitlines(), 1)
    expected = [(path.name, number) for number, line in lines if line.endswith("# unsupported")]
    assert list_error_positions(path) == expected


def test_nft_accepts_the_router_rulesets():
    if subprocess.run(["unshare", "--net", "nft", "list", "ruleset"]).returncode != 0:
        pytest.skip("requires root and nft")
    for path in RULESETS:
        subprocess.run(["unshare", "--net", "nft", "--check", "--file", path], check=True)


def test_errors_in_and_after_included_files_name_their_file_and_line(tmp_path):
    directory = tmp_path / "site [1]"
    (directory / "rules.d").mkdir(parents=True)
    (directory / "ports.nft").write_text("\ufeffdefine web = { 80, 443 } # no line end")
    (directory / "rules.d/10.nft").write_text("tcp dport $web accept\r\ntcp dport x drop\r\n")
    (directory / "rules.d/20.nft").write_text('include "../last.nft"; udp dport y drop\n')
    (directory / "rules.d/.hidden.nft").write_text("nonsense")
    (directory / "last.nft").write_text('# include "absent"\n\njump absent')
    main = directory / "main.nft"
    main.write_text('include "ports.nft"\n' + FORWARD_CHAIN % 'include "rules.d/*.nft"\nnonsense')
    expected = [("10.nft", 2), ("last.nft", 3), ("20.nft", 1), ("main.nft", 4)]
    assert list_error_positions(main) == expected


def test_missing_and_recursive_includes_are_errors(tmp_path):
    main = tmp_path / "main.nft"
    main.write_text('include "absent.nft"\ninclude "absent/*.nft"\ninclude "."\n')
    assert list_error_positions(main) == [("main.nft", 1), ("main.nft", 3)]
    main.write_text('include "main.nft"\n' * 100)
    assert check_policy(main).stderr.count("nesting_depth=17") == 1


def test_policy_show_warns_that_counter_values_are_not_current(cluster, tmp_path):
    assert cluster.run("policy", "show").stderr == ""
    path = tmp_path / "policy.nft"
    path.write_text("table inet t { chain c { type filter hook forward priority 0\n"
                    "counter packets 7 bytes 420 accept\n}\n}\n")
    cluster.run("policy", "load", path)
    result = cluster.run("policy", "show")
    assert result.stdout == path.read_text()
    assert "bytes are not counted" in result.stderr


def test_syntax_of_mutated_rulesets_is_judged_as_by_nft():
    result = subprocess.run(
        [sys.executable, REPOSITORY_DIRECTORY / "tests/fuzz/compare_policy_syntax.py",
         "--executable", EXECUTABLE, "--seed=0", "--count=400"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "'both accept'" in result.stdout and "'both reject'" in result.stdout
