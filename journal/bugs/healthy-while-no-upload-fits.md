# "Healthy", with no alert, while three equal disks had no room for a photo

**Found by** two models, testing the operator's tools and the core.

**Cause.** A node lacked room only while a fetch waited for it. An upload that does not fit is turned away by its length before any fetch begins, so only disks of different sizes had ever raised the flag.

**Fix.** A node also lacks room if it has none to spare at all, or has turned a payload away in the last minute and still could not take it. Under a quota, which does not show, only a payload as large that gets through ends that sooner.

**Test.** `payloads::uploads::owners_that_turn_an_upload_away_say…` in the simulator's scenarios.

**Cost.** One upload that is too large for the disks makes the cluster unhealthy, for as long as its device offers it and a minute more.
