# A scripted rebuild ends the real cluster

**Found by** a model that played suspected faults on real processes of 0.9.0.

**Symptom.** A drill's script ran `cluster rebuild` on a copy of the folder, without `--separate`, and out of reach of the real nodes. When the networks met, the real nodes left for good.

**Cause.** The command asked whether the cluster was lost only on a terminal. Elsewhere it took silence for a yes.

**Fix.** It always asks, as the other commands that destroy something do. A script gives `--yes` or `--separate`.

We considered not asking if the new nodes take all the old addresses. But a drill in a network with its own DNS does just that.

**What is left.** A script that says `--yes` for a drill still ends the real cluster. From the operator's machine, a cluster that is out of reach looks the same as a lost one.

**Cost.** Scripts for a real rebuild need `--yes`.

**Test.** `slips::a_script_has_to_say_whether_a_rebuild_is_a_drill` in `crates/cli`.
