# For `promtool test rules`. The job "well" has a little of each trouble, and "ill" too much.
rule_files: [../../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'tidewell_request_wait_seconds_count{job="well", wake="image"}', values: 0+1000x180}
      - {series: 'tidewell_request_wait_seconds_bucket{job="well", wake="image", le="0.5"}', values: 0+995x180}
      - {series: 'tidewell_request_wait_seconds_count{job="quiet", wake="image"}', values: 0x160 1x20}
      - {series: 'tidewell_request_wait_seconds_bucket{job="quiet", wake="image", le="0.5"}', values: 0x181}
      - {series: 'tidewell_request_wait_seconds_count{job="ill", wake="image"}', values: 0+1000x180}
      - {series: 'tidewell_request_wait_seconds_bucket{job="ill", wake="image", le="0.5"}', values: 0+980x180}
      - {series: 'tidewell_requests_total{job="well", outcome="forwarded"}', values: 0+1000x180}
      - {series: 'tidewell_requests_total{job="well", outcome="refused"}', values: 0+5x180}
      - {series: 'tidewell_requests_total{job="ill", outcome="forwarded"}', values: 0+1000x180}
      - {series: 'tidewell_requests_total{job="ill", outcome="no-app"}', values: 0+100000x180}
      - {series: 'tidewell_requests_total{job="ill", outcome="refused"}', values: 0+20x180}
      - {series: 'tidewell_nodes{job="well"}', values: 3x180}
      - {series: 'tidewell_nodes{job="quiet"}', values: 1x180}
      - {series: 'tidewell_nodes{job="ill"}', values: 3x180}
      - {series: 'tidewell_stacks_short{job="well"}', values: 0x170 9x10}
      - {series: 'tidewell_stacks_short{job="quiet"}', values: 9x180}
      - {series: 'tidewell_stacks_short{job="ill"}', values: 9x180}
      - {series: 'tidewell_nodes_down{job="well"}', values: 0x170 1x10}
      - {series: 'tidewell_nodes_down{job="ill"}', values: 1x180}
      - {series: 'tidewell_forks{job="well"}', values: 0x180}
      - {series: 'tidewell_forks{job="ill"}', values: 1x180}
      - {series: 'tidewell_disk_short{job="well"}', values: 0x180}
      - {series: 'tidewell_disk_short{job="ill"}', values: 1x180}
      - {series: 'tidewell_disk_free_bytes{job="well"}', values: 10000-1x180}
      - {series: 'tidewell_disk_free_bytes{job="ill"}', values: 10000-20x180}
      - {series: 'tidewell_certificates_expiring{job="well"}', values: 0x180}
      - {series: 'tidewell_certificates_expiring{job="ill"}', values: 1x180}
      - {series: 'tidewell_archive_lag_seconds{job="well"}', values: 60x180}
      - {series: 'tidewell_archive_lag_seconds{job="ill"}', values: 0+60x180}
      - {series: 'tidewell_log_drain_dropped_total{job="well"}', values: 7x180}
      - {series: 'tidewell_log_drain_dropped_total{job="ill"}', values: 0+1x180}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing"})
        eval_time: 180m
        exp_samples: [{labels: '{job="ill"}', value: 10}]
  - interval: 1m
    input_series:
      - {series: 'up{job="gone", instance="a"}', values: 1x9 0x170}
      - {series: 'tidewell_nodes{job="gone", instance="a"}', values: 1x9 stale}
      - {series: 'up{job="tidewell-without-token", instance="a"}', values: 0x180}
      - {series: 'up{job="some-other-program", instance="a"}', values: 0x180}
      - {series: 'up{job="tidewell", instance="a"}', values: 1x180}
      - {series: 'up{job="tidewell", instance="b"}', values: 1x180}
      - {series: 'up{job="tidewell", instance="c"}', values: 0x180}
      - {series: 'tidewell_requests_total{job="tidewell", outcome="forwarded"}', values: 0+10x180}
      - {series: 'tidewell_requests_total{job="tidewell", outcome="suspended"}', values: 0+1000x180}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing"})
        eval_time: 180m
        exp_samples: [{labels: '{job="gone"}', value: 1}, {labels: '{job="tidewell-without-token"}', value: 1}]
