# Alert rules for Prometheus. docs/runbook.md says what to scrape, and what to do about each alert.
#
# Each rule has its cases in crates/console/tests/test_alerts.py. A range is at least three minutes
# long, since Prometheus by default scrapes once a minute, and a rate needs two samples.

groups:
  # From a console, which checks every proof. No replica can quiet these, or raise them against another.
  - name: tallyport-network
    rules:
      - alert: MoneyNotConserved
        expr: tallyport_audit_balanced == 0
        labels: { severity: page }
        annotations:
          summary: The shards' certified states do not add up.
          runbook: docs/runbook.md#a-failed-audit
      - alert: AuditOverdue
        # A console that has just started says 0, and has this long for its first audit.
        expr: time() - tallyport_audit_timestamp_seconds > 2 * 86400
        for: 20m
        labels: { severity: ticket }
        annotations:
          summary: No audit has finished for two days, or since the console started.
          runbook: docs/runbook.md#a-failed-audit
      - alert: ShardStalled
        expr: tallyport_shard_serving == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} decides nothing.
          runbook: docs/runbook.md#a-stalled-shard
      - alert: ShardCannotLoseAnother
        expr: tallyport_shard_sound_replicas <= 5 and tallyport_shard_serving == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} has only {{ $value }} sound replicas.
          runbook: docs/runbook.md#a-stalled-shard
      - alert: ShardNotTakingBatches
        expr: tallyport_shard_overdue_batches > 0 and tallyport_shard_serving == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} makes blocks, but leaves other shards' batches waiting.
          runbook: docs/runbook.md#a-stalled-shard
      - alert: ShardDateWrong
        expr: abs(tallyport_shard_clock_ahead_seconds) > 10
        for: 15s
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} dates its blocks {{ $value | humanizeDuration }} from the console's clock.
          runbook: docs/runbook.md#a-wrong-clock
      - alert: ShardBookedDateWrong
        expr: abs(tallyport_shard_booked_ahead_seconds) > 60
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} books payments {{ $value | humanizeDuration }} from when they are made.
          runbook: docs/runbook.md#a-wrong-clock
      - alert: ReplicaClockWrong
        expr: abs(tallyport_seen_clock_ahead_seconds) >= 2
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: The clock of replica {{ $labels.replica }} is {{ $value | humanizeDuration }} from the console's.
          runbook: docs/runbook.md#a-wrong-clock
      - alert: ReplicaCaughtLying
        expr: tallyport_seen_lying == 1
        labels: { severity: page }
        annotations:
          summary: Replica {{ $labels.replica }} signed two votes that contradict each other.
          runbook: docs/runbook.md#a-byzantine-replica
      - alert: ReplicaOut
        expr: tallyport_seen_down + tallyport_seen_behind > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Replica {{ $labels.replica }} is down, or does not keep up.
          runbook: docs/runbook.md#a-dead-disk

  # From your own processes, on their own word.
  - name: tallyport-processes
    rules:
      - alert: NoMetrics
        expr: up{job=~"tallyport.*"} == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} of {{ $labels.job }} does not answer."
          runbook: docs/runbook.md#a-dead-disk
      - alert: ReplicaNotReady
        expr: tallyport_replica_ready == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Replica {{ $labels.replica }} does not vote, or sees its shard decide nothing.
          runbook: docs/runbook.md#a-stalled-shard
      - alert: OwnClockWrong
        # A scrape may take seconds, and is dated by its start.
        expr: abs(tallyport_replica_clock_seconds - timestamp(tallyport_replica_clock_seconds)) > 3
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The clock of replica {{ $labels.replica }} is {{ $value | humanizeDuration }} from Prometheus's.
          runbook: docs/runbook.md#a-wrong-clock
      - alert: ReplicaDiskSlow
        # A sync takes over 0.1 s on average, or the log is 16 MiB ahead of the disk.
        expr: |
          rate(tallyport_replica_log_sync_seconds_total[3m]) > 0.1 * rate(tallyport_replica_log_syncs_total[3m])
            or tallyport_replica_log_backlog_bytes > 16 * 1024 * 1024
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: The disk of replica {{ $labels.replica }} is slow to sync, or does not keep up with its log.
          runbook: docs/runbook.md#a-slow-disk
      - alert: ReplicaShortOfCpu
        # It waits for a core a quarter of the time, and gets under a tenth of one when it has work.
        expr: |
          rate(tallyport_replica_loop_seconds_total{state="waiting"}[3m]) > 0.25
            > ignoring (state) 9 * rate(tallyport_replica_loop_seconds_total{state="running"}[3m])
        labels: { severity: page }
        annotations:
          summary: Replica {{ $labels.replica }} gets under a tenth of a core, and with less most transfers at its shard will fail.
          runbook: docs/runbook.md#a-replica-that-is-short-of-cpu
      - alert: ArchiveFailing
        expr: increase(tallyport_replica_archive_failures_total[3m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The object store of replica {{ $labels.replica }} keeps failing.
          runbook: docs/runbook.md#a-store-that-is-down
      - alert: ArchiveFallingBehind
        expr: tallyport_replica_unarchived_bytes > tallyport_replica_unarchived_room_bytes / 4
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Replica {{ $labels.replica }} has {{ $value | humanize1024 }}B that its store lacks.
          runbook: docs/runbook.md#a-store-that-is-down
      - alert: BackupStale
        expr: |
          changes(tallyport_replica_backup_height[5m]) == 0
            and tallyport_replica_height > tallyport_replica_backup_height
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The backup in the store of replica {{ $labels.replica }} has stopped growing.
          runbook: docs/runbook.md#a-store-that-is-down
      - alert: ArchiveIncomplete
        expr: tallyport_replica_archive_missing_segments > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: Replica {{ $labels.replica }} lacks {{ $value }} segments, on its disk and in its store.
          runbook: docs/runbook.md#a-damaged-archive
      - alert: ArchiveRepaired
        expr: increase(tallyport_replica_archive_repairs_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The store of replica {{ $labels.replica }} lost or spoiled segments.
          runbook: docs/runbook.md#a-damaged-archive
      - alert: ShardForked
        expr: max by (shard) (tallyport_replica_forked) > 0
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} has made two conflicting blocks final, and has stopped.
          runbook: docs/runbook.md#a-fork
      - alert: FinalBlockMissing
        expr: tallyport_replica_lacks_shown_block == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Replica {{ $labels.replica }} cannot get a block that a witness knows to be final.
          runbook: docs/runbook.md#a-stalled-shard
      - alert: PeerCaughtLying
        expr: max by (liar) (tallyport_replica_caught) > 0
        labels: { severity: page }
        annotations:
          summary: A replica of yours holds proof against replica {{ $labels.liar }}.
          runbook: docs/runbook.md#a-byzantine-replica
      - alert: DecisionsSlow
        expr: |
          histogram_quantile(0.99, sum by (shard, le) (rate(tallyport_replica_wait_seconds_bucket[5m]))) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: On shard {{ $labels.shard }}, p99 is {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#a-stalled-shard
      - alert: GatewayShortOfCpu
        expr: increase(tallyport_gateway_refused_for_cpu_total[3m]) > 0
        labels: { severity: page }
        annotations:
          summary: The gateway at {{ $labels.instance }} refuses calls for want of CPU, and with less will refuse them late.
          runbook: docs/gateway.md#threads-and-a-shortage-of-cpu
      - alert: GatewayFailing
        expr: sum by (instance) (rate(tallyport_gateway_answers_total{status=~"429|5.."}[5m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The gateway at {{ $labels.instance }} turns callers away.
          runbook: docs/gateway.md#problems
      - alert: OnceKeysNearLimit
        expr: tallyport_gateway_once_keys > 0.8 * tallyport_gateway_once_keys_limit
        labels: { severity: page }
        annotations:
          summary: The cooperative of the gateway at {{ $labels.instance }} has used over 80% of its once-keys of {{ $labels.table }}.
          runbook: docs/runbook.md#too-many-once-keys
      - alert: NetDebitCapNear
        expr: tallyport_gateway_net_debit_cap_used >= 0.8
        labels: { severity: page }
        annotations:
          summary: The cooperative of the gateway at {{ $labels.instance }} has used {{ $value | humanizePercentage }} of its net debit cap.
          runbook: docs/caps.md#near-the-cap
      - alert: WebhookLagging
        expr: tallyport_gateway_webhook_lag_seconds > 60
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The gateway at {{ $labels.instance }} is over a minute behind with its webhook's {{ $labels.stream }}.
          runbook: docs/webhooks.md#running-it
