# Alert rules for Prometheus. docs/monitoring.md has a runbook entry for each.
groups:
  - name: mumble
    rules:
      - alert: MumbleNodeDown
        expr: up{job="mumble"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
          runbook: docs/monitoring.md#mumblenodedown
      - alert: MumbleNotReady
        expr: mumble_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready."
          runbook: docs/monitoring.md#mumblenotready
      - alert: MumbleMemberUnreachable
        expr: >-
          mumble_replication_responsive_voters < mumble_replication_voters
          and mumble_replication_is_leader == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The leader {{ $labels.instance }} reaches only {{ $value }} voters."
          runbook: docs/monitoring.md#mumblememberunreachable
      - alert: MumbleNoLeader
        expr: mumble_replication_has_leader == 0 and mumble_replication_voters > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows no leader."
          runbook: docs/monitoring.md#mumblenoleader
      - alert: MumbleDiskLow
        expr: >-
          mumble_disk_available_bytes < 0.15 * mumble_disk_size_bytes
          or mumble_disk_available_bytes < 1.5 * mumble_disk_required_bytes
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk space left."
          runbook: docs/monitoring.md#mumbledisklow
      - alert: MumbleArchiveLagging
        expr: mumble_archive_lag_seconds > 30
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind."
          runbook: docs/monitoring.md#mumblearchivelagging
      - alert: MumbleSnapshotsFailing
        expr: mumble_archive_snapshot_failure_seconds > 1800
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has failed to archive a snapshot for {{ $value | humanizeDuration }}."
          runbook: docs/monitoring.md#mumblesnapshotsfailing
      - alert: MumbleViewStale
        expr: >-
          max by (job, instance) (sync_staleness_seconds) > 10
          and on (job, instance) mumble_build_info{role=~"view|indexer"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind the hosts."
          runbook: docs/monitoring.md#mumbleviewstale
      - alert: MumbleRelayStale
        expr: >-
          max by (job, instance) (sync_staleness_seconds) > 10
          and on (job, instance) mumble_build_info{role="relay"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind the hosts."
          runbook: docs/monitoring.md#mumblerelaystale
      - alert: MumbleMirrorStale
        expr: >-
          max by (job, instance) (sync_staleness_seconds) > 10
          and on (job, instance) mumble_build_info{role="mirror"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind its relay."
          runbook: docs/monitoring.md#mumblemirrorstale
      - alert: MumbleRequestsFailing
        expr: >-
          sum by (job, instance) (rate(mumble_http_requests_total{status=~"5..", status!="501", method!="GET /readyz"}[1m]))
          / sum by (job, instance) (rate(mumble_http_requests_total{method!~"GET /(readyz|healthz|metrics)"}[1m])) > 0.005
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails {{ $value | humanizePercentage }} of its requests."
          runbook: docs/monitoring.md#mumblerequestsfailing
      - alert: MumbleDirectoryAlarm
        expr: mumble_identity_directory_alarm > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has evidence against the directory: {{ $labels.reason }}."
          runbook: docs/monitoring.md#mumbledirectoryalarm
