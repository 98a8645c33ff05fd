//! A second small world, around [`Search`]: where the bytes of one large payload are.
//!
//! The first shows that a starter, and a new owner, come to have every record that was saved before they read. This one
//! takes that as given, and assumes that they have no other. It explores what the first leaves out: answers that are made
//! at different times, disks without room, a payload that is given up and brought back, and a change of owners to its end,
//! at which C drops its copy.

use stateright::{Checker, Model, Property};

use super::{
    steps::only_if,
    world::{ALL, Id, Set, Stage, Trio},
};
use crate::{Finding, Holders, Search};

/// One part of the rule, left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// A change that two owners have logged is called saved, wherever its payload is.
    RecordIsEnough,
    /// A co-owner's word that it holds the payload counts after it has started again.
    WordOutlivesLink,
    /// The same, after the owners have changed.
    WordOutlivesOwners,
    /// A payload is given up without an answer from every holder.
    SomeDenialsAreEnough,
    /// It is given up after one round.
    OneRoundIsEnough,
    /// A holder that has said no does not tell when it gets the payload.
    ArrivalIsNotTold,
    /// A node without room goes on as soon as anybody has the payload.
    NoRoomExcuses,
    /// What was found under the old owners serves under the new.
    FindingOutlivesOwners,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Starter {
    id: Id,
    /// Once it has read its co-owners: whether that has brought the record.
    has_record: Option<bool>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    /// Who has the payload.
    copies: Set,
    stage: Stage,
    /// The new owners that have finished the sealed stage, or need not wait since the old logs lack the record.
    done: Set,
    /// The node that has lost its disk, and is not whole yet.
    starter: Option<Starter>,
    /// The node that has taken the upload, and the co-owner that has told it of the second copy.
    word: Option<(Id, Id)>,
    /// Any node may search, but one at a time shows all that a search can get wrong.
    search: Option<(Id, Search)>,
    /// Those who have got the payload, and whose word of that is still on its way to the searcher.
    arrivals: Set,
    /// Whether the author has been told that the change is saved. Until then it keeps the bytes.
    is_told: bool,
    /// Why a node has gone on without the payload, if one has in this very step.
    excuse: Option<Finding>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    /// The device offers the change to the first, which gets the payload. So does the second, and says so.
    Upload(Id, Id),
    Tell,
    Fetch(Id),
    /// The node is killed, and started on an empty disk.
    Lose(Id),
    /// The file goes while the node runs, so its links stand. It counts as starting until it has mended that.
    Rot(Id),
    /// The starter reads its co-owners, which ends their links to its earlier boot.
    ReadBack,
    BeginRound(Id),
    /// With whether the searcher lacks room.
    Answer(Id, bool),
    /// The node is out of the searcher's reach.
    Fail(Id),
    BecomeWhole,
    FinishStage(Id),
    Advance,
}

fn holders(nodes: impl IntoIterator<Item = Id>) -> Holders {
    nodes.into_iter().map(|id| id as usize).collect()
}

impl World {
    fn owners(&self) -> Set {
        self.stage.owners().nodes()
    }

    /// What D copies before the seal it could as well get after it.
    fn keepers(&self) -> Set {
        if self.stage == Stage::Sealed { ALL } else { self.owners() }
    }

    fn is_starting(&self, id: Id) -> bool {
        self.starter.is_some_and(|starter| starter.id == id)
    }

    fn is_unlinked(&self, id: Id) -> bool {
        self.starter == Some(Starter { id, has_record: None })
    }

    fn is_finishing(&self, id: Id) -> bool {
        self.stage == Stage::Sealed && self.owners().has(id) && !self.done.has(id)
    }
}

#[derive(Debug, Clone, Copy)]
struct Rule(Option<Flaw>);

impl Rule {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// Lets a node go on beside these sets of owners, if it has the payload or an excuse.
    fn go_on(&self, world: &mut World, id: Id, trios: &[Trio]) -> Option<()> {
        if !world.copies.has(id) {
            let finding = world.search.filter(|(searcher, _)| *searcher == id)?.1.finding();
            let mut sets = trios.iter().map(|trio| trio.nodes()).filter(|nodes| nodes.has(id));
            let is_excused = sets.all(|nodes| finding.excuses(holders(nodes.without(id).iter())));
            only_if(is_excused || self.has(Flaw::NoRoomExcuses) && finding != Finding::Owed)?;
            world.excuse = Some(finding);
        }
        Some(())
    }

    fn search(&self, world: &mut World, step: Step) -> Option<()> {
        if let Step::BeginRound(id) = step {
            world.search = world.search.filter(|(searcher, _)| *searcher == id).or(Some((id, Search::default())));
        }
        let (id, mut search) = world.search?;
        let others = holders(world.keepers().without(id).iter());
        let is_awaited = |from| search.awaited.covers(holders([from]));
        match step {
            Step::BeginRound(_) if !search.is_asking() => search.begin_round(others),
            Step::Answer(from, _) if is_awaited(from) && !world.is_unlinked(from) => {
                if world.arrivals.has(from) && !self.has(Flaw::ArrivalIsNotTold) {
                    search.hear_of_arrival(holders([from]));
                }
                world.arrivals = world.arrivals.without(from);
                search.hear(holders([from]), world.copies.has(from));
            }
            Step::Fail(from) if is_awaited(from) => search.pass_over(holders([from])),
            _ => return None,
        }
        if !search.is_asking() {
            if self.has(Flaw::OneRoundIsEnough) {
                search.lacked = others;
            }
            let is_short_cut = self.has(Flaw::SomeDenialsAreEnough) && !search.lacked.is_empty();
            search.conclude(if is_short_cut { search.lacked } else { others }, matches!(step, Step::Answer(_, true)));
        }
        world.search = Some((id, search));
        Some(())
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Upload(to, second) => {
                only_if(!world.is_told && world.owners().has(to) && world.owners().has(second))?;
                only_if(!world.is_starting(to) && !world.is_unlinked(second))?;
                (world.copies, world.word) = (world.copies.with(to).with(second), Some((to, second)));
            }
            Step::Tell => {
                let is_vouched_for = world.word.take().is_some_and(|(to, _)| world.owners().has(to));
                only_if(is_vouched_for || self.has(Flaw::RecordIsEnough) && world.copies.count() > 0)?;
                world.is_told = true;
            }
            Step::Fetch(id) => {
                only_if(world.keepers().has(id) && !world.copies.has(id) && world.copies.count() > 0)?;
                (world.copies, world.arrivals) = (world.copies.with(id), world.arrivals.with(id));
            }
            Step::Lose(id) => {
                only_if(world.copies.has(id) && world.starter.is_none_or(|starter| starter.id == id))?;
                (world.copies, world.starter) = (world.copies.without(id), Some(Starter { id, has_record: None }));
                world.word.take_if(|(to, _)| *to == id);
            }
            Step::Rot(id) => {
                only_if(world.is_told && world.copies.has(id) && world.starter.is_none())?;
                (world.copies, world.starter) =
                    (world.copies.without(id), Some(Starter { id, has_record: Some(true) }));
            }
            Step::ReadBack => {
                let Starter { id, .. } = world.starter.filter(|starter| starter.has_record.is_none())?;
                world.starter = Some(Starter { id, has_record: Some(world.is_told) });
                world.word.take_if(|(_, second)| *second == id && !self.has(Flaw::WordOutlivesLink));
                world.search.iter_mut().for_each(|(_, search)| search.pass_over(holders([id])));
            }
            Step::BeginRound(_) | Step::Answer(..) | Step::Fail(_) => self.search(world, step)?,
            Step::BecomeWhole => {
                let Starter { id, has_record } = world.starter.take()?;
                let trios = match world.stage {
                    Stage::Old => &[Trio::Old][..],
                    Stage::Sealed => &[Trio::Old, Trio::New],
                    Stage::Steady => &[Trio::New],
                };
                if has_record? {
                    self.go_on(world, id, trios)?;
                }
            }
            Step::FinishStage(id) => {
                only_if(world.is_finishing(id))?;
                self.go_on(world, id, &[Trio::New])?;
                world.done = world.done.with(id);
            }
            Step::Advance => self.advance(world)?,
        }
        // A and B are alike, so A need not search.
        let is_waiting = |id| world.is_starting(id) || world.is_finishing(id) || self.has(Flaw::FindingOutlivesOwners);
        let may_search = |id| id != Id::A && world.keepers().has(id) && !world.copies.has(id) && is_waiting(id);
        world.search = world.search.filter(|(id, _)| may_search(*id));
        if world.search.is_none() {
            world.arrivals = Set::default();
        }
        Some(())
    }

    fn advance(&self, world: &mut World) -> Option<()> {
        world.word.take_if(|_| !self.has(Flaw::WordOutlivesOwners));
        world.search.take_if(|_| !self.has(Flaw::FindingOutlivesOwners));
        if world.stage == Stage::Old {
            (world.stage, world.done) = (Stage::Sealed, if world.is_told { Set::default() } else { ALL });
            return Some(());
        }
        // The change may end without one new owner.
        only_if(world.done.count() >= 2)?;
        (world.stage, world.done, world.copies) = (Stage::Steady, Set::default(), world.copies.without(Id::C));
        world.starter.take_if(|starter| starter.id == Id::C);
        Some(())
    }
}

impl Model for Rule {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Tell, Step::ReadBack, Step::BecomeWhole, Step::Advance]);
        for id in ALL.iter() {
            steps.extend(
                [Step::Fetch, Step::Lose, Step::Rot, Step::BeginRound, Step::Fail, Step::FinishStage].map(|it| it(id)),
            );
            steps.extend([false, true].map(|lacks_room| Step::Answer(id, lacks_room)));
            steps.extend(ALL.without(id).iter().map(|second| Step::Upload(id, second)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = World { excuse: None, ..*world };
        self.take(&mut next, step)?;
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a payload that is called saved has two copies", |_, world: &World| {
                !world.is_told || world.copies.count() >= if world.starter.is_some() { 1 } else { 2 }
            }),
            Property::sometimes("it is saved through a change of owners", |_, world: &World| {
                world.is_told && world.stage == Stage::Steady
            }),
            Property::sometimes("a node without room goes on", |_, world: &World| {
                world.is_told && matches!(world.excuse, Some(Finding::Elsewhere(_)))
            }),
            Property::sometimes("a payload is found lost, and then saved", |_, world: &World| {
                world.is_told && world.search.is_some_and(|(_, search)| search.finding() == Finding::Lost)
            }),
        ]
    }
}

fn explore(flaw: Option<Flaw>) -> (impl Checker<Rule>, Option<String>) {
    super::explore::first_failure(Rule(flaw))
}

#[test]
fn a_payload_that_is_called_saved_keeps_two_copies() {
    let (explored, counterexample) = explore(None);
    assert_eq!(counterexample, None);
    explored.assert_properties();
}

#[test]
fn each_part_of_the_rule_for_payloads_is_needed() {
    use Flaw::*;
    let of_verdicts = [RecordIsEnough, WordOutlivesLink, WordOutlivesOwners];
    for flaw in of_verdicts.into_iter().chain([
        SomeDenialsAreEnough,
        OneRoundIsEnough,
        ArrivalIsNotTold,
        NoRoomExcuses,
        FindingOutlivesOwners,
    ]) {
        println!("{flaw:?}: {}", explore(Some(flaw)).1.unwrap_or_else(|| panic!("{flaw:?} does no harm")));
    }
}
