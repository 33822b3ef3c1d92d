"""No figure or problem may mislead, in the dashboard, `status` or the metrics."""

import os
import signal
import time

from cluster import wait_until
from dashboard_page import get_texts, open_dashboard, wait_for_text
from test_metrics import fetch_metrics, select_values
from test_overload import SETTINGS


def get_metrics(cluster):
    return fetch_metrics(cluster, cluster.get_controller_endpoint())


def test_two_paused_cards_give_an_incomplete_count_and_no_slow_card(start_cluster, browser):
    cluster = start_cluster()
    cluster.start_traffic(120)
    open_dashboard(browser, cluster)
    for card_id in 1, 2:
        os.kill(cluster.get_pids()[f"service-card-{card_id}"], signal.SIGSTOP)
    wait_until(lambda: all(cluster.get_member(card_id)["state"] == "suspected"
                           for card_id in (1, 2)))
    deadline = time.monotonic() + 4  # A backlog counts as slowness once it has lasted 1 s.
    while time.monotonic() < deadline:
        reasons = [card["slowness_reason"] for card in cluster.get_members() if card["reachable"]]
        assert not any(reasons)
    assert not any(select_values(get_metrics(cluster), "card_slow", role="interface"))

    wait_for_text(browser, "#summary section", "Connections", "≥", "incomplete")
    assert get_texts(browser, "#ring path.unreachable")
    assert select_values(get_metrics(cluster), "uncounted_partitions")[0] > 0
    browser.set_window_size(390, 1000)
    assert browser.execute_script(
        "const list = document.getElementById('problems');"
        "return list.scrollHeight <= list.clientHeight")


def test_rate_has_a_gap_when_a_serving_interface_card_changes(cluster, browser):
    open_dashboard(browser, cluster)

    def derive_rate(*states):
        """Card 5 stays active. Each of `states` is the incarnation and state of card 6."""
        def make_card(incarnation, state, time_s):
            return {"incarnation": incarnation, "role": "interface card", "state": state,
                    "fresh": state == "active", "latency_buckets": [],
                    "packet_count": 100 * time_s, "verdict_counts": {"accept new": 100 * time_s}}

        samples = [
            {"time_s": time_s,
             "cards": [make_card("5", "active", time_s), make_card(*state, time_s)]}
            for time_s, state in enumerate(states)]
        return browser.execute_script(
            "return import('./rates.js').then(({ deriveRates }) => String("
            "deriveRates(arguments[1], deriveRates(arguments[0])).point.packetRate))", *samples)

    assert derive_rate(("6a", "active"), ("6a", "active")) == "200"
    assert derive_rate(("6a", "dead"), ("6a", "dead")) == "100"
    assert derive_rate(("6a", "active"), ("6a", "dead")) == "NaN"
    assert derive_rate(("6a", "active"), ("6b", "active")) == "NaN"
    assert derive_rate(("6a", "dead"), ("6b", "active")) == "NaN"
    assert derive_rate(("6a", "suspected"), ("6a", "active")) == "NaN"


def test_new_start_is_healthy_after_a_loss(start_cluster):
    cluster = start_cluster(*SETTINGS)
    pids = [cluster.get_member(card_id)["pid"] for card_id in (1, 2)]
    for signal_number in signal.SIGSTOP, signal.SIGKILL:
        for pid in pids:
            os.kill(pid, signal_number)
    wait_until(lambda: "partitions lost connections in" in cluster.run("status").stdout)
    cluster.run("down")
    cluster.run_up()
    assert "loss" in [event["kind"] for event in cluster.get_status()["events"]]
    assert cluster.get_status()["health"]["problems"] == []
    assert select_values(get_metrics(cluster), "health_problem") == []


def test_drained_card_adds_no_capacity(start_cluster, browser):
    cluster = start_cluster("--capacity=40k", *SETTINGS)
    cluster.start_traffic(120, "10k", "1k")
    cluster.run("card", "drain", 1)
    open_dashboard(browser, cluster)
    wait_for_text(browser, "#cards td", "drained")
    assert get_texts(browser, "#ring .count") == ["3"]
    cards = cluster.get_status()["service_cards"][1:]
    percent = 100 * 20_000 / sum(card["record_limit"] for card in cards)
    text = wait_for_text(browser, "#summary small", "table ")
    assert abs(float(text.split()[1].rstrip("%")) - percent) < percent / 8
    assert "% of capacity " in text


def test_selection_outlasts_a_refresh_and_the_banner_stays_visible(cluster, browser):
    open_dashboard(browser, cluster)
    wait_for_text(browser, "#changes td", "The cluster started")
    get_selection = "return getSelection().toString()"
    browser.execute_script(
        "getSelection().selectAllChildren(document.querySelector('#changes td + td'));"
        "document.querySelector('#summary section').id = 'old'")
    text = browser.execute_script(get_selection)
    wait_until(lambda: not get_texts(browser, "#old"))
    assert text and browser.execute_script(get_selection) == text

    cluster.run("down")
    wait_for_text(browser, "#health", "Unknown")
    browser.set_window_size(500, 600)
    assert browser.execute_script(
        "scrollTo(0, 1000);"
        "return scrollY > 0 && document.getElementById('error').getBoundingClientRect().top >= 0")
