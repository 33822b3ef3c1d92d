"""Forwards frames between two devices, and delays those from the first: FIRST SECOND DELAY_S.

It replaces netem, which many guest kernels lack.
"""

import contextlib
import os
import select
import socket
import sys
import time
from collections import deque
from pathlib import Path

SOL_PACKET, PACKET_VNET_HDR, SO_RCVBUFFORCE, ETH_P_ALL = 263, 15, 33, 3
MAX_FRAME_SIZE = 1 << 17


def open_device(name: str) -> socket.socket:
    device = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    # The header keeps the checksum and segmentation offloads of each frame.
    device.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    device.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    device.bind((name, ETH_P_ALL))
    return device


def forward_frames(first: socket.socket, second: socket.socket, delay_s: float) -> None:
    delayed_frames: deque[tuple[float, bytes]] = deque()
    print("ready", flush=True)
    while True:
        timeout_s = max(delayed_frames[0][0] - time.monotonic(), 0) if delayed_frames else None
        for device in select.select([first, second], [], [], timeout_s)[0]:
            frame = device.recv(MAX_FRAME_SIZE)
            if device is first:
                delayed_frames.append((time.monotonic() + delay_s, frame))
            else:
                first.send(frame)
        while delayed_frames and delayed_frames[0][0] <= time.monotonic():
            second.send(delayed_frames.popleft()[1])


def raise_priority() -> None:
    """Without CPU time, the delay would grow to seconds. Linux shares the CPUs among sessions."""
    os.setsid()
    with contextlib.suppress(PermissionError):
        os.nice(-20)
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text("-20")


if __name__ == "__main__":
    raise_priority()
    forward_frames(open_device(sys.argv[1]), open_device(sys.argv[2]), float(sys.argv[3]))
