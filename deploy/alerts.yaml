# Prometheus rules for fleets whose operators are scraped by jobs with names that begin with requorum.
# Every operator reports its whole fleet, so each rule aggregates them into one alert for each fleet.
# Fleets are told apart by their job, or by a label named fleet on their targets.
groups:
  - name: requorum
    rules:
      # The median, so that one operator that is cut off neither raises nor hides an alert.
      - record: state:requorum_clusters:median
        expr: quantile by (job, fleet, state) (0.5, requorum_clusters)

      - record: cluster:requorum_cluster_trouble:agreed
        expr: |
          count by (job, fleet, cluster, priority, trouble) (requorum_cluster_trouble)
            >= on (job, fleet) group_left sum by (job, fleet) (requorum_ledger_loaded) / 2

      # The only page for an incident, however many clusters it has. A recovery that ends within two
      # minutes wakes nobody. It gives way to a page that names the cause, but only while that one fires.
      - alert: RequorumClustersDown
        expr: |
          sum by (job, fleet) (state:requorum_clusters:median{state=~"Recovering|Blocked|Disputed|Unknown"}) >= 1
            unless on (job, fleet) ALERTS{alertname=~"RequorumControlPlaneDown|RequorumSchedulerDown",alertstate="firing"}
        for: 2m
        labels: { severity: page }
        annotations:
          summary: '{{ $value | printf "%.0f" }} clusters are not known to take writes'
          clusters: >-
            {{ range printf `topk(10, cluster:requorum_cluster_trouble:agreed{trouble="down",job=%q,fleet=%q})` $labels.job $labels.fleet
            | query | sortByLabel "cluster" }}{{ .Labels.cluster }} {{ end }}
          next: requorum status

      # One for each cluster, to route to its owner by the label.
      - alert: RequorumTenantDown
        expr: cluster:requorum_cluster_trouble:agreed{trouble=~"down|full|missed-writes"}
        for: 2m
        labels: { severity: tenant }
        annotations: &tenant
          summary: '{{ $labels.cluster }} is in trouble: {{ $labels.trouble }}'
          next: requorum explain {{ $labels.cluster }}

      - alert: RequorumTenantAtRisk
        expr: cluster:requorum_cluster_trouble:agreed{trouble!~"down|full|missed-writes"}
        for: 30m
        labels: { severity: tenant }
        annotations: *tenant

      # A tenant's clients are cut off when their certificate ends, and only their owner can give them a new one.
      - alert: RequorumTenantCertificateEnds
        expr: min by (job, fleet, cluster) (requorum_cluster_certificate_end_timestamp_seconds) - time()
        labels: { severity: tenant }
        annotations:
          summary: 'A client of {{ $labels.cluster }} uses a certificate that ends in {{ $value | humanizeDuration }}'
          next: requorum env {{ $labels.cluster }}

      - alert: RequorumControlPlaneDown
        expr: |
          (count by (job, fleet) (up{job=~"requorum.*"})
            unless max by (job, fleet) (requorum_operators) > 0
            unless min by (job, fleet) (requorum_scheduler_silent) == 1)
          or absent(up{job=~"requorum.*"})
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No operator is able to work, so nothing recovers, and degraded clusters serve only while most agents run
          next: requorum ledger status

      # Operators without a scheduler do no work. This is then the page, since it names the cause.
      - alert: RequorumSchedulerDown
        expr: min by (job, fleet) (requorum_scheduler_silent) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No operator can list the scheduler's volumes, so nothing is recovered or repaired
          next: requorum status

      - record: zone:requorum_machines_lost:median
        expr: quantile by (job, fleet, zone) (0.5, requorum_machines_lost)

      - record: zone:requorum_machines_lost:all
        expr: |
          zone:requorum_machines_lost:median >= 1
            and on (job, fleet, zone) quantile by (job, fleet, zone) (0.5, requorum_machines{state="live"}) < 1

      # The clusters may all have recovered, but the loss of a second zone would now need a person.
      # It waits a minute longer than the pages above, and gives way to them.
      - alert: RequorumZoneDown
        expr: |
          zone:requorum_machines_lost:all
            unless on (job, fleet) ALERTS{alertname=~"RequorumClustersDown|RequorumControlPlaneDown|RequorumSchedulerDown",alertstate="firing"}
        for: 3m
        labels: { severity: page }
        annotations:
          summary: 'No machine of zone {{ $labels.zone }} answers'
          next: requorum status

      - alert: RequorumMachinesDown
        expr: zone:requorum_machines_lost:median >= 1 unless zone:requorum_machines_lost:all
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value | printf "%.0f" }} machines of zone {{ $labels.zone }} have not answered for 10 minutes'
          next: requorum machines

      # An operator that is cut off from the rest may still answer Prometheus.
      - record: job:requorum_operators:away
        expr: |
          count by (job, fleet) (up{job=~"requorum.*"}) - (max by (job, fleet) (requorum_operators) > 0) > sum by (job, fleet) (1 - up)
            or count by (job, fleet) (up{job=~"requorum.*"} == 0)

      - alert: RequorumOperatorDown
        expr: job:requorum_operators:away unless job:requorum_operators:away <= max by (job, fleet) (requorum_in_maintenance{kind="operators"})
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value }} of the operators did not answer or work for 10 minutes'
          next: requorum status

      - alert: RequorumClustersShort
        expr: |
          sum by (job, fleet) (
            state:requorum_clusters:median{state=~"Degraded|Creating"}
              or -quantile by (job, fleet) (0.5, requorum_in_maintenance{kind="clusters"})) >= 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value | printf "%.0f" }} clusters are short of voters, and some have been for 30 minutes'
          next: requorum list --state degraded,creating

      - alert: RequorumClustersExposed
        expr: quantile by (job, fleet) (0.5, requorum_clusters_exposed) >= 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value | printf "%.0f" }} clusters would be blocked by the loss of one machine, rack or zone with its disks'
          next: requorum list --exposed

      - alert: RequorumPlaceUnwell
        expr: quantile by (job, fleet, zone, health) (0.5, requorum_machines_unwell) >= 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value | printf "%.0f" }} machines of zone {{ $labels.zone }} are in a {{ $labels.health }} place, and clusters are leaving it'
          next: requorum status

      - alert: RequorumMachineSlow
        expr: max by (job, fleet, zone, machine) (requorum_machine_slow) >= 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: 'Machine {{ $labels.machine }} in zone {{ $labels.zone }} is far slower than the others, and work is leaving it'
          next: requorum status

      - alert: RequorumClustersNearQuota
        expr: quantile by (job, fleet) (0.5, requorum_clusters_near_quota) >= 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value | printf "%.0f" }} clusters have used over 80% of their quota'
          next: requorum list --near-quota

      - alert: RequorumClustersFull
        expr: sum by (job, fleet) (state:requorum_clusters:median{state="Full"}) >= 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value | printf "%.0f" }} clusters are over their quota or out of disk, and refuse puts'
          next: requorum list --state full

      - alert: RequorumFleetFull
        expr: |
          sum by (job, fleet) (quantile by (job, fleet, zone) (0.5, requorum_volume_room))
            < 0.05 * max by (job, fleet) (requorum_members_wanted)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: 'The live machines have room for {{ $value | printf "%.0f" }} more volumes, so members that are lost may not be replaced'
          next: requorum status

      - alert: RequorumMachinesShort
        expr: sum by (job, fleet, resource) (quantile by (job, fleet, zone, resource) (0.5, requorum_machines_short)) >= 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value | printf "%.0f" }} machines are down to their reserve of {{ $labels.resource }}'
          next: requorum machines

      # With less than a third free, two zones can't take in the members of a third.
      - alert: RequorumDisksFilling
        expr: |
          sum by (job, fleet) (quantile by (job, fleet, zone) (0.5, requorum_machine_free_bytes{resource="disk"}))
            / sum by (job, fleet) (quantile by (job, fleet, zone) (0.5, requorum_machine_bytes{resource="disk"})) < 1 / 3
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: 'Only {{ $value | humanizePercentage }} of the disks is free, so the members of a lost zone may not be replaced'
          next: requorum whatif --lose ZONE

      - alert: RequorumWritesMissed
        expr: max by (job, fleet) (requorum_clusters_with_missed_writes) >= 1
        labels: { severity: page }
        annotations:
          summary: 'A recovery of {{ $value | printf "%.0f" }} clusters went on without writes that may have been acknowledged'
          next: requorum status

      - alert: RequorumBackupsBehind
        expr: quantile by (job, fleet) (0.5, requorum_clusters_unarchived) >= 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: 'The logs of {{ $value | printf "%.0f" }} clusters are not reaching the backup store'
          next: requorum status

      - alert: RequorumStandbyBehind
        expr: count by (job, fleet) (min by (job, fleet, cluster) (requorum_cluster_standby_lag_seconds) > 30)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value | printf "%.0f" }} standby clusters are not keeping up with their sources'
          next: requorum standby status

      - alert: RequorumRestoreFailed
        expr: quantile by (job, fleet) (0.5, requorum_clusters_unrestorable) >= 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: 'The backups of {{ $value | printf "%.0f" }} clusters failed a trial restore'
          next: requorum status

      - alert: RequorumViewStale
        expr: min by (job, fleet) (requorum_oldest_observation_seconds) > 30
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Every operator has a cluster that it has not heard of for over 30 seconds
          next: requorum status

      - alert: RequorumFleetPaused
        expr: max by (job, fleet) (requorum_fleet_paused) == 1
        for: 2h
        labels: { severity: ticket }
        annotations:
          summary: The fleet has been paused for 2 hours, and nothing recovers while it is
          next: requorum resume --fleet

      # A certificate renews itself with 30 days left, so this one has failed to. The authority's needs `requorum authority rotate`.
      - alert: RequorumCertificateEnds
        expr: max by (job, fleet, role, name) (requorum_certificate_end_timestamp_seconds) - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: 'The certificate of {{ $labels.role }} {{ $labels.name }} ends in {{ $value | humanizeDuration }}'
          next: requorum status --dir ITS_DIRECTORY
