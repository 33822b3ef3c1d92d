"""etcd frees the Raft entries in its memory only when it saves a snapshot."""

import concurrent.futures
import http.client
import json
import ssl
from pathlib import Path

from cluster import wait_until

SNAPSHOT_ENTRY_COUNT = 2000
WRITER_COUNT = 20


def test_etcd_members_save_a_snapshot_every_2000_entries(start_cluster):
    cluster = start_cluster("--capacity=100k", "--metadata-store=etcd")
    directory = cluster.directory
    assert b"GOMEMLIMIT=1GiB" in Path(f"/proc/{cluster.get_pids()['etcd-1']}/environ").read_bytes()
    member = json.loads((directory / "host.json").read_text())["etcd_members"][0]
    context = ssl.create_default_context(cafile=directory / "tls/ca.pem")
    context.load_cert_chain(directory / "tls/host.pem", directory / "tls/host.key")

    def write_entries(entry_count):
        connection = http.client.HTTPSConnection(
            member["ip_address"], member["client_port"], context=context)
        while entry_count > 0:
            connection.request("POST", "/v3/kv/put", '{"key": "AA=="}')
            response = connection.getresponse()
            response.read()
            entry_count -= response.status == 200  # An election fails a request.
        connection.close()

    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(write_entries, [SNAPSHOT_ENTRY_COUNT // WRITER_COUNT] * WRITER_COUNT))
    for number in (1, 2, 3):
        wait_until(lambda: any(directory.glob(f"etcd-{number}/member/snap/*.snap")))
