"""A binding of libflowring's C API."""

import ctypes
import struct
from ctypes import c_char_p, c_int, c_int64, c_size_t, c_uint8, c_uint16, c_uint32, c_uint64
from pathlib import Path
from typing import NamedTuple

KIND_NUMBERS = {"data": 0, "syn": 1, "syn_ack": 2, "fin": 3, "rst": 4, "wrong_rst": 4}
PROTOCOL_NUMBERS = {"tcp": 6, "udp": 17}
LINK_TYPE_RAW_IP = 101
# The IPv4 header's flags and offset for the two fragments of a datagram.
FRAGMENT_FIELDS = {"first_fragment": 0x2000, "later_fragment": 1}


class Descriptor(NamedTuple):
    source_address: bytes
    destination_address: bytes
    source_port: int
    destination_port: int
    protocol: str
    kind: str
    sequence: int = 1000


class Frame(ctypes.Structure):
    _fields_ = [("bytes", c_char_p), ("length", c_size_t), ("original_length", c_uint32),
                ("link_type", c_uint16), ("zone", c_uint16), ("is_routed", c_int)]


class Result(ctypes.Structure):
    _fields_ = [("packet_id", c_uint64), ("verdict", c_uint8)]


def encode_fragment(packet: Descriptor) -> bytes:
    """The fragment id is the source port, so a flow may send only one fragmented datagram."""
    return struct.pack("!BBHHHBBH4s4s4H", 0x45, 0, 28, packet.source_port,
                       FRAGMENT_FIELDS[packet.kind], 64, PROTOCOL_NUMBERS["udp"], 0,
                       *packet[:4], 16, 0)


class LibraryClient:
    """Raises RuntimeError if a call fails."""

    def __init__(self, library_path: Path, cluster_directory: Path,
                 is_embedded: bool = False) -> None:
        self._library = library = ctypes.CDLL(str(library_path))
        open_client = (library.flowring_open_embedded_client if is_embedded
                       else library.flowring_open_client)
        open_client.restype = ctypes.c_void_p
        for name in ("error", "action_name", "reason_name"):
            getattr(library, f"flowring_get_{name}").restype = c_char_p
        self._client = ctypes.c_void_p(open_client(bytes(cluster_directory), 5000))
        self._check_success(bool(self._client))
        self._results = (Result * 1024)()

    def close(self) -> None:
        self._library.flowring_close_client(self._client)

    def is_steering(self) -> bool:
        return bool(self._library.flowring_is_steering(self._client))

    def submit_packet(self, ingress_index: int, packet: Descriptor, packet_id: int) -> None:
        prefix = self._client, c_size_t(ingress_index)
        if packet.kind in FRAGMENT_FIELDS:
            data = encode_fragment(packet)
            frame = Frame(data, len(data), 0, LINK_TYPE_RAW_IP, 0, 0)
            count = self._library.flowring_submit_frame(*prefix, ctypes.byref(frame),
                                                        c_uint64(packet_id))
        else:
            data = packet.source_address + packet.destination_address + struct.pack(
                "=3H2B2I", packet.source_port, packet.destination_port, 0,
                PROTOCOL_NUMBERS[packet.protocol], KIND_NUMBERS[packet.kind], packet.sequence, 0)
            submit = (self._library.flowring_submit_ipv4 if len(packet.source_address) == 4
                      else self._library.flowring_submit_ipv6)
            count = submit(*prefix, data, c_size_t(1), c_uint64(packet_id))
        self._check_success(count == 1)

    def poll_results(self, timeout_ns: int) -> list[tuple[int, str, str]]:
        """Returns the packet id, verdict and reason of each finished packet."""
        count = self._library.flowring_poll_results(
            self._client, self._results, c_size_t(len(self._results)), c_int64(timeout_ns))
        self._check_success(count >= 0)
        return [(result.packet_id, self._library.flowring_get_action_name(result.verdict).decode(),
                 self._library.flowring_get_reason_name(result.verdict).decode())
                for result in self._results[:count]]

    def _check_success(self, is_success: bool) -> None:
        if not is_success:
            raise RuntimeError(f"libflowring failed: {self._library.flowring_get_error().decode()}")
