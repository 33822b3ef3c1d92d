# promtool test rules alerts_test.yml
# Each alert is inactive at 10m, and fires after the fault that follows.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - series: up{job="flowring",instance="a"}
        values: 1+0x4 0+0x25
      - series: up{job="flowring",instance="b"}
        values: 1+0x30
      - series: flowring_controller_leader{job="flowring",instance="a"}
        values: 1+0x4 stale
      - series: flowring_controller_leader{job="flowring",instance="b"}
        values: 0+0x4 1+0x5 0+0x20
    alert_rule_test:
      - {alertname: FlowringNoLeader, eval_time: 10m}
      - alertname: FlowringNoLeader
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: critical}
            exp_annotations: {summary: "No controller leads, so no card can fail over."}

  - interval: 1m
    input_series:
      - series: flowring_health_problem{kind="store_unavailable"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="store_disk_full"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="partitions_lost"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="repairing"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="repair_blocked"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="packets_failing",action="refused",reason="table_full"}
        values: _x11 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale 1 stale
      - series: flowring_health_problem{kind="no_interface_card"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="card_down",card="3",host="edge1"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="single_card_outside_host",host="edge1"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="domain_too_large",failure_domain="rack1"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="card_slow",card="3",host="edge1"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="table_nearly_full"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="survivors_lack_capacity",failure_domain="east"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="quota_nearly_full"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="syn_flood"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="hot_connection"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="bridge_down",bridge="edge"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="bridge_bypassed",bridge="edge"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="bridge_losing_frames",bridge="edge",outcome="buffer_full"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="exporter_behind",exporter="archive"}
        values: _x11 1+0x20
      - series: flowring_health_problem{kind="flow_records_lost",exporter="default"}
        values: _x11 1+0x20
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m}
    alert_rule_test:
      - alertname: FlowringStoreUnavailable
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The metadata store is unavailable, so no card can fail over."}
      - alertname: FlowringStoreDiskFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The disk of the metadata store is full."}
      - alertname: FlowringPartitionsLost
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Partitions lost their connections."}
      - alertname: FlowringPartitionsDegraded
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Partitions have fewer than two copies."}
      - alertname: FlowringRepairBlocked
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A repair cannot proceed."}
      - alertname: FlowringPacketsFailing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical, action: refused, reason: table_full}
            exp_annotations: {summary: "Packets get the verdict refused table_full."}
      - alertname: FlowringNoInterfaceCard
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No interface card is reachable."}
      - alertname: FlowringCardDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, card: "3", host: edge1}
            exp_annotations: {summary: "Card 3 on edge1 is suspected or dead."}
      - alertname: FlowringSingleCardOutsideHost
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, host: edge1}
            exp_annotations: {summary: "A failure of edge1 would leave one service card."}
      - alertname: FlowringDomainNotRedundant
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, kind: domain_too_large, failure_domain: rack1}
            exp_annotations: {summary: "A failure of rack1 would do harm: domain_too_large."}
      - alertname: FlowringCardSlow
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, card: "3", host: edge1}
            exp_annotations: {summary: "Card 3 on edge1 is slow."}
      - alertname: FlowringCardNearlyFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A service card's table is nearly full."}
      - alertname: FlowringCapacityLow
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, kind: survivors_lack_capacity}
            exp_annotations:
              summary: "The capacity leaves too little for a failure: survivors_lack_capacity."
      - alertname: FlowringQuotaNearlyFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A service card's quota of half-open records is nearly full."}
      - alertname: FlowringSynFlood
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A flooded server's clients must prove their addresses."}
      - alertname: FlowringHotConnection
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A connection has too many packets for any placement."}
      - alertname: FlowringBridgeDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical, bridge: edge}
            exp_annotations: {summary: "Bridge edge does not forward."}
      - alertname: FlowringBridgeBypassed
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical, bridge: edge}
            exp_annotations: {summary: "The kernel forwards the frames of bridge edge."}
      - alertname: FlowringExporterBehind
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, exporter: archive}
            exp_annotations: {summary: "Exporter archive has stopped or falls behind."}
      - alertname: FlowringFlowRecordsLost
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical, exporter: default}
            exp_annotations: {summary: "Connections are missing from the log of default."}
      - alertname: FlowringBridgeLosingFrames
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, bridge: edge, outcome: buffer_full}
            exp_annotations: {summary: "Bridge edge loses frames: buffer_full."}

  - interval: 1m
    input_series:
      - series: flowring_ring_version{job="flowring"}
        values: 1+1x30
      - series: flowring_card_up{job="flowring",card="3"}
        values: 1+0x30
      - series: flowring_card_ring_version{job="flowring",card="3"}
        values: 0+1x10 10+0x20
    alert_rule_test:
      - {alertname: FlowringCardLagsLog, eval_time: 10m}
      - alertname: FlowringCardLagsLog
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: warning, card: "3"}
            exp_annotations: {summary: "Card 3 is still at ring version 10."}

  - interval: 1m
    input_series:
      - series: flowring_verdict_latency_seconds_bucket{job="flowring",le="0.001024"}
        values: 0+100x10 1000+0x20
      - series: flowring_verdict_latency_seconds_bucket{job="flowring",le="0.016384"}
        values: 0+100x30
      - series: flowring_verdict_latency_seconds_bucket{job="flowring",le="+Inf"}
        values: 0+100x30
    alert_rule_test:
      - {alertname: FlowringVerdictLatencyHigh, eval_time: 10m}
      - alertname: FlowringVerdictLatencyHigh
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: warning}
            exp_annotations: {summary: "The p99 of the verdict latency exceeds 5 ms."}

  - interval: 1m
    input_series:
      - series: flowring_replication_lag_seconds_bucket{job="flowring",card="3",le="0.001024"}
        values: 0+100x10 1000+0x20
      - series: flowring_replication_lag_seconds_bucket{job="flowring",card="3",le="0.016384"}
        values: 0+100x30
      - series: flowring_replication_lag_seconds_bucket{job="flowring",card="3",le="+Inf"}
        values: 0+100x30
    alert_rule_test:
      - {alertname: FlowringReplicationLagHigh, eval_time: 10m}
      - alertname: FlowringReplicationLagHigh
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: warning, card: "3"}
            exp_annotations: {summary: "The p99 of the replication lag of card 3 exceeds 10 ms."}
