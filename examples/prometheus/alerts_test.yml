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
      - series: flowring_store_available{job="flowring"}
        values: 1+0x10 0+0x20
    alert_rule_test:
      - {alertname: FlowringStoreUnavailable, eval_time: 10m}
      - alertname: FlowringStoreUnavailable
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: critical}
            exp_annotations: {summary: "The metadata store is unavailable, so no card can fail over."}

  - interval: 1m
    input_series:
      - series: flowring_lost_partitions_total{job="flowring",instance="a"}
        values: 2+0x15 stale
      - series: flowring_lost_partitions_total{job="flowring",instance="b"}
        values: _x16 9+0x15
    alert_rule_test:
      - {alertname: FlowringPartitionsLost, eval_time: 10m}
      - alertname: FlowringPartitionsLost
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: critical}
            exp_annotations: {summary: "7 partitions lost their connections."}

  - interval: 1m
    input_series:
      - series: flowring_degraded_partitions{job="flowring"}
        values: 0+0x9 40 0 12+0x20
    alert_rule_test:
      - {alertname: FlowringPartitionsDegraded, eval_time: 10m}
      - alertname: FlowringPartitionsDegraded
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: critical}
            exp_annotations: {summary: "12 partitions have fewer than two copies."}

  - interval: 1m
    input_series:
      - series: flowring_verdicts_total{job="flowring",action="drop",reason="policy"}
        values: 0+50x30
      - series: flowring_verdicts_total{job="flowring",action="refused",reason="table_full"}
        values: 0+0x10 0+50x20
    alert_rule_test:
      - {alertname: FlowringPacketsFailing, eval_time: 10m}
      - alertname: FlowringPacketsFailing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: critical, action: refused, reason: table_full}
            exp_annotations: {summary: "Packets get the verdict refused table_full."}

  - interval: 1m
    input_series:
      - series: flowring_card_up{job="flowring",card="3",host="edge1"}
        values: 1+0x10 0+0x20
    alert_rule_test:
      - {alertname: FlowringCardDown, eval_time: 10m}
      - alertname: FlowringCardDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: warning, card: "3", host: edge1}
            exp_annotations: {summary: "Card 3 on edge1 is suspected or dead."}

  - interval: 1m
    input_series:
      - series: flowring_owned_records{job="flowring",card="3"}
        values: 45+0x30
      - series: flowring_replica_records{job="flowring",card="3"}
        values: 30+0x10 45+0x20
      - series: flowring_record_limit{job="flowring",card="3"}
        values: 100+0x30
    alert_rule_test:
      - {alertname: FlowringCardNearlyFull, eval_time: 10m}
      - alertname: FlowringCardNearlyFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: warning, card: "3"}
            exp_annotations: {summary: "Card 3 is 90% full."}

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

  - interval: 1m
    input_series:
      - series: flowring_bridge_up{job="flowring",instance="a",bridge="edge"}
        values: 1+0x10 0+0x20
      - series: flowring_bridge_frames_total{job="flowring",bridge="edge",outcome="dropped"}
        values: 0+100x30
      - series: flowring_bridge_frames_total{job="flowring",bridge="edge",outcome="buffer_full"}
        values: 0+0x10 0+100x20
    alert_rule_test:
      - {alertname: FlowringBridgeDown, eval_time: 10m}
      - {alertname: FlowringBridgeLosingFrames, eval_time: 10m}
      - alertname: FlowringBridgeDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: critical, bridge: edge}
            exp_annotations: {summary: "Bridge edge does not forward."}
      - alertname: FlowringBridgeLosingFrames
        eval_time: 25m
        exp_alerts:
          - exp_labels: {job: flowring, severity: warning, bridge: edge, outcome: buffer_full}
            exp_annotations: {summary: "Bridge edge loses frames: buffer_full."}
