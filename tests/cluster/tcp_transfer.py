"""One end of an endless TCP transfer. Usage: tcp_transfer.py send|receive PORT [SERVER_ADDRESS]

Without an address it is the server. The receiver verifies every byte. It answers each line of
standard input once it has received more further bytes than a socket buffer holds.
"""

import itertools
import random
import select
import socket
import sys
import time

BLOCK_SIZE = 65536
CONFIRMATION_BLOCK_COUNT = 64


def open_connection(port, server_address=None):
    if server_address:
        return socket.create_connection((server_address, port))
    return socket.create_server(("", port), family=socket.AF_INET6, dualstack_ipv6=True).accept()[0]


def main(role, port, *server_address):
    connection = open_connection(int(port), *server_address)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * BLOCK_SIZE)
    connection.settimeout(120)
    stream = connection.makefile("rb")
    confirmation_index = None
    for index in itertools.count():
        block = random.Random(index).randbytes(BLOCK_SIZE)
        if role == "send":
            connection.sendall(block)
            time.sleep(0.002)
            continue
        assert stream.read(BLOCK_SIZE) == block
        if select.select([sys.stdin], [], [], 0)[0] and sys.stdin.readline():
            confirmation_index = index + CONFIRMATION_BLOCK_COUNT
        if index == confirmation_index:
            print("running", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
