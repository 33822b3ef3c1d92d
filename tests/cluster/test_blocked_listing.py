"""A listing that waits for its pipe misses every change of the cluster meanwhile."""

RECORD_COUNT = 60000


def test_listing_continues_after_its_interface_cards_are_replaced(start_cluster, tmp_path):
    cluster = start_cluster("--service-cards", 3, "--interface-cards", 1)
    path = tmp_path / "listing.txt"
    path.write_text("".join(
        f"-A -t 3600 -p tcp -s 100.64.0.1 -d 192.0.2.1 --sport {port} --dport 443"
        " --state ESTABLISHED\n" for port in range(1, RECORD_COUNT + 1)
    ))
    cluster.run("conntrack", "--load-file", path)
    old_card_id = cluster.get_status()["interface_cards"][0]["id"]
    lister = cluster.start("conntrack", "-L")
    lines = [lister.stdout.readline()]

    cluster.run("card", "add", "--role", "interface")
    cluster.run("card", "remove", old_card_id)
    cluster.run("card", "add")

    lines += lister.stdout.readlines()
    assert lister.wait() == 0, lister.stderr.read()
    assert len(lines) == RECORD_COUNT
