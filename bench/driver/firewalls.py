"""Flowring's bridge and its peers, each between two devices of the frame generator."""

import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from .bridge_topology import (
    COMMAND_TIMEOUT_S, FIREWALL_DEVICES, Namespace, Topology, run_kernel_bridge,
)
from .local_cluster import BenchmarkError, LocalCluster

MEMIF_RING_SIZE = 1024
# The example policy. Port 1 is the inside.
OVS_FLOWS = """
table=0,priority=1,ip,actions=ct(table=1)
table=0,priority=1,ipv6,actions=ct(table=1)
table=1,priority=4,ct_state=+est,in_port=1,actions=output:2
table=1,priority=4,ct_state=+est,in_port=2,actions=output:1
table=1,priority=3,ct_state=+inv,actions=drop
table=1,priority=3,ct_state=+new,tcp,tcp_flags=-syn,actions=drop
table=1,priority=3,ct_state=+new,tcp6,tcp_flags=-syn,actions=drop
table=1,priority=2,tcp,tp_dst=23,actions=drop
table=1,priority=2,tcp,tp_dst=445,actions=drop
table=1,priority=2,tcp6,tp_dst=23,actions=drop
table=1,priority=2,tcp6,tp_dst=445,actions=drop
table=1,priority=1,in_port=1,ip,nw_src=100.64.0.0/10,actions=ct(commit),output:2
table=1,priority=1,in_port=1,ipv6,ipv6_src=2001:db8:1000::/36,actions=ct(commit),output:2
"""


@dataclass(frozen=True)
class Attachment:
    """How the frame generator reaches a running firewall."""

    device_names: Sequence[str]
    queue_count: int
    worker_count: int
    # With this many frames in flight for each worker, no queue overflows.
    window_size: int = MEMIF_RING_SIZE
    command_prefix: Sequence[str] = ()
    has_policy: bool = True
    # To be called once the generator has started its ports.
    connect_firewall: Callable[[], object] = lambda: None


def join_cpus(cpus: Sequence[int]) -> str:
    return ",".join(map(str, cpus))


@dataclass(frozen=True)
class MemifLinks:
    """Two shared memory links with the driver's default sizes."""

    directory: Path

    def list_devices(self, role: str) -> list[str]:
        return [f"net_memif{index},role={role},socket-abstract=no,socket={self.directory}/{name}"
                for index, name in enumerate(FIREWALL_DEVICES)]

    def is_listening(self) -> bool:
        return all((self.directory / name).exists() for name in FIREWALL_DEVICES)


@contextmanager
def create_links() -> Iterator[MemifLinks]:
    with tempfile.TemporaryDirectory(prefix="flowring-memif-") as directory:
        yield MemifLinks(Path(directory))


@contextmanager
def run_daemon(command: Sequence[object], is_ready: Callable[[str], bool]) -> Iterator[None]:
    """`is_ready` receives the output so far. The output is printed if anything fails."""
    with tempfile.NamedTemporaryFile() as log, subprocess.Popen(
            list(map(str, command)), stdin=subprocess.PIPE, stdout=log, stderr=log) as process:
        try:
            deadline = time.monotonic() + COMMAND_TIMEOUT_S
            while not is_ready(Path(log.name).read_text()):
                if process.poll() is not None or time.monotonic() > deadline:
                    raise BenchmarkError(f"{' '.join(map(str, command))} did not start")
                time.sleep(0.02)
            yield
        except Exception:
            sys.stderr.write(Path(log.name).read_text())
            raise
        finally:
            process.kill()


@contextmanager
def attach_dpdk_program(make_command: Callable[[list[str]], Sequence[object]], ready_text: str,
                        queue_count: int, is_zero_copy: bool) -> Iterator[Attachment]:
    """`make_command` receives the devices. With `is_zero_copy`, the generator reads and writes the
    program's own buffers, as a network card would. The program must then be the memif client."""
    with create_links() as links, ExitStack() as cleanup:

        def start_program(devices: list[str]) -> None:
            cleanup.enter_context(
                run_daemon(make_command(devices), lambda output: ready_text in output))

        servers, clients = links.list_devices("server"), links.list_devices("client")
        if is_zero_copy:
            yield Attachment(servers, queue_count, queue_count, connect_firewall=partial(
                start_program, [f"{device},zero-copy=yes" for device in clients]))
        else:
            start_program(servers)
            yield Attachment(clients, queue_count, queue_count)


def run_dpdk_bridge(cluster: LocalCluster, queue_count: int, *options: str,
                    is_zero_copy: bool = False) -> AbstractContextManager[Attachment]:
    return attach_dpdk_program(lambda devices: [
        cluster.executable, f"--directory={cluster.directory}", "bridge", "--dpdk",
        f"--queues={queue_count}", "--eal-argument=--single-file-segments", *options, *devices,
    ], "bridging", queue_count, is_zero_copy)


@contextmanager
def run_testpmd(cpu: int, queue_count: int, is_zero_copy: bool) -> Iterator[Attachment]:
    """Forwards every frame without reading it."""
    with attach_dpdk_program(lambda devices: [
        "stdbuf", "--output=L", "dpdk-testpmd", f"--lcores=(0,1)@{cpu}", "--no-pci", "--no-huge",
        "--no-shconf", "--no-telemetry", "--single-file-segments", "-m", 512,
        *(f"--vdev={device}" for device in devices), "--", f"--rxq={queue_count}",
        f"--txq={queue_count}", "--burst=64", "--mbcache=512", "--total-num-mbufs=16384",
        "--disable-link-check", "--no-flush-rx",
    ], "Press enter to exit", queue_count, is_zero_copy) as attachment:
        yield replace(attachment, has_policy=False)


@contextmanager
def run_ovs(cpu: int) -> Iterator[Attachment]:
    """Open vSwitch with one polling thread and its userspace connection tracker."""
    # It transmits on a queue of its own choice, so one worker must receive from both.
    queue_count = 2
    with ExitStack() as cleanup:
        links = cleanup.enter_context(create_links())
        directory = links.directory
        namespace = Namespace(cleanup)  # For its tap devices.
        namespace.command_prefix += (
            "env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1",
            *(f"OVS_{name}DIR={directory}" for name in ("RUN", "LOG", "DB", "SYSCONF")))
        namespace.run("ovsdb-tool", "create")
        cleanup.enter_context(run_daemon(
            [*namespace.command_prefix, "ovsdb-server", "--remote=punix:db.sock"],
            lambda _: (directory / "db.sock").exists()))
        # With a million connections, the exact match cache only misses.
        namespace.run("ovs-vsctl", "--no-wait", "init", "--", "set", "Open_vSwitch", ".", *(
            f"other_config:{setting}" for setting in (
                "dpdk-init=true", f"pmd-cpu-mask={1 << cpu:x}", "emc-insert-inv-prob=0",
                "per-port-memory=true",
                "dpdk-extra=--no-pci --no-huge --legacy-mem --no-shconf --no-telemetry -m 1024")))
        cleanup.enter_context(run_daemon(
            [*namespace.command_prefix, "/usr/lib/openvswitch-switch-dpdk/ovs-vswitchd-dpdk",
             f"--unixctl={directory}/control"],
            lambda output: "DPDK Enabled - initialized" in output))
        namespace.run("ovs-vsctl", "add-br", "br0", "--", "set", "bridge", "br0",
                      "datapath_type=netdev", "fail_mode=secure")
        for number, device in enumerate(links.list_devices("server"), 1):
            name = f"port{number}"
            namespace.run("ovs-vsctl", "add-port", "br0", name, "--", "set", "interface", name,
                          "type=dpdk", f"ofport_request={number}", f"options:n_rxq={queue_count}",
                          f'options:dpdk-devargs="{device}"')
        if not links.is_listening():
            raise BenchmarkError("Open vSwitch did not open its ports")
        namespace.run("ovs-ofctl", "add-flows", "br0", "-", input_text=OVS_FLOWS)
        namespace.run("ovs-appctl", f"--target={directory}/control", "dpctl/ct-disable-tcp-seq-chk")
        yield Attachment(links.list_devices("client"), queue_count, 1)


@contextmanager
def run_nftables(cpu: int, delivery_cpu: int) -> Iterator[Attachment]:
    """The kernel forwards between veth devices on `cpu`, and fills the generator's packet sockets
    on `delivery_cpu`."""
    with ExitStack() as cleanup:
        firewall, generator = Namespace(cleanup), Namespace(cleanup)
        for name in FIREWALL_DEVICES:
            firewall.configure(f"link add {name} type veth peer {name} netns {generator.pid}")
            for namespace, receive_cpu in ((firewall, cpu), (generator, delivery_cpu)):
                namespace.configure(f"link set {name} addrgenmode none", f"link set {name} up")
                # A namespace's devices appear only in a sysfs that was mounted inside it.
                namespace.run(
                    "unshare", "--mount", "sh", "-c",
                    f"mount -t sysfs none /sys && cat > /sys/class/net/{name}/queues/rx-0/rps_cpus",
                    input_text=f"{1 << receive_cpu % 32:x}" + ",0" * (receive_cpu // 32))
        for name, value in (("be_liberal", "1"), ("loose", "0")):  # As Flowring tracks TCP.
            firewall.run("tee", f"/proc/sys/net/netfilter/nf_conntrack_tcp_{name}",
                         input_text=value)
        with run_kernel_bridge(Topology(generator, firewall, generator)):
            # More frames would not fit in the send buffer of a packet socket.
            yield Attachment([f"net_af_packet{index},iface={name},framecnt=4096"
                              for index, name in enumerate(FIREWALL_DEVICES)],
                             1, 1, 192, generator.command_prefix)
