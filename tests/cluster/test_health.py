"""What `status`, the metrics and the dashboard say during and after incidents."""

import base64
import hashlib
import ipaddress
import os
import shlex
import signal
import subprocess

from selenium.webdriver.common.by import By

from cluster import wait_until
from dashboard_page import get_texts, open_dashboard, start_browser, wait_for_text
from test_hosts import CARD_COUNTS, get_host_options
from test_metrics import fetch_metrics, select_values
from test_overload import SETTINGS

REPAIRED = "No connection was lost; two copies were back"


def wait_for_problem(cluster, browser, state, kind, text):
    """Requires that the dashboard, both forms of `status` and the metrics report the problem."""
    wait_for_text(browser, "#problems li", text)
    wait_for_text(browser, "#health", state.capitalize())
    health = cluster.get_status()["health"]
    assert health["state"] == state
    assert any(item["kind"] == kind and text in item["message"] for item in health["problems"])
    output = cluster.run("status").stdout
    assert f"health: {state}\n" in output and text in output
    metrics = fetch_metrics(cluster, "{ip_address}:{port}".format(**cluster.get_leader()))
    assert select_values(metrics, "health_state", state=state) == [1]
    assert select_values(metrics, "health_problem", kind=kind)
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)


def test_flood_is_critical_and_its_addresses_are_named(start_cluster, browser):
    cluster = start_cluster("--capacity=20k", *SETTINGS)
    open_dashboard(browser, cluster)
    wait_for_text(browser, "#health", "Healthy")
    flood = cluster.start(
        "generate", "--connections=1k", "--packet-rate=10k", "--syn-flood-rate=20k",
        "--flood-kind=few-sources", "--flood-ipv6-fraction=0", "--duration=120",
    )
    wait_for_problem(cluster, browser, "critical", "packets_failing", "with unconfirmed_quota")
    for option, direction in ("-s", "sources"), ("-d", "destinations"):
        address = ipaddress.ip_address(wait_for_text(browser, f"#refused-{direction} code"))
        records = cluster.run("conntrack", "-L", option, address).stdout
        assert records.count("SYN_SENT") > 50
        assert f"refused {direction}: " in cluster.run("status").stdout
    flood.kill()
    wait_for_problem(cluster, browser, "warning", "quota_nearly_full", "on 4 of 4 service cards")


def test_hung_controller_gives_stale_data_and_a_gap(start_cluster, browser):
    cluster = start_cluster(*SETTINGS)
    cluster.start_traffic(120)
    open_dashboard(browser, cluster)

    def get_path_commands():
        return browser.execute_script(
            "return document.querySelector('#rate-chart path')?.getAttribute('d') ?? ''")

    wait_until(lambda: "L" in get_path_commands())
    pid = cluster.get_leader()["pid"]
    os.kill(pid, signal.SIGSTOP)
    wait_for_text(browser, "#health", "Unknown")
    wait_for_text(browser, "#error", "has not answered for")
    assert int(get_texts(browser, "#age")[0].split()[2]) >= 3
    segment_count = get_path_commands().count("M")
    os.kill(pid, signal.SIGCONT)
    wait_until(lambda: get_path_commands().count("M") > segment_count)
    assert get_texts(browser, "#rate-chart .gap")
    wait_for_text(browser, "#health", "Healthy")


def test_events_outlast_a_store_outage_a_restart_and_a_change_of_leader(start_cluster, browser):
    cluster = start_cluster("--metadata-store=etcd", *SETTINGS)
    open_dashboard(browser, cluster)
    wait_for_text(browser, "#health", "Healthy")
    pids = cluster.get_pids()
    for name in "etcd-1", "etcd-2":
        os.kill(pids[name], signal.SIGSTOP)
    wait_for_problem(cluster, browser, "critical", "store_unavailable", "no card can fail over")
    os.kill(pids["service-card-2"], signal.SIGKILL)
    wait_for_problem(cluster, browser, "critical", "repair_blocked", "proceed: the metadata store")
    assert get_texts(browser, "#ring path.critical")
    for name in "etcd-1", "etcd-2":
        os.kill(pids[name], signal.SIGCONT)
    cluster.wait_until_balanced()
    open_dashboard(browser, cluster)  # Any controller may lead after the outage.
    row = wait_for_text(browser, "#events tr", "Service card 2 is dead", REPAIRED)

    leader = cluster.get_leader()
    os.kill(leader["pid"], signal.SIGKILL)
    wait_for_text(browser, "#health", "Unknown")
    wait_until(lambda: cluster.get_leader()["id"] != leader["id"])
    cluster.run("restart", "--crashed")
    wait_until(browser.find_element(By.ID, "leader-link").is_displayed)
    browser.find_element(By.ID, "leader-link").click()
    wait_for_text(browser, "#health", "Healthy")
    assert f":{cluster.get_leader()['port']}/" in browser.current_url
    assert row in get_texts(browser, "#events tr")
    wait_for_text(browser, "#events tr", f"Controller {cluster.get_leader()['id']} is the leader")


def test_two_hosts_over_https_report_a_loss(namespace_prefix, create_cluster, tmp_path):
    first_host, second_host = create_cluster(namespace_prefix), create_cluster(namespace_prefix)
    first_host.run_up("--host=first", "--address=192.0.2.1", *SETTINGS)
    second_host.run(*first_host.get_join_arguments(), "--host=second", "--address=192.0.2.2",
                    *CARD_COUNTS)
    script_path = tmp_path / "chromium.sh"
    command = shlex.join([*map(str, namespace_prefix), "chromium"])
    script_path.write_text(f'#!/bin/sh\nexec {command} "$@"')
    script_path.chmod(0o700)
    public_key = subprocess.check_output(
        ["openssl", "pkey", "-pubout", "-outform=der", "-in=tls/host.key"], cwd=first_host.directory
    )
    key_hash = base64.b64encode(hashlib.sha256(public_key).digest()).decode()
    # The browser is root in the namespace, and the driver cannot reach its ports.
    flags = "no-sandbox", "remote-debugging-pipe", f"ignore-certificate-errors-spki-list={key_hash}"
    with start_browser(script_path, flags) as browser:
        open_dashboard(browser, second_host)
        wait_for_text(browser, "#summary", "10 / 10", "on 2 hosts")
        assert browser.current_url == "https://192.0.2.1:7400/"
        os.kill(second_host.get_pids()["service-card-8"], signal.SIGSTOP)
        for card_id in 1, 2:
            os.kill(first_host.get_pids()[f"service-card-{card_id}"], signal.SIGKILL)
        wait_for_text(browser, "#problems li.critical", "no complete copy on a reachable card")
        os.kill(second_host.get_pids()["service-card-8"], signal.SIGKILL)
        second_host.run("card", "remove", "--force", 8)
        wait_for_text(browser, "#events tr", "partitions lost connections; two copies were back")
        lost_count = first_host.get_status()["lost_partition_count"]
        wait_for_text(browser, "#problems li.critical", f"{lost_count} partitions lost connections")


def test_failure_among_over_100_cards(start_cluster, create_cluster, browser):
    cluster = start_cluster("--service-cards=104", "--capacity=200k", *get_host_options(1),
                            *SETTINGS)
    create_cluster().run(*cluster.get_join_arguments(), *get_host_options(2), *CARD_COUNTS)
    open_dashboard(browser, cluster)
    wait_for_text(browser, "#card-count", "100 of 110")
    os.kill(cluster.get_member(103)["pid"], signal.SIGKILL)
    wait_for_text(browser, "#events tr", "Service card 103 is dead", REPAIRED)
    assert get_texts(browser, "#cards td")[0] == "103"
    assert len(get_texts(browser, "#load-chart rect")) == 106
    wait_for_problem(cluster, browser, "warning", "card_down", "card 103 on host host1 is dead")
    assert REPAIRED.lower() in cluster.run("status").stdout
