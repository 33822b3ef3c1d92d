"""Naming and selecting failure domains. Each host is a directory with its own loopback address."""

import os
import signal

import pytest
from selenium.webdriver.common.by import By

from cluster import finish_traffic, wait_until
from dashboard_page import get_texts, open_dashboard, wait_for_text
from test_hosts import get_host_options

CARD_COUNTS = ("--service-cards", 2, "--interface-cards", 1)


@pytest.fixture
def start_hosts(start_cluster, create_cluster):
    def start(*domains):
        options = [(*get_host_options(index + 1), *(("--failure-domain", name) if name else ()))
                   for index, name in enumerate(domains)]
        first_host = start_cluster(*options[0], "--service-cards", 3, "--capacity", "500k")
        hosts = [first_host]
        for host_options in options[1:]:
            hosts.append(create_cluster())
            hosts[-1].run(*first_host.get_join_arguments(), *host_options, *CARD_COUNTS)
        return hosts

    return start


def get_domains(host):
    return {(member["host"], member["failure_domain"]) for member in host.get_members()}


def kill_host(host):
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in host.get_pids().values():
            os.kill(pid, signal_number)


def test_running_cluster_gets_domains_and_keeps_them(start_hosts):
    hosts = start_hosts("", "", "", "")
    assert get_domains(hosts[0]) == {(f"host{index}",) * 2 for index in range(1, 5)}
    generator = hosts[0].start_traffic(1000)
    names = ("east", "east", "west", "west")
    for host, name in zip(hosts, names):
        host.run("card", "set-failure-domain", name)
    expected_domains = {(f"host{index + 1}", name) for index, name in enumerate(names)}
    assert get_domains(hosts[0]) == expected_domains
    status = hosts[0].wait_until_balanced()
    assert status["same_domain_partition_count"] == 0
    assert [(problem["kind"], problem["labels"]) for problem in status["health"]["problems"]
            if "domain" in problem["kind"]] == [
                ("controllers_in_one_domain", {"failure_domain": "east"})]
    assert "0 in one failure domain" in hosts[0].run("status").stdout

    hosts[2].run("card", "restart", hosts[2].run_json("card", "add")["id"])
    generator.terminate()
    finish_traffic(generator)
    hosts[3].run("down")
    join_arguments = (*hosts[0].get_join_arguments(), *get_host_options(4), *CARD_COUNTS)
    hosts[3].run(*join_arguments)
    assert get_domains(hosts[0]) == expected_domains
    hosts[3].run("down")
    hosts[3].run(*join_arguments, "--failure-domain", "north")
    assert get_domains(hosts[0]) - expected_domains == {("host4", "north")}


def test_card_commands_select_a_domain(start_hosts):
    first_host, *other_hosts = start_hosts("east", "west", "west")

    def get_states(name):
        return {card["state"] for card in first_host.get_members()
                if card["failure_domain"] == name}

    assert len(first_host.run_json("card", "drain", "--failure-domain", "west")["ids"]) == 6
    assert (get_states("east"), get_states("west")) == ({"active"}, {"drained"})
    assert [problem["labels"] for problem in first_host.get_status()["health"]["problems"]
            if "outside it are drained" in problem["message"]] == [{"failure_domain": "east"}]
    first_host.run("card", "resume", "--failure-domain", "west")
    assert get_states("west") == {"active"}
    assert "'north' has no card" in first_host.run_failing(
        "card", "drain", "--failure-domain", "north")
    assert "still running" in first_host.run_failing(
        "card", "remove", "--force", "--failure-domain", "west")
    first_host.run("card", "remove", "--failure-domain", "west")
    assert get_states("west") == set()


def test_dashboard_shows_and_filters_the_domain_column(start_hosts, browser):
    first_host, _ = start_hosts("east", "")
    open_dashboard(browser, first_host)
    wait_for_text(browser, "#summary", "in 2 failure domains")
    assert get_texts(browser, "#card-columns th")[2:4] == ["Host", "Domain"]

    def get_cells():
        return set(zip(*(get_texts(browser, f"#cards td:nth-child({index})") for index in (3, 4))))

    wait_until(lambda: get_cells() == {("host1", "east"), ("host2", "host2")})
    browser.find_element(By.ID, "filter").send_keys("east")
    wait_until(lambda: get_cells() == {("host1", "east")})


def test_forced_removal_of_a_domain_loses_no_partition(start_hosts):
    first_host, *other_hosts = start_hosts("east", "west", "west", "east")
    for host in other_hosts[:2]:
        kill_host(host)
    first_host.run("card", "remove", "--force", "--failure-domain", "west")
    assert get_domains(first_host) == {("host1", "east"), ("host4", "east")}
    assert first_host.wait_until_balanced()["lost_partition_count"] == 0


def test_blocked_removal_says_what_would_end_the_wait(start_hosts):
    first_host, *other_hosts = start_hosts("", "", "", "")
    pids = [pid for host in other_hosts[1:] for pid in host.get_pids().values()]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: "host3, host4" in first_host.get_status()["wait_reason"])
    removal = first_host.start("card", "remove", "--force", "--host", "host3")
    remedy = "`flowring card remove --force --host host4`"
    assert any(line.startswith("waiting: ") and remedy in line for line in removal.stderr)
    first_host.run("card", "remove", "--force", "--host", "host4")
    assert removal.wait(timeout=120) == 0


@pytest.mark.parametrize("name", ["", "rack 1", "<b>", "a\nb", "a" * 65])
def test_invalid_name_is_refused(create_cluster, name):
    host = create_cluster()
    for arguments in (("up", "--failure-domain", name), ("card", "set-failure-domain", name)):
        errors = host.run_failing(*arguments)
        assert "must be 1 to 64 ASCII letters" in errors and "a\nb" not in errors
    assert host.get_pids() == {}
