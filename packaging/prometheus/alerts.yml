# Alert rules for rounds of 24 hours. Scrape every node under the job name "kalcount".
groups:
  - name: kalcount
    rules:
      # The counts of a node's own collector, with the labels that tell it from one of the same name in another network.
      - record: kalcount:own_nodes
        expr: >-
          kalcount_collector_nodes{own="true"} * on (instance) group_left (network, public_key) kalcount_collector_info
          or on (instance, set) kalcount_collector_nodes{own="true"}

      - record: kalcount:node_scrape_timestamp_seconds
        expr: timestamp(kalcount:own_nodes{set="listed"})

      # The nodes of collectors that have three or more, under their latest name, also for a week after a node's last answer.
      - record: kalcount:replicated_node
        expr: >-
          last_over_time(kalcount:own_nodes{set="listed"}[7d]) >= 3
          and topk by (instance) (1, last_over_time(kalcount:node_scrape_timestamp_seconds[7d]))
          and on (instance) up{job="kalcount"}

      # How many more nodes of its own collector a node reaches, itself included, than it does not.
      - record: kalcount:reachable_lead
        expr: 2 * kalcount:own_nodes{set="reachable"} - ignoring (set) kalcount:own_nodes{set="listed"}

      # One scrape must not restart the wait of an alert. So a node that seldom answers counts as down, and every rule with
      # a wait reads a node's samples through last_over_time.
      - record: kalcount:node_down
        expr: up{job="kalcount"} == 0 or avg_over_time(up{job="kalcount"}[10m]) < 0.25

      - alert: KalcountNodeDown
        expr: kalcount:node_down unless on (instance) kalcount:replicated_node
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: Start it. A round is lost if a collector is still down at the round's expiry.

      - alert: KalcountNodeRestarting
        expr: changes(kalcount_start_timestamp_seconds[1h]) >= 3
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in an hour."
          description: Its log gives the cause. Each crash costs a relay its round.

      # Rounds go on, so this wakes nobody.
      - alert: KalcountRedundancyLost
        expr: >-
          last_over_time(kalcount_problems{kind="redundancy_lost"}[5m]) > 0
          or (kalcount:node_down and on (instance) kalcount:replicated_node)
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "A collector lacks a node, as seen at {{ $labels.instance }}. The loss of another could cost the open rounds."
          description: kalcount status names the node. Restart it, or run kalcount node replace.

      - alert: KalcountCollectorDown
        expr: >-
          count by (network, collector, public_key) (kalcount:replicated_node)
          unless on (network, collector, public_key) kalcount:reachable_lead > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "No majority of the nodes of {{ $labels.collector }}{{ with $labels.network }} in {{ . }}{{ end }} answers."
          description: Start them. A round is lost if they are still down at the round's expiry.

      # Each of these costs a round unless an operator acts. A node that is partitioned from its siblings does not
      # represent its collector: they raise KalcountRedundancyLost, or else KalcountCollectorDown fires.
      - alert: KalcountRoundAtRisk
        expr: >-
          last_over_time(kalcount_problems{kind=~"collector_unreachable|no_descriptor|too_few_relays|round_overdue|storage_failing|no_source"}[5m]) > 0
          unless on (instance) (kalcount:reachable_lead <= 0 and on (instance) kalcount:replicated_node)
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}."
          description: Run kalcount status on it for the cause and the action.

      # A result never changes, so these two need no wait.
      - alert: KalcountResultImplausible
        expr: last_over_time(kalcount_problems{kind="result_implausible"}[5m]) > 0
        labels:
          severity: critical
        annotations:
          summary: "The latest result at {{ $labels.instance }} has an implausible total."
          description: A relay probably sends false values, which void the statistic in every round. kalcount status names the statistic.

      - alert: KalcountResultAnomalous
        expr: last_over_time(kalcount_problems{kind="result_anomalous"}[5m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "A total in the latest result at {{ $labels.instance }} is over three times, or under a third of, its recent median."
          description: Either the usage has changed, or a relay sends false values. kalcount status names the statistic.

      # Every other kind, so that a kind of a later release alerts too.
      - alert: KalcountNodeNeedsAttention
        expr: last_over_time(kalcount_problems{kind!~"result_implausible|result_anomalous|approval_missing|redundancy_lost|collector_unreachable|no_descriptor|too_few_relays|round_overdue|storage_failing|no_source"}[5m]) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}."
          description: Run kalcount status on it for the cause and the action.

      # Operators approve at different times, and rounds go on with the previous file meanwhile. A failed scrape does not restart the wait.
      - alert: KalcountApprovalOverdue
        expr: last_over_time(kalcount_problems{kind="approval_missing"}[1h]) > 0
        for: 2d
        labels:
          severity: warning
        annotations:
          summary: "For two days, a collector has not approved a file that others have."
          description: kalcount status on {{ $labels.instance }} names it.

      - alert: KalcountLogCorrupt
        expr: kalcount_corrupt_logs > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has removed corrupt records from a log."
          description: The node recovers by itself. Check its disk and memory; a restart clears the alert.

      # About 3% of relays drop out during a round.
      - alert: KalcountEnrollmentMarginLow
        expr: >-
          last_over_time(kalcount_open_round_relays{set="enrolled",state="counting"}[5m])
          / ignoring (set) last_over_time(kalcount_open_round_relays{set="required",state="counting"}[5m]) < 1.06
          or last_over_time(kalcount_open_round_role_relays{set="enrolled",state="counting"}[5m])
          / ignoring (set) last_over_time(kalcount_open_round_role_relays{set="required",state="counting"}[5m]) < 1.06
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "Round {{ $labels.round }} has less than 6% more enrolled {{ with $labels.relay_role }}{{ . }} {{ end }}relays than it requires."
          description: Remove absent relays with kalcount roster prune, and have every collector approve the roster.

      - alert: KalcountRoundNotPublished
        expr: >-
          last_over_time(kalcount_latest_closed_round_end_timestamp_seconds[5m])
          > last_over_time(kalcount_latest_published_round_end_timestamp_seconds[5m])
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The latest closed round at {{ $labels.instance }} has no result."
          description: kalcount status and /v1/rounds give the reason.
