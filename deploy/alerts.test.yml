# Run with `promtool test rules alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - name: one node down is a warning, and a second with a full disk is critical, since their spaces then stop
    interval: 1m
    input_series:
      - { series: 'up{job="instep",instance="a"}', values: 1x10 }
      - { series: 'up{job="instep",instance="b"}', values: 1x10 }
      - { series: 'up{job="instep",instance="c"}', values: 0x10 }
      - { series: 'instep_ready{job="instep",instance="a"}', values: 1x10 }
      - { series: 'instep_ready{job="instep",instance="b"}', values: 1x10 }
      - { series: 'instep_storage_full{job="instep",instance="a"}', values: 0x10 }
      - { series: 'instep_storage_full{job="instep",instance="b"}', values: 0x5 1x4 }
      - { series: 'instep_group_spaces_unavailable{job="instep",instance="a",owners="0,1,2"}', values: 0x5 7x4 }
      - { series: 'instep_group_spaces_unavailable{job="instep",instance="b",owners="0,1,2"}', values: 0x5 7x4 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="InstepNodeDown"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="InstepNodeDown"}', value: 1 }
          - { labels: '{alertname="InstepStorageFull"}', value: 1 }
          - { labels: '{alertname="InstepSpacesCannotSave"}', value: 1 }
  - name: a node without BBR is a warning at once
    interval: 1m
    input_series:
      - { series: 'up{job="instep",instance="a"}', values: 1x900 }
      - { series: 'instep_lacks_bbr{job="instep",instance="a"}', values: 0x2 }
      - { series: 'instep_lacks_bbr{job="instep",instance="b"}', values: 1x2 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="InstepNoBbr",instance="b"}', value: 1 }
  - name: a disk that fills steadily is reported hours before it is low, and one that stands still only if it is low
    interval: 1m
    input_series:
      - { series: 'up{job="instep",instance="a"}', values: 1x900 }
      - { series: 'instep_disk_size_bytes{instance="filling"}', values: 1000x900 }
      - { series: 'instep_disk_free_bytes{instance="filling"}', values: 900-1x900 }
      - { series: 'instep_disk_size_bytes{instance="still"}', values: 1000x900 }
      - { series: 'instep_disk_free_bytes{instance="still"}', values: 300x900 }
      - { series: 'instep_disk_size_bytes{instance="low"}', values: 1000x900 }
      - { series: 'instep_disk_free_bytes{instance="low"}', values: 100x900 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 8h
        exp_samples:
          - { labels: '{alertname="InstepDiskFillingUp",instance="filling"}', value: 1 }
          - { labels: '{alertname="InstepDiskLow",instance="low"}', value: 1 }
  - name: spaces that cannot save are critical at once, and those that lack a copy a warning later
    interval: 1m
    input_series:
      - { series: 'up{job="instep",instance="a"}', values: 1x900 }
      - { series: 'instep_group_spaces_unavailable{instance="a",owners="0,1,2"}', values: 3x5 0x40 }
      - { series: 'instep_spaces_degraded{instance="a"}', values: 9x45 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="InstepSpacesCannotSave"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="InstepSpacesLackACopy"}', value: 1 }
  - name: a backup that dies is a warning, but a node that alone has old news of it is none
    interval: 1m
    input_series:
      - { series: 'up{job="instep",instance="a"}', values: 1x900 }
      - { series: 'instep_backup_complete_timestamp_seconds{job="instep",instance="a"}', values: 0+60x5 300x5 }
      - { series: 'instep_backup_complete_timestamp_seconds{job="instep",instance="b"}', values: 0x11 }
      - { series: 'instep_backup_failing{job="instep",instance="a"}', values: 0x11 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="InstepBackupBehind"}', value: 1 }
  - name: a backup that fails, and one that has never been complete, are warnings
    interval: 1m
    input_series:
      - { series: 'up{job="instep",instance="a"}', values: 1x900 }
      - { series: 'instep_backup_failing{job="one",instance="a"}', values: 1x11 }
      - { series: 'instep_backup_complete_timestamp_seconds{job="one",instance="a"}', values: 0+60x11 }
      - { series: 'instep_backup_failing{job="two",instance="b"}', values: 0x11 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - { labels: '{alertname="InstepBackupFailing"}', value: 2 }
  - name: a group whose owners have all gone is critical, and one that a new map has dissolved is not
    interval: 1m
    input_series:
      - { series: 'up{job="instep",instance="a"}', values: 1x20 }
      - { series: 'instep_map_version{instance="a"}', values: 1799581927000002x10 1799581927000003x10 }
      - { series: 'instep_group_spaces{instance="b",owners="1,2,3",map="1799581927000002"}', values: 5x3 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - { labels: '{alertname="InstepOwnersDown"}', value: 1 }
      - expr: count by (alertname) (ALERTS)
        eval_time: 13m
        exp_samples: []
  - name: a timer that has stopped is a warning, and so is a Prometheus that scrapes nothing
    interval: 1m
    input_series:
      - { series: 'instep_timer_run_timestamp_seconds{instance="a",timer="repair",outcome="ok"}', values: 0x300 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5h
        exp_samples:
          - { labels: '{alertname="InstepNotScraped"}', value: 1 }
          - { labels: '{alertname="InstepTimerStopped"}', value: 1 }
