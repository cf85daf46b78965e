# A change of leader must not restart a "for" period, so max() drops the instance label and
# last_over_time() covers the scrapes that find no leader.
groups:
  - name: millrace
    rules:
      - alert: MillraceNoLeader
        expr: absent(millrace_leader == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: No coordinator leads. Check the coordinators and their storage.}
      - alert: MillraceLogStalled
        expr: millrace_log_stall_seconds > 60
        labels: {severity: page}
        annotations: {summary: The leader cannot write its log. No job can commit.}
      - alert: MillraceDeadlineAtRisk
        expr: max(last_over_time(millrace_jobs_at_risk[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: A job may miss its deadline. Run millrace jobs --active.}
      - alert: MillraceWorkersMissing
        expr: max(last_over_time(millrace_workers_live[2m])) < 0.9 * max(max_over_time(millrace_workers_live[6h]))
        for: 5m
        labels: {severity: page}
        annotations: {summary: More than a tenth of the workers are gone.}
      - alert: MillraceJobFailed
        # The second term finds a job that failed before the first scrape of a new leader.
        expr: >
          increase(millrace_jobs_failed_total[15m]) > 0
          or (millrace_jobs_failed_total > 0 unless millrace_jobs_failed_total offset 15m)
        labels: {severity: ticket}
        annotations: {summary: A job failed or was cancelled. Run millrace jobs.}
      - alert: MillraceWorkersSuspect
        expr: max(last_over_time(millrace_workers_suspect[2m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: A worker is slow or failing. Run millrace workers.}
