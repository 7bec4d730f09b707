# Prometheus rules for a fleet whose operators are scraped by a job named requorum.
# Every operator reports the whole fleet, so each rule aggregates them into one alert.
groups:
  - name: requorum
    rules:
      # The median, so that one operator that is cut off neither raises nor hides an alert.
      - record: state:requorum_clusters:median
        expr: quantile by (state) (0.5, requorum_clusters)

      # The only page for an incident, however many clusters it has. A recovery that ends within two
      # minutes wakes nobody.
      - alert: RequorumClustersDown
        expr: sum(state:requorum_clusters:median{state=~"Recovering|Blocked|Disputed|Unknown"}) >= 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: '{{ $value | printf "%.0f" }} clusters are not known to take writes'
          next: requorum status

      - alert: RequorumControlPlaneDown
        expr: (max(requorum_operators) or vector(0)) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No operator is able to work, so nothing recovers and degraded clusters shut after one lease
          next: requorum ledger status

      - alert: RequorumOperatorDown
        expr: count(up{job="requorum"} == 0) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value }} of the operators did not answer for 10 minutes'
          next: requorum status

      - alert: RequorumClustersShort
        expr: sum(state:requorum_clusters:median{state=~"Degraded|Creating"}) >= 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: '{{ $value | printf "%.0f" }} clusters are short of voters, and some have been for 30 minutes'
          next: requorum list --state degraded,creating

      - alert: RequorumViewStale
        expr: min(requorum_oldest_observation_seconds) > 30
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Every operator has a cluster that it has not heard of for over 30 seconds
          next: requorum status

      - alert: RequorumFleetPaused
        expr: max(requorum_fleet_paused) == 1
        for: 2h
        labels: { severity: ticket }
        annotations:
          summary: The fleet has been paused for 2 hours, and nothing recovers while it is
          next: requorum resume --fleet
