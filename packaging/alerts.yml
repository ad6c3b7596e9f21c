# Prometheus rules for Tidewell. They take one job to be one cluster.
groups:
  - name: tidewell
    rules:
      - alert: TidewellUnseen
        # The other rules are silent without a scrape. A job is Tidewell's by its name, by its last series, or since this has begun for it.
        expr: |
          avg by (job) (up) <= 0.5
          and on (job) (up{job=~"(?i).*tidewell.*"} or last_over_time(tidewell_nodes[30m]) or ALERTS{alertname="TidewellUnseen"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Half of the nodes or more give no metrics. They are down or cut off, have lost their quorum, or the metrics token is gone.

      - alert: TidewellSlowWakes
        # Over 1% above the bucket of 500 ms is a p99 above it. A quiet cluster needs three, so that one slow wake pages nobody.
        expr: |
          (
            sum by (job) (increase(tidewell_request_wait_seconds_count{wake="image"}[30m]))
            - sum by (job) (increase(tidewell_request_wait_seconds_bucket{wake="image", le="0.5"}[30m]))
          ) > clamp_min(0.01 * sum by (job) (increase(tidewell_request_wait_seconds_count{wake="image"}[30m])), 2.5)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Wakes from images take over 500 ms at p99. See the dashboard, and `tidewell top`.

      - alert: TidewellRequestsRefused
        expr: |
          sum by (job) (rate(tidewell_requests_total{outcome=~"refused|unknown"}[5m]))
          > 0.01 * sum by (job) (rate(tidewell_requests_total{outcome=~"refused|unknown|forwarded"}[5m]))
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of requests get 502, 503 or 504 from the platform. See `tidewell top --by errors`.

      - alert: TidewellRedundancyLost
        # Repair begins after 5 minutes.
        expr: max by (job) (tidewell_stacks_short) > 0 and max by (job) (tidewell_nodes) >= 3
        for: 20m
        labels: {severity: critical}
        annotations:
          summary: Apps have fewer than three replicas that are up. See `tidewell nodes`.

      - alert: TidewellNodesDown
        expr: max by (job) (tidewell_nodes_down) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Nodes are down. Bring them back, or `tidewell remove` them.

      - alert: TidewellHistoryForked
        expr: max by (job) (tidewell_forks) > 0
        labels: {severity: critical}
        annotations:
          summary: A copy has acknowledged writes that its app lacks. See `tidewell forks`.

      - alert: TidewellDiskShort
        expr: tidewell_disk_short == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} is short. Add disk or nodes, or see `tidewell top --by disk`.

      - alert: TidewellDiskFilling
        expr: predict_linear(tidewell_disk_free_bytes[6h], 24 * 3600) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within a day.

      - alert: TidewellCertificateExpiring
        expr: tidewell_certificates_expiring > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A certificate on {{ $labels.instance }} is about to expire. Replace its --tls-cert, or see its log for the issuer's answer.

      - alert: TidewellArchiveBehind
        expr: tidewell_archive_lag_seconds > 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Uploads from {{ $labels.instance }} have waited for over an hour.

      - alert: TidewellLogsDropped
        expr: increase(tidewell_log_drain_dropped_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The log drain of {{ $labels.instance }} loses lines.
