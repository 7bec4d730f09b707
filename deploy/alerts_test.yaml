rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a zone loss that leaves 40 of 600 clusters blocked is one page
    interval: 1m
    input_series:
      - { series: 'requorum_ledger_loaded{job="requorum",instance="op1"}', values: 1x11 }
      - { series: 'requorum_cluster_trouble{job="requorum",instance="op1",cluster="billing",priority="9",trouble="down"}', values: _ 1x10 }
      - { series: 'requorum_cluster_trouble{job="requorum",instance="op1",cluster="shop",priority="0",trouble="down"}', values: _ 1x10 }
      - { series: 'requorum_ledger_loaded{job="requorum",instance="op2"}', values: 1x11 }
      - { series: 'requorum_cluster_trouble{job="requorum",instance="op2",cluster="billing",priority="9",trouble="down"}', values: _ 1x10 }
      - { series: 'requorum_cluster_trouble{job="requorum",instance="op2",cluster="shop",priority="0",trouble="down"}', values: _ 1x10 }
      - { series: 'requorum_clusters{job="requorum",instance="op1",state="Recovering"}', values: 0 560 0x9 }
      - { series: 'requorum_clusters{job="requorum",instance="op2",state="Recovering"}', values: 0 560 0x9 }
      - { series: 'requorum_clusters{job="requorum",instance="op1",state="Blocked"}', values: 0 40x10 }
      - { series: 'requorum_clusters{job="requorum",instance="op2",state="Blocked"}', values: 0 40x10 }
      - { series: 'requorum_operators{job="requorum",instance="op1"}', values: 2x11 }
      - { series: 'requorum_operators{job="requorum",instance="op2"}', values: 2x11 }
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
          - exp_labels: { severity: page, job: requorum }
            exp_annotations: { summary: 40 clusters are not known to take writes, clusters: "billing shop ", next: requorum status }
      - alertname: RequorumTenantDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: tenant, job: requorum, cluster: billing, priority: 9, trouble: down }
            exp_annotations: { summary: "billing is in trouble: down", next: requorum explain billing }
          - exp_labels: { severity: tenant, job: requorum, cluster: shop, priority: 0, trouble: down }
            exp_annotations: { summary: "shop is in trouble: down", next: requorum explain shop }
      - alertname: RequorumOperatorDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: ticket, job: requorum }
            exp_annotations: { summary: 1 of the operators did not answer or work for 10 minutes, next: requorum status }

  - name: a quick recovery, and an operator that alone is cut off, wake nobody
    interval: 1m
    input_series:
      - { series: 'requorum_clusters{job="requorum",instance="op0",state="Recovering"}', values: 0 600 0x9 }
      - { series: 'requorum_clusters{job="requorum",instance="op1",state="Recovering"}', values: 0 600 0x9 }
      - { series: 'requorum_clusters{job="requorum",instance="op2",state="Recovering"}', values: 0x11 }
      - { series: 'requorum_clusters{job="requorum",instance="op0",state="Unknown"}', values: 0x11 }
      - { series: 'requorum_clusters{job="requorum",instance="op1",state="Unknown"}', values: 0x11 }
      - { series: 'requorum_clusters{job="requorum",instance="op2",state="Unknown"}', values: 4000x11 }
      - { series: 'requorum_operators{job="requorum",instance="op0"}', values: 2x11 }
      - { series: 'requorum_operators{job="requorum",instance="op1"}', values: 2x11 }
      - { series: 'requorum_operators{job="requorum",instance="op2"}', values: 0x11 }
      - { series: 'up{job="requorum",instance="op0"}', values: 1x11 }
      - { series: 'up{job="requorum",instance="op1"}', values: 1x11 }
      - { series: 'up{job="requorum",instance="op2"}', values: 1x11 }
    promql_expr_test:
      - expr: max by (alertname, severity) (max_over_time(ALERTS{alertstate="firing"}[10m]))
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="RequorumOperatorDown",severity="ticket"}', value: 1 }]

  - name: two operators of three down is a page
    interval: 1m
    input_series:
      - { series: 'requorum_operators{job="requorum",instance="op0"}', values: 0x5 }
      - { series: 'up{job="requorum",instance="op0"}', values: 1x5 }
      - { series: 'up{job="requorum",instance="op1"}', values: 0x5 }
      - { series: 'up{job="requorum",instance="op2"}', values: 0x5 }
    alert_rule_test:
      - alertname: RequorumControlPlaneDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { severity: page, job: requorum }
            exp_annotations: &controlPlaneDown
              summary: No operator is able to work, so nothing recovers, and degraded clusters serve only while most agents run
              next: requorum ledger status

  - name: so is no metric at all
    alert_rule_test:
      - alertname: RequorumControlPlaneDown
        eval_time: 3m
        exp_alerts: [{ exp_labels: { severity: page }, exp_annotations: *controlPlaneDown }]

  - name: a stopped scheduler is one page, which names it
    interval: 1m
    input_series:
      - { series: 'requorum_operators{job="requorum",instance="op0"}', values: 1 0x5 }
      - { series: 'requorum_scheduler_silent{job="requorum",instance="op0"}', values: 0 1x5 }
      - { series: 'up{job="requorum",instance="op0"}', values: 1x6 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{alertname="RequorumSchedulerDown"}', value: 1 }]

  - name: slow troubles are tickets
    interval: 1m
    input_series:
      - { series: 'requorum_clusters{job="requorum",instance="op0",state="Degraded"}', values: 7x130 }
      - { series: 'requorum_clusters{job="requorum",instance="op0",state="Full"}', values: 1x130 }
      - { series: 'requorum_clusters_near_quota{job="requorum",instance="op0"}', values: 2x130 }
      - { series: 'requorum_clusters_exposed{job="requorum",instance="op0"}', values: 3x130 }
      - { series: 'requorum_clusters_unarchived{job="requorum",instance="op0"}', values: 3x130 }
      - { series: 'requorum_clusters_unrestorable{job="requorum",instance="op0"}', values: 1x130 }
      - { series: 'requorum_cluster_standby_lag_seconds{job="requorum",instance="op0",cluster="shop"}', values: 45x130 }
      - { series: 'requorum_oldest_observation_seconds{job="requorum",instance="op0"}', values: 45x130 }
      - { series: 'requorum_volume_room{job="requorum",instance="op0",zone="z0"}', values: 1x130 }
      - { series: 'requorum_members_wanted{job="requorum",instance="op0"}', values: 60x130 }
      - { series: 'requorum_machines_short{job="requorum",instance="op0",zone="z0",resource="memory"}', values: 1x130 }
      - { series: 'requorum_machine_bytes{job="requorum",instance="op0",zone="z0",resource="disk"}', values: 100x130 }
      - { series: 'requorum_machine_free_bytes{job="requorum",instance="op0",zone="z0",resource="disk"}', values: 30x130 }
      - { series: 'requorum_fleet_paused{job="requorum",instance="op0"}', values: 1x130 }
      - { series: 'requorum_operators{job="requorum",instance="op0"}', values: 2x130 }
      - { series: 'up{job="requorum",instance="op0"}', values: 1x130 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - { labels: '{alertname="RequorumClustersShort",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumClustersExposed",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumClustersNearQuota",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumClustersFull",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumBackupsBehind",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumStandbyBehind",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumRestoreFailed",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumViewStale",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumFleetPaused",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumFleetFull",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumMachinesShort",severity="ticket"}', value: 1 }
          - { labels: '{alertname="RequorumDisksFilling",severity="ticket"}', value: 1 }

  - name: a well fleet hides no trouble of another, whether its job or its label tells them apart
    interval: 1m
    input_series:
      - { series: 'requorum_clusters_near_quota{job="requorum",fleet="well",instance="a"}', values: 0x130 }
      - { series: 'requorum_clusters_exposed{job="requorum",fleet="well",instance="a"}', values: 0x130 }
      - { series: 'requorum_clusters_unarchived{job="requorum",fleet="well",instance="a"}', values: 0x130 }
      - { series: 'requorum_oldest_observation_seconds{job="requorum",fleet="well",instance="a"}', values: 1x130 }
      - { series: 'requorum_fleet_paused{job="requorum",fleet="well",instance="a"}', values: 0x130 }
      - { series: 'requorum_volume_room{job="requorum",fleet="well",instance="a"}', values: 500x130 }
      - { series: 'requorum_members_wanted{job="requorum",fleet="well",instance="a"}', values: 60x130 }
      - { series: 'requorum_scheduler_silent{job="requorum",fleet="well",instance="a"}', values: 0x130 }
      - { series: 'requorum_clusters{job="requorum",fleet="well",instance="a",state="Blocked"}', values: 0x130 }
      - { series: 'requorum_clusters{job="requorum",fleet="well",instance="a",state="Degraded"}', values: 0x130 }
      - { series: 'requorum_clusters{job="requorum",fleet="well",instance="a",state="Full"}', values: 0x130 }
      - { series: 'requorum_operators{job="requorum",fleet="well",instance="a"}', values: 1x130 }
      - { series: 'up{job="requorum",fleet="well",instance="a"}', values: 1x130 }
      - { series: 'requorum_clusters_near_quota{job="requorum",fleet="ill",instance="b"}', values: 2x130 }
      - { series: 'requorum_clusters_exposed{job="requorum",fleet="ill",instance="b"}', values: 3x130 }
      - { series: 'requorum_clusters_unarchived{job="requorum",fleet="ill",instance="b"}', values: 3x130 }
      - { series: 'requorum_oldest_observation_seconds{job="requorum",fleet="ill",instance="b"}', values: 45x130 }
      - { series: 'requorum_fleet_paused{job="requorum",fleet="ill",instance="b"}', values: 1x130 }
      - { series: 'requorum_volume_room{job="requorum",fleet="ill",instance="b"}', values: 0x130 }
      - { series: 'requorum_members_wanted{job="requorum",fleet="ill",instance="b"}', values: 60x130 }
      - { series: 'requorum_scheduler_silent{job="requorum",fleet="ill",instance="b"}', values: 1x130 }
      - { series: 'requorum_clusters{job="requorum",fleet="ill",instance="b",state="Blocked"}', values: 1x130 }
      - { series: 'requorum_clusters{job="requorum",fleet="ill",instance="b",state="Degraded"}', values: 1x130 }
      - { series: 'requorum_clusters{job="requorum",fleet="ill",instance="b",state="Full"}', values: 1x130 }
      - { series: 'requorum_operators{job="requorum",fleet="ill",instance="b"}', values: 0x130 }
      - { series: 'requorum_machines_unwell{job="requorum",fleet="ill",instance="b",zone="z0",health="sick"}', values: 9x130 }
      - { series: 'requorum_machine_slow{job="requorum",fleet="ill",instance="b",zone="z1",machine="m7"}', values: 1x130 }
      - { series: 'up{job="requorum",fleet="ill",instance="b"}', values: 1x130 }
      - { series: 'up{job="requorum-dead",instance="c"}', values: 0x130 }
    promql_expr_test:
      - expr: count by (job, fleet) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - { labels: '{job="requorum",fleet="ill"}', value: 11 } # all but the next two, and the clusters' page, which gives way to the scheduler's
          - { labels: '{job="requorum-dead"}', value: 2 } # no control plane, and an operator down

  - name: maintenance raises no alert, and hides no other trouble
    interval: 1m
    input_series:
      - { series: 'requorum_clusters{job="requorum",instance="op0",state="Degraded"}', values: 7x60 8x60 }
      - { series: 'requorum_in_maintenance{job="requorum",instance="op0",kind="clusters"}', values: 7x121 }
      - { series: 'requorum_in_maintenance{job="requorum",instance="op0",kind="operators"}', values: 1x121 }
      - { series: 'requorum_operators{job="requorum",instance="op0"}', values: 2x121 }
      - { series: 'up{job="requorum",instance="op0"}', values: 1x121 }
      - { series: 'up{job="requorum",instance="op1"}', values: 1x60 0x60 }
      - { series: 'up{job="requorum",instance="op2"}', values: 0x121 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 55m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 115m
        exp_samples:
          - { labels: '{alertname="RequorumClustersShort"}', value: 1 }
          - { labels: '{alertname="RequorumOperatorDown"}', value: 1 }

  - name: a tenant hears of its clients' certificate
    interval: 1m
    input_series:
      - { series: 'requorum_cluster_certificate_end_timestamp_seconds{job="requorum",instance="op0",cluster="shop"}', values: 259260x5 }
    alert_rule_test:
      - alertname: RequorumTenantCertificateEnds
        eval_time: 1m
        exp_alerts:
          - exp_labels: { severity: tenant, job: requorum, cluster: shop }
            exp_annotations:
              summary: A client of shop uses a certificate that ends in 3d 0h 0m 0s
              next: requorum env shop

  - name: an operator that answers Prometheus and can't work is a ticket
    interval: 1m
    input_series:
      - { series: 'requorum_operators{job="requorum",instance="op0"}', values: 3x14 2x15 }
      - { series: 'requorum_operators{job="requorum",instance="op1"}', values: 3x14 2x15 }
      - { series: 'requorum_operators{job="requorum",instance="op2"}', values: 3x14 0x15 }
      - { series: 'up{job="requorum",instance="op0"}', values: 1x30 }
      - { series: 'up{job="requorum",instance="op1"}', values: 1x30 }
      - { series: 'up{job="requorum",instance="op2"}', values: 1x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 14m, exp_samples: [] }
    alert_rule_test:
      - alertname: RequorumOperatorDown
        eval_time: 26m
        exp_alerts:
          - exp_labels: { severity: ticket, job: requorum }
            exp_annotations: { summary: 1 of the operators did not answer or work for 10 minutes, next: requorum status }

  - name: clusters that are down with the operators are one page, and operators that come and go, or are another fleet's, hide none
    interval: 30s
    input_series:
      - { series: 'requorum_clusters{job="requorum",fleet="dead",instance="a",state="Recovering"}', values: 9x10 }
      - { series: 'requorum_operators{job="requorum",fleet="dead",instance="a"}', values: 0x10 }
      - { series: 'up{job="requorum",fleet="dead",instance="a"}', values: 1x10 }
      - { series: 'requorum_clusters{job="requorum",fleet="flapping",instance="b",state="Recovering"}', values: 9x10 }
      - { series: 'requorum_operators{job="requorum",fleet="flapping",instance="b"}', values: 0 1 0 1 0 1 0 1 0 1 0 }
      - { series: 'up{job="requorum",fleet="flapping",instance="b"}', values: 1x10 }
      - { series: 'requorum_clusters{job="requorum",fleet="well",instance="c",state="Recovering"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname, fleet) (max_over_time(ALERTS{alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="RequorumControlPlaneDown",fleet="dead"}', value: 1 }
          - { labels: '{alertname="RequorumClustersDown",fleet="flapping"}', value: 1 }

  - name: a dead zone pages, a dead machine raises a ticket, and a zone in maintenance does neither
    interval: 1m
    input_series:
      - { series: 'up{job="requorum",instance="a"}', values: 1x15 }
      - { series: 'requorum_operators{job="requorum",instance="a"}', values: 1x15 }
      - { series: 'requorum_machines{job="requorum",instance="a",zone="dead",state="live"}', values: 0x15 }
      - { series: 'requorum_machines_lost{job="requorum",instance="a",zone="dead"}', values: 12x15 }
      - { series: 'requorum_machines{job="requorum",instance="a",zone="hurt",state="live"}', values: 11x15 }
      - { series: 'requorum_machines_lost{job="requorum",instance="a",zone="hurt"}', values: 1x15 }
      - { series: 'requorum_machines{job="requorum",instance="a",zone="maintained",state="live"}', values: 0x15 }
      - { series: 'requorum_machines_lost{job="requorum",instance="a",zone="maintained"}', values: 0x15 }
      - { series: 'requorum_clusters{job="requorum",instance="a",state="Recovering"}', values: 5x5 0x9 }
    alert_rule_test:
      - { alertname: RequorumZoneDown, eval_time: 5m, exp_alerts: [] } # the clusters' page fires
      - alertname: RequorumZoneDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: page, job: requorum, zone: dead }
            exp_annotations: { summary: No machine of zone dead answers, next: requorum status }
      - alertname: RequorumMachinesDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: ticket, job: requorum, zone: hurt }
            exp_annotations: { summary: 1 machines of zone hurt have not answered for 10 minutes, next: requorum machines }
