# Stubs retraced the whole history of a tree with many heads

Never released. Twelve writers edited 30,000 objects on a machine so busy that their saves lagged far behind, so the busiest trees had many heads for minutes.
Two minutes after the play nearly all 1,400 devices were still catching up, and a profile showed the owners' jobs walking histories.

A record leaves out many heads. So for a tree's heads at an edge, a job read back to the last record that had them, and did so for each new edge.
It now undoes the later changes from the present heads, and stops once it has met each of their parents. That reads only as far back as the writers lag.

The test is `age::the_earlier_heads_of_a_tree_that_always_has_many_take_only_its_recent_changes`. The run was not repeated, so other causes may have had a part in it.
