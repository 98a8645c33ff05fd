//! A third small world, around [`Deletions`]: one owner's log, its index and its packs, and a follower that reads it.
//!
//! The log has a parent and its child, a change that must live, a deletion, and a late child that was logged before the
//! deletion was saved. Any record may be packed at any time, the node may crash or lose its index or the log's end, and
//! the follower's disk may be full. Streams, packs and the index are stand-ins.

use instep_model::{Deletion, TreeId, TypeName};
use stateright::{Checker, Model, Property};

use super::{explore::first_failure, steps::only_if};
use crate::{Cause, Deletions, Listing, Reliance, Subject};

/// Each record takes one byte of the log.
const RECORDS: usize = 5;
const PARENT: usize = 0;
const CHILD: usize = 1;
const LIVE: usize = 2;
const DELETION: usize = 3;
const LATE_CHILD: usize = 4;
const DOOMED: [usize; 3] = [PARENT, CHILD, LATE_CHILD];
const LISTING: Listing = Listing { start: DELETION as u64, end: DELETION as u64 + 1, commit: 1 };
const OVERTAKES: &str = "a follower whose disk is full gets the deletion";

/// One part of the rule, left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// A deletion counts as soon as it is logged.
    UnsavedDeletionCounts,
    /// Records are removed before the index has the deletion durably.
    IndexNeedNotBeDurable,
    /// A stream skips dead records, and the deletion comes in its turn.
    StreamSkipsSilently,
    /// The same, but it holds back its `Pong` until then.
    OnlyThePongWaits,
    /// A stream sends whatever packing has left.
    ReadersGetWhatIsLeft,
    /// A stream sends no deletion ahead of its turn, and waits.
    DeletionsWaitTheirTurn,
    /// A pack counts although the log is shorter than it relies on.
    ChecksumsMakeAPackValid,
    /// An index is built again in the log's order alone.
    IndexIsRebuiltInOnePass,
    /// A dead change is indexed like any other.
    DeadChangeIsNew,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Kind {
    Purge,
    Cutoff,
    Space,
}

#[derive(Debug, Clone, Copy)]
struct Rule {
    kind: Kind,
    flaw: Option<Flaw>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Index {
    /// It has taken in the records before this.
    next: usize,
    is_listed: bool,
    /// The doomed records to which its stubs lead.
    leads_to: [bool; RECORDS],
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Follower {
    /// What it reports to the other co-owner, which then leaves out what lies before.
    position: usize,
    has: [bool; RECORDS],
    /// How far it was when it last passed a read barrier.
    ponged: usize,
    is_full: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    logged: usize,
    is_saved: bool,
    index: Index,
    durable_index: Index,
    removed: [bool; RECORDS],
    /// What the packs rely on.
    reliance: Reliance,
    follower: Follower,
    /// The log's end is gone. The node goes on with the rest, or else sets it all apart.
    has_lost_end: bool,
    is_set_apart: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    Log,
    Save,
    Index,
    SyncIndex,
    Pack(usize),
    Crash,
    LoseIndex,
    LoseEnd,
    Ship,
    Overtake,
    Pong,
    Fill,
}

impl Rule {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Asks the real rule about a record.
    fn ask<T>(&self, index: Index, record: usize, question: impl FnOnce(&Deletions, Subject<'_>) -> T) -> T {
        let (plain, tree) = (TypeName::new("photo").expect("a name"), TreeId([1; 32]));
        let deletion = match self.kind {
            Kind::Purge => Deletion::Purge(tree),
            Kind::Cutoff => Deletion::Cutoff { ty: plain.clone(), end_ms: 10 },
            Kind::Space => Deletion::Space,
        };
        let (ty, tree) = match (record, self.kind) {
            (LIVE, Kind::Purge) => (plain.in_period(10), TreeId([2; 32])),
            (LIVE, Kind::Cutoff) => (plain.in_period(11), TreeId([2; 32])),
            (LIVE, Kind::Space) | (DELETION, Kind::Cutoff | Kind::Space) => (TypeName::members(), TreeId([3; 32])),
            _ => (plain.in_period(10), tree),
        };
        let mut deletions = Deletions::default();
        if index.is_listed {
            deletions.add(Cause::Signed(deletion), LISTING);
        }
        let is_purge = record == DELETION && self.kind == Kind::Purge;
        question(&deletions, Subject { ty: &ty, tree, is_purge, end: record as u64 + 1 })
    }

    fn omission(&self, world: &World, record: usize) -> Option<Reliance> {
        let is_durable = world.durable_index.is_listed || self.has(Flaw::IndexNeedNotBeDurable);
        let durable = if is_durable { LISTING.commit } else { 0 };
        self.ask(world.index, record, |deletions, change| deletions.omission(change, durable)).map(Reliance::on)
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        only_if(!world.is_set_apart)?;
        match step {
            Step::Log => {
                only_if(world.logged < RECORDS && !world.has_lost_end)?;
                world.logged += 1;
            }
            Step::Save => world.is_saved |= world.logged > DELETION,
            Step::Index => self.index(world)?,
            Step::SyncIndex => world.durable_index = world.index,
            Step::Pack(record) => {
                only_if(record < world.logged)?;
                world.reliance = world.reliance.max(self.omission(world, record)?);
                world.removed[record] = true;
            }
            Step::Crash => world.index = world.durable_index,
            Step::LoseIndex => self.reset_index(world),
            Step::LoseEnd => {
                only_if(world.logged > DELETION)?;
                world.logged = DELETION;
                world.has_lost_end = true;
                world.is_set_apart =
                    !world.reliance.is_met(world.logged as u64) && !self.has(Flaw::ChecksumsMakeAPackValid);
                self.reset_index(world);
            }
            Step::Ship => self.ship(world)?,
            Step::Overtake => {
                only_if(world.index.is_listed && !self.has(Flaw::DeletionsWaitTheirTurn))?;
                world.follower.has[DELETION] = true;
            }
            Step::Pong => {
                let has_skipped = (0..world.follower.position).any(|record| !world.follower.has[record]);
                only_if(!self.has(Flaw::OnlyThePongWaits) || !has_skipped || world.follower.has[DELETION])?;
                world.follower.ponged = world.follower.position;
            }
            Step::Fill => world.follower.is_full |= world.follower.position == 0 && !world.follower.has[DELETION],
        }
        Some(())
    }

    fn index(&self, world: &mut World) -> Option<()> {
        let record = world.index.next;
        only_if(record < world.logged)?;
        only_if(record < DELETION || world.is_saved || self.has(Flaw::UnsavedDeletionCounts))?;
        let is_dead = self.ask(world.index, record, Deletions::is_dead) && !self.has(Flaw::DeadChangeIsNew);
        if record == DELETION {
            world.index.is_listed = true;
            world.index.leads_to = Default::default();
        } else if DOOMED.contains(&record) && !is_dead && !world.removed[record] {
            for earlier in DOOMED.into_iter().filter(|earlier| *earlier <= record) {
                world.index.leads_to[earlier] = true;
            }
        }
        world.index.next += 1;
        Some(())
    }

    /// A new index begins with the deletions that the packs rely on.
    fn reset_index(&self, world: &mut World) {
        let is_relied_on = world.reliance > Reliance::default() && world.logged > DELETION;
        let is_listed = is_relied_on && !self.has(Flaw::IndexIsRebuiltInOnePass);
        world.index = Index { is_listed, ..Index::default() };
        world.durable_index = world.index;
    }

    fn ship(&self, world: &mut World) -> Option<()> {
        let record = world.follower.position;
        only_if(record < world.logged)?;
        let gap = world.removed[record].then_some(world.reliance);
        let omitted = if self.has(Flaw::ReadersGetWhatIsLeft) { gap } else { gap.or(self.omission(world, record)) };
        let follower = &mut world.follower;
        match omitted {
            Some(reliance) => {
                let known_to = if follower.has[DELETION] { LISTING.end } else { record as u64 };
                let skips = [Flaw::StreamSkipsSilently, Flaw::OnlyThePongWaits, Flaw::ReadersGetWhatIsLeft];
                only_if(reliance.is_met(known_to) || skips.into_iter().any(|flaw| self.has(flaw)))?;
            }
            None => {
                only_if(!follower.is_full || record == DELETION)?;
                follower.has[record] = true;
            }
        }
        follower.position += 1;
        Some(())
    }
}

impl Follower {
    fn has_all_before(&self, end: usize) -> bool {
        (0..end).all(|record| self.has[record] || DOOMED.contains(&record) && self.has[DELETION])
    }
}

impl Model for Rule {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Log, Save, Index, SyncIndex, Crash, LoseIndex, LoseEnd, Ship, Overtake, Pong, Fill]);
        steps.extend((0..RECORDS).map(Pack));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("only what a saved deletion covers is removed", |_, world: &World| {
                (0..RECORDS).all(|record| !world.removed[record] || world.is_saved && DOOMED.contains(&record))
            }),
            Property::always("the index leads to no removed record", |_, world: &World| {
                (0..RECORDS).all(|record| !(world.index.leads_to[record] && world.removed[record]))
            }),
            Property::always("nothing dead is in the index", |_, world: &World| {
                !world.index.is_listed || !world.index.leads_to.contains(&true)
            }),
            Property::always("a barrier passes with each change or its deletion", |_, world: &World| {
                world.follower.has_all_before(world.follower.ponged)
            }),
            Property::always("a follower has no child without its parent or the deletion", |_, world: &World| {
                !world.follower.has[CHILD] || world.follower.has_all_before(CHILD)
            }),
            Property::always("a position stands for each change or its deletion", |_, world: &World| {
                world.follower.has_all_before(world.follower.position)
            }),
            Property::sometimes(
                "all that is dead is removed, and the follower reads to the end",
                |_, world: &World| {
                    DOOMED.iter().all(|record| world.removed[*record]) && world.follower.ponged == RECORDS
                },
            ),
            Property::sometimes(OVERTAKES, |_, world: &World| world.follower.is_full && world.follower.has[DELETION]),
        ]
    }
}

const KINDS: [Kind; 3] = [Kind::Purge, Kind::Cutoff, Kind::Space];

#[test]
fn nothing_live_is_lost_and_nothing_dead_comes_back() {
    for kind in KINDS {
        let (explored, counterexample) = first_failure(Rule { kind, flaw: None });
        assert_eq!(counterexample, None);
        explored.assert_properties();
    }
}

#[test]
fn each_part_of_the_rule_for_deletions_is_needed() {
    use Flaw::*;
    let of_disks = [UnsavedDeletionCounts, IndexNeedNotBeDurable, ChecksumsMakeAPackValid, IndexIsRebuiltInOnePass];
    let of_readers = [StreamSkipsSilently, OnlyThePongWaits, ReadersGetWhatIsLeft, DeadChangeIsNew];
    for kind in KINDS {
        for flaw in [of_disks, of_readers].concat() {
            let counterexample = first_failure(Rule { kind, flaw: Some(flaw) }).1;
            println!("{flaw:?}: {}", counterexample.unwrap_or_else(|| panic!("{flaw:?} does no harm")));
        }
        let (explored, _) = first_failure(Rule { kind, flaw: Some(DeletionsWaitTheirTurn) });
        assert!(explored.discovery(OVERTAKES).is_none(), "a deletion need not overtake");
    }
}
