"""Floods whose handshakes are reset, which takes their records out of the unconfirmed quota."""

import ipaddress

import pytest

from replay_client import NEW, replay_packets
from synthetic_packets import ACK, RST, SYN, Direction
from test_overload import SETTINGS

CAPACITY = 20_000
PUBLIC_SERVER = "198.51.100.1"
# Each step is (is_reply, flags, sequence, acknowledgement).
SYN_STEP, SYN_ACK_STEP = (False, SYN, 1000, 0), (True, SYN | ACK, 5000, 1001)
ACK_STEP = (False, ACK, 1001, 5001)
CLIENT_RESET_STEP, SERVER_RESET_STEP = (False, RST, 1001, 0), (True, RST | ACK, 0, 1001)


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster("--service-cards=4", "--capacity", CAPACITY, *SETTINGS,
                         "--set=overload_queue_length=1000000",
                         "--set=tcp_closed_timeout_ms=600000",
                         "--set=tcp_half_open_timeout_ms=600000")


def send_flood(cluster, flow_count, *steps):
    """Sends `steps` on each of `flow_count` tuples with distinct sources and one destination."""
    first_address = ipaddress.ip_address("198.18.0.0")
    flows = [Direction(str(first_address + index), PUBLIC_SERVER, 40000, 443)
             for index in range(flow_count)]
    packets = [(flow.get_reverse() if is_reply else flow).build_tcp(*fields)
               for flow in flows for is_reply, *fields in steps]
    times_s = [index / 50_000 for index in range(len(packets))]
    return replay_packets(cluster, packets, "--speed=1", times_s=times_s)


def check_subscribers_are_admitted(cluster):
    packets = [Direction(f"100.64.0.{index}", f"203.0.113.{index}", 40000, 443).build_tcp(SYN)
               for index in range(1, 101)]
    assert set(replay_packets(cluster, packets)) == {NEW}


@pytest.mark.parametrize("reset_step, reopening_steps", [
    (CLIENT_RESET_STEP, [SYN_STEP]),
    (SERVER_RESET_STEP, [SYN_STEP, SYN_ACK_STEP]),
], ids=["syn", "syn_ack"])
def test_reopened_records_stay_within_the_quota(small_cluster, reset_step, reopening_steps):
    send_flood(small_cluster, CAPACITY // 2, SYN_STEP, reset_step)
    verdicts = send_flood(small_cluster, CAPACITY // 2, *reopening_steps)
    check_subscribers_are_admitted(small_cluster)
    assert "refused unconfirmed_quota" in verdicts


def open_server_connections(cluster):
    packets = [Direction(f"100.64.0.{index}", PUBLIC_SERVER, 40000, 443).build_tcp(SYN)
               for index in range(1, 9)]
    return set(replay_packets(cluster, packets))


def send_scan(cluster, flow_count):
    first_address = ipaddress.ip_address("198.19.0.0")
    packets = [Direction("100.127.0.1", str(first_address + index), 40000, 443).build_tcp(SYN)
               for index in range(flow_count)]
    times_s = [index / 50_000 for index in range(flow_count)]
    return replay_packets(cluster, packets, "--speed=1", times_s=times_s)


@pytest.mark.parametrize("flow_count, refusal", [
    (CAPACITY // 4, "refused unconfirmed_quota"),
    (CAPACITY * 9 // 10, "refused table_full"),
], ids=["quota", "table"])
def test_scan_does_not_lock_out_a_server_whose_clients_close_with_a_reset(small_cluster, flow_count,
                                                                          refusal):
    send_flood(small_cluster, flow_count, SYN_STEP, SYN_ACK_STEP, ACK_STEP, CLIENT_RESET_STEP)
    assert refusal in send_scan(small_cluster, CAPACITY // 2)
    check_subscribers_are_admitted(small_cluster)
    assert open_server_connections(small_cluster) == {NEW}


def test_reset_flood_leaves_the_room_for_a_failover(small_cluster):
    verdicts = send_flood(small_cluster, 2 * CAPACITY, SYN_STEP, SERVER_RESET_STEP)
    assert CAPACITY <= verdicts.count(NEW) < 1.12 * CAPACITY
    check_subscribers_are_admitted(small_cluster)
