"""The dashboard in headless Chromium."""

import functools
import http.server
import itertools
import json
import os
import signal
import threading

import pytest
from selenium.webdriver.common.by import By

from cluster import REPOSITORY_DIRECTORY, wait_until
from dashboard_page import get_texts, open_dashboard, wait_for_text

MARKUP = "<b id=injected>&amp;</b>"


def make_large_sample(time_s):
    """Returns 960 service cards, of which 700 is hot and 900 suspected, and 40 interface cards."""
    cards = [
        {
            "id": card_id, "incarnation": str(card_id), "host": f"edge{card_id % 50}",
            "role": "service card" if card_id <= 960 else "interface card",
            "state": "suspected" if card_id == 900 else "active", "fresh": card_id != 900,
            "failure_reason": "no heartbeat",
            "packet_count": time_s * (900_000 if card_id == 700 else 290_000 + 40 * card_id),
            "busy_seconds": time_s / 2, "record_count": 300_000, "record_limit": 1_000_000,
            "latency_buckets": [time_s * 100 * (index == 4) for index in range(22)],
            "verdict_counts": {"accept established": time_s * 7_500_000},
        }
        for card_id in range(1, 1001)
    ]
    return {
        "time_s": time_s, "ring_version": 90, "policy_version": 1, "store_available": True,
        "connection_count": 150_000_000, "partition_count": 65536, "rebalancing": True,
        "degraded_partition_count": 0, "lost_partition_count": 0,
        "moving_partition_count": 100, "rebalance_partition_count": 400, "cards": cards,
        "rules": [], "bridges": [], "events": [],
        "health": {
            "state": "rebalancing", "problems": [], "refused_sources": [],
            "refused_destinations": [], "limited_subscriber_count": 0, "limited_subscribers": [],
        },
        "ring_owners": [1 + index % 960 for index in range(1024)],
        "ring_health": [int(index % 100 == 0) for index in range(1024)],
    }


@pytest.fixture
def large_cluster_url():
    """Serves the dashboard's files with make_large_sample() in place of a controller."""
    times = itertools.count(0, 4)

    class Handler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            if self.path != "/dashboard/data":
                return super().do_GET()
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(make_large_sample(next(times))).encode())

    directory = REPOSITORY_DIRECTORY / "src/admin/monitoring/dashboard"
    handler = functools.partial(Handler, directory=directory)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}/"
        server.shutdown()


def test_dashboard_needs_the_token(cluster, browser):
    url = cluster.run("dashboard").stdout.strip()
    base_url = url.partition("#")[0]
    browser.get(base_url)
    wait_until(lambda: "token" in get_texts(browser, "#error")[0])
    assert get_texts(browser, "#cards tr") == []
    browser.get(url)
    wait_until(lambda: len(get_texts(browser, "#cards tr")) == 7)
    assert browser.current_url == base_url
    browser.refresh()
    wait_until(lambda: get_texts(browser, "#health") == ["Healthy"])


def test_dashboard_shows_traffic_and_failures_as_text(start_cluster, browser, tmp_path):
    policy = (REPOSITORY_DIRECTORY / "examples/mobile_core.nft").read_text()
    policy_path = tmp_path / "policy.nft"
    policy_path.write_text(policy.replace("counter accept", f'counter accept comment "{MARKUP}"'))
    cluster = start_cluster("--host", MARKUP, "--policy", policy_path)
    cluster.start_traffic(120)
    open_dashboard(browser, cluster)

    def has_all_figures():
        figures = get_texts(browser, "#summary strong")
        return figures and all(figure[0] in "123456789" for figure in figures)

    wait_until(has_all_figures)
    assert len(get_texts(browser, "#load-chart rect")) == 4
    wait_until(lambda: len(set(get_texts(browser, "#ring title"))) == 4)

    os.kill(cluster.get_member(3)["pid"], signal.SIGSTOP)
    wait_for_text(browser, "#problems li", f"Service card 3 on host {MARKUP} is suspected: ")
    assert MARKUP in get_texts(browser, "#cards td")
    assert MARKUP in get_texts(browser, "#rules")[0]
    assert get_texts(browser, "#injected") == []
    # The content security policy makes the browser log any request to another origin.
    assert browser.get_log("browser") == []

    cluster.run("down")
    wait_until(lambda: get_texts(browser, "#health") == ["Unknown"])


def test_dashboard_summarizes_1000_cards(large_cluster_url, browser, tmp_path):
    browser.get(large_cluster_url)
    expected_figures = ["300M", "150M", "15.9 µs", "15.9 µs", "999 / 1,000"]
    wait_until(lambda: get_texts(browser, "#summary strong") == expected_figures)
    browser.save_screenshot(str(tmp_path / "dashboard.png"))
    assert get_texts(browser, "#rebalance") == ["Rebalancing: 100 of 400 partitions remain"]
    assert "highest: card 700" in get_texts(browser, "#load-chart .legend")[0]
    assert get_texts(browser, "#cards td")[0] == "900"
    assert browser.execute_script("return document.body.scrollHeight") < 1300

    browser.find_element(By.XPATH, "//button[text()='Packets/s']").click()
    assert get_texts(browser, "#cards td:first-child")[:3] == ["900", "700", "1000"]
    browser.find_element(By.ID, "filter").send_keys("edge42")
    assert get_texts(browser, "#card-count") == ["20 of 1,000"]
    for width in (1400, 500):
        browser.set_window_size(width, 1000)
        assert browser.execute_script("return document.body.scrollWidth <= innerWidth")


def test_dashboard_shows_a_bridge(cluster, browser):
    # DPDK's null devices receive empty frames without end.
    bridge = cluster.start(
        "bridge", "--dpdk", "--buffer-size=1M", "--name", MARKUP, "net_null0", "net_null1"
    )
    open_dashboard(browser, cluster)

    def has_drop_rate():
        cells = get_texts(browser, "#bridges td")
        expected_cells = [MARKUP, "forwarding", "net_null0 up, net_null1 up", "0"]
        return cells[:4] == expected_cells and cells[4][0] in "123456789"

    wait_until(has_drop_rate)
    bridge.kill()
    wait_for_text(browser, "#problems li", f"Bridge {MARKUP}: ", "state missing")
    assert get_texts(browser, "#injected") == []
