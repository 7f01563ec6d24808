# Alerts for Cellstone. docs/operations/monitoring.md says how to scrape it.
#
# Several nodes report on the whole fleet. A rule believes the one with the best
# news, so that one node which is cut off raises no alarm about the others.
groups:
  - name: cellstone-cells
    rules:
      - alert: CellstoneCellDown
        expr: max by (cell) (cellstone_cell_up) == 0 and max by (cell) (cellstone_cell_home_spans) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.cell }} answers. If it is lost, see: cellstone cell failover --dry-run"
      # A cell that is cut off still has the best news of itself, so this rule needs bad news from both sides of the cut.
      - alert: CellstoneCellCutOff
        expr: max by (cell) (cellstone_cell_unleased) == 1 and max by (cell) (cellstone_problem{code="cell_silent"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cell }} runs, but can reach neither the directory nor a standby, so it refuses keys. Mend the network, or see: cellstone cell failover --dry-run"
      - alert: CellstoneMajorityLost
        expr: max by (cell) (cellstone_cell_can_lose) < 0 and max by (cell) (cellstone_cell_up) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A range in {{ $labels.cell }} has lost its majority. cellstone status names the nodes to bring back."
      - alert: CellstoneNoMargin
        expr: max by (cell) (cellstone_cell_can_lose) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One more failure in {{ $labels.cell }} could stop a range."
      - alert: CellstoneNodesDead
        expr: min by (cell) (cellstone_cell_nodes{state="dead"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cell }} has dead nodes. Start them, or drain and remove them."
      - alert: CellstoneProblem
        expr: max by (cell, code) (cellstone_problem{code=~"certificate_expired|clock_offset|joining|keeper_full|missed_split|no_keeper|no_spare_domain|no_standby|node_restarting|node_sick|node_stuck|policy_holds_back|policy_suspended|renewal_overdue|repair_held|shard_closed|time_in_doubt|unconfirmed|uncounted|unsalvaged|waiting_for_peers"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "cellstone status has shown {{ $labels.code }} for ten minutes."
      - alert: CellstoneDirectoryDown
        expr: max(cellstone_directory_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The directory does not answer. Spans whose standbys are up go on serving, but no cell can be failed over.
      - alert: CellstoneUnseen
        expr: absent(cellstone_scrape_complete{part="status"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node gives Prometheus the fleet's status, so the other alerts cannot fire.

  - name: cellstone-standbys
    rules:
      - alert: CellstoneLagging
        expr: min by (home, standby) (cellstone_stream_possible_loss_seconds) > 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A failover from {{ $labels.home }} to {{ $labels.standby }} could lose over 30 s of writes."
      - alert: CellstoneStreamBroken
        expr: min by (home, standby) (cellstone_stream_broken) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.standby }} fell too far behind {{ $labels.home }}, and must be backfilled again."
      - alert: CellstoneKeeperFilling
        expr: max by (cell) (cellstone_keeper_log_fill_ratio) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A keeper's log in {{ $labels.cell }} is over half full, because its span has no working standby. Once it is full, writes that wait stall. See: cellstone spans"
      - alert: CellstoneNoRoomForFailover
        expr: max by (lost) (cellstone_failover_room{room="no"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "If {{ $labels.lost }} were lost, its load would not fit elsewhere."

  - name: cellstone-nodes
    rules:
      - alert: CellstoneRefusingLoad
        expr: |
          sum by (instance) (rate(cellstone_failed_requests_total{code="overloaded"}[2m]))
            / sum by (instance) (rate(cellstone_requests_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses over 1% of its requests for load."
      - alert: CellstoneRefusingKeys
        expr: sum by (instance) (rate(cellstone_failed_requests_total{code="no_lease"}[1m])) > 0
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests because it has no lease. cellstone status says whom its cell cannot reach."
      - alert: CellstoneSlowWrites
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(cellstone_request_duration_seconds_bucket{kind="write"}[2m]))) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the writes on {{ $labels.instance }} take more than 20 ms."
      - alert: CellstoneManyElections
        expr: sum by (instance) (increase(cellstone_elections_total[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps winning elections. Look for a flapping link or a starved peer."
      - alert: CellstoneDiskFull
        expr: max by (instance) (cellstone_disk_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, so it leads nothing."
      - alert: CellstoneDiskFilling
        expr: min by (instance) (predict_linear(cellstone_disk_free_bytes[2h], 6 * 3600)) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "At this rate, the disk of {{ $labels.instance }} is full within six hours."
      - alert: CellstoneClockWrong
        expr: max by (instance) (abs(cellstone_clock_offset_seconds)) > 0.1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} disagrees with the rest of its cell. Fix its time service."
      - alert: CellstoneCertificateNotRenewed
        expr: min by (instance) (cellstone_certificate_expiry_seconds) < 45 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} should have been renewed two weeks ago."

  - name: cellstone-jobs
    rules:
      - alert: CellstoneTasksQueued
        expr: min by (pool) (cellstone_tasks{pool="checkout", state="queued"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Tasks of pool {{ $labels.pool }} are queued. cellstone job status says why."
      - alert: CellstoneLoanShort
        expr: max by (loan) (cellstone_loan_lent_nodes) < max by (loan) (cellstone_loan_asked_nodes)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Loan {{ $labels.loan }} has fewer nodes than it asked for."
      - alert: CellstoneLoanOverdue
        expr: time() > max by (loan) (cellstone_loan_end_timestamp_seconds)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Loan {{ $labels.loan }} has ended, and its nodes are not all back."
