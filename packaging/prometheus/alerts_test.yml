rule_files:
  - alerts.yml

tests:
  - name: a healthy collector raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="kalcount",instance="a"}', values: 1x60}
      - {series: 'kalcount_problems{instance="a",kind="no_descriptor"}', values: 0x60}
      - {series: 'kalcount_problems{instance="a",kind="clock_skew"}', values: 0x60}
      - {series: 'kalcount_open_round_relays{instance="a",round="r1",set="enrolled",state="counting"}', values: 6400x60}
      - {series: 'kalcount_open_round_relays{instance="a",round="r1",set="required",state="counting"}', values: 5525x60}
      - {series: 'kalcount_open_round_relays{instance="a",round="r2",set="enrolled",state="scheduled"}', values: 0x60}
      - {series: 'kalcount_open_round_relays{instance="a",round="r2",set="required",state="scheduled"}', values: 5525x60}
      - {series: 'kalcount_latest_closed_round_end_timestamp_seconds{instance="a"}', values: 86400x60}
      - {series: 'kalcount_latest_published_round_end_timestamp_seconds{instance="a"}', values: 86400x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1h, exp_samples: []}

  - name: a restart of a few minutes raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="kalcount",instance="a"}', values: 0x3 1x56}
      - {series: 'kalcount_problems{instance="a",kind="catching_up"}', values: 0x3 1x3 0x52}
      - {series: 'kalcount_problems{instance="b",kind="collector_unreachable"}', values: 1x4 0x55}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 1h, exp_samples: []}

  - name: each lasting fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="kalcount",instance="a"}', values: 0x60}
      - {series: 'kalcount_problems{instance="b",kind="collector_unreachable"}', values: 1x60}
      - {series: 'kalcount_problems{instance="b",kind="settings_invalid"}', values: 1x60}
      - {series: 'kalcount_open_round_relays{instance="b",round="r1",set="enrolled",state="counting"}', values: 5700x60}
      - {series: 'kalcount_open_round_relays{instance="b",round="r1",set="required",state="counting"}', values: 5525x60}
      - {series: 'kalcount_latest_closed_round_end_timestamp_seconds{instance="b"}', values: 172800x60}
      - {series: 'kalcount_latest_published_round_end_timestamp_seconds{instance="b"}', values: 86400x60}
    promql_expr_test:
      - expr: count by (alertname, instance, kind, severity) (ALERTS{alertstate="firing"})
        eval_time: 31m
        exp_samples:
          - {labels: '{alertname="KalcountNodeDown",instance="a",severity="critical"}', value: 1}
          - {labels: '{alertname="KalcountRoundAtRisk",instance="b",kind="collector_unreachable",severity="critical"}', value: 1}
          - {labels: '{alertname="KalcountNodeNeedsAttention",instance="b",kind="settings_invalid",severity="warning"}', value: 1}
          - {labels: '{alertname="KalcountEnrollmentMarginLow",instance="b",severity="warning"}', value: 1}
          - {labels: '{alertname="KalcountRoundNotPublished",instance="b",severity="warning"}', value: 1}

  - name: one role has no margin while all relays together have one
    interval: 1m
    input_series:
      - {series: 'kalcount_open_round_relays{instance="t",round="r1",set="enrolled",state="counting"}', values: 36x60}
      - {series: 'kalcount_open_round_relays{instance="t",round="r1",set="required",state="counting"}', values: 24x60}
      - {series: 'kalcount_open_round_role_relays{instance="t",relay_role="exit",round="r1",set="enrolled",state="counting"}', values: 6x60}
      - {series: 'kalcount_open_round_role_relays{instance="t",relay_role="exit",round="r1",set="required",state="counting"}', values: 6x60}
    promql_expr_test:
      - expr: count by (alertname, relay_role) (ALERTS{alertstate="firing"})
        eval_time: 31m
        exp_samples: [{labels: '{alertname="KalcountEnrollmentMarginLow",relay_role="exit"}', value: 1}]

  - name: a replicated collector warns of one lost node, and is critical from the second on
    interval: 1m
    input_series:
      - {series: 'up{job="kalcount",instance="a0"}', values: 1x80 0x40}
      - {series: 'up{job="kalcount",instance="a1"}', values: 1x10 0x110}
      - {series: 'kalcount_collector_nodes{instance="a1",collector="a",own="true",set="listed"}', values: 3x10 stale}
      - {series: 'kalcount_collector_nodes{instance="a0",collector="a",own="true",set="listed"}', values: 3x80 stale}
      - {series: 'kalcount_collector_nodes{instance="a0",collector="a",own="true",set="reachable"}', values: 3x10 2x39 1x29 stale}
      - {series: 'kalcount_problems{instance="a0",kind="redundancy_lost"}', values: 0x10 1x39 0x29 stale}
      - {series: 'kalcount_corrupt_logs{instance="a0"}', values: 1x45 0x34 stale}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="KalcountRedundancyLost",severity="warning"}', value: 2}
          - {labels: '{alertname="KalcountLogCorrupt",severity="warning"}', value: 1}
      - expr: count by (alertname, collector) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 70m
        exp_samples: [{labels: '{alertname="KalcountCollectorDown",collector="a"}', value: 1}]
      - expr: count by (alertname, collector) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 2h
        exp_samples: [{labels: '{alertname="KalcountCollectorDown",collector="a"}', value: 1}]

  - name: a tally of five nodes is down only with the third
    interval: 1m
    input_series:
      - {series: 'up{job="kalcount",instance="t0"}', values: 1x60}
      - {series: 'kalcount_collector_nodes{instance="t0",collector="tally",own="true",set="listed"}', values: 5x60}
      - {series: 'kalcount_collector_nodes{instance="t0",collector="tally",own="true",set="reachable"}', values: 3x30 2x30}
    promql_expr_test:
      - expr: count by (alertname, collector) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 25m
        exp_samples: []
      - expr: count by (alertname, collector) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 50m
        exp_samples: [{labels: '{alertname="KalcountCollectorDown",collector="tally"}', value: 1}]

  - name: a partitioned node raises only a warning, and its siblings still report a risk
    interval: 1m
    input_series:
      - {series: 'up{job="kalcount",instance="a0"}', values: 1x60}
      - {series: 'up{job="kalcount",instance="a1"}', values: 1x60}
      - {series: 'kalcount_collector_nodes{instance="a0",collector="a",own="true",set="listed"}', values: 3x60}
      - {series: 'kalcount_collector_nodes{instance="a0",collector="a",own="true",set="reachable"}', values: 1x60}
      - {series: 'kalcount_problems{instance="a0",kind="collector_unreachable"}', values: 1x60}
      - {series: 'kalcount_collector_nodes{instance="a1",collector="a",own="true",set="listed"}', values: 3x60}
      - {series: 'kalcount_collector_nodes{instance="a1",collector="a",own="true",set="reachable"}', values: 2x60}
      - {series: 'kalcount_problems{instance="a1",kind="redundancy_lost"}', values: 1x60}
      - {series: 'kalcount_problems{instance="a1",kind="too_few_relays"}', values: 0x30 1x29}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="KalcountRedundancyLost",instance="a1"}', value: 1}]
      - expr: count by (instance, kind) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 1h
        exp_samples: [{labels: '{instance="a1",kind="too_few_relays"}', value: 1}]

  - name: staggered approvals raise no alert, and a forgotten one does
    interval: 5m
    input_series:
      - {series: 'kalcount_problems{instance="a",kind="approval_missing"}', values: 1x600}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 47h, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 49h
        exp_samples: [{labels: '{alertname="KalcountApprovalOverdue"}', value: 1}]

  - name: a failed scrape does not postpone the alert on a forgotten approval
    interval: 5m
    input_series:
      - {series: 'kalcount_problems{instance="a",kind="approval_missing"}', values: 1x300 stale _ 1x290 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 49h
        exp_samples: [{labels: '{alertname="KalcountApprovalOverdue"}', value: 1}]
      - {expr: ALERTS, eval_time: 49h40m, exp_samples: []}

  - name: a renamed collector is not down under its previous name, also after the loss of one node
    interval: 1m
    input_series:
      - {series: 'up{job="kalcount",instance="a0"}', values: 1x60}
      - {series: 'up{job="kalcount",instance="a1"}', values: 1x30 0x29}
      - {series: 'kalcount_collector_nodes{instance="a0",collector="old",own="true",set="listed"}', values: 3x10 stale}
      - {series: 'kalcount_collector_nodes{instance="a0",collector="old",own="true",set="reachable"}', values: 3x10 stale}
      - {series: 'kalcount_collector_nodes{instance="a1",collector="old",own="true",set="listed"}', values: 3x10 stale}
      - {series: 'kalcount_collector_nodes{instance="a0",collector="new",own="true",set="listed"}', values: _x11 3x49}
      - {series: 'kalcount_collector_nodes{instance="a0",collector="new",own="true",set="reachable"}', values: _x11 3x19 2x29}
      - {series: 'kalcount_collector_nodes{instance="a1",collector="new",own="true",set="listed"}', values: _x11 3x19 stale}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{severity="critical"}[1h])', eval_time: 1h, exp_samples: []}

  - name: a restart loop raises its own alert, and postpones no other
    interval: 1m
    input_series:
      - {series: 'kalcount_start_timestamp_seconds{instance="a"}', values: 1x7 stale 2x7 stale 3x7 stale 4x7 stale 5x7}
      - {series: 'kalcount_problems{instance="a",kind="round_incomplete"}', values: &looping 1x7 stale 1x7 stale 1x7 stale 1x7 stale 1x7}
      - {series: 'kalcount_problems{instance="a",kind="no_source"}', values: *looping}
      - {series: 'kalcount_problems{instance="a",kind="redundancy_lost"}', values: *looping}
      - {series: 'kalcount_open_round_relays{instance="a",round="r1",set="enrolled",state="counting"}', values: *looping}
      - {series: 'kalcount_open_round_relays{instance="a",round="r1",set="required",state="counting"}', values: *looping}
      - {series: 'up{job="kalcount",instance="b"}', values: 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4}
      - {series: 'kalcount_start_timestamp_seconds{instance="c"}', values: 1x10 2x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="KalcountNodeRestarting",instance="a"}', value: 1}
          - {labels: '{alertname="KalcountNodeNeedsAttention",instance="a"}', value: 1}
          - {labels: '{alertname="KalcountRoundAtRisk",instance="a"}', value: 1}
          - {labels: '{alertname="KalcountRedundancyLost",instance="a"}', value: 1}
          - {labels: '{alertname="KalcountEnrollmentMarginLow",instance="a"}', value: 1}
          - {labels: '{alertname="KalcountNodeDown",instance="b"}', value: 1}

  - name: a collector is down although another network has one of the same name
    interval: 1m
    input_series:
      - {series: 'up{job="kalcount",instance="p0"}', values: 1x5 0x30}
      - {series: 'kalcount_collector_info{instance="p0",network="production",public_key="aa"}', values: 1x5 stale}
      - {series: 'kalcount_collector_nodes{instance="p0",collector="tally",own="true",set="listed"}', values: 3x5 stale}
      - {series: 'kalcount_collector_nodes{instance="p0",collector="tally",own="true",set="reachable"}', values: 3x5 stale}
      - {series: 'up{job="kalcount",instance="s0"}', values: 1x35}
      - {series: 'kalcount_collector_info{instance="s0",network="staging",public_key="bb"}', values: 1x35}
      - {series: 'kalcount_collector_nodes{instance="s0",collector="tally",own="true",set="listed"}', values: 3x35}
      - {series: 'kalcount_collector_nodes{instance="s0",collector="tally",own="true",set="reachable"}', values: 3x35}
    promql_expr_test:
      - expr: count by (alertname, network) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="KalcountCollectorDown",network="production"}', value: 1}]

  - name: each problem of a result raises only its own alert, at once
    interval: 1m
    input_series:
      - {series: 'kalcount_problems{instance="a",kind="result_implausible"}', values: 0 1x30 0x10}
      - {series: 'kalcount_problems{instance="a",kind="result_anomalous"}', values: 0 1x30 0x10}
    promql_expr_test:
      - expr: &resultAlerts count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: &bothAlerts
          - {labels: '{alertname="KalcountResultImplausible",severity="critical"}', value: 1}
          - {labels: '{alertname="KalcountResultAnomalous",severity="warning"}', value: 1}
      - {expr: *resultAlerts, eval_time: 30m, exp_samples: *bothAlerts}
      - {expr: *resultAlerts, eval_time: 35m, exp_samples: []}
