# Prometheus rules. docs/runbook.md has a section under each alert's name.
# They expect the job "islandline", and a "region" label on each target.

groups:
  - name: islandline
    rules:
      - alert: NodeDown
        expr: up{job="islandline"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus."
      # Each answer between two crashes starts NodeDown's five minutes afresh.
      - alert: NodeRestarting
        expr: changes(process_start_time_seconds{job="islandline"}[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps stopping and starting."
      - alert: NodeWaiting
        expr: islandline_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, and cannot answer members."
      - alert: HistoryIncomplete
        expr: islandline_volumes_lacked > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no sound copy of {{ $value }} volumes of history."
      - alert: RegionAtRisk
        expr: sum by (region) (islandline_ready) == 3
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} stops if one more node fails."
      - alert: RegionDown
        expr: (sum by (region) (islandline_ready) or 0 * count by (region) (up{job="islandline"})) < 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} takes no payments."
      - alert: BackupOverdue
        expr: min by (region) (islandline_backup_age_seconds) > 26 * 3600
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has had no backup for more than 26 hours."
      - alert: BackupFollowerBehind
        expr: min by (region) (islandline_backup_lag_seconds) > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A fire in {{ $labels.region }} would lose {{ $value | humanizeDuration }} of payments."
      - alert: BackupContradicted
        expr: max by (region) (islandline_alarms{code="backup_contradicted"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has forgotten payments that its backup follower holds, and certifies nothing."
      - alert: LeaderUnsteady
        expr: max by (region) (increase(islandline_elections_total[30m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} keeps changing its leader."
      - alert: DiskFilling
        expr: predict_linear(islandline_disk_free_bytes[2d], 120 * 86400) < islandline_disk_floor_bytes
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 120 days."
      - alert: DiskNearlyFull
        expr: max by (region, instance) (islandline_alarms{code=~"disk_.*"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is short of disk, or will be within 30 days."
      - alert: DiskFull
        expr: max by (region) (islandline_disk_full) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has no room for members' new orders."
      - alert: OverBudget
        expr: max by (region) (islandline_alarms{code="over_budget"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An account in {{ $labels.region }} has used up its budget for writing, or nearly. Status names it."
      - alert: ClockWrong
        expr: abs(islandline_clock_seconds - timestamp(islandline_clock_seconds)) > 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is out by over five minutes."
      - alert: CertificateExpiring
        expr: islandline_api_certificate_expiry_seconds - time() < 180 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The API certificate of {{ $labels.instance }} lapses within 180 days."
      - alert: PeerSilent
        expr: min by (region, peer) (islandline_last_heard_seconds) > 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} has not heard from {{ $labels.peer }} for a week, or ever."
      - alert: ExportsStuck
        expr: min by (region, peer) (islandline_oldest_pending_seconds) > 25 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A payment from {{ $labels.region }} to {{ $labels.peer }} is over 25 days old."
      - alert: CapNear
        expr: max by (region) (islandline_alarms{code="cap_near"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "Inflow to {{ $labels.region }} is past four fifths of a cap."
      - alert: CapReached
        expr: max by (region) (islandline_alarms{code="cap_reached"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "Imports to {{ $labels.region }} are waiting under a cap."
      - alert: StreamHalted
        expr: max by (region) (islandline_alarms{code="stream_halted"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has found a fork, and halted a stream."
      - alert: CharterForked
        expr: max by (region) (islandline_alarms{code="charter_forked"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} was shown an amendment of another branch of the charter."
      - alert: Fenced
        expr: max by (region) (islandline_fenced) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} is read-only until the trustees reconcile it."
      - alert: ReplicasDiffer
        expr: islandline_alarms{code="replicas_differ"} > 0
        labels: {severity: critical}
        annotations:
          summary: "The ledger of {{ $labels.instance }} differs from another node's."
      - alert: LedgerDisputed
        expr: islandline_ledger_disputed > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped answering: its ledger is not one of three that agree."
      - alert: LedgerReplaced
        expr: islandline_alarms{code="ledger_replaced"} > 0
        labels: {severity: critical}
        annotations:
          summary: "The ledger of {{ $labels.instance }} differed, and is kept as evidence."
      - alert: TwoHistories
        expr: islandline_alarms{code="two_histories"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} and another node have committed different histories. Keep every disk as it is."
      - alert: StoreTrouble
        expr: islandline_alarms{code=~"store_.*"} > 0
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} has failed, is damaged, or was set aside."
      - alert: OtherAlarm
        expr: islandline_alarms{code!~"backup_.*|cap_near|cap_reached|stream_halted|charter_forked|fenced|replicas_differ|ledger_.*|two_histories|over_budget|disk_.*|store_.*"} > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} raises {{ $labels.code }}."
