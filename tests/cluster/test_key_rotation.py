"""`key rotate` under checked traffic."""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess

import pytest

from cluster import finish_traffic, wait_for_steering, wait_until
from test_admin_api import call_controller

CARD_COUNTS = ("--service-cards", 2, "--interface-cards", 1)


def start_endless_traffic(host, *arguments):
    return host.start_traffic(1000, "2k", "2k", arguments)


def stop_traffic(generator):
    assert generator.poll() is None
    generator.send_signal(signal.SIGINT)
    assert finish_traffic(generator)["refused_saved_packet_count"] == 0


def copy_client_files(host, client):
    client.directory.mkdir(exist_ok=True)
    for name in ("cluster.key", "client.toml"):
        shutil.copy(host.directory / name, client.directory)


def get_etcd_health(member, authority_directory, certificate_directory):
    context = ssl.create_default_context(cafile=authority_directory / "ca.pem")
    context.load_cert_chain(certificate_directory / "host.pem", certificate_directory / "host.key")
    connection = http.client.HTTPSConnection(member["ip_address"], member["client_port"],
                                             context=context)
    connection.request("GET", "/health")
    return json.load(connection.getresponse())["health"]


def test_interrupted_rotation_ends_with_no_access_for_the_old_key(
        start_cluster, create_cluster, tmp_path):
    cluster = start_cluster("--metadata-store", "etcd")
    old_client = create_cluster()
    copy_client_files(cluster, old_client)
    tls_directory = cluster.directory / "tls"
    old_tls_directory = shutil.copytree(tls_directory, tmp_path / "old tls")
    old_token = cluster.run("key", "token").stdout.strip()
    named_token = cluster.run("key", "token", "create", "script").stdout.strip()
    members = cluster.get_host_state()["etcd_members"]
    assert get_etcd_health(members[0], tls_directory, old_tls_directory) == "true"
    old_client.run("conntrack", "-C")
    generator = start_endless_traffic(cluster)

    for step, *options in (["distributing", "--encrypt-links"], ["switching"]):
        command = cluster.start("key", "rotate", *options)
        assert any(line.startswith(step) for line in command.stderr)
        command.kill()
        command.wait()
        cluster.run("settings", "set", "overload_queue_length=99")
    assert "generation 1, and its links are encrypted" in cluster.run("key", "rotate").stdout
    cluster.run("card", "add")
    stop_traffic(generator)

    new_token = cluster.run("key", "token").stdout.strip()
    assert [call_controller(cluster, "GET", "/v1/settings", token=token)[0]
            for token in (old_token, new_token, named_token)] == [401, 200, 200]
    for member in members:
        assert get_etcd_health(member, tls_directory, tls_directory) == "true"
        with pytest.raises((ssl.SSLError, ConnectionError)):
            get_etcd_health(member, tls_directory, old_tls_directory)
        with pytest.raises(ssl.SSLCertVerificationError):
            get_etcd_health(member, old_tls_directory, tls_directory)
    assert old_client.run("conntrack", "-C", check=False).returncode != 0

    # A unit's --key-file may still name the first key.
    cluster.run("down")
    cluster.run_up("--key-file", old_client.directory / "cluster.key")
    assert cluster.run("key", "token").stdout.strip() == new_token


def test_hosts_with_relays_rotate_and_a_down_host_rejoins(namespace_prefix, create_cluster):
    hosts = [create_cluster(namespace_prefix) for _ in range(4)]
    for index in (3, 4):
        subprocess.run([*map(str, namespace_prefix), "ip", "address", "add", f"192.0.2.{index}",
                        "dev", "lo"], check=True)
    hosts[0].run_up("--host=host1", "--address=192.0.2.1", *CARD_COUNTS, "--relay-count=1",
                    "--total-service-cards=6", "--controller-peers=192.0.2.2,192.0.2.3",
                    "--no-wait", is_supervised=True)

    def list_join_arguments(index):
        return (*hosts[0].get_join_arguments(is_supervised=True), f"--host=host{index + 1}",
                f"--address=192.0.2.{index + 1}", *CARD_COUNTS)

    for launcher in [hosts[index].start(*list_join_arguments(index)) for index in (1, 2)]:
        assert launcher.wait(timeout=120) == 0, launcher.stderr.read()
    hosts[3].run(*list_join_arguments(3))
    hosts[0].wait_until_balanced()
    crashed_pids = hosts[2].get_pids().values()
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in crashed_pids:
            os.kill(pid, signal_number)
    wait_until(lambda: not any(member["reachable"] for member in hosts[0].get_members()
                               if member["host"] == "host3"))
    generator = start_endless_traffic(hosts[1], "--embedded")

    output = hosts[3].run("key", "rotate", "--encrypt-links").stdout
    assert "its links are encrypted" in output
    assert [line.split()[1] for line in output.splitlines() if " is down" in line] == ["host3"]
    assert "does not match the cluster key" in hosts[2].run_failing("status")
    shutil.copy(hosts[3].directory / "cluster.key", hosts[2].directory)
    hosts[2].run("restart", "--crashed")
    hosts[0].wait_until_balanced()

    # With every host up, and back to the default.
    output = hosts[2].run("key", "rotate", "--no-encrypt-links").stdout
    assert output == "the cluster accepts only key generation 2, and its links are not encrypted\n"
    assert len({(host.directory / "cluster.key").read_text() for host in hosts}) == 1
    stop_traffic(generator)


def test_running_host_rewrites_its_authority_for_a_copied_key(create_cluster):
    host, rotated_host = create_cluster(), create_cluster()
    host.run_up(is_supervised=True)
    rotated_host.run("init", "--key-file", host.directory / "cluster.key")
    rotated_host.run_up("--key-file", host.directory / "cluster.key")
    rotated_host.run("key", "rotate")
    authority_path = host.directory / "tls/ca.pem"
    old_authority = authority_path.read_text()
    shutil.copy(rotated_host.directory / "cluster.key", host.directory)
    wait_until(lambda: authority_path.read_text() != old_authority)


def test_rotation_waits_for_an_unsupervised_host_and_a_remote_client(start_cluster, create_cluster):
    first_host = start_cluster("--host=host1", "--address=127.0.0.1", "--transport=udp")
    second_host, client = create_cluster(), create_cluster()
    second_host.run(*first_host.get_join_arguments(), "--host=host2", "--address=127.0.0.2",
                    *CARD_COUNTS)
    copy_client_files(first_host, client)
    generator = start_endless_traffic(client)

    assert "in use on host2 (127.0.0.2)" in first_host.run_failing("key", "rotate", "--timeout=5")
    second_host.start("key", "follow")
    command = first_host.start("key", "rotate")
    assert any("a client still uses the previous key" in line for line in command.stderr)
    wait_until(lambda: "lacks the new cluster key" in first_host.read_logs("interface-card"))
    copy_client_files(first_host, client)
    assert command.wait(timeout=120) == 0, command.stderr.read()
    stop_traffic(generator)


def test_rotation_reaches_hosts_without_cards_and_ignores_a_paused_embedded_client(
        start_cluster, create_cluster):
    cluster = start_cluster()
    hosts = [create_cluster() for _ in range(4)]
    for index, host in enumerate(hosts):
        host.run(*cluster.get_join_arguments(is_supervised=True), f"--host=client{index}",
                 "--service-cards=0", "--interface-cards=0")
    start_endless_traffic(cluster, "--embedded")
    os.kill(wait_for_steering(cluster)["pid"], signal.SIGSTOP)
    cluster.run("key", "rotate", "--timeout=60")
    token = cluster.run("key", "token").stdout
    wait_until(lambda: all(host.run("key", "token").stdout == token for host in hosts))
