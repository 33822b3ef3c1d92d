"""Hosts whose addresses are IPv6."""

import subprocess

import pytest


@pytest.mark.parametrize("store", ["sqlite", "etcd"])
def test_hosts_with_hexadecimal_addresses_form_a_cluster(namespace_prefix, create_cluster, store):
    for address in ("2001:db8::a", "2001:db8::b"):
        command = [*namespace_prefix, "ip", "address", "add", address, "dev", "lo", "nodad"]
        subprocess.run(list(map(str, command)), check=True)
    first_host, second_host = create_cluster(namespace_prefix), create_cluster(namespace_prefix)
    first_host.run_up("--host=first", "--address=2001:db8::a", f"--metadata-store={store}",
                      "--timeout=40")
    second_host.run("join", "2001:db8::a", "--address=2001:db8::b", "--host=second",
                    "--service-cards=1", "--interface-cards=1",
                    "--key-file", first_host.directory / "cluster.key")
    assert len(second_host.get_status()["service_cards"]) == 5
    second_host.run("conntrack", "-I", "-t", 100, "-p", "udp", "-s", "100.64.0.1",
                    "-d", "203.0.113.1", "--sport", 1, "--dport", 53)
    assert "sport=1 " in first_host.run("conntrack", "-L").stdout
