# Example alert rules. They expect every desk to be scraped by a job named "gammamesh":
#
#   scrape_configs:
#     - job_name: gammamesh
#       scrape_interval: 15s
#       scheme: https
#       authorization: {credentials_file: /etc/prometheus/gammamesh-viewer-token}
#       static_configs: [{targets: ["desk-0.example:8600", "desk-1.example:8600"]}]
#
# Rules about a region's status take the best desk's view, so one cut-off desk raises one alert.
# Rules about its health take the worst view. A desk omits the health that it cannot confirm.
# No rule that pages depends on a series that a running desk may omit, such as an unknown age.
groups:
  - name: gammamesh-incidents
    rules:
      - alert: IncidentUnacknowledged
        expr: max(gammamesh_escalated_incidents) > 0
        labels: {severity: page}
        annotations: {summary: No operator has acknowledged an alarm within the escalation timeout.}
      - alert: SignalLostUnresolved
        expr: max(gammamesh_incidents{state="signal_lost"}) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: An incident whose signal was lost has no closing disposition.}

  - name: gammamesh-regions
    rules:
      - alert: RegionUnwatched
        expr: min by (region) (gammamesh_region_unwatched) == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Region {{ $labels.region }} cannot raise an alarm at any desk."}
      # Each evaluation renews this series, so it outlasts a day without Prometheus.
      # After a new plan with fewer regions, delete it with Prometheus's admin API.
      - record: region:gammamesh_region_unwatched:group
        expr: >-
          group by (region) (gammamesh_region_unwatched)
          or group by (region) (last_over_time(region:gammamesh_region_unwatched:group[1d]))
      - alert: RegionMissing
        expr: >-
          (region:gammamesh_region_unwatched:group unless on (region) gammamesh_region_unwatched)
          and on () count(gammamesh_region_unwatched)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No desk reports region {{ $labels.region }} any more."}
      - alert: ScoringFailed
        expr: max by (region) (gammamesh_region_scoring_failed) == 1
        labels: {severity: ticket}
        annotations: {summary: "The engine of region {{ $labels.region }} fails. See Health."}
      - alert: HaloDropped
        expr: max by (region) (gammamesh_region_dropped_halos) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Region {{ $labels.region }} lacks a neighbor's border readings."}
      - alert: RegionUndecided
        expr: min by (region) (gammamesh_region_status{verdict="undecided"}) == 1
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Region {{ $labels.region }} has been undecided for 30 minutes."}
      - alert: FusionNodeImpaired
        expr: max by (region) (gammamesh_region_impaired_nodes) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A fusion node of region {{ $labels.region }} is down or behind."}
      - alert: DetectorsSilent
        expr: max by (region) (gammamesh_region_silent_detectors) >= 5
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} detectors of region {{ $labels.region }} are silent."}
      - alert: ClocksWrong
        expr: max by (region) (gammamesh_region_bad_clocks) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Region {{ $labels.region }} has wrong clocks."}
      - alert: LinkSaturated
        expr: >-
          max by (region) (gammamesh_region_link_bytes_per_second)
          > 0.9 * scalar(max(gammamesh_link_limit_bytes_per_second))
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "A radio of region {{ $labels.region }} is over 90% loaded."}
      - alert: FramesRejected
        expr: >-
          max by (region)
          (sum by (instance, region) (increase(gammamesh_node_rejected_frames_total[10m]))) > 100
        labels: {severity: ticket}
        annotations: {summary: "Region {{ $labels.region }} rejects forged or damaged frames."}

  - name: gammamesh-desks
    rules:
      - alert: DeskDown
        expr: up{job="gammamesh"} == 0 or absent(up{job="gammamesh"})
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Desk {{ $labels.instance }} does not answer."}
      - alert: DeskMetricsMissing
        expr: >-
          up{job="gammamesh"} == 1 unless on (instance)
          (gammamesh_region_unwatched and on (instance) gammamesh_escalated_incidents)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Desk {{ $labels.instance }} answers without the series that page."}
      - alert: DeskCutOff
        expr: min by (instance) (gammamesh_region_unwatched) == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Desk {{ $labels.instance }} watches no region."}
      - alert: DeskStorageFailed
        expr: gammamesh_storage_failed == 1
        labels: {severity: page}
        annotations: {summary: "Desk {{ $labels.instance }} cannot write to its disk."}
      - alert: WebhookFailing
        expr: gammamesh_webhook_pending > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Desk {{ $labels.instance }} cannot deliver its notifications."}
      - alert: VersionRefused
        expr: gammamesh_refused_peers > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Desk {{ $labels.instance }} refuses nodes of another protocol version."}
      - alert: ReleasesDiffer
        expr: count(count by (version) (gammamesh_build_info)) > 1
        for: 2d
        labels: {severity: ticket}
        annotations: {summary: "An upgrade is unfinished: {{ $value }} releases are in use."}
      - alert: CertificateExpiring
        expr: gammamesh_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations: {summary: "Renew {{ $labels.option }} of {{ $labels.instance }}, and restart it."}
      - alert: CertificateAboutToExpire
        expr: gammamesh_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: {severity: page}
        annotations: {summary: "{{ $labels.option }} of {{ $labels.instance }} has under two days left."}
      - alert: BackupOld
        expr: time() - gammamesh_last_backup_timestamp_seconds > 2 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has no backup of the last two days."}
      - alert: TakFailing
        expr: gammamesh_tak_failed > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Desk {{ $labels.instance }} cannot send markers to the TAK server."}
      - alert: DeskPeerUnreachable
        expr: gammamesh_unreachable_peers > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Desk {{ $labels.instance }} gets no records from another desk."}
