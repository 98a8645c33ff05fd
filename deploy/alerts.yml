# Example Prometheus alerts. They expect every node of one cluster to be scraped under job="instep".
groups:
  - name: instep
    rules:
      - alert: InstepNodeDown
        expr: up{job="instep"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down, and its spaces have two copies. Start it, or replace it."

      - alert: InstepNotScraped
        expr: absent(up{job="instep"})
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Prometheus scrapes no node under the job instep, so no other alert can fire."

      - alert: InstepClusterDown
        expr: max(up{job="instep"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No node answers Prometheus."

      # A node that is cut off reports all of its spaces, although they go on without it. So the most hopeful owner counts.
      - alert: InstepSpacesCannotSave
        expr: sum(min by (owners) (instep_group_spaces_unavailable)) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} spaces cannot save. `instep cluster status` lists them first."

      # Nobody reports a space whose three owners are all down, so this looks for the groups of the present map that have gone.
      - alert: InstepOwnersDown
        expr: |
          max by (owners, map) (last_over_time(instep_group_spaces[1d]))
            and on (map) count_values("map", max(instep_map_version))
            unless on (owners) instep_group_spaces
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Nodes {{ $labels.owners }} are all down or empty, and their {{ $value }} spaces are out of reach."

      # `instep cluster repair` begins after 10 minutes, if its timer runs.
      - alert: InstepSpacesLackACopy
        expr: sum(instep_spaces_degraded) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Spaces have lacked a copy for half an hour. `instep cluster status` says on which nodes."

      - alert: InstepDiskLow
        expr: instep_disk_free_bytes < 0.15 * instep_disk_size_bytes or instep_payload_disk_free_bytes < 0.15 * instep_payload_disk_size_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B free. Add disk space or nodes, or run `instep cluster rebalance`."

      - alert: InstepDiskFillingUp
        expr: |
          instep_disk_free_bytes < 0.5 * instep_disk_size_bytes and predict_linear(instep_disk_free_bytes[6h], 86400) < 0
            or instep_payload_disk_free_bytes < 0.5 * instep_payload_disk_size_bytes and predict_linear(instep_payload_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "At its present rate, the disk of {{ $labels.instance }} is full within a day."

      - alert: InstepMixedVersions
        expr: count(count by (version) (instep_build_info)) > 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "The nodes have run different versions for a day. Finish the upgrade."

      - alert: InstepNodeNotReady
        expr: instep_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz says what it is waiting for."

      - alert: InstepStorageFull
        expr: instep_storage_full == 1
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or failing. It resumes by itself once writes succeed."

      - alert: InstepNoRoomForPayloads
        expr: instep_lacks_room == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no room for large payloads. With two such owners a space saves none. Add room or nodes."

      - alert: InstepPayloadsFailing
        expr: instep_payloads_failing == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot store large payloads. `instep cluster status` shows the error."

      - alert: InstepErasedDataStays
        expr: instep_unremoved_payloads > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot remove deleted payloads. Its log has the error. Stop it, and check its file system."

      - alert: InstepCopyNotCurrent
        expr: instep_spaces_behind + instep_spaces_lacking_payloads > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no current copy of {{ $value }} spaces. `instep cluster status` says what each lacks."

      # After `instep cluster status --accept-lost-payloads`, raise the 0 to the number that you have accepted.
      - alert: InstepPayloadsLost
        expr: instep_lost_payloads > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} large payloads that no owner has. A device that holds them brings them back when it connects."

      - alert: InstepPeerUnreachable
        expr: instep_peer_connected == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no link with node {{ $labels.peer }}."

      - alert: InstepNodeHasTwin
        expr: instep_peer_has_twin == 1
        labels: { severity: critical }
        annotations:
          summary: "Two processes have run with the key of node {{ $labels.peer }}. Keep the one at its address."

      - alert: InstepNodeLagging
        expr: instep_peer_behind_bytes > 100e6
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} stays behind the log of node {{ $labels.peer }}. Check its disk and network."

      - alert: InstepClosed
        expr: instep_closed == 1
        labels: { severity: critical }
        annotations:
          summary: "Nodes have lost data together, so spaces admit no device. `instep cluster status` lists them, and says how to open them."

      # A node that was down or cut off has older news than the others.
      - record: job:instep_backup_lag:seconds
        expr: time() - max by (job) (instep_backup_complete_timestamp_seconds)

      # This also fires when the backup's process or machine is dead, or its dates lie ahead of Prometheus's clock. If you run
      # `cluster backup` from a timer instead of with --follow, raise the limit to twice its interval.
      - alert: InstepBackupBehind
        expr: abs(job:instep_backup_lag:seconds) > 30
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The backup is {{ $value | humanizeDuration }} behind the cluster. Check that it runs; `instep cluster status` shows what it last said."

      # Only a backup that has never been complete has no lag.
      - alert: InstepBackupFailing
        expr: min by (job) (instep_backup_failing) == 1 or (min by (job) (instep_backup_failing) unless job:instep_backup_lag:seconds)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The backup reports a failure, or has yet to be complete for the first time. `instep cluster status` shows which."

      - alert: InstepNoBackup
        expr: count(instep_node_info) unless count(instep_backup_failing)
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The cluster has never been backed up. Run `instep cluster backup --follow`."

      # A run of the repair can take an hour. Nodes forget these times when they restart.
      - alert: InstepTimerStopped
        expr: |
          time() - max by (timer) (instep_timer_run_timestamp_seconds) > 3 * 3600
            or absent(instep_timer_run_timestamp_seconds{timer="repair"}) and on () instep_node_info
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "`instep cluster {{ $labels.timer }}` has not run for hours. Check its timer, and that it reaches the nodes."

      - alert: InstepTimerFailing
        expr: |
          max by (timer) (instep_timer_run_timestamp_seconds{outcome="failed"})
            unless max by (timer) (instep_timer_run_timestamp_seconds{outcome="ok"})
              >= max by (timer) (instep_timer_run_timestamp_seconds{outcome="failed"})
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "`instep cluster {{ $labels.timer }}` keeps failing. Its log says what it has left to you."

      - alert: InstepDiskDamage
        expr: max_over_time(instep_set_apart_bytes[1h]) > 0 or increase(instep_damaged_log_bytes_total[1h]) > 0 or increase(instep_mended_blocks_total[1h]) > 0 or increase(instep_repaired_trees_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged data. Parity or peers mend it, but the disk may be failing."

      - alert: InstepCoreSaturated
        expr: rate(instep_core_turn_seconds_sum[5m]) > 0.7 or rate(instep_serving_turn_seconds_sum[5m]) > 0.7
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The saving or serving thread of {{ $labels.instance }} is nearly always busy. Add nodes."

      - alert: InstepNoBbr
        expr: instep_lacks_bbr == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use BBR, so devices on lossy links catch up nine times slower. Its log says why."

      - alert: InstepMapChangeStuck
        expr: instep_map_changing == 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is still moving to a new map. `instep cluster status` shows who is missing."
