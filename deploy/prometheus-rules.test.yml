# Run with: promtool test rules deploy/prometheus-rules.test.yml
rule_files: [prometheus-rules.yml]
evaluation_interval: 15s
tests:
  - name: a healthy site with one cut-off desk pages only for that desk
    interval: 15s
    input_series:
      - {series: 'up{job="gammamesh", instance="a"}', values: 1x20}
      - {series: 'up{job="gammamesh", instance="b"}', values: 1x20}
      - {series: 'gammamesh_escalated_incidents{instance="a"}', values: 0x20}
      - {series: 'gammamesh_escalated_incidents{instance="b"}', values: 0x20}
      - {series: 'gammamesh_region_unwatched{instance="a", region="0"}', values: 0x20}
      - {series: 'gammamesh_region_unwatched{instance="b", region="0"}', values: 0x8 1x12}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - expr: &pages count by (alertname, instance, region) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="DeskCutOff", instance="b"}', value: 1}]

  - name: no series at all
    promql_expr_test:
      - {expr: *pages, eval_time: 2m, exp_samples: [{labels: '{alertname="DeskDown"}', value: 1}]}

  - name: a desk that answers without its series, and one that is down
    interval: 15s
    input_series:
      - {series: 'up{job="gammamesh", instance="a"}', values: 1x20}
      - {series: 'up{job="gammamesh", instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: *pages
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="DeskMetricsMissing", instance="a"}', value: 1}
          - {labels: '{alertname="DeskDown", instance="b"}', value: 1}

  - name: a region whose series ends, and an escalated alarm
    interval: 15s
    input_series:
      - {series: 'up{job="gammamesh", instance="a"}', values: 1x20}
      - {series: 'gammamesh_escalated_incidents{instance="a"}', values: 0x8 1x12}
      - {series: 'gammamesh_region_unwatched{instance="a", region="0"}', values: 0x20}
      - {series: 'gammamesh_region_unwatched{instance="a", region="1"}', values: 0x4 stale}
    promql_expr_test:
      - expr: *pages
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="RegionMissing", region="1"}', value: 1}
          - {labels: '{alertname="IncidentUnacknowledged"}', value: 1}

  - name: faults that the desk reports
    interval: 15s
    input_series:
      - {series: 'gammamesh_storage_failed{instance="a"}', values: 1x40}
      - {series: 'gammamesh_webhook_pending{instance="a"}', values: 3x40}
      - {series: 'gammamesh_unreachable_peers{instance="a"}', values: 1x40}
      - {series: 'gammamesh_region_scoring_failed{instance="a", region="2"}', values: 1x40}
      - {series: 'gammamesh_region_dropped_halos{instance="a", region="2"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="DeskDown"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="DeskStorageFailed"}', value: 1}
          - {labels: '{alertname="WebhookFailing"}', value: 1}
          - {labels: '{alertname="DeskPeerUnreachable"}', value: 1}
          - {labels: '{alertname="ScoringFailed"}', value: 1}
          - {labels: '{alertname="HaloDropped"}', value: 1}
