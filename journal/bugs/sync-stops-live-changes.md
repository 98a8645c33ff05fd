# A `sync` stops live changes, or never ends

**Found by** models testing the device, the serving side and restores.

**Symptom.** Work orders waited 70 s behind a photo that was saved after a `sync` was called. On a link slower than the space, a `sync` never returned if the app wrote, called another, or the photos came in bursts.

**Cause.** A `sync` ends with all types at one cut and nothing pending, so it paused the feed, for however long that took. Meanwhile every barrier, and every lull of 2 s, moved the cut and added content.

**Options.**

| option | outcome |
|---|---|
| End once the owed trees are in | ends on half a batch: an order without its photo |
| Never pause | never ends in a busy space |
| Pause briefly, and hold the pause if the second try owes no less | two photos in a row stop live changes |
| Allow more tries before holding | on a slow link each try multiplies the wait |
| Pause briefly, and watch the backlog between tries | chosen: it tells a few photos from a trend in 15 s, whatever their size |

**Fix.** A pause is given up 2 s after its cut has come, and what is pending then is fetched with the feed running. It is held only once the backlog has reached three new highs, or four tries have failed, and only while content arrives. `problem` then says so.
During a pause no other barrier is asked for. A node counts writes as stopped after 30 s while a `sync` waits; that also ended the same starving by bursts of small changes, which a new scenario found.

**Cost.** On a link slower than the space a `sync` takes longer, since all that the space adds before the pause is held must come too: 71 to 86 s against 42 s, and 76 s against 14 s, with 800 kbit/s of photos on 600. That is more than the 15 s of watching explains, and was not looked into. A `sync` called during a pause waits for that to end. While one waits on a thin link, digests agree 30 s after the last write, not 2 s.

**Left.** All live changes gave way, and the `sync` was slow, until [a later fix](sync-beside-own-writes-is-slow-on-a-slow-link.md). Bursts more than 30 s apart can still keep moving the cut, since digests must agree.

A round that a `sync` waited for also let no type pass another's backlog, unless the link was thin. Since 0.9.0 it does on any device that has been in step. Two waits remain.
The one round that then levels the types lets nothing pass, so a second backlog that falls into it holds orders back for its length: 15 s in a trial. And in a return on a good link nothing passes, since the further round would add a tenth to the time of every crowd.

**Tests.** `getting_in_step::live_changes_pass…`, `nothing_starves_a_sync…`, `lulls_do_not_starve…`, `a_sync_that_has_to_stop…`.
