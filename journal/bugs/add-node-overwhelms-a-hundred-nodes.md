# `add-node` overwhelms a hundred nodes on ten cores (open)

**Found by** a model testing under stress.

**Symptom.** A node is added to 100 that share ten cores, and no write is saved for over 30 s.

**Tried.** Dials no longer pile up, but the case still showed in both runs since. Other work used the same cores in both, and the first also failed twice to get its nodes ready in 90 s. The control was not run.

**Cause,** from reading the code only. Each of the change's three stages closes every link, and two of them have a second lane, so about 50,000 handshakes fall on ten cores. A link that is silent for 3 s meanwhile is closed and dialled again.
Keeping the connections across a stage would remove most of that, and has not been tried.

The runner's parts had been made to ask the nodes less often, which hid a collapse of this kind at a start. They ask as often as before again. No run of that size has been made since.

**Test.** `maps/add_node_collapses_100_nodes_on_10_cores` in `checks/bugs`, which runs only when it is named, and is expected to fail.
