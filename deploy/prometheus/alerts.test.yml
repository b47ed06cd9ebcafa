# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: A working district fires nothing
    interval: 1m
    input_series:
      - {series: 'up{job="gridquorum"}', values: 1x180}
      - {series: gridquorum_tolerable_failures, values: 1x180}
      - {series: 'gridquorum_problem{problem="halted"}', values: 0x180}
      - {series: 'gridquorum_problem{problem="no_quorum"}', values: 0x180}
      - {series: 'gridquorum_problem{problem="key_refused"}', values: 0x180}
      - {series: 'gridquorum_problem{problem="certificate"}', values: 0x180}
      - {series: 'gridquorum_problem{problem="correction_failed"}', values: 0x180}
      - {series: 'gridquorum_problem{problem="ledger_time_ahead"}', values: 0x180}
      - {series: 'gridquorum_problem{problem="solve_failed"}', values: 0x180}
      - {series: 'gridquorum_problem{problem="schedule_stale"}', values: 0x180}
      - {series: 'gridquorum_validator_problem{validator="mill",problem="duplicate_key"}', values: 0x180}
      - {series: 'gridquorum_validator_problem{validator="mill",problem="clock_skew"}', values: 0x180}
      - {series: 'gridquorum_validator_problem{validator="mill",problem="catching_up"}', values: 0x102 1x1 0x75}
      # A restart.
      - {series: 'gridquorum_validator_up{validator="mill"}', values: 1x100 0x1 1x78}
      - {series: 'gridquorum_validator_healthy{validator="mill"}', values: 1x100 0x2 1x77}
      - {series: 'gridquorum_validator_disk_free_bytes{validator="mill"}', values: 100000000000-1000000x180}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="30.0"}', values: 0+1x180}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="60.0"}', values: 0+1x180}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="+Inf"}', values: 0+1x180}
      - {series: gridquorum_open_cases, values: 0x180}
      # A day becomes final 26 hours after its start.
      - {series: gridquorum_bills_end_timestamp_seconds, values: 86400+60x180}
      - {series: gridquorum_final_bills_end_timestamp_seconds, values: 0x120 86400x59}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[3h])', eval_time: 3h, exp_samples: []}

  - name: Each fault begins in minute 10, and the value is the minute in which its alert fires
    interval: 1m
    input_series:
      - {series: 'up{job="gridquorum"}', values: 1x9 0x170}
      - {series: gridquorum_tolerable_failures, values: 1x9 0x170}
      - {series: 'gridquorum_problem{problem="halted"}', values: 0x9 1x170}
      - {series: 'gridquorum_problem{problem="no_quorum"}', values: 0x9 1x170}
      - {series: 'gridquorum_problem{problem="key_refused"}', values: 0x9 1x170}
      - {series: 'gridquorum_problem{problem="certificate"}', values: 0x9 1x170}
      - {series: 'gridquorum_problem{problem="correction_failed"}', values: 0x9 1x170}
      - {series: 'gridquorum_problem{problem="ledger_time_ahead"}', values: 0x9 1x170}
      - {series: 'gridquorum_problem{problem="solve_failed"}', values: 0x9 1x170}
      - {series: 'gridquorum_problem{problem="schedule_stale"}', values: 0x9 1x170}
      - {series: 'gridquorum_validator_problem{validator="mill",problem="duplicate_key"}', values: 0x9 1x170}
      - {series: 'gridquorum_validator_problem{validator="mill",problem="clock_skew"}', values: 0x9 1x170}
      - {series: 'gridquorum_validator_problem{validator="mill",problem="catching_up"}', values: 0x9 1x170}
      - {series: 'gridquorum_validator_up{validator="mill"}', values: 1x180}
      - {series: 'gridquorum_validator_up{validator="kiln"}', values: 1x9 0x170}
      - {series: 'gridquorum_validator_healthy{validator="mill"}', values: 1x9 0x170}
      - {series: 'gridquorum_validator_disk_free_bytes{validator="mill"}', values: 1000x9 995-5x170}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="30.0"}', values: 0x180}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="60.0"}', values: 0x9 1+1x170}
      - {series: 'gridquorum_solve_duration_seconds_bucket{le="+Inf"}', values: 0x9 1+1x170}
      - {series: gridquorum_open_cases, values: 0x9 1x170}
      - {series: gridquorum_bills_end_timestamp_seconds, values: 129600x9 130500x170}
      - {series: gridquorum_final_bills_end_timestamp_seconds, values: 0x180}
    promql_expr_test:
      - expr: min by (alertname) (min_over_time(timestamp(ALERTS{alertstate="firing"})[3h:1m])) / 60
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="GatewayDown"}', value: 12}
          - {labels: '{alertname="LedgerHalted"}', value: 10}
          - {labels: '{alertname="NoQuorum"}', value: 11}
          - {labels: '{alertname="GatewayProblem"}', value: 11}
          - {labels: '{alertname="LedgerTimeAhead"}', value: 11}
          - {labels: '{alertname="NoFailureToSpare"}', value: 11}
          - {labels: '{alertname="ValidatorUnreachable"}', value: 15}
          - {labels: '{alertname="ValidatorUnhealthy"}', value: 15}
          - {labels: '{alertname="ValidatorKeyInUseTwice"}', value: 10}
          - {labels: '{alertname="ValidatorClockOff"}', value: 11}
          - {labels: '{alertname="ValidatorProblem"}', value: 15}
          - {labels: '{alertname="ValidatorDiskFilling"}', value: 70}
          - {labels: '{alertname="SolveFailed"}', value: 10}
          - {labels: '{alertname="CorrectionFailed"}', value: 10}
          - {labels: '{alertname="SolvesSlow"}', value: 10}
          - {labels: '{alertname="ScheduleStale"}', value: 10}
          - {labels: '{alertname="FinalBillsLate"}', value: 10}
          - {labels: '{alertname="CaseOpen"}', value: 10}

  - name: An alert repeats the cause and the remedy of its problem
    input_series:
      - {series: 'gridquorum_problem{problem="halted",cause="no block",remedy="reconnect"}', values: 1x1}
    alert_rule_test:
      - eval_time: 1m
        alertname: LedgerHalted
        exp_alerts:
          - exp_labels: {severity: critical, problem: halted, cause: no block, remedy: reconnect}
            exp_annotations: {summary: no block, remedy: reconnect}
