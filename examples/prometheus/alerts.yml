# The expressions drop the label "instance", so that an alert outlasts a change of leader.
groups:
  - name: flowring
    rules:
      - alert: FlowringNoLeader
        expr: group by (job) (up{job=~"flowring.*"}) unless on (job) flowring_controller_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No controller leads, so no card can fail over."}

      - alert: FlowringStoreUnavailable
        expr: max by (job) (flowring_store_available) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The metadata store is unavailable, so no card can fail over."}

      # The count is in the cluster log, so it continues from one leader to the next.
      - alert: FlowringPartitionsLost
        expr: >
          max by (job) (flowring_lost_partitions_total)
          - min by (job) (min_over_time(flowring_lost_partitions_total[15m])) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions lost their connections."}

      - alert: FlowringPartitionsDegraded
        expr: max by (job) (flowring_degraded_partitions) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions have fewer than two copies."}

      - alert: FlowringPacketsFailing
        expr: >
          sum by (job, action, reason) (rate(flowring_verdicts_total{action=~"refused|timeout"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "Packets get the verdict {{ $labels.action }} {{ $labels.reason }}."}

      - alert: FlowringCardDown
        expr: max without (instance) (flowring_card_up) == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Card {{ $labels.card }} on {{ $labels.host }} is suspected or dead."}

      - alert: FlowringCardNearlyFull
        expr: >
          max without (instance) (
            (flowring_owned_records + flowring_replica_records) / flowring_record_limit) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Card {{ $labels.card }} is {{ $value | humanizePercentage }} full."}

      - alert: FlowringCardLagsLog
        expr: >
          max without (instance) (flowring_card_ring_version and flowring_card_up == 1)
          < on (job) group_left max by (job) (flowring_ring_version offset 1m)
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Card {{ $labels.card }} is still at ring version {{ $value }}."}

      - alert: FlowringVerdictLatencyHigh
        expr: >
          histogram_quantile(0.99,
            sum by (job, le) (rate(flowring_verdict_latency_seconds_bucket[5m]))) > 0.005
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of the verdict latency exceeds 5 ms."}

      - alert: FlowringReplicationLagHigh
        expr: >
          histogram_quantile(0.99,
            sum without (instance) (rate(flowring_replication_lag_seconds_bucket[5m]))) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of the replication lag of card {{ $labels.card }} exceeds 10 ms."}

      - alert: FlowringBridgeDown
        expr: max without (instance) (flowring_bridge_up) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Bridge {{ $labels.bridge }} does not forward."}

      - alert: FlowringBridgeLosingFrames
        expr: >
          sum by (job, bridge, outcome) (
            rate(flowring_bridge_frames_total{outcome!~"forwarded|dropped|not_ip"}[2m])) > 0
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "Bridge {{ $labels.bridge }} loses frames: {{ $labels.outcome }}."}
