"""Options of conntrack(8) that few scripts use."""

import re

ADDRESSES = "-s 100.64.0.1 -d 203.0.113.1"


def test_rare_options_of_linux_select_the_same_records(cluster):
    def run_conntrack(options):
        return cluster.run("conntrack", *options.split()).stdout.splitlines()

    for protocol in ("esp", "gre --srckey 1 --dstkey 2", "gre --srckey 3 --dstkey 4",
                     "tcp --sport 1 --dport 443 --state LISTEN"):
        run_conntrack(f"-I -t 100 {ADDRESSES} -p {protocol}")
    for options, expected_count in {
        "-p esp": 1, "-p ah": 0, "-p gre --srckey 3": 1, "-p gre --orig-key-dst 2": 1,
        "-p gre --reply-key-src 4 --reply-key-dst 3": 1, "-p gre --srckey 2": 0,
        "-p UDPLITE": 0, "-p Dccp": 0, "-p mptcp": 1,
        "-p tcp --state LISTEN": 1, "-u EXPECTED": 0, "-u FIXED_TIMEOUT": 0, "-u OFFLOAD": 0,
    }.items():
        assert len(run_conntrack(f"-L {options}")) == expected_count, options
    assert len({re.search(r" use=1 id=(\d+)$", line)[1] for line in run_conntrack("-L -o id")}) == 4
    tunnel = f"{ADDRESSES} -p gre --srckey 1 --dstkey 2"
    assert "srckey=0x1 dstkey=0x2" in run_conntrack(f"-G {tunnel}")[0]
    run_conntrack(f"-D {tunnel}")
    assert len(run_conntrack("-L -p gre")) == 1
