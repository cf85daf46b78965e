rule_files: [../../../../cli/src/main/distribution/deploy/prometheus-alerts.yml]
tests:
  - name: a healthy cluster that changes its leader raises no alert
    interval: 1m
    input_series:
      - {series: 'millrace_leader{instance="a"}', values: 1x9 stale}
      - {series: 'millrace_workers_live{instance="a"}', values: 10x9 stale}
      - {series: 'millrace_jobs_failed_total{instance="a"}', values: 0x9 stale}
      - {series: 'millrace_leader{instance="b"}', values: _x10 1x10}
      - {series: 'millrace_workers_live{instance="b"}', values: _x10 2 10x9}
      - {series: 'millrace_jobs_failed_total{instance="b"}', values: _x10 0x10}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}

  - name: no coordinator answers
    interval: 1m
    input_series:
      - {series: millrace_leader, values: 1x4 stale}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="MillraceNoLeader"}', value: 1}]

  - name: each problem of a leader raises its alert
    interval: 1m
    input_series:
      - {series: millrace_leader, values: 1x40}
      - {series: millrace_log_stall_seconds, values: 0x30 30+60x9}
      - {series: millrace_jobs_at_risk, values: 0x30 1x9}
      - {series: millrace_workers_live, values: 10x30 8x9}
      - {series: millrace_jobs_failed_total, values: 3x30 4x9}
      - {series: millrace_workers_suspect, values: 1x40}
    promql_expr_test:
      - {expr: *firing, eval_time: 29m, exp_samples: []}
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="MillraceLogStalled"}', value: 1}
          - {labels: '{alertname="MillraceDeadlineAtRisk"}', value: 1}
          - {labels: '{alertname="MillraceWorkersMissing"}', value: 1}
          - {labels: '{alertname="MillraceJobFailed"}', value: 1}
          - {labels: '{alertname="MillraceWorkersSuspect"}', value: 1}

  - name: a change of leader hides neither a failed job nor a deadline at risk
    interval: 1m
    input_series:
      - {series: millrace_leader, values: 1x50}
      - {series: 'millrace_jobs_failed_total{instance="a"}', values: 0x19 stale}
      - {series: 'millrace_jobs_at_risk{instance="a"}', values: 0x15 1x2 stale}
      - {series: 'millrace_jobs_failed_total{instance="b"}', values: _x20 1x30}
      - {series: 'millrace_jobs_at_risk{instance="b"}', values: _x20 1x5 0x24}
    promql_expr_test:
      - expr: *firing
        eval_time: 22m
        exp_samples:
          - {labels: '{alertname="MillraceDeadlineAtRisk"}', value: 1}
          - {labels: '{alertname="MillraceJobFailed"}', value: 1}
      - {expr: *firing, eval_time: 40m, exp_samples: []}
