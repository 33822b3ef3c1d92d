"""A planned restart of a host's relays is invisible to the cards of the other hosts."""

from cluster import finish_traffic

CARD_COUNTS = ("--service-cards", 2, "--interface-cards", 1)


def test_rolling_restart_resets_no_link_through_a_relay(start_cluster, create_cluster):
    first_host = start_cluster("--host", "host1", "--address", "127.0.0.1", "--relay-count", 2,
                               "--capacity", "100k", "--service-cards", 3, "--interface-cards", 1)
    second_host = create_cluster()
    second_host.run(*first_host.get_join_arguments(), "--host", "host2", "--address", "127.0.0.2",
                    *CARD_COUNTS)
    generator = first_host.start_traffic(1000, "1k", "10k", ["--local-cards"])
    assert "restarting relay-1" in second_host.run("restart", "--rolling").stderr
    status = first_host.wait_until_balanced()
    generator.terminate()
    finish_traffic(generator)

    counters = [card["counters"] for card in status["service_cards"] + status["interface_cards"]
                if card["host"] == "host1"]
    assert [entry["links_reset"] for entry in counters] == [0] * 4
    assert all(entry["relay_resynchronizations"] > 0 for entry in counters)
