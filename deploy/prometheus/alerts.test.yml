# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: A working district fires nothing
    interval: 1m
    input_series:
      - {series: 'up{job="gridquorum"}', values: 1x180}
      - {series: gridquorum_height, values: 0+1x180}
      - {series: gridquorum_tolerable_failures, values: 1x180}
      # A restart.
      - {series: 'gridquorum_validator_healthy{validator="mill"}', values: 1x100 0x2 1x77}
      - {series: 'gridquorum_validator_disk_free_bytes{validator="mill"}', values: 100000000000-1000000x180}
      - {series: 'gridquorum_solves_total{outcome="failed",trigger="roll"}', values: 0x180}
      - {series: 'gridquorum_solves_total{outcome="retried",trigger="roll"}', values: 0+1x180}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="30.0"}', values: 0+1x180}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="60.0"}', values: 0+1x180}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="+Inf"}', values: 0+1x180}
      - {series: gridquorum_schedule_end_timestamp_seconds, values: 86400+60x180}
      - {series: gridquorum_open_cases, values: 0x180}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[3h])', eval_time: 3h, exp_samples: []}

  - name: Each fault begins in minute 10, and the value is the minute in which its alert fires
    interval: 1m
    input_series:
      - {series: 'up{job="gridquorum"}', values: 1x9 0x170}
      - {series: gridquorum_height, values: 0+1x10 10x169}
      - {series: gridquorum_tolerable_failures, values: 1x9 0x170}
      - {series: 'gridquorum_validator_healthy{validator="mill"}', values: 1x9 0x170}
      - {series: 'gridquorum_validator_disk_free_bytes{validator="mill"}', values: 1000x9 995-5x170}
      - {series: 'gridquorum_solves_total{outcome="failed",trigger="roll"}', values: 0x9 1x170}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="30.0"}', values: 0x180}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="60.0"}', values: 0x9 1+1x170}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="+Inf"}', values: 0x9 1+1x170}
      - {series: gridquorum_schedule_end_timestamp_seconds, values: 87000x180}
      - {series: gridquorum_open_cases, values: 0x9 1x170}
    promql_expr_test:
      - expr: min by (alertname) (min_over_time(timestamp(ALERTS{alertstate="firing"})[3h:1m])) / 60
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="GatewayDown"}', value: 12}
          - {labels: '{alertname="LedgerHalted"}', value: 14}
          - {labels: '{alertname="NoFailureToSpare"}', value: 11}
          - {labels: '{alertname="ValidatorUnhealthy"}', value: 15}
          - {labels: '{alertname="ValidatorDiskFilling"}', value: 70}
          - {labels: '{alertname="SolveFailed"}', value: 10}
          - {labels: '{alertname="SolvesSlow"}', value: 10}
          - {labels: '{alertname="ScheduleStale"}', value: 71}
          - {labels: '{alertname="CaseOpen"}', value: 10}
