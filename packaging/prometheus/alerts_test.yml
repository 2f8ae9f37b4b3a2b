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
