# Small writes wait for a backlog, or for a fault that is over

**Found by** models testing links and stalls.

| symptom | cause | fix |
|---|---|---|
| A backlog in one space stopped all saving in another | spaces took the link's room in order of id | the one that offered longest ago goes first |
| A returning tablet held its writes for 4 s after one lost offer | offers lost by its own link counted as a cluster that cannot save, so it only probed | only a node's refusal counts, or no verdict from a node that is heard |
| After two cuts, small writes waited for all of a long batch | the same, and nothing went beside a probe | a batch with parts left to send does not count as the probe |
| So they did if the batch's owner was cut off from its peers | each part that it gathered brought the offers back to it | once offers have left a node, its answers to parts are no progress |

**Cost.** A cluster that cannot save may be sent the parts of several long batches at once, each owner once.

**Tests.** `turns_to_save::…`.
