# Example rules for the metrics of `gridquorum serve`, scraped as the job "gridquorum".
groups:
  - name: gridquorum
    rules:
      - alert: GatewayDown
        expr: up{job="gridquorum"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The gateway does not answer, so no other rule can fire.
      - alert: LedgerHalted
        # Meters report every minute, so a working ledger never pauses for three.
        expr: changes(gridquorum_height[3m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No block was finalized for 3 minutes. The last schedule stays in force.
      - alert: NoFailureToSpare
        expr: gridquorum_tolerable_failures <= 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The healthy validators are no more than a quorum. Stop any maintenance.
      - alert: ValidatorUnhealthy
        expr: gridquorum_validator_healthy == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.validator }} is unhealthy; its owner should run `gridquorum validator status`."
      - alert: ValidatorDiskFilling
        expr: predict_linear(gridquorum_validator_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.validator }} will be full within a week."
      - alert: SolveFailed
        expr: increase(gridquorum_solves_total{outcome="failed"}[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A solve published nothing. /v1/solves names the market and interval.
      - alert: SolvesSlow
        expr: histogram_quantile(0.9, rate(gridquorum_solve_duration_seconds_bucket[2h])) > 30
        labels: {severity: warning}
        annotations:
          summary: One solve in ten takes more than half of the 60 s limit.
      - alert: ScheduleStale
        # A new 24-hour schedule is due every 15 minutes.
        expr: gridquorum_schedule_end_timestamp_seconds - time() < 23 * 3600
        labels: {severity: critical}
        annotations:
          summary: The schedule in force is more than an hour old.
      - alert: CaseOpen
        expr: gridquorum_open_cases > 0
        labels: {severity: warning}
        annotations:
          summary: A flag holds money. /v1/flags has its evidence.
