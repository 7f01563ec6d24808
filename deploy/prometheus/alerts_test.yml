# Run with: promtool test rules alerts_test.yml
#
# Each story lists every alert that fires, so it also shows that the others do not.
rule_files: [alerts.yml]

tests:
  - name: a rack dies, then another node, and then the whole cell
    interval: 1m
    input_series:
      - {series: 'cellstone_scrape_complete{part="status"}', values: 1x60}
      - {series: 'cellstone_cell_up{cell="east-1"}', values: 1x29 0x30}
      - {series: 'cellstone_cell_home_spans{cell="east-1"}', values: 4x39 0x20}
      - {series: 'cellstone_cell_can_lose{cell="east-1"}', values: 1x4 0x14 -1x40}
      - {series: 'cellstone_cell_nodes{cell="east-1",state="dead"}', values: 0x5 2x13 0x40}
    promql_expr_test:
      - {eval_time: 9m, expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: []}
      - eval_time: 17m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="CellstoneNoMargin"}', value: 1}
          - {labels: '{alertname="CellstoneNodesDead"}', value: 1}
      - {eval_time: 22m, expr: *firing, exp_samples: [{labels: '{alertname="CellstoneMajorityLost"}', value: 1}]}
      - {eval_time: 42m, expr: *firing, exp_samples: []} # It has been failed over.
    alert_rule_test:
      - eval_time: 32m
        alertname: CellstoneCellDown
        exp_alerts:
          - exp_labels: {cell: east-1, severity: critical}
            exp_annotations: {summary: "No node of east-1 answers. If it is lost, see: cellstone cell failover --dry-run"}

  - name: one reporting node is cut off, then both lose the directory, and then neither answers
    interval: 1m
    input_series:
      - {series: 'cellstone_scrape_complete{instance="a",part="status"}', values: 1x19 stale}
      - {series: 'cellstone_cell_up{instance="a",cell="west-1"}', values: 0x30}
      - {series: 'cellstone_cell_up{instance="b",cell="west-1"}', values: 1x30}
      - {series: 'cellstone_cell_can_lose{instance="a",cell="west-1"}', values: -1x30}
      - {series: 'cellstone_cell_can_lose{instance="b",cell="west-1"}', values: 1x30}
      - {series: 'cellstone_cell_home_spans{instance="a",cell="west-1"}', values: 4x30}
      - {series: 'cellstone_directory_up{instance="a"}', values: 0x19 stale}
      - {series: 'cellstone_directory_up{instance="b"}', values: 1x9 0x9 stale}
    promql_expr_test:
      - {eval_time: 9m, expr: *firing, exp_samples: []}
      - {eval_time: 12m, expr: *firing, exp_samples: [{labels: '{alertname="CellstoneDirectoryDown"}', value: 1}]}
      - {eval_time: 23m, expr: *firing, exp_samples: [{labels: '{alertname="CellstoneUnseen"}', value: 1}]}

  - name: east-1 loses the directory, then its standby too, and is then failed over; one node of west-1 is cut off alone
    interval: 1m
    input_series:
      - {series: 'cellstone_scrape_complete{instance="north",part="status"}', values: 1x30}
      - {series: 'cellstone_cell_up{instance="east",cell="east-1"}', values: 1x30}
      - {series: 'cellstone_cell_up{instance="north",cell="east-1"}', values: 1x9 0x20}
      - {series: 'cellstone_cell_home_spans{instance="east",cell="east-1"}', values: 4x30}
      - {series: 'cellstone_cell_unleased{instance="east",cell="east-1"}', values: 0x9 1x20}
      - {series: 'cellstone_cell_unleased{instance="north",cell="east-1"}', values: 0x30}
      - {series: 'cellstone_cell_unleased{instance="west",cell="west-1"}', values: 1x30}
      - {series: 'cellstone_problem{instance="north",cell="east-1",code="cell_silent"}', values: 1x19 stale}
    promql_expr_test:
      - {eval_time: 9m, expr: *firing, exp_samples: []}
      - {eval_time: 12m, expr: *firing, exp_samples: [{labels: '{alertname="CellstoneCellCutOff"}', value: 1}]}
      - {eval_time: 22m, expr: *firing, exp_samples: []}

  - name: node a lacks a lease for good, and node b only during a failover
    interval: 15s
    input_series:
      - {series: 'cellstone_scrape_complete{part="status"}', values: 1x40}
      - {series: 'cellstone_failed_requests_total{instance="a",code="no_lease"}', values: 0+10x40}
      - {series: 'cellstone_failed_requests_total{instance="b",code="no_lease"}', values: 0x10 900x30}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: [{labels: '{alertname="CellstoneRefusingKeys"}', value: 1}]}

  - name: lag grows until the stream breaks, and a loss that nobody can tell counts too
    interval: 1m
    input_series:
      - {series: 'cellstone_scrape_complete{part="status"}', values: 1x30}
      - {series: 'cellstone_stream_possible_loss_seconds{home="a",standby="b"}', values: 0+5x30}
      - {series: 'cellstone_stream_possible_loss_seconds{home="b",standby="a"}', values: 0x9 Inf Inf Inf Inf Inf Inf}
      - {series: 'cellstone_stream_broken{home="a",standby="b"}', values: 0x9 1x20}
      - {series: 'cellstone_keeper_log_fill_ratio{cell="a"}', values: 0x9 0.6x20}
      - {series: 'cellstone_keeper_log_fill_ratio{cell="b"}', values: 0.4x30}
      - {series: 'cellstone_failover_room{lost="a",room="no"}', values: 1x30}
      - {series: 'cellstone_failover_room{lost="b",room="unproven"}', values: 1x30}
      - {series: 'cellstone_problem{code="no_standby"}', values: 1x30}
      - {series: 'cellstone_problem{cell="a",code="moving"}', values: 1x30}
    promql_expr_test:
      - {eval_time: 8m, expr: *firing, exp_samples: []}
      - eval_time: 13m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="CellstoneLagging"}', value: 2}
          - {labels: '{alertname="CellstoneStreamBroken"}', value: 1}
          - {labels: '{alertname="CellstoneKeeperFilling"}', value: 1}
          - {labels: '{alertname="CellstoneNoRoomForFailover"}', value: 1}
          - {labels: '{alertname="CellstoneProblem"}', value: 1}

  - name: node a is in every kind of trouble, and node b only near it
    interval: 1m
    input_series:
      - {series: 'cellstone_scrape_complete{part="status"}', values: 1x60}
      - {series: 'cellstone_requests_total{instance="a"}', values: 0+1000x60}
      - {series: 'cellstone_requests_total{instance="b"}', values: 0+1000x60}
      - {series: 'cellstone_failed_requests_total{instance="a",code="overloaded"}', values: 0+20x60}
      - {series: 'cellstone_failed_requests_total{instance="b",code="overloaded"}', values: 0+5x60}
      - {series: 'cellstone_request_duration_seconds_bucket{instance="a",kind="write",le="0.02"}', values: 0+980x60}
      - {series: 'cellstone_request_duration_seconds_bucket{instance="b",kind="write",le="0.02"}', values: 0+995x60}
      - {series: 'cellstone_request_duration_seconds_bucket{instance="a",kind="write",le="5"}', values: 0+1000x60}
      - {series: 'cellstone_request_duration_seconds_bucket{instance="b",kind="write",le="5"}', values: 0+1000x60}
      - {series: 'cellstone_request_duration_seconds_bucket{instance="a",kind="write",le="+Inf"}', values: 0+1000x60}
      - {series: 'cellstone_request_duration_seconds_bucket{instance="b",kind="write",le="+Inf"}', values: 0+1000x60}
      - {series: 'cellstone_elections_total{instance="a"}', values: 0+1x60}
      - {series: 'cellstone_elections_total{instance="b"}', values: 0x35 8x24}
      - {series: 'cellstone_disk_free_bytes{instance="a"}', values: 4000-100x40}
      - {series: 'cellstone_disk_free_bytes{instance="b"}', values: 4000-5x40}
      - {series: 'cellstone_disk_full{instance="a"}', values: 0x37 1x20}
      - {series: 'cellstone_certificate_expiry_seconds{instance="a"}', values: 3800000x60}
      - {series: 'cellstone_certificate_expiry_seconds{instance="b"}', values: 5200000x60}
      - {series: 'cellstone_clock_offset_seconds{instance="a"}', values: -86400x60}
      - {series: 'cellstone_clock_offset_seconds{instance="b"}', values: 0x60}
    promql_expr_test:
      - eval_time: 40m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="CellstoneRefusingLoad",instance="a"}', value: 1}
          - {labels: '{alertname="CellstoneSlowWrites",instance="a"}', value: 1}
          - {labels: '{alertname="CellstoneManyElections",instance="a"}', value: 1}
          - {labels: '{alertname="CellstoneDiskFilling",instance="a"}', value: 1}
          - {labels: '{alertname="CellstoneDiskFull",instance="a"}', value: 1}
          - {labels: '{alertname="CellstoneClockWrong",instance="a"}', value: 1}
          - {labels: '{alertname="CellstoneCertificateNotRenewed",instance="a"}', value: 1}

  - name: a loan comes late, so checkout waits, and then it is not given back
    interval: 1m
    input_series:
      - {series: 'cellstone_scrape_complete{part="status"}', values: 1x40}
      - {series: 'cellstone_tasks{pool="batch",state="queued"}', values: 900x40}
      - {series: 'cellstone_tasks{pool="checkout",state="queued"}', values: 3x9 0x30}
      - {series: 'cellstone_loan_asked_nodes{loan="sale"}', values: 9x19 0x20}
      - {series: 'cellstone_loan_lent_nodes{loan="sale"}', values: 6x9 9x9 1x20}
      - {series: 'cellstone_loan_end_timestamp_seconds{loan="sale"}', values: 1200x40}
    promql_expr_test:
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="CellstoneTasksQueued"}', value: 1}
          - {labels: '{alertname="CellstoneLoanShort"}', value: 1}
      - {eval_time: 28m, expr: *firing, exp_samples: []}
      - {eval_time: 32m, expr: *firing, exp_samples: [{labels: '{alertname="CellstoneLoanOverdue"}', value: 1}]}
