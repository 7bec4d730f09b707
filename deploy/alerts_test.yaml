rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a zone loss that leaves 40 of 600 clusters blocked is one page
    interval: 1m
    input_series:
      - { series: 'requorum_clusters{instance="op1",state="Recovering"}', values: 0 560 0x9 }
      - { series: 'requorum_clusters{instance="op2",state="Recovering"}', values: 0 560 0x9 }
      - { series: 'requorum_clusters{instance="op1",state="Blocked"}', values: 0 40x10 }
      - { series: 'requorum_clusters{instance="op2",state="Blocked"}', values: 0 40x10 }
      - { series: 'requorum_operators{instance="op1"}', values: 2x11 }
      - { series: 'requorum_operators{instance="op2"}', values: 2x11 }
      - { series: 'up{job="requorum",instance="op0"}', values: 1 0x10 }
      - { series: 'up{job="requorum",instance="op1"}', values: 1x11 }
      - { series: 'up{job="requorum",instance="op2"}', values: 1x11 }
    promql_expr_test:
      - expr: count(ALERTS{severity="page",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: "{}", value: 1 }]
    alert_rule_test:
      - alertname: RequorumClustersDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: 40 clusters are not known to take writes, next: requorum status }
      - alertname: RequorumOperatorDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: 1 of the operators did not answer for 10 minutes, next: requorum status }

  - name: a quick recovery, and an operator that alone is cut off, wake nobody
    interval: 1m
    input_series:
      - { series: 'requorum_clusters{instance="op0",state="Recovering"}', values: 0 600 0x9 }
      - { series: 'requorum_clusters{instance="op1",state="Recovering"}', values: 0 600 0x9 }
      - { series: 'requorum_clusters{instance="op2",state="Recovering"}', values: 0x11 }
      - { series: 'requorum_clusters{instance="op0",state="Unknown"}', values: 0x11 }
      - { series: 'requorum_clusters{instance="op1",state="Unknown"}', values: 0x11 }
      - { series: 'requorum_clusters{instance="op2",state="Unknown"}', values: 4000x11 }
      - { series: 'requorum_operators{instance="op0"}', values: 2x11 }
      - { series: 'requorum_operators{instance="op1"}', values: 2x11 }
      - { series: 'requorum_operators{instance="op2"}', values: 0x11 }
      - { series: 'up{job="requorum",instance="op0"}', values: 1x11 }
      - { series: 'up{job="requorum",instance="op1"}', values: 1x11 }
      - { series: 'up{job="requorum",instance="op2"}', values: 1x11 }
    promql_expr_test:
      - { expr: 'max_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m, exp_samples: [] }

  - name: two operators of three down is a page
    interval: 1m
    input_series:
      - { series: 'requorum_operators{instance="op0"}', values: 0x5 }
      - { series: 'up{job="requorum",instance="op0"}', values: 1x5 }
      - { series: 'up{job="requorum",instance="op1"}', values: 0x5 }
      - { series: 'up{job="requorum",instance="op2"}', values: 0x5 }
    alert_rule_test:
      - &controlPlaneDown
        alertname: RequorumControlPlaneDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: No operator is able to work, so nothing recovers and degraded clusters shut after one lease
              next: requorum ledger status

  - name: so is no metric at all
    alert_rule_test: [*controlPlaneDown]

  - name: slow troubles are tickets
    interval: 1m
    input_series:
      - { series: 'requorum_clusters{instance="op0",state="Degraded"}', values: 7x130 }
      - { series: 'requorum_oldest_observation_seconds{instance="op0"}', values: 45x130 }
      - { series: 'requorum_fleet_paused{instance="op0"}', values: 1x130 }
      - { series: 'requorum_operators{instance="op0"}', values: 2x130 }
      - { series: 'up{job="requorum",instance="op0"}', values: 1x130 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - { labels: '{alertname="RequorumClustersShort",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumViewStale",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumFleetPaused",severity="ticket"}', value: 1 }
