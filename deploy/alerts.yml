# Prometheus alert rules for one protoblend cluster, scraped as job "protoblend".
# docs/monitoring.md has the scrape configuration and what to do about each alert.
groups:
  - name: protoblend-durable
    rules:
      - alert: ProtoblendDataLost
        expr: protoblend_lost_segments > 0
        labels: {severity: critical, promise: durable}
        annotations:
          summary: "{{ $labels.instance }} found {{ $value }} segments with records that no aggregator holds"
      - alert: ProtoblendAggregatorNotReady
        expr: max by (job) (protoblend_ready_aggregators) < max by (job) (protoblend_aggregators)
        for: 2m
        labels: {severity: warning, promise: durable}
        annotations:
          summary: "Only {{ $value }} aggregators are ready, so uploads have fewer copies"
      - alert: ProtoblendDiskFailing
        expr: protoblend_disk_failing == 1
        for: 2m
        labels: {severity: critical, promise: durable}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its data directory"
      - alert: ProtoblendDiskFilling
        expr: >-
          protoblend_disk_free_bytes < 2 * protoblend_disk_reserved_bytes
          or predict_linear(protoblend_disk_free_bytes[6h], 86400) < protoblend_disk_reserved_bytes
        for: 30m
        labels: {severity: warning, promise: durable}
        annotations:
          summary: "{{ $labels.instance }} is nearly out of disk space, or will be within a day"

  - name: protoblend-deterministic
    rules:
      - alert: ProtoblendKernelNotVerified
        expr: protoblend_kernel_verified == 0
        for: 5m
        labels: {severity: critical, promise: deterministic}
        annotations:
          summary: "{{ $labels.instance }} has not reproduced the golden digest, so it computes no blend"

  - name: protoblend-monotonic
    rules:
      - alert: ProtoblendRoundWentBackward
        expr: >-
          max by (job) (protoblend_open_round)
          < max by (job) (max_over_time(protoblend_open_round[1d]))
        for: 2m
        labels: {severity: critical, promise: monotonic}
        annotations:
          summary: "The open round is {{ $value }}, which is below an earlier one"
      - alert: ProtoblendNodeBehind
        expr: protoblend_open_round < on (job) group_left max by (job) (protoblend_open_round offset 1m)
        for: 2m
        labels: {severity: warning, promise: monotonic}
        annotations:
          summary: "{{ $labels.instance }} is still in round {{ $value }}, which has closed"

  - name: protoblend-available
    rules:
      - alert: ProtoblendNoQuorum
        expr: max by (job) (protoblend_quorum) == 0 or absent(protoblend_quorum{job="protoblend"})
        for: 1m
        labels: {severity: critical, promise: available}
        annotations:
          summary: "No node sees a majority of ready aggregators: uploads are refused"
      - alert: ProtoblendNodeNotReady
        expr: up{job="protoblend"} == 0 or protoblend_ready == 0
        for: 5m
        labels: {severity: warning, promise: available}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
      - alert: ProtoblendRoundOverdue
        expr: min by (job) (protoblend_round_overdue_seconds) > 30
        labels: {severity: critical, promise: available}
        annotations:
          summary: "The open round should have closed {{ $value | humanizeDuration }} ago"
      - alert: ProtoblendBlendsPending
        expr: protoblend_blends_pending_seconds > 60 and protoblend_ready == 1
        for: 1m
        labels: {severity: warning, promise: available}
        annotations:
          summary: "{{ $labels.instance }} has not computed its shards {{ $value | humanizeDuration }} after the close"
      - alert: ProtoblendBlendsLate
        expr: >-
          sum by (job) (increase(protoblend_close_to_blend_seconds_count[30m]))
          - sum by (job) (increase(protoblend_close_to_blend_seconds_bucket{le="60.0"}[30m])) > 0.5
        labels: {severity: critical, promise: available}
        annotations:
          summary: "About {{ $value | humanize }} waiting sites got their blend over 60 s after the close"
      - alert: ProtoblendRequestsFailing
        expr: >-
          sum by (job) (rate(protoblend_refusals_total{code=~"unavailable|overloaded|disk_full"}[5m]))
          > 0.05 * sum by (job) (rate(protoblend_uploads_total[5m]))
        for: 10m
        labels: {severity: warning, promise: available}
        annotations:
          summary: "Nodes answer {{ $value | humanize }} requests a second with 503"
      - alert: ProtoblendProcessesRestarting
        expr: >-
          increase(protoblend_front_end_restarts_total[15m]) + increase(protoblend_storage_restarts_total[15m])
          + increase(protoblend_compute_restarts_total[15m]) > 3
        labels: {severity: warning, promise: available}
        annotations:
          summary: "{{ $labels.instance }} keeps replacing its processes; its log has the cause"
      - alert: ProtoblendInternalErrors
        expr: increase(protoblend_refusals_total{code="internal_error"}[15m]) > 0
        labels: {severity: warning, promise: available}
        annotations:
          summary: "{{ $labels.instance }} answered a request with 500; its log has the traceback"
      - alert: ProtoblendCertificateExpiring
        expr: protoblend_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning, promise: available}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

  - name: protoblend-outcomes
    rules:
      # Sites choose the label values, so no annotation repeats them.
      - alert: ProtoblendSharingHurts
        expr: >-
          max by (job, room_type, hardware) (avg_over_time(protoblend_cohort_gain[6h])) < -0.05
          and max by (job, room_type, hardware) (protoblend_cohort_sites{outcome="hurt"}) >= 5
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The mean gain of a cohort is {{ $value | printf \"%.2f\" }}: blends raise its counting error"
      - alert: ProtoblendParticipationDropped
        expr: >-
          max by (job) (protoblend_closed_round_sites)
          < 0.5 * max by (job) (protoblend_closed_round_sites offset 7d)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} sites take part, under half as many as a week earlier"
      - alert: ProtoblendDeviceFaults
        expr: max by (job) (protoblend_device_faults) > 0
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} sites report a duplicate site ID, a moved device, or a stuck or silent sensor"
      - alert: ProtoblendReportBehind
        expr: max by (job) (protoblend_open_round) - max by (job) (protoblend_summarized_round) > 3
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The newest closed rounds are missing from the report"
      - alert: ProtoblendBackupOld
        expr: time() - max by (job) (protoblend_last_backup_timestamp_seconds) > 2 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No backup has completed in the last two days"
