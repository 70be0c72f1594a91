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

  - name: a missing region pages until it returns, also after all desks were down for hours
    interval: 1m
    input_series:
      - {series: 'gammamesh_region_unwatched{instance="a", region="0"}', values: 0x120 stale _x120 0x120}
      - {series: 'gammamesh_region_unwatched{instance="a", region="1"}', values: 0x4 stale _x300 0x50}
    promql_expr_test:
      - expr: &missing count by (region) (ALERTS{alertstate="firing", alertname="RegionMissing"})
        eval_time: 110m
        exp_samples: [{labels: '{region="1"}', value: 1}]
      - {expr: *missing, eval_time: 280m, exp_samples: [{labels: '{region="1"}', value: 1}]}
      - {expr: *missing, eval_time: 320m, exp_samples: []}

  - name: one desk's healthy figures do not mask the other's
    interval: 1m
    input_series:
      - {series: 'gammamesh_region_silent_detectors{instance="a", region="0"}', values: 30x70}
      - {series: 'gammamesh_region_silent_detectors{instance="b", region="0"}', values: 0x70}
      - {series: 'gammamesh_region_dropped_halos{instance="a", region="0"}', values: 1x70}
      - {series: 'gammamesh_region_dropped_halos{instance="b", region="0"}', values: 0x70}
      - {series: 'gammamesh_region_impaired_nodes{instance="a", region="0"}', values: 1x70}
      - {series: 'gammamesh_region_impaired_nodes{instance="b", region="0"}', values: 0x70}
      - {series: 'gammamesh_region_bad_clocks{instance="a", region="0"}', values: 2x70}
      - {series: 'gammamesh_region_bad_clocks{instance="b", region="0"}', values: 0x70}
      - {series: 'gammamesh_region_link_bytes_per_second{instance="a", region="0"}', values: 195x70}
      - {series: 'gammamesh_region_link_bytes_per_second{instance="b", region="0"}', values: 0x70}
      - {series: 'gammamesh_link_limit_bytes_per_second{instance="a"}', values: 200x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="DeskDown"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="DetectorsSilent"}', value: 1}
          - {labels: '{alertname="HaloDropped"}', value: 1}
          - {labels: '{alertname="FusionNodeImpaired"}', value: 1}
          - {labels: '{alertname="ClocksWrong"}', value: 1}
          - {labels: '{alertname="LinkSaturated"}', value: 1}
