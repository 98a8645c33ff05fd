# Deletions: their formats, and the rule for what is dead

## The problem

Nothing could be removed. A busy space fills a 2 TB disk in 8 days, no object can be erased, and a space that moves frees nothing.
Deleting needs signed facts that every replica reads alike, for years. So the formats came first, with intake refusing them until nodes and devices act on them.

## New edits of `$members`

The plan was to add variants to `MemberEdit`. Reading intake showed why not: every release has logged any inline bytes that an admin
signed there, and treated those that do not parse as an edit that changes nothing. The byte `04` would have become a new edit after an upgrade.
No tool of ours has written such bytes, but validity must not rest on that.

| option | why not |
|---|---|
| more variants of `MemberEdit` | stored bytes can gain a meaning, and an old reader ignores a deletion in silence |
| a version number in the space | one more edit to order against the others, in a tree whose edits commute |
| **the fourth `Kind`, for all new edits** | chosen. No release could decode that kind, so none is stored |

An extension starts with a byte that says whether a version may ignore it, as X.509's critical flag does. That is the room for what is planned:
a label is optional, and a grant that is limited to some types is critical, since ignoring it gives a wrong role.
Reinstating needs no format, because `Members` already tells a revoked device from one that was never named. None of these three is defined yet: a format that nothing enforces cannot be tested.

A node with a critical edit that it cannot parse answers `Unavailable` in that space. Taking all roles away instead was the first idea, and wrong: devices would take that for a final refusal.

## The purge

Its id is a hash of the tree alone, so two admins who erase the same object make one head. The signature covers only the id, so any field that the tree does not fix could be changed on the way.
Hence a purge has time 0, no parents, and the whole root as its payload, in one encoding. `Change::new` can then check it with no context.

| option | cost |
|---|---|
| author and nonce alone, with space and type from the record | saves about 40 bytes, but each decoder would have to check it, and a forgotten check lets a relay alter it |
| the root as its parent | `is_first` would hold, and everything that follows from it takes the change's author for the root's |
| a signature over all fields, beside the id | allows a time, but the stored id would no longer vouch for the stored bytes, and batches of signatures would need a second hash |

With no parents and its root inside, a purge needed no new form in records or batches. One caution: an id no longer fixes the author, so whatever remembers a checked change by its id must not do so for a purge that was refused.

## Periods and rules

The end is in fixed-width hex after 0x1f, which sorts before anything that a plain name can have. So a type's periods are one range of any ordered table, oldest first. It costs 13 bytes wherever the name is written in full.

Rules that have not seen each other merge to the one that deletes least. The time since when a type has had a rule is a field of the edit, and not the edit's own time:
otherwise shortening `keep` on a disk that is filling would put off all expiry.

The design left open where new objects go once a rule is lifted after a cutoff. The plain name is dead by then, for good. They go to the first period that is not, one millisecond after the cutoff.
That period does not tell their age, which is why a rule that is set again waits for `keep`, like the first. A property test plays random edits, and checks that no object dies before the shortest `keep`.

## What is dead, and when it may go

`rules::Deletions` has both answers. A change is dead once a saved deletion is in the index, and its record may be omitted once that commit is durable. The model has one log, its index, its packs and a follower,
and 27,000 states for each kind of deletion. It has a counterexample for each of eight flaws, and shows that without overtaking a follower with a full disk never gets the deletion.

It found one order that the design had not named. A stream that omits a parent can send the child after all, with no pack involved, if the index is lost in between and the deletion with it. That is harmless only because the deletion went first.

A reader keeps the durable mark that it began with, so it omits whole histories although the list grows under it. The scan has to know whether a batch has a later live record before it gives the last one.
Holding records back would need a copy of each. It reads the rest of the batch a second time instead, and only in spaces that have deletions.

## Overtaking

The list in the index is sorted by where each record ends, and the first plan was a mark in it for each stream. That is wrong: spaces are saved at their own pace, so a deletion can be listed behind the mark.
A stream counts deletions in the order of their listing instead.

The design had the shipper send the edits of the members that a deletion needs. The follower already fetches a tree whose parent is missing, so only the deletion goes.
It is logged as a backfill, since no position in the shipper's log stands for it. With the shipper's tag, the next `Ship`, made earlier, would have told the third owner's stream to leave it out.

A check of each gap's reliance against what had been sent looked necessary, since a pack can be replaced while a job reads. It is not: a deletion is listed before any pack relies on it, and all listed ones go before each part.

## What a tablet does

| option | why not |
|---|---|
| the deletion comes in the feed | the node lists no types then, which a tablet takes for a restored cluster, and it may begin to bring everything back |
| the session ends with a reason | any node could make a tablet refuse its writes for good |
| **the session ends with the signed change** | chosen. The cluster's key has signed it, so it needs no parents, and it is stored in one record |

The tablet keeps its copy, as a revoked one does, until the app leaves the space. Refused edits mean little without their objects. That is the cheaper choice too: dropping types on a device is needed for periods anyway, and is not built.

The first version answered `Gone` to anybody. A seed showed a tablet with no role, which is never told of the deletion, offering its writes for ever. Such a sender is refused now.

## Left

A copy during a deletion waives the count of histories for all of that copy. `Deletions` frames have no window. [Erasure](erasure.md#left) lists more.
