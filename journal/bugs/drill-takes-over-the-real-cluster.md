# A drill takes over the real cluster, or its tablets

**Found by** a model testing real processes, before any release had rebuilds. **Fixed** for `--separate` and on a terminal, and **open** for a script that forgets that option.

**Symptom.** A drill with `rebuild --separate` had one node on the machine of a real node that had died. Four real tablets then saved all of their twelve writes in the drill's cluster, which was about to be thrown away.
By a reading of the code, a drill without that option, in a network that could not reach the real nodes, would have ended those at the first contact.

**Cause.** A device took any signed map of a higher version from an unknown key, and a separate cluster has such a map. And the command took silent nodes for lost ones.

**Fix.** A separate cluster's maps name their `fork`, and devices and commands take only maps of their own. On a terminal, `cluster rebuild` asks whether the cluster is lost.

**What is left.** A script is not asked. Its drill has the very inputs of a disaster, so no test can expect another outcome.

| option | why not |
|---|---|
| require `--replace` or `--separate` | closes the gap, and was built, but the plain command has to work in scripts |
| separate by default | a forgotten option in a disaster leaves [the old nodes saving](old-nodes-save-after-a-rebuild.md), and no tablet finds the new ones |
| separate if the folder is a copy | after a disaster it is a copy too |
| old nodes stay if they have all their peers | so does a site that was cut off, or without power, when it was replaced |

**Test.** `backups::a_tablet_saves_nothing_in_a_separate_cluster…` and `backups::on_a_terminal_a_rebuild_asks…` in the command line's tests.
