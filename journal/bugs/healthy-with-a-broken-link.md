# A cluster with a broken link is called healthy

**Found by** a model testing what an operator is told.

**Symptom.** `status --wait` passed, and the next step of a rolling upgrade stopped all saving.

**Cause.** The row named the link, and the verdict ignored it.

**Fix.** A node that lacks a link with a running peer, in either direction, counts against health. So does one that is behind on the map. The suggested grace of 5 s was left out: a link that broke a second ago stops saving just the same.

**Cost.** A link that is being made anew shows as not healthy for that moment.

**Test.** The case `watching/healthy_cluster_stops_saving…`.
