"""The Prometheus metrics, read by a parser, by promtool and by a real Prometheus."""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import urllib.error
import urllib.parse
import urllib.request

import pytest
from prometheus_client.parser import text_string_to_metric_families

from cluster import REPOSITORY_DIRECTORY, finish_traffic, wait_until

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples/prometheus"


def fetch_text(url, token="", body=None):
    request = urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=60) as response:
        return response.read().decode()


def get_monitoring_token(cluster):
    return cluster.run("key", "token", "--monitoring").stdout.strip()


def fetch_metrics(cluster, endpoint=None):
    url = f"http://{endpoint or cluster.get_controller_endpoint()}/metrics"
    return fetch_text(url, get_monitoring_token(cluster))


def select_values(text, name, **labels):
    return [
        sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
        if sample.name == f"flowring_{name}" and labels.items() <= sample.labels.items()
    ]


def fetch_complete_metrics(cluster):
    """Repeats the scrape if a card missed the poll."""

    def fetch_if_complete():
        text = fetch_metrics(cluster)
        answer_count = len(select_values(text, "card_resident_bytes"))
        return answer_count == len(select_values(text, "card_up")) and text

    return wait_until(fetch_if_complete)


def check_documented_names(text, pattern):
    """Every metric that matches `pattern` in the alerts and the manual must be in `text`."""
    for path in (EXAMPLE_DIRECTORY / "alerts.yml", REPOSITORY_DIRECTORY / "docs/monitoring.md"):
        assert set(re.findall(pattern, path.read_text())) <= set(re.findall(pattern, text))


def count_rule_hits(cluster):
    return sum(select_values(fetch_metrics(cluster), "rule_hits_total"))


def test_each_problem_that_the_metrics_show_has_an_alert():
    manual = (REPOSITORY_DIRECTORY / "docs/monitoring.md").read_text()
    cells = re.findall(r"^\| (`.*`) \| (?:critical|warning) \|", manual, re.MULTILINE)
    kinds = set(re.findall(r"\w+", " ".join(cells)))
    patterns = re.findall(r'kind=~?"(.*?)"', (EXAMPLE_DIRECTORY / "alerts.yml").read_text())
    assert kinds - set("|".join(patterns).split("|")) == {"not_started", "no_leader"}


def test_metrics_agree_with_status(cluster):
    finish_traffic(cluster.start_traffic(1))
    text = fetch_complete_metrics(cluster)
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    status = cluster.get_status()
    for card in status["interface_cards"]:
        verdict_counts = select_values(text, "verdicts_total", card=str(card["id"]))
        assert sum(verdict_counts) == card["packet_count"]
        [sample_count] = select_values(text, "verdict_latency_seconds_count", card=str(card["id"]))
        assert sample_count >= card["verdict_counts"].get("accept", {}).get("established", 0)
    assert sum(select_values(text, "verdict_latency_seconds_sum")) > 0
    for card in status["service_cards"]:
        assert select_values(text, "record_limit", card=str(card["id"])) == [card["record_limit"]]
        for name in ("owned_records", "replica_records", "replication_lag_seconds_sum"):
            assert select_values(text, name, card=str(card["id"]))[0] > 0

    check_documented_names(text, r"flowring_(?!bridge_|health_problem\b|counted_packets_)\w+")


def test_rule_hits_outlast_a_card_and_restart_with_a_policy(cluster, tmp_path):
    finish_traffic(cluster.start_traffic(1))
    text = fetch_complete_metrics(cluster)
    expected_count = sum(
        sum(select_values(text, "verdicts_total", action=action)) for action in ("accept", "drop")
    )
    wait_until(lambda: count_rule_hits(cluster) >= expected_count)
    cluster.run("card", "remove", 1)
    assert expected_count <= count_rule_hits(cluster) < 1.1 * expected_count

    rules = "".join(f'tcp dport {port} accept comment "é {{x}}"\n' for port in range(1, 10001))
    path = tmp_path / "large.nft"
    path.write_text(
        f"table inet t {{ chain c {{ type filter hook forward priority 0;\n{rules}}}\n}}\n"
    )
    cluster.run("policy", "load", path)
    text = fetch_metrics(cluster)
    assert select_values(text, "rule_hits_total") == [0] * 10001
    rule_text = 'tcp dport 7 accept comment "é {x}"'
    assert select_values(text, "rule_hits_total", line="8", rule=rule_text) == [0]


def test_named_counter_sums_its_rules(cluster, tmp_path):
    path = tmp_path / "counters.nft"
    example = (REPOSITORY_DIRECTORY / "examples/mobile_core.nft").read_text()
    path.write_text(
        example.replace("counter accept", "counter name accepted accept")
        + "add counter inet firewall accepted\n"
    )
    cluster.run("policy", "load", path)
    finish_traffic(cluster.start_traffic(1))
    wait_until(lambda: count_rule_hits(cluster) > 0)
    text = fetch_metrics(cluster)
    hit_counts = [float(count) for count in re.findall(r'name accepted accept"} (\S+)', text)]
    assert sum(hit_counts) > max(hit_counts)
    labels = {"table": "inet firewall", "counter": "accepted"}
    assert select_values(text, "counted_packets_total", **labels) == [sum(hit_counts)]
    check_documented_names(text, r"flowring_counted_packets_\w+")


def test_monitoring_token_reads_only_metrics_and_dashboard(cluster):
    url = f"http://{cluster.get_controller_endpoint()}"
    token = get_monitoring_token(cluster)
    for arguments in [
        (f"{url}/metrics", ""),
        (f"{url}/dashboard/data", "0" * len(token)),
        (f"{url}/v1/policy", token),
        (f"{url}/v1/bootstrap", token),
        (f"{url}/v1/cards/remove", token, b""),
    ]:
        with pytest.raises(urllib.error.HTTPError, match="401"):
            fetch_text(*arguments)


def test_body_of_a_monitoring_request_is_not_read(cluster):
    connection = http.client.HTTPConnection(cluster.get_controller_endpoint(), timeout=60)
    headers = {"Authorization": f"Bearer {get_monitoring_token(cluster)}", "Content-Length": 10**8}
    connection.request("GET", "/metrics", headers=headers)
    with connection.getresponse() as response:
        assert response.status == 200


def test_only_the_leader_exports_the_cluster(start_cluster):
    cluster = start_cluster("--metadata-store", "etcd")
    for controller in cluster.get_status()["controllers"]:
        text = fetch_metrics(cluster, "{ip_address}:{port}".format(**controller))
        assert select_values(text, "controller_leader") == [controller["leader"]]
        assert len(select_values(text, "card_up")) == (9 if controller["leader"] else 0)


def test_example_alerts_pass_their_unit_tests():
    subprocess.run(["promtool", "test", "rules", EXAMPLE_DIRECTORY / "alerts_test.yml"], check=True)


def test_prometheus_scrapes_and_notices_a_dead_card(start_cluster, tmp_path, request):
    host = 'édge "1" \\ <b>'
    cluster = start_cluster("--host", host)
    directory = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "prometheus")
    (directory / "flowring.token").write_text(get_monitoring_token(cluster) + "\n")
    config_path = directory / "prometheus.yml"
    config = config_path.read_text().replace("127.0.0.1:7400", cluster.get_controller_endpoint())
    config_path.write_text(config.replace("15s", "1s"))
    log_path = directory / "log"
    with log_path.open("w") as log:
        server = subprocess.Popen(
            ["prometheus", f"--config.file={config_path}", "--web.listen-address=127.0.0.1:0",
             f"--storage.tsdb.path={directory / 'data'}"],
            stderr=log,
        )
    request.addfinalizer(server.wait)
    request.addfinalizer(server.kill)
    wait_until(lambda: "Server is ready" in log_path.read_text())
    endpoint = wait_until(lambda: re.search(r"address=(127\S+:[1-9]\d+)", log_path.read_text()))[1]

    def run_query(query):
        url = f"http://{endpoint}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
        return json.loads(fetch_text(url))["data"]["result"]

    wait_until(lambda: run_query("sum(flowring_card_up) == 7"))
    os.kill(cluster.get_member(2)["pid"], signal.SIGKILL)
    [alert] = wait_until(lambda: run_query('ALERTS{alertname="FlowringCardDown",card="2"}'))
    assert alert["metric"]["host"] == host
