# Prometheus rules. docs/operate.md has a row for each alert, under "Alarms".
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
          next: "Check its power and network, and read journalctl -u islandline there."
      # Each answer between two crashes starts NodeDown's five minutes afresh.
      - alert: NodeRestarting
        expr: changes(process_start_time_seconds{job="islandline"}[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps stopping and starting."
          next: "Read journalctl -u islandline there, and run islandline-admin doctor."
      - alert: NodeWaiting
        expr: islandline_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, and cannot answer members."
          next: "See in islandline status what it waits for."
      - alert: HistoryIncomplete
        expr: islandline_volumes_lacked > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no sound copy of {{ $value }} volumes of history."
          next: "Start any node that is down, see that this disk has room, and take no disk out."
      - alert: RegionAtRisk
        expr: sum by (region) (islandline_ready) == 3
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} stops if one more node fails."
          next: "Bring another node back, and stop none. islandline status names the two."
      - alert: RegionDown
        expr: (sum by (region) (islandline_ready) or 0 * count by (region) (up{job="islandline"})) < 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} takes no payments."
          next: "Start every node that you can, and see in islandline status what each waits for."
      - alert: BackupOverdue
        expr: min by (region) (islandline_backup_age_seconds) > 26 * 3600
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has had no backup for more than 26 hours."
          next: "Run islandline backup make, and read journalctl -u islandline-backup."
      - alert: BackupFollowerBehind
        expr: min by (region) (islandline_backup_lag_seconds) > 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A fire in {{ $labels.region }} would lose {{ $value | humanizeDuration }} of payments."
          next: "Read journalctl -u islandline-follower on the follower's machine."
      - alert: FollowerAwaited
        expr: max by (region) (islandline_alarms{code="follower_awaited"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "Nothing settles between {{ $labels.region }} and other regions until its backup follower is back."
          next: "Start the follower, and read journalctl -u islandline-follower on its machine."
      - alert: BackupContradicted
        expr: max by (region) (islandline_alarms{code="backup_contradicted"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has forgotten payments that its backup follower holds, and certifies nothing."
          next: "Keep every disk as it is, and tell the trustees."
      - alert: LeaderUnsteady
        expr: max by (region) (increase(islandline_elections_total[30m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} keeps changing its leader."
          next: "Look for a failing switch, cable or disk. The nodes' logs name the peers that go quiet."
      - alert: DiskFilling
        expr: predict_linear(islandline_disk_free_bytes[2d], 120 * 86400) < islandline_disk_floor_bytes
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 120 days."
          next: "Order larger disks for all five."
      - alert: DiskNearlyFull
        expr: max by (region, instance) (islandline_alarms{code=~"disk_.*"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is short of disk, or will be within 30 days."
          next: "Make room, or move to a larger disk. Never delete anything in data/log or data/store."
      - alert: DiskFull
        expr: max by (region) (islandline_disk_full) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has no room for members' new orders."
          next: "Make room on three nodes. Never delete anything in data/log or data/store."
      - alert: OverBudget
        expr: max by (region) (islandline_alarms{code="over_budget"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An account in {{ $labels.region }} has used up its budget for writing, or nearly. Status names it."
          next: "Ask the account's owner. A registrar can raise its budget, or freeze it."
      - alert: ClockWrong
        expr: abs(islandline_clock_seconds - timestamp(islandline_clock_seconds)) > 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is out by over five minutes."
          next: "Set its clock."
      - alert: CertificateExpiring
        expr: islandline_api_certificate_expiry_seconds - time() < 180 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The API certificate of {{ $labels.instance }} lapses within 180 days."
          next: "Ask the secretary for the renewed roll, and run islandline renew on it."
      - alert: PeerSilent
        expr: min by (region, peer) (islandline_last_heard_seconds) > 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.region }} has not heard from {{ $labels.peer }} for a week, or ever."
          next: "See in islandline status whether the links are paused, and send a drive."
      - alert: ExportsStuck
        expr: min by (region, peer) (islandline_oldest_pending_seconds) > 25 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A payment from {{ $labels.region }} to {{ $labels.peer }} is over 25 days old."
          next: "Send a drive both ways. Never refund it by hand."
      - alert: CapNear
        expr: max by (region) (islandline_alarms{code="cap_near"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "Inflow to {{ $labels.region }} is past four fifths of a cap."
          next: "Run islandline audit, and ask the trustees to renew the cap."
      - alert: CapReached
        expr: max by (region) (islandline_alarms{code="cap_reached"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "Imports to {{ $labels.region }} are waiting under a cap."
          next: "After a restore, book the corrections first. Run islandline audit. If the source's books are sound, have the trustees renew the cap."
      - alert: StreamHalted
        expr: max by (region) (islandline_alarms{code="stream_halted"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} has found a fork, and halted a stream."
          next: "Run islandline evidence DIR, and tell the trustees."
      - alert: CharterForked
        expr: max by (region) (islandline_alarms{code="charter_forked"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} was shown an amendment of another branch of the charter."
          next: "Run islandline evidence DIR, and tell the trustees."
      - alert: Fenced
        expr: max by (region) (islandline_fenced) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.region }} is read-only until the trustees reconcile it."
          next: "If it was restored on other machines, switch these off. Otherwise do as islandline status says."
      - alert: ReplicasDiffer
        expr: islandline_alarms{code="replicas_differ"} > 0
        labels: {severity: critical}
        annotations:
          summary: "The ledger of {{ $labels.instance }} differs from another node's."
          next: "Halt any upgrade, and run islandline audit --deep."
      - alert: LedgerDisputed
        expr: islandline_ledger_disputed > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped answering: its ledger is not one of three that agree."
          next: "Halt any upgrade, and see in islandline status what it waits for."
      - alert: LedgerReplaced
        expr: islandline_alarms{code="ledger_replaced"} > 0
        labels: {severity: critical}
        annotations:
          summary: "The ledger of {{ $labels.instance }} differed, and is kept as evidence."
          next: "Give the kept ledger to the trustees, and test the machine's memory."
      - alert: TwoHistories
        expr: islandline_alarms{code="two_histories"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} and another node have committed different histories. Keep every disk as it is."
          next: "Stop the nodes that wait, run islandline backup salvage on each, and tell the trustees."
      - alert: StoreTrouble
        expr: islandline_alarms{code=~"store_.*"} > 0
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} has failed, is damaged, or was set aside."
          next: "Check its disk, and do not empty it."
      # The next three fire only for targets with the label headquarters="true", since every node has every region's report.
      - alert: IslandInDanger
        expr: max by (about, code) (islandline_reported_alarm_seconds{headquarters="true", urgency="now"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.about }} reports {{ $labels.code }}, raised {{ $value | humanizeDuration }} ago."
          next: "Reach its operator now. islandline status --all says how old the report is."
      - alert: IslandAlarm
        expr: max by (about, code) (islandline_reported_alarm_seconds{headquarters="true", urgency!="now", code!="region_silent"})
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.about }} reports {{ $labels.code }}, raised {{ $value | humanizeDuration }} ago."
          next: "Ask its operator. For certificates, the secretary runs islandline renew."
      - alert: IslandSilent
        expr: min by (about) (islandline_report_age_seconds{headquarters="true"}) > 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No health report of {{ $labels.about }} is less than a day old."
          next: "Unless its boat is not yet due, ask its operator by radio or phone."
      - alert: OtherAlarm
        expr: islandline_alarms{code!~"backup_.*|follower_awaited|cap_near|cap_reached|stream_halted|charter_forked|fenced|replicas_differ|ledger_.*|two_histories|over_budget|disk_.*|store_.*"} > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} raises {{ $labels.code }}."
          next: "islandline status gives its next step."
