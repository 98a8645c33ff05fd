# Local changes of map

**Problem.** Each stage of a change of map closes every link, and waits for all nodes but one. So adding a node to thirty makes 5,700 connections, and any two dead nodes block every change, a lost zone above all.

This is the argument for rules that look only at the owners of what moves. They are `Change` and `Party` in `crates/rules/src/moving.rs`. **Nodes do not run those yet.** They do run `Agreement`.

## The rules

A *move* is the old and the new owners of some spaces. One map makes any number of moves, each of which may change one, two or all three owners. Changes still come one at a time.

| | rule | code | without it, in the model |
|---|---|---|---|
| 1 | A majority of the old map's nodes chooses the next map, and later chooses between its seal and its withdrawal | `Agreement`, `Change::next` | `WithdrawalIsNotChosen` |
| 2 | A link begins only at the same stage. One between two parties to a move ends at each stage. Others stay | `Change::ends_link` | `LeaversStayLinked`, `LinksOutlastTheEnd` |
| 3 | An old owner's log is *final* once it has sealed, has seen another old owner sealed, and is whole among the old owners | `Party::proof` | `FirstSealCounts`, `StartersLogCounts` |
| 4 | After the seal a new owner votes only with two final logs | `Party::may_vote` | a planted bug |
| 5 | A start reads the new co-owners too, unless the node has never vouched among them. A newcomer knows that only from two old owners that it has found unsealed since the start | `Party::has_never_vouched` | `NewcomerTrustsItsStage` |
| 6 | The change ends once, in every move, all but one of the new owners have had two final logs | `Change::next` | `DoneAreCountedTogether` |
| 7 | A new owner that enters the end without them reads its new co-owners afresh | `Party::enter` | `LatecomerGoesOn` |

The wait before the seal, for all but one of the old and of the new owners of each move and for every newcomer, is for availability alone. The model seals at any time.

## Why a barrier finds every saved change

It assumes the [start rule](../docs/starting.md) within each set of three owners: a starting node acknowledges nothing before it has asked both co-owners, and votes only once it has read them. And at most one node at a time is on an old disk and has yet to recover.

1. **Only one of seal and withdrawal ever exists** (rule 1). So the stages form one line, and after a withdrawal no node has ever been sealed.
2. **Once any log is final, the old owners never again save or pass a barrier.** Two of them are sealed, and the third has no link with either (rule 2). If one goes back to an old disk, it has to ask the other, and so seals again before it acknowledges anything.
3. **So a final log has all that its owner ever vouched for under the old owners.** Each such change is on two of the three, so any two final logs have it.
4. **Every voter under the new owners has all those changes.** Before the end that is rule 4. At the end two new owners have had them. At most one of those has lost them since, and a node that lacks them reads both co-owners (rule 7), of which one has them.
5. **Nothing is saved under the new owners before a log is final,** since its taker votes. So by step 2 no barrier of the old owners misses it. Among the new owners the start rule holds as ever, and rule 5 skips it only for a node that cannot have acknowledged anything.

No step mentions a node outside the move. Other moves only delay the end. That is why other links may stay, and other nodes be dead.

## Votes

`Agreement` is safe if no node votes twice in a step. A node's *witnesses* are the peers that its next start would read. It gives its own votes only to them, takes votes only from them, votes only once it has read them all, and stores every vote before it tells it.
That needs no link between all voters, so it holds as it is once nodes link to co-owners alone. Writing it down found [a bug](bugs/two-maps-of-one-version-are-chosen.md) in the released code.

## What the model explores

| world | scope | states |
|---|---|---|
| `moving` | one owner changes; any number of old disks, one after another | 198,032 |
| | two owners change; one old disk | 427,410 |
| | all three change; one old disk | 1,514,884 |
| `agreement`: three voters, one lost disk | split votes and a second try | 671,542 |
| | restarts; pledges; voters that are not peers | 437,362; 346,563; 36,895 |

Besides the flaws above, `planted-bugs.toml` has seven substitutions in the two rules' source that these worlds catch.

## What it corrected

- **I had links end only at the seal.** A leaver that had reached the end, and dropped the space, then counted as a read old owner for a starter that was still at the seal.
- **I had a node tell no votes at all to one that is no witness.** But it may be that one's witness, and have the only copy of its vote.
- **I took a leaver for recovered once the change had ended.** Back on a disk from before the seal, it then bore out a second old disk, and with a third owner that lagged the old owners served again. So a leaver on an old disk counts as a loss until it has heard of the end again, or is switched off.

Rule 5 is new, and came from reasoning. Today a newcomer on an old disk hears of the seal from any node. With few links, all its peers may lag as far as its disk does.

## What a reviewer should doubt

- `moving` has no pledges, payloads or late messages. The older scopes `NewOwner` and `DeadOwnerReplaced` have pledges, for one new owner, with stand-ins for these rules. `Party::note_read` must be called only where `Pact::is_seal_firmed_by` allows it, and the peer works with this node.
- It has one change. A node that skips a whole change must end all its links and start over, as today. Nothing explores a space that leaves and comes back meanwhile.
- It has no cursors. A link that outlasts a stage keeps its cursor, which is sound only if the two share the same spaces before and after. `ends_link` should imply that.
- Votes are explored with one lost disk for each choice. With two, a node can be put back on a disk with a vote that it has since cast otherwise. Nor does it have a disk that goes back to a stage with fewer witnesses.
- Progress is only shown to be possible: a change can end beside a dead old owner.
- A withdrawal needs a signed map with a higher version and the old placement, since devices may have the withdrawn one from the cluster file.

## What breaks when links outlast a stage

| where | what it assumes |
|---|---|
| `Links::restart` | asserts that no link is open, and makes every follower anew |
| `MapChange::compare_views` | a stage spreads only in `Follow` and `Differ`, so only because links close |
| `Gossip::done`, and `Words` with `firmness` and `barred` | sender and receiver are at the same stage. `MapChange::sent` assumes that a new stage has new links |
| `Groups::restart`, `Exchange::leave_stage` | all reads and words end with the stage |
| `Layout::voting_lanes`, `Ledger::merge_lanes` | every pair has a `Moving` lane. A pair without one would lose its cursor |
| `transition::enter` | a node that drops a space takes a new boot, which peers learn only from a new link |
| `Rhythm` | linked nodes have the same layout |
| `Past`, `Ledger::settled`, `Ledger::sealed_at` | one value serves all of a node's moves |

## What breaks when nodes link only to co-owners

`Ledger::peers()` means all other nodes. These callers, and those of `Pair::all` and `Layout::nodes`, need that or something in its place.

| where | with co-owners alone |
|---|---|
| `MapChange::all_guess_alike` | six empty neighbours would pass for the loss of every disk |
| `MapChange::compare_views`, `may_depart` | a leaver counts its witnesses among nodes that no longer link to it. A sleeper whose co-owners have all left never hears of the map |
| `transition::enter` | it drops `witnessed`, `owed` and cursors of a node that is no longer a peer, and with them the evidence that this node's disk has gone back |
| `has_finished_step`, `waiting_for`, `next_layout`, `Groups::is_fit_to_seal` | they want a read or a `Pong` of every node. `Change` replaces them |
| `Links::absence`, and so `is_gone` and `can_spare` | it is zero for a node without a follower, so a dead stranger is never away |
| `Groups::has_joined`, `note_if_new` | they count any old nodes, not each move's. Rule 5 replaces them |
| `Groups::await_again`, `enter_stage`, `update_standing`, `Pair::is_under` | they make a pact, and want a firm seal, beside every pair |
| `opening::open`, `Ledger::start_over` | `owed` is every node. Until it is fewer, a wiped node is ready, yet `recovering` while any stranger is away |
| `Groups::witness` | it takes every voter for a witness, and asks for a pledge beside every node |
| `Ledger::may_be_given_up`, `Saver::propose`, `Groups::begin_review` | only a node's peers could give it up, refuse its removal, or pass that on |
| `Groups::openings`, `awaits_partner`, `send_words`, `noted_absentees`, `pairs_to_review` | a stranger looks missed, so all would pledge against it |
| `LossWatch::tell`, `Losses::meet`, `Losses::is_real` | a node's own loss goes one hop. A restored node whose map is old does not meet the co-owners that it has by now |
| `Links::tell_of_barred` | a barred boot is told on links that exist, so a twin can find new co-owners that have not heard |
| `Ledger::peer_with_id`, `Saver::layout_changed` | links for relays must go on admitting every node |
| the server's `Links::peers` | it learns nodes' keys by dialling them, and treats any other caller as a device |
| `Status::peers`, and `cluster status` | they show which nodes reach which |
| `Rhythm::of`, `OpenFiles::share` | they grow with the cluster, not with the peers |
| `ClusterMap::regroup` | it does not keep the nodes connected without a zone, as a new table does, and votes need that |
| a map without groups | every node of another zone is a co-owner, so today's rules have to stay until such a cluster is rebalanced |
