"""Three hosts in network namespaces, which run the commands of flowring.service."""

import contextlib
import os
import select
import shutil
import signal
import subprocess
import threading

import pytest

from cluster import COMMAND_TIMEOUT_S, Cluster, finish_traffic, is_process_running, wait_until
from fault_scenario import SETTINGS, print_logs
from faults.network import Network


class UnitHost(Cluster):
    """start_arguments is the unit's FLOWRING_ARGUMENTS, without the card counts."""

    def __init__(self, directory, network):
        self.ip_address, command_prefix = network.add_host()
        super().__init__(directory, command_prefix)
        self.name = directory.name
        self.start_arguments = []
        self.service_card_count = 2

    def get_identity_arguments(self):
        return (f"--host={self.name}", f"--address={self.ip_address}",
                f"--key-file={self.directory.parent / 'cluster.key'}")

    def run_init(self, *arguments):
        return self.run("init", *self.get_identity_arguments(), *arguments)

    def start_unit(self, *arguments, timeout_s=90):
        return self.start(
            *self.start_arguments, *self.get_identity_arguments(), "--service-cpus=none",
            f"--service-cards={self.service_card_count}", "--interface-cards=1",
            f"--timeout={timeout_s}", *arguments)

    def cut_power(self):
        """No process observes the exit of another."""
        pids = list(filter(is_process_running, self.get_pids().values()))
        exit_descriptors = list(map(os.pidfd_open, pids))
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                os.kill(pid, signal_number)
        for descriptor in exit_descriptors:  # Readable once the last thread has ended.
            assert select.select([descriptor], [], [], COMMAND_TIMEOUT_S)[0]
            os.close(descriptor)

    @contextlib.contextmanager
    def reject_packets(self, hook, match, resets_tcp=False):
        """Answers what the nftables expression matches with ICMP "port unreachable"."""
        command = [*map(str, self.command_prefix), "nft"]
        reset_rule = f"{match} meta l4proto tcp reject with tcp reset;" if resets_tcp else ""
        subprocess.run([*command, f"table ip firewall {{ chain filter {{ type filter hook {hook} "
                        f"priority 0; {reset_rule} {match} reject; }}; }}"], check=True)
        try:
            yield
        finally:
            subprocess.run([*command, "delete table ip firewall"], check=True)

    def replace_disk(self, backup_directory=None):
        shutil.rmtree(self.directory)
        if backup_directory:
            backup_directory.rename(self.directory)


def finish_commands(commands):
    for command in commands:
        errors = command.communicate(timeout=COMMAND_TIMEOUT_S)[1]
        assert command.returncode == 0, errors


def start_units(hosts):
    finish_commands([host.start_unit() for host in hosts])


def wait_for_stderr_line(command, text, prefix=""):
    """Kills the command and fails if it prints no such line within COMMAND_TIMEOUT_S."""
    timer = threading.Timer(COMMAND_TIMEOUT_S, command.kill)
    timer.start()
    try:
        assert any(line.startswith(prefix) and text in line for line in command.stderr), text
    finally:
        timer.cancel()


def wait_for_reason(command, text):
    """Returns once the waiting command has printed a reason with `text`."""
    wait_for_stderr_line(command, text, prefix="waiting: ")


def wait_for_background_reason(host, text):
    wait_until(lambda: text in host.read_logs("starter"))


def uses_etcd(host):
    return any(host.directory.glob("etcd-*"))


def list_identities(host):
    return {(member["id"], member["role"], member["host"], member["state"])
            for member in host.get_members()}


class UnitDeployment:
    def __init__(self, directory, cleanup, store):
        self._directory, self._cleanup = directory, cleanup
        try:
            self.network = Network(cleanup)
        except PermissionError:
            pytest.skip("this user cannot create a network namespace")
        cleanup.callback(print_logs, directory)
        self.hosts = [self.create_host(f"host{number}") for number in (1, 2, 3)]
        self.hosts[0].run("key", "generate", directory / "cluster.key")
        self.hosts[0].start_arguments = [
            "up", "--capacity=200k", "--total-service-cards=6", "--virtual-nodes=16"]
        if store == "etcd":
            self.hosts[0].start_arguments.append("--controller-peers=192.0.2.2,192.0.2.3")

    def create_host(self, name):
        host = UnitHost(self._directory / name, self.network)
        host.start_arguments = ["join", "192.0.2.1"]
        self._cleanup.callback(host.close)
        return host

    def start_with_fault_settings(self):
        self.hosts[0].start_arguments += [
            f"--set={name}={value}" for name, value in SETTINGS.items()]
        start_units(self.hosts)

    def isolate_host(self, host):
        return self.network.drop_packets(
            [f"iifname eth0 ip {field} {host.ip_address}" for field in ("saddr", "daddr")])

    @contextlib.contextmanager
    def check_traffic(self):
        """Sends traffic from a further host, and checks that no connection is lost."""
        client_host = self.create_host("client")
        client_host.service_card_count = 0
        start_units([client_host])
        generator = client_host.start_traffic(1000, "3k", "4k", ["--local-cards", "--workers=1"])
        yield client_host
        assert client_host.wait_until_balanced()["lost_partition_count"] == 0
        assert client_host.get_status()["connection_count"] >= 2900
        generator.terminate()
        finish_traffic(generator)
