# Rules that take days. Run with: promtool test rules deploy/prometheus-upkeep.test.yml
rule_files: [prometheus-rules.yml]
evaluation_interval: 30m
tests:
  - name: upkeep
    interval: 5m
    input_series:
      - {series: 'gammamesh_build_info{instance="a", version="0.5.0"}', values: 1x900}
      - {series: 'gammamesh_build_info{instance="b", version="0.6.0"}', values: 1x900}
      - {series: 'gammamesh_refused_peers{instance="b"}', values: 0x100 3x800}
      - {series: 'gammamesh_last_backup_timestamp_seconds{instance="a"}', values: 0x900}
      - {series: 'gammamesh_last_backup_timestamp_seconds{instance="b"}', values: 0+300x900}
      - {series: 'gammamesh_certificate_expiry_timestamp_seconds{instance="a"}', values: 345600x900}
      - {series: 'gammamesh_certificate_expiry_timestamp_seconds{instance="b"}', values: 9000000x900}
    promql_expr_test:
      - expr: &upkeep count by (alertname) (ALERTS{alertstate="firing", alertname!="DeskDown"})
        eval_time: 1h
        exp_samples: [{labels: '{alertname="CertificateExpiring"}', value: 1}]
      - expr: *upkeep
        eval_time: 50h
        exp_samples:
          - {labels: '{alertname="BackupOld"}', value: 1}
          - {labels: '{alertname="CertificateAboutToExpire"}', value: 1}
          - {labels: '{alertname="CertificateExpiring"}', value: 1}
          - {labels: '{alertname="ReleasesDiffer"}', value: 1}
          - {labels: '{alertname="VersionRefused"}', value: 1}
