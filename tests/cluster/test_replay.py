import subprocess

from replay_client import ESTABLISHED, INVALID, NEW, parse_verdicts, replay_packets
from synthetic_packets import UDP, Direction, pack_capture

CLIENT = Direction("100.64.0.1", "203.0.113.1")
EXCHANGE = [CLIENT.build_udp(), CLIENT.get_reverse().build_udp()]


def test_truncated_capture_fails_after_its_complete_packets(cluster, tmp_path):
    capture = tmp_path / "truncated.pcap"
    capture.write_bytes(pack_capture(EXCHANGE * 2)[:-5])
    result = cluster.run("replay", capture, check=False)
    assert parse_verdicts(result.stdout) == [NEW, ESTABLISHED, ESTABLISHED]
    assert result.returncode == 1
    assert "is truncated" in result.stderr and "after 3 packets" in result.stderr
    assert "cannot open" in cluster.run_failing("replay", tmp_path / "missing.pcap")
    assert "--speed=0" in cluster.run_failing("replay", capture, "--speed", 0)


def test_standard_input_gets_verdicts_before_it_ends(cluster):
    process = cluster.start("replay", "-", stdin=subprocess.PIPE)
    process.stdin.buffer.write(pack_capture(EXCHANGE))
    process.stdin.flush()
    output = process.stdout.readline() + process.stdout.readline()
    assert parse_verdicts(output) == [NEW, ESTABLISHED]
    process.communicate(timeout=60)
    assert process.returncode == 0


def test_malformed_and_last_hop_packets(cluster):
    last_hop = CLIENT.build_ip(UDP, CLIENT.pack_udp(), hop_limit=1)
    verdicts = replay_packets(cluster, [bytes(30), EXCHANGE[0][:15], last_hop])
    assert verdicts == ["skip not_ip", INVALID, INVALID]
    assert replay_packets(cluster, [last_hop], "--bridged") == [NEW]
