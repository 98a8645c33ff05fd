# If the only backup is a removed node's, the empty nodes may ignore it

**Open.** No fix has been tried.

**Found by** a model testing restores. The nodes of the map started on empty folders without `--recover`. In four runs of five they came up healthy with no space, and `open` found nothing closed. With `--recover` on them too, it showed in none of four.

**Cause,** from reading the code. The empty nodes' losses are uncertain, so they close nothing among themselves. The former node's certain loss does not travel on its link to them, and nobody waits for a former node while nothing is closed.

**Test.** `losses/only_backup_of_a_removed_node_is_not_used` in `checks/bugs`, which is expected to fail. It is a race.
