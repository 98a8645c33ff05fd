# A backup is called fresh when it is not

**Found by** testing `cluster backup --follow`, before its release. **Fixed.**

**Symptom.** The status and the metric showed a lag of under two seconds in three wrong cases.

| when | cause | fix |
|---|---|---|
| A paused node woke 22 s after the backup had died | It took the reports in its socket for news, and the least lag among the nodes counts | A report bears the cluster's time, and the node adds its age |
| One node's clock was an hour behind. It showed 0 s, and would have kept the alert silent for that hour | The last run lay in its future, and the node took the lesser of what its clock and its timer said | It takes the greater. A node that has restarted and is behind the last run shows no lag |
| The backup's disk had lacked room for a photo. Later photos were left out for up to four minutes, and a restore would have left out their changes | After an upkeep, only the photos that the job had seen were asked for again, and not those of the segments since | The passes remember what they have passed over |

**The first two fixes were not enough.** A node that is paused or restarted has only its clock to tell how long that took. If that was behind too, its lag was too small by as much.
Echoing a stamp of the node's timer would have covered the pause, but not the restart.

So nodes now work out no age at all. The backup says up to which time it is complete, by the median of the nodes' clocks, and they only repeat that. `cluster status` takes it from that median, and Prometheus from
its own clock. A date that lies ahead counts as a fault in both. That removed the node's claims, and its choice between timer and clock.

**Cost.** A key in memory for each photo that waits for room, and a reading of the clocks in `cluster status`. No timer or stored record is added.

**Tests.** In `backups::following`: `a_node_that_wakes…`, `a_node_whose_clock_is_behind…` and `it_claims_no_photo…`.
