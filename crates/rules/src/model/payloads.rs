//! A second small world, around [`Search`]: where the bytes of one large payload are.
//!
//! The first shows that a starter, and a new owner, come to have every record that was saved before they read. This one
//! takes that as given, and assumes that they have no other. It explores what the first leaves out: answers that are made
//! at different times, disks without room, a payload that is given up and brought back, and a change of owners to its end,
//! at which C drops its copy.

use stateright::{Checker, Model, Property};

use super::{
    explore::first_failure,
    steps::only_if,
    world::{ALL, Id, Set, Stage, Trio},
};
use crate::{Finding, Holders, Holding, Search};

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
    /// One witness shows that a payload is still lost.
    OneWitnessIsEnough,
    /// Two witnesses among the old owners show that after the seal too.
    OldWitnessesAreEnough,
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
    /// Those who have found it lost and have not had it since, and those of them who found that after the seal.
    witnesses: Set,
    late_witnesses: Set,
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
    /// The node finds, by a search of its own, that nobody has the payload.
    FindLost(Id),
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

    fn add_witness(&mut self, id: Id) {
        self.witnesses = self.witnesses.with(id);
        if self.stage == Stage::Sealed {
            self.late_witnesses = self.late_witnesses.with(id);
        }
    }

    fn is_finishing(&self, id: Id) -> bool {
        self.stage == Stage::Sealed && self.owners().has(id) && !self.done.has(id)
    }
}

#[derive(Debug, Clone, Copy)]
struct Rule {
    flaw: Option<Flaw>,
    /// Whether there are witnesses, in place of full disks and of files that go. All together would be too many states.
    has_witnesses: bool,
}

impl Rule {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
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
                let lack = if world.witnesses.has(from) { Holding::Lost } else { Holding::Lacks };
                search.hear(holders([from]), if world.copies.has(from) { Holding::Has } else { lack });
            }
            Step::Fail(from) if is_awaited(from) => search.pass_over(holders([from])),
            _ => return None,
        }
        if !search.is_asking() {
            if self.has(Flaw::OneRoundIsEnough) {
                search.lacked = others;
            }
            let trios = match world.stage {
                Stage::Sealed if !self.has(Flaw::OldWitnessesAreEnough) => &[Trio::Old, Trio::New][..],
                Stage::Steady => &[Trio::New],
                _ => &[Trio::Old],
            };
            let is_witness = world.witnesses.has(id) || self.has(Flaw::OneWitnessIsEnough);
            search.count_witnesses(holders([id]), is_witness, trios.iter().map(|trio| holders(trio.nodes().iter())));
            let is_short_cut = self.has(Flaw::SomeDenialsAreEnough) && !search.lacked.is_empty();
            let others = if is_short_cut { search.lacked } else { others };
            if search.conclude(others, matches!(step, Step::Answer(_, true))) == Finding::Lost && self.has_witnesses {
                world.add_witness(id);
            }
        }
        world.search = Some((id, search));
        Some(())
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Upload(to, second) => {
                only_if(!world.is_told && world.owners().has(to) && world.owners().has(second))?;
                only_if(!world.is_starting(to) && !world.is_unlinked(second))?;
                world.copies = world.copies.with(to).with(second);
                world.word = Some((to, second));
            }
            Step::Tell => {
                let is_vouched_for = world.word.take().is_some_and(|(to, _)| world.owners().has(to));
                only_if(is_vouched_for || self.has(Flaw::RecordIsEnough) && world.copies.count() > 0)?;
                world.is_told = true;
            }
            Step::Fetch(id) => {
                only_if(world.keepers().has(id) && !world.copies.has(id) && world.copies.count() > 0)?;
                world.copies = world.copies.with(id);
                world.arrivals = world.arrivals.with(id);
            }
            Step::Lose(id) => {
                only_if(world.copies.has(id) && world.starter.is_none_or(|starter| starter.id == id))?;
                world.copies = world.copies.without(id);
                world.starter = Some(Starter { id, has_record: None });
                world.word.take_if(|(to, _)| *to == id);
            }
            Step::Rot(id) => {
                only_if(!self.has_witnesses && world.is_told && world.copies.has(id) && world.starter.is_none())?;
                world.copies = world.copies.without(id);
                world.starter = Some(Starter { id, has_record: Some(true) });
            }
            Step::ReadBack => {
                let Starter { id, .. } = world.starter.filter(|starter| starter.has_record.is_none())?;
                world.starter = Some(Starter { id, has_record: Some(world.is_told) });
                world.word.take_if(|(_, second)| *second == id && !self.has(Flaw::WordOutlivesLink));
                if let Some((_, search)) = &mut world.search {
                    search.pass_over(holders([id]));
                }
            }
            Step::FindLost(id) => {
                only_if(self.has_witnesses && world.keepers().has(id) && world.copies.count() == 0)?;
                world.add_witness(id);
            }
            Step::Answer(_, true) if self.has_witnesses => return None,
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
        for id in world.copies.iter() {
            world.witnesses = world.witnesses.without(id);
            world.late_witnesses = world.late_witnesses.without(id);
        }
        // A and B are alike, so A need not search.
        let is_waiting = |id| world.is_starting(id) || world.is_finishing(id) || self.has(Flaw::FindingOutlivesOwners);
        let may_search = |id| id != Id::A && world.keepers().has(id) && !world.copies.has(id) && is_waiting(id);
        world.search = world.search.filter(|(id, _)| may_search(*id));
        // Without files that go, a word of an arrival changes nothing.
        if world.search.is_none() || self.has_witnesses {
            world.arrivals = Set::default();
        }
        Some(())
    }

    fn advance(&self, world: &mut World) -> Option<()> {
        world.word.take_if(|_| !self.has(Flaw::WordOutlivesOwners));
        world.search.take_if(|_| !self.has(Flaw::FindingOutlivesOwners));
        if world.stage == Stage::Old {
            world.stage = Stage::Sealed;
            world.done = if world.is_told { Set::default() } else { ALL };
            return Some(());
        }
        // The change may end without one new owner.
        only_if(world.done.count() >= 2)?;
        world.stage = Stage::Steady;
        world.done = Set::default();
        world.copies = world.copies.without(Id::C);
        world.witnesses = std::mem::take(&mut world.late_witnesses).without(Id::C);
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
                [Step::Fetch, Step::Lose, Step::Rot, Step::FindLost, Step::BeginRound, Step::Fail, Step::FinishStage]
                    .map(|it| it(id)),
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
            Property::sometimes(
                "a node goes on without room, or on the word of witnesses",
                |rule: &Rule, world: &World| match rule.has_witnesses {
                    true => world.search.is_some_and(|(_, it)| {
                        it.finding() == Finding::Lost && it.lacked.is_empty() && !it.is_asking()
                    }),
                    false => world.is_told && matches!(world.excuse, Some(Finding::Elsewhere(_))),
                },
            ),
            Property::sometimes("a payload is found lost, and then saved", |_, world: &World| {
                world.is_told && world.search.is_some_and(|(_, search)| search.finding() == Finding::Lost)
            }),
        ]
    }
}

#[test]
fn a_payload_that_is_called_saved_keeps_two_copies() {
    for has_witnesses in [false, true] {
        let (explored, counterexample) = first_failure(Rule { flaw: None, has_witnesses });
        assert_eq!(counterexample, None);
        explored.assert_properties();
    }
}

#[test]
fn each_part_of_the_rule_for_payloads_is_needed() {
    use Flaw::*;
    let of_verdicts = [RecordIsEnough, WordOutlivesLink, WordOutlivesOwners];
    let of_searches = [SomeDenialsAreEnough, OneRoundIsEnough, ArrivalIsNotTold, NoRoomExcuses, FindingOutlivesOwners];
    let of_witnesses = [OneWitnessIsEnough, OldWitnessesAreEnough];
    for flaw in [&of_verdicts[..], &of_searches, &of_witnesses].concat() {
        let rule = Rule { flaw: Some(flaw), has_witnesses: of_witnesses.contains(&flaw) };
        println!("{flaw:?}: {}", first_failure(rule).1.unwrap_or_else(|| panic!("{flaw:?} does no harm")));
    }
}
