"""join and host drains. Each host is a directory with its own loopback address."""

import os
import signal

import pytest

from cluster import finish_traffic, is_process_running, wait_for_steering, wait_until

CARD_COUNTS = ("--service-cards", 2, "--interface-cards", 1)


def get_host_options(index):
    return "--host", f"host{index}", "--address", f"127.0.0.{index}"


def test_joined_host_serves_commands_and_drains(start_cluster, create_cluster):
    first_host = start_cluster(*get_host_options(1))
    second_host = create_cluster()
    second_host.run(*first_host.get_join_arguments(), *get_host_options(2), *CARD_COUNTS)
    generator = second_host.start_traffic(5)
    addition = second_host.run_json("card", "add")
    assert first_host.get_member(addition["id"])["host"] == "host2"

    def get_states():
        return {card["state"] for card in second_host.get_members() if card["host"] == "host2"}

    second_host.run("card", "drain", "--host", "host2")
    assert get_states() == {"drained"}
    second_host.run("card", "resume", "--host", "host2")
    assert get_states() == {"active"}
    first_host.run("card", "remove", "--host", "host2")
    assert get_states() == set()
    wait_until(lambda: not any(map(is_process_running, second_host.get_pids().values())))
    assert "restarted 0" in second_host.run("restart", "--rolling").stdout
    finish_traffic(generator)


def test_spread_control_plane_survives_the_first_host(start_cluster, create_cluster):
    first_host = start_cluster(
        *get_host_options(1), *CARD_COUNTS, "--total-service-cards", 6,
        "--controller-peers", "127.0.0.2,127.0.0.3", "--no-wait",
    )
    hosts = {index: create_cluster() for index in (2, 3)}
    launchers = [
        host.start(*first_host.get_join_arguments(), *get_host_options(index), *CARD_COUNTS)
        for index, host in hosts.items()
    ]
    for launcher in launchers:
        assert launcher.wait(timeout=120) == 0, launcher.stderr.read()
    controllers = hosts[2].wait_until_balanced()["controllers"]
    assert [controller["host"] for controller in controllers] == ["host1", "host2", "host3"]
    assert hosts[2].run_json("settings", "show")["max_hold_ms"] >= 3000  # Covers etcd elections.
    finish_traffic(hosts[3].start_traffic(1))

    first_host.run("down", "--no-wait")
    hosts[2].run("card", "remove", "--host", "host1", "--force")
    status = hosts[3].wait_until_balanced()
    assert len(status["service_cards"]) == 4
    assert status["lost_partition_count"] == 0
    assert status["connection_count"] >= 19_000


@pytest.mark.parametrize("runs_on_replacement", [False, True])
def test_forced_removal_of_a_host_spares_its_replacement(
        start_cluster, create_cluster, runs_on_replacement):
    first_host = start_cluster(*get_host_options(1))
    lost_host, replacement = create_cluster(), create_cluster()
    lost_host.run(*first_host.get_join_arguments(), *get_host_options(2), *CARD_COUNTS)
    lost_ids = [card["id"] for card in first_host.get_members() if card["host"] == "host2"]
    for pid in lost_host.get_pids().values():
        os.kill(pid, signal.SIGKILL)
    # With the same address, it would take over the lost cards.
    replacement.run(*first_host.get_join_arguments(), "--host=host2", "--address=127.0.0.3",
                    *CARD_COUNTS)

    host = replacement if runs_on_replacement else first_host
    assert host.run_json("card", "remove", "--force", "--host", "host2")["ids"] == lost_ids
    assert {(card["pid"], card["state"]) for card in host.get_members() if card["host"] == "host2"
            } == {(pid, "active") for pid in replacement.get_pids().values()}
    assert "still running" in first_host.run_failing("card", "remove", "--force", "--host", "host2")
    assert all(map(is_process_running, replacement.get_pids().values()))


def test_relays_carry_the_traffic_and_restart(start_cluster, create_cluster):
    first_host = start_cluster(*get_host_options(1), "--relay-count", 1)
    second_host = create_cluster()
    second_host.run(*first_host.get_join_arguments(), *get_host_options(2), *CARD_COUNTS)
    generator = second_host.start_traffic(3)
    embedded_generator = second_host.start_traffic(1000, "1k", "2k", ["--embedded"])
    assert "restarting relay" in second_host.run("restart", "--rolling").stderr
    assert wait_for_steering(first_host)["gauges"]["relayed_links"] > 0
    embedded_generator.terminate()
    finish_traffic(embedded_generator)
    finish_traffic(generator)

    def get_interface_cards():
        return first_host.wait_until_balanced()["interface_cards"]

    cards = get_interface_cards()
    assert all(card["counters"]["relay_frames_sent"] > 0 for card in cards)
    second_host.run("generate", "--local-cards", "--connections", "1k", "--packet-rate", "10k",
                    "--duration", 0.2)
    for before, after in zip(cards, get_interface_cards(), strict=True):
        assert (after["packet_count"] > before["packet_count"]) == (after["host"] == "host2")


def test_second_relay_takes_over_from_a_killed_one(start_cluster, create_cluster):
    first_host = start_cluster(*get_host_options(1), "--relay-count", 2)
    second_host = create_cluster()
    second_host.run(*first_host.get_join_arguments(), *get_host_options(2), *CARD_COUNTS)
    for name in ("relay-0", "relay-1"):
        generator = second_host.start_traffic(0.5)
        os.kill(second_host.get_pids()[name], signal.SIGKILL)
        finish_traffic(generator)
        cards = first_host.wait_until_balanced()["service_cards"]
        assert all(card["reachable"] for card in cards)
        assert f"restarting crashed {name}\n" in second_host.run("restart", "--crashed").stderr
    assert sum(card["counters"]["relay_resynchronizations"] for card in cards) > 0
    assert sum(card["counters"]["links_reset"] for card in cards) == 0


def test_join_raises_the_timeouts(start_cluster, create_cluster):
    first_host = start_cluster(*get_host_options(1))
    first_host.run("settings", "set", "suspicion_timeout_ms=25", "lease_duration_ms=20")
    create_cluster().run(*first_host.get_join_arguments(), *get_host_options(2), *CARD_COUNTS)
    assert first_host.run_json("settings", "show")["suspicion_timeout_ms"] > 25


def test_cards_that_crowd_a_host_raise_the_timeouts(start_cluster):
    cluster = start_cluster()
    cluster.run("settings", "set", "suspicion_timeout_ms=200", "lease_duration_ms=160")
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cpus)})  # The command then finds one core.
    try:
        cluster.run("card", "add")
    finally:
        os.sched_setaffinity(0, cpus)
    assert cluster.run_json("settings", "show")["suspicion_timeout_ms"] > 200


def test_join_with_another_key_is_refused(cluster, create_cluster, tmp_path):
    host = create_cluster()
    key_path = tmp_path / "other.key"
    host.run("key", "generate", key_path)
    errors = host.run_failing("join", cluster.get_controller_endpoint(), "--key-file", key_path)
    assert "does not match the cluster key" in errors
    assert host.get_pids() == {}
