"""Daemons in the foreground, with hand-written configuration files."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster, wait_until

CONFIG = """id = 100  # Unique in the cluster.
key_file = "cluster.key"
{extra_line}
[[controllers]]
host = "{host}"
ip_address = "{ip_address}"
port = {port}
"""


def write_config(cluster, extra_line=""):
    """Writes the file with a byte order mark and CRLF, as a Windows editor does."""
    text = CONFIG.format(extra_line=extra_line, **cluster.get_host_state()["controllers"][0])
    path = cluster.directory / "card.toml"
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    return path


@pytest.mark.parametrize("is_removed", [False, True])
def test_card_exits_cleanly(cluster, is_removed):
    card = cluster.start("service-card", "--config", write_config(cluster))
    wait_until(lambda: card.pid in [member["pid"] for member in cluster.get_members()])
    if is_removed:
        cluster.run("card", "remove", 100)
    else:
        card.terminate()
    assert "service card 100 stopped" in card.communicate(timeout=60)[1]
    assert card.returncode == 0


def test_errors_name_the_line_and_key(cluster):
    messages = {
        "wieght = 2": "line 3: unknown key 'wieght'",
        'failure_domain = "rack 1"': 'failure_domain="rack 1" must be 1 to 64 ASCII letters',
        "mtu = 100": "line 3: mtu=100 must be an integer from 1280 to 65535",
        "weight = nan": "line 3: weight=nan must be a number",
        'transport = "tcp"': "line 3: transport='tcp' must be one of auto, udp",
        "cpus = 3": "line 3: cpus must be an array",
        "host = ": "line 3",
        f"port = {cluster.get_member(1)['port']}": "in use",
    }
    for line, message in messages.items():
        path = write_config(cluster, line)
        assert message in cluster.run_failing("service-card", "--config", path)
    path.write_text("")
    assert "'id' is required" in cluster.run_failing("controller", "--config", path)


def test_fatal_error_is_the_last_line_of_the_log(cluster, tmp_path):
    """`up` quotes that line. Each run races the error against the logging thread."""
    cpu = min(os.sched_getaffinity(0))
    load_path = tmp_path / "absent/loads"
    path = write_config(
        cluster, f'cpus = [{cpu}]\nshared_cpus = [{cpu}]\ncpu_load_file = "{load_path}"')
    for _ in range(30):
        lines = cluster.run_failing("interface-card", "--config", path).splitlines()
        assert lines[-1].startswith("flowring: ") and str(load_path) in lines[-1]


def test_deeply_dotted_keys_are_errors(cluster):
    for part_count, message in ((8_000, "unknown key"), (50_000, "more than 8192 dots")):
        key = ".".join("a" * part_count)
        for line in (f"{key} = 1", f"x = {{ {key} = 1 }}", f"[{key}]"):
            path = write_config(cluster, line)
            assert message in cluster.run_failing("service-card", "--config", path)
            (cluster.directory / "client.toml").write_text(line)
            assert message in cluster.run_failing("conntrack", "-L")


def test_cpu_load_file_in_a_full_file_system_is_an_error(cluster, tmp_path):
    mount_point = tmp_path / "full"
    mount_point.mkdir()
    script = 'mount -t tmpfs -o size=4k none "$0" && echo > "$0/filler" && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, mount_point]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("requires a mount namespace")
    cpus = [min(os.sched_getaffinity(0))]
    path = write_config(
        cluster, f'cpus = {cpus}\nshared_cpus = {cpus}\ncpu_load_file = "{mount_point}/loads"')
    errors = Cluster(cluster.directory, prefix).run_failing("service-card", "--config", path)
    assert f"cpu_load_file={mount_point}/loads: No space left on device" in errors


def test_cards_share_one_cpu_load_table_that_ends_with_them(cluster):
    cpus = [min(os.sched_getaffinity(0))]
    path = write_config(cluster, f'cpus = {cpus}\nshared_cpus = {cpus}\ncpu_load_file = "loads"')
    second_path = path.with_name("second.toml")
    second_path.write_bytes(path.read_bytes().replace(b"id = 100", b"id = 101"))

    def list_segment_ids(cards):
        maps = "".join(Path(f"/proc/{card.pid}/maps").read_text() for card in cards)
        return re.findall(r"(\d+) +/SYSV", maps)

    for _ in range(2):  # The second start finds a stale file.
        cards = [cluster.start("service-card", "--config", file) for file in (path, second_path)]
        wait_until(lambda: len(list_segment_ids(cards)) == 2)
        segment_id, = set(list_segment_ids(cards))
        for card in cards:
            card.kill()
            card.wait()
        segments = Path("/proc/sysvipc/shm").read_text().splitlines()
        assert segment_id not in [line.split()[1] for line in segments]
