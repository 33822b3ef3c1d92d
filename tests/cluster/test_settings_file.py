"""The output of `settings show` as a backup."""

import pytest


@pytest.mark.parametrize("show_options", [[], ["--json"]])
def test_output_of_show_loads_back(cluster, create_cluster, tmp_path, show_options):
    cluster.run("settings", "set", "dns_timeout_ms=12000", "udp_port_5060_timeout_ms=90000")
    settings = cluster.run_json("settings", "show")
    path = tmp_path / "settings.txt"
    text = cluster.run("settings", "show", *show_options).stdout
    for encoding, newline in (("utf-8", "\n"), ("utf-8-sig", "\r\n")):
        path.write_text(text, encoding=encoding, newline=newline)
        cluster.run("settings", "set", "dns_timeout_ms=13000", "tcp_port_22_timeout_ms=90000")
        cluster.run("settings", "load", path)
        assert cluster.run_json("settings", "show") == settings

    other_cluster = create_cluster()
    other_cluster.run_up("--settings", path, "--set", "dns_timeout_ms=14000")
    assert other_cluster.run_json("settings", "show") == settings | {"dns_timeout_ms": 14000}


def test_backup_from_a_pickup_starts_no_pickup(cluster, create_cluster, tmp_path):
    path = tmp_path / "settings.txt"
    cluster.run("settings", "set", "tcp_pickup_duration_ms=600000")
    path.write_text(cluster.run("settings", "show").stdout)
    cluster.run("settings", "set", "tcp_pickup_duration_ms=0")
    assert "skipped tcp_pickup_duration_ms=600000" in cluster.run("settings", "load", path).stderr
    other_cluster = create_cluster()
    other_cluster.run_up("--settings", path)
    for restored_cluster in (cluster, other_cluster):
        assert restored_cluster.run_json("settings", "show")["tcp_pickup_duration_ms"] == 0


def test_invalid_file_changes_nothing(cluster, tmp_path):
    settings = cluster.run_json("settings", "show")
    path = tmp_path / "settings.txt"
    for content, message in [
        (b"dns_timeout_ms=12000\n\ncolour=1", "settings.txt: line 3: unknown setting 'colour'"),
        (b"dns_timeout_ms=12000\nmax_hold_ms=1", "max_hold_ms=1"),
        (b'{"dns_timeout_ms": ' + b"[" * 100_000 + b"]" * 100_000 + b"}", "dns_timeout_ms=array"),
        ("dns_timeout_ms=12000".encode("utf-16"), "UTF-16"),
        (b"dns_timeout_ms=12000 # comment\ricmp_timeout_ms=12000\r", "line ending"),
        (b"# comment", "no setting"),
    ]:
        path.write_bytes(content)
        assert message in cluster.run_failing("settings", "load", path)
    assert cluster.run_json("settings", "show") == settings
