# promtool test rules alerts_test.yml

rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a region loses two nodes, and then the rest
    interval: 1m
    input_series:
      - {series: 'up{job="islandline", region="skerry", instance="1"}', values: '1x19 0x20'}
      - {series: 'islandline_ready{region="skerry", instance="1"}', values: '1x19 stale'}
      - {series: 'islandline_ready{region="skerry", instance="2"}', values: '1x19 stale'}
      - {series: 'islandline_ready{region="skerry", instance="3"}', values: '1x19 stale'}
      - {series: 'islandline_ready{region="skerry", instance="4"}', values: '1x9 stale'}
      - {series: 'islandline_ready{region="skerry", instance="5"}', values: '1x9 stale'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{alertname="RegionAtRisk"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 26m
        exp_samples:
          - {labels: '{alertname="NodeDown"}', value: 1}
          - {labels: '{alertname="RegionDown"}', value: 1}

  - name: an alarm that five nodes raise pages once, and an unknown one is not lost
    interval: 1m
    input_series:
      - {series: 'islandline_alarms{region="skerry", instance="1", code="stream_halted"}', values: '1x5'}
      - {series: 'islandline_alarms{region="skerry", instance="2", code="stream_halted"}', values: '1x5'}
      - {series: 'islandline_alarms{region="skerry", instance="2", code="new"}', values: '1x5'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="StreamHalted"}', value: 1}
          - {labels: '{alertname="OtherAlarm"}', value: 1}

  - name: a peer is silent only if no node has heard it
    interval: 1m
    input_series:
      - {series: 'islandline_last_heard_seconds{region="skerry", instance="1", peer="holm"}', values: '700000x5'}
      - {series: 'islandline_last_heard_seconds{region="skerry", instance="2", peer="holm"}', values: '60x5'}
      - {series: 'islandline_last_heard_seconds{region="skerry", instance="1", peer="voe"}', values: '700000x5'}
    promql_expr_test:
      - expr: count by (alertname, peer) (ALERTS)
        eval_time: 2m
        exp_samples: [{labels: '{alertname="PeerSilent", peer="voe"}', value: 1}]

  - name: an account over its budget warns once for the region
    interval: 1m
    input_series:
      - {series: 'islandline_alarms{region="skerry", instance="1", code="over_budget"}', values: '1x5'}
      - {series: 'islandline_alarms{region="skerry", instance="2", code="over_budget"}', values: '1x5'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="OverBudget"}', value: 1}]

  - name: a disk that is filling pages, and a full region pages once more
    interval: 1m
    input_series:
      - {series: 'islandline_alarms{region="skerry", instance="1", code="disk_filling"}', values: '1x20'}
      - {series: 'islandline_disk_full{region="skerry", instance="1"}', values: '0x9 1x10'}
      - {series: 'islandline_disk_full{region="skerry", instance="2"}', values: '0x9 1x10'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="DiskNearlyFull"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="DiskNearlyFull"}', value: 1}
          - {labels: '{alertname="DiskFull"}', value: 1}

  - name: a node that crashes every other minute warns, and one that is restarted once does not
    interval: 1m
    input_series:
      - {series: 'up{job="islandline", region="skerry", instance="1"}', values: '1 0 1 0 1 0 1 0 1 0 1'}
      - {series: 'process_start_time_seconds{job="islandline", region="skerry", instance="1"}', values: '0 stale 110 stale 230 stale 350 stale 470 stale 590'}
      - {series: 'process_start_time_seconds{job="islandline", region="skerry", instance="2"}', values: '0x4 290x5'}
      - {series: 'islandline_ready{region="skerry", instance="2"}', values: '1x10'}
      - {series: 'islandline_ready{region="skerry", instance="3"}', values: '1x10'}
      - {series: 'islandline_ready{region="skerry", instance="4"}', values: '1x10'}
      - {series: 'islandline_ready{region="skerry", instance="5"}', values: '1x10'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="NodeRestarting", instance="1"}', value: 1}]

  - name: a backup that is overdue, behind or contradicted has one alert each
    interval: 1m
    input_series:
      - {series: 'islandline_backup_age_seconds{region="skerry", instance="1"}', values: '93000+60x30'}
      - {series: 'islandline_backup_lag_seconds{region="skerry", instance="1"}', values: '0.03x9 10+60x20'}
      - {series: 'islandline_backup_lag_seconds{region="skerry", instance="2"}', values: '10+60x30'}
      - {series: 'islandline_alarms{region="skerry", instance="1", code="backup_contradicted"}', values: '_x9 1x20'}
      - {series: 'islandline_alarms{region="skerry", instance="1", code="follower_awaited"}', values: '_x9 1x20'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="BackupOverdue"}', value: 1}
          - {labels: '{alertname="BackupFollowerBehind"}', value: 1}
          - {labels: '{alertname="BackupContradicted"}', value: 1}
          - {labels: '{alertname="FollowerAwaited"}', value: 1}

  - name: only headquarters is told of other islands' alarms and silence, once each, and not by one node that is behind
    interval: 1m
    input_series:
      - {series: 'islandline_reported_alarm_seconds{headquarters="true", instance="1", about="holm", code="region_down", urgency="now"}', values: '0+60x90'}
      - {series: 'islandline_reported_alarm_seconds{headquarters="true", instance="2", about="holm", code="region_down", urgency="now"}', values: '0+60x90'}
      - {series: 'islandline_reported_alarm_seconds{headquarters="true", instance="1", about="voe", code="certificate_expiring", urgency="soon"}', values: '0+60x90'}
      - {series: 'islandline_reported_alarm_seconds{headquarters="true", instance="1", about="stack", code="region_silent", urgency="today"}', values: '0+60x90'}
      - {series: 'islandline_reported_alarm_seconds{instance="6", about="noup", code="disk_full", urgency="now"}', values: '0+60x90'}
      - {series: 'islandline_report_age_seconds{headquarters="true", instance="1", about="stack"}', values: '86401+60x90'}
      - {series: 'islandline_report_age_seconds{headquarters="true", instance="1", about="ayre"}', values: 'Inf+0x90'}
      - {series: 'islandline_report_age_seconds{headquarters="true", instance="1", about="voe"}', values: '600x90'}
      - {series: 'islandline_report_age_seconds{headquarters="true", instance="2", about="voe"}', values: '90000x90'}
      - {series: 'islandline_report_age_seconds{instance="6", about="noup"}', values: '90000x90'}
    promql_expr_test:
      - expr: count by (alertname, about) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="IslandInDanger", about="holm"}', value: 1}]
      - expr: count by (alertname, about) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="IslandInDanger", about="holm"}', value: 1}
          - {labels: '{alertname="IslandAlarm", about="voe"}', value: 1}
          - {labels: '{alertname="IslandSilent", about="stack"}', value: 1}
          - {labels: '{alertname="IslandSilent", about="ayre"}', value: 1}
