"""`join` succeeds only if the host's cards serve, or a rebalance is giving them their share."""

import contextlib

from cluster import COMMAND_TIMEOUT_S
from unit_hosts import UnitDeployment, start_units


def test_join_fails_if_its_cards_reach_no_service_card(tmp_path):
    with contextlib.ExitStack() as cleanup:
        deployment = UnitDeployment(tmp_path, cleanup, "sqlite")
        first_host, second_host, third_host = deployment.hosts
        first_host.start_arguments.remove("--total-service-cards=6")
        first_host.start_arguments.append("--total-service-cards=3")
        first_host.service_card_count, second_host.service_card_count = 0, 3
        start_units([first_host, second_host])
        addresses = second_host.ip_address, third_host.ip_address
        with deployment.network.drop_packets([
                f"ip saddr {source} ip daddr {destination}"
                for source, destination in (addresses, addresses[::-1])]):
            command = third_host.start(
                *third_host.start_arguments, f"--host={third_host.name}", "--timeout=15",
                f"--address={third_host.ip_address}", f"--key-file={tmp_path / 'cluster.key'}",
                "--service-cpus=none", "--service-cards=3", "--interface-cards=1")
            errors = command.communicate(timeout=COMMAND_TIMEOUT_S)[1]
        assert "until rebalancing has ended" in errors
        assert command.returncode == 1, errors
