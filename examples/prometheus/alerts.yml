# The expressions drop the label "instance", so that an alert outlasts a change of leader.
groups:
  - name: flowring
    rules:
      - alert: FlowringNoLeader
        expr: group by (job) (up{job=~"flowring.*"}) unless on (job) flowring_controller_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No controller leads, so no card can fail over."}

      # The leader finds these problems, and `flowring status` gives their causes.
      - alert: FlowringStoreUnavailable
        expr: max by (job) (flowring_health_problem{kind="store_unavailable"})
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The metadata store is unavailable, so no card can fail over."}

      - alert: FlowringStoreDiskFull
        expr: max by (job) (flowring_health_problem{kind="store_disk_full"})
        labels: {severity: warning}
        annotations: {summary: "The disk of the metadata store is full."}

      - alert: FlowringPolicySetsLost
        expr: max by (job) (flowring_health_problem{kind="policy_sets_lost"})
        labels: {severity: critical}
        annotations: {summary: "No service card can join until the policy is loaded again."}

      - alert: FlowringSecondCluster
        expr: max by (job, host) (flowring_health_problem{kind="second_cluster"})
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Host {{ $labels.host }} runs cards of an earlier cluster."}

      - alert: FlowringPartitionsLost
        expr: max by (job) (flowring_health_problem{kind="partitions_lost"})
        labels: {severity: critical}
        annotations: {summary: "Partitions lost their connections."}

      - alert: FlowringPartitionsDegraded
        expr: max by (job) (flowring_health_problem{kind=~"repairing|repair_blocked"})
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Partitions have fewer than two copies."}

      - alert: FlowringRepairBlocked
        expr: max by (job) (flowring_health_problem{kind="repair_blocked"})
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "A repair cannot proceed."}

      - alert: FlowringPacketsFailing
        expr: >
          max by (job, action, reason) (
            max_over_time(flowring_health_problem{kind="packets_failing"}[2m]))
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "Packets get the verdict {{ $labels.action }} {{ $labels.reason }}."}

      - alert: FlowringNoInterfaceCard
        expr: max by (job) (flowring_health_problem{kind="no_interface_card"})
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No interface card is reachable."}

      - alert: FlowringCardDown
        expr: max by (job, card, host) (flowring_health_problem{kind="card_down"})
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Card {{ $labels.card }} on {{ $labels.host }} is suspected or dead."}

      - alert: FlowringRedundancyLost
        expr: >
          max by (job, kind) (flowring_health_problem{
            kind=~"controller_missing|store_member_down|supervisor_down|too_few_service_cards"})
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "The next failure may not be repaired: {{ $labels.kind }}."}

      - alert: FlowringSingleCardOutsideHost
        expr: max by (job, host) (flowring_health_problem{kind="single_card_outside_host"})
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A failure of {{ $labels.host }} would leave one service card."}

      - alert: FlowringDomainNotRedundant
        expr: >
          max by (job, kind, failure_domain) (flowring_health_problem{
            kind=~"domain_too_large|single_card_outside_domain|controllers_in_one_domain|store_in_one_domain"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A failure of {{ $labels.failure_domain }} would do harm: {{ $labels.kind }}."

      - alert: FlowringCardSlow
        expr: >
          max by (job, card, host) (
            max_over_time(flowring_health_problem{kind="card_slow"}[2m]))
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "Card {{ $labels.card }} on {{ $labels.host }} is slow."}

      - alert: FlowringCardNearlyFull
        expr: max by (job) (flowring_health_problem{kind="table_nearly_full"})
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A service card's table is nearly full."}

      - alert: FlowringCapacityLow
        expr: >
          max by (job, kind) (flowring_health_problem{
            kind=~"capacity_limited_by_memory|survivors_lack_capacity"})
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The capacity leaves too little for a failure: {{ $labels.kind }}."}

      - alert: FlowringQuotaNearlyFull
        expr: max by (job) (flowring_health_problem{kind="quota_nearly_full"})
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A service card's quota of half-open records is nearly full."}

      - alert: FlowringSynFlood
        expr: max by (job) (flowring_health_problem{kind="syn_flood"})
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A flooded server's clients must prove their addresses."}

      - alert: FlowringHotConnection
        expr: max by (job) (flowring_health_problem{kind="hot_connection"})
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A connection has too many packets for any placement."}

      - alert: FlowringBridgeDown
        expr: max by (job, bridge) (flowring_health_problem{kind="bridge_down"})
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Bridge {{ $labels.bridge }} does not forward."}

      - alert: FlowringBridgeBypassed
        expr: max by (job, bridge) (flowring_health_problem{kind="bridge_bypassed"})
        labels: {severity: critical}
        annotations: {summary: "The kernel forwards the frames of bridge {{ $labels.bridge }}."}

      - alert: FlowringBridgeLosingFrames
        expr: >
          max by (job, bridge, outcome) (
            max_over_time(flowring_health_problem{kind="bridge_losing_frames"}[2m]))
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "Bridge {{ $labels.bridge }} loses frames: {{ $labels.outcome }}."}

      - alert: FlowringExporterBehind
        expr: max by (job, exporter) (flowring_health_problem{kind="exporter_behind"})
        for: 15s
        labels: {severity: warning}
        annotations: {summary: "Exporter {{ $labels.exporter }} has stopped or falls behind."}

      - alert: FlowringFlowRecordsLost
        expr: max by (job, exporter) (flowring_health_problem{kind="flow_records_lost"})
        labels: {severity: critical}
        annotations: {summary: "Connections are missing from the log of {{ $labels.exporter }}."}

      # Adjust these limits to the deployment.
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
