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
        expr: gridquorum_problem{problem="halted"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cause }}"
          remedy: "{{ $labels.remedy }}"
      - alert: NoQuorum
        expr: gridquorum_problem{problem="no_quorum"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cause }}"
          remedy: "{{ $labels.remedy }}"
      - alert: GatewayProblem
        expr: gridquorum_problem{problem=~"key_refused|certificate"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cause }}"
          remedy: "{{ $labels.remedy }}"
      - alert: LedgerTimeAhead
        expr: gridquorum_problem{problem="ledger_time_ahead"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cause }}"
          remedy: "{{ $labels.remedy }}"
      - alert: NoFailureToSpare
        expr: gridquorum_tolerable_failures <= 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The voting validators are no more than a quorum. Stop any maintenance.
      - alert: ValidatorUnreachable
        expr: gridquorum_validator_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.validator }} does not answer at the address on its card."
          remedy: Its owner should run `gridquorum validator status validator.toml`, and check the firewall and port forwarding.
      - alert: ValidatorUnhealthy
        expr: gridquorum_validator_healthy == 0 and gridquorum_validator_up == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.validator }} is unhealthy; its owner should run `gridquorum validator status validator.toml`."
      - alert: ValidatorKeyInUseTwice
        expr: gridquorum_validator_problem{problem="duplicate_key"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.validator }}: {{ $labels.cause }}"
          remedy: "{{ $labels.remedy }}"
      - alert: ValidatorClockOff
        expr: gridquorum_validator_problem{problem=~"clock_step|clock_skew"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.validator }}: {{ $labels.cause }}"
          remedy: "{{ $labels.remedy }}"
      - alert: ValidatorProblem
        expr: gridquorum_validator_problem{problem!~"duplicate_key|clock_step|clock_skew"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.validator }}: {{ $labels.cause }}"
          remedy: "{{ $labels.remedy }}"
      - alert: ValidatorDiskFilling
        expr: predict_linear(gridquorum_validator_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.validator }} will be full within a week."
      - alert: SolveFailed
        expr: gridquorum_problem{problem="solve_failed"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cause }}"
          remedy: "{{ $labels.remedy }}"
      - alert: CorrectionFailed
        expr: gridquorum_problem{problem="correction_failed"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cause }}"
          remedy: "{{ $labels.remedy }}"
      - alert: SolvesSlow
        expr: histogram_quantile(0.9, rate(gridquorum_solve_duration_seconds_bucket[2h])) > 30
        labels: {severity: warning}
        annotations:
          summary: One solve in ten takes more than half of the 60 s limit.
      - alert: ScheduleStale
        expr: gridquorum_problem{problem="schedule_stale"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cause }}"
          remedy: "{{ $labels.remedy }}"
      - alert: FinalBillsLate
        expr: gridquorum_bills_end_timestamp_seconds - gridquorum_final_bills_end_timestamp_seconds > 36 * 3600
        labels: {severity: warning}
        annotations:
          summary: A day's final run waits for a meter's readings, and so do the invoices.
          remedy: Reconnect the silent meter that /v1/cases names. The run starts without it at its deadline.
      - alert: CaseOpen
        expr: gridquorum_open_cases > 0
        labels: {severity: warning}
        annotations:
          summary: A case is open, and may block payouts. /v1/flags has its evidence.
