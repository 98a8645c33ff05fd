//! A small world around [`Claimer`] as it ends deposits: one change with a large payload, which A takes from an author that
//! then vanishes.
//!
//! Whatever is logged is shown in the end. So from the logging on, the payload has to keep two copies, wherever the record
//! goes. An owner that is down or cut off takes no step. Any may restart, and one at a time may lose any part of its disk. Two may
//! leave out the third, again and again, and D may replace any of them. The one that is replaced may stay in the map with
//! all that it has, so that a later change could bring it back.

use stateright::{Checker, Model, Property};

use super::{
    explore::first_failure,
    steps::only_if,
    world::{ALL, Id, Set, Stage, Trio},
};
use crate::Claimer;

/// One part of the rule, left out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    PartnerIsNotTold,
    NewOwnerIsNotTold,
    DepositIsFreed,
    /// In two-owner mode, a file is freed on the word of a partner that has not recovered.
    StarterClearsOrphan,
    PartnersStoreLazily,
    OpenDepositEnds,
    RestartEndsDeposit,
    LeavingEndsDeposit,
    OldDiskDoesNotLapse,
    /// A deposit ends, although a former owner is still in the map.
    DepositDoesNotLast,
    LastingIsNotTold,
}

const TAKER: Id = Id::A;

/// How far the taker has come with the change.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Offer {
    #[default]
    Unmade,
    /// With the co-owner that has said, on a link that stands, that it holds the payload.
    Waits(Option<Id>),
    /// That co-owner has restarted, which the taker has yet to notice.
    Outlived(Id),
    Closed,
    /// The taker has restarted since.
    Orphaned,
}

impl Offer {
    fn is_open(self) -> bool {
        matches!(self, Self::Waits(_) | Self::Outlived(_))
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Owner {
    record: bool,
    payload: bool,
    deposit: bool,
    stored_deposit: bool,
    /// While it starts or the map is fenced: the logs that it has read.
    read: Set,
    is_starting: bool,
    /// The partner's receipt, and whether the partner has told this starter that it holds its own.
    holds_receipt: bool,
    relies_on_receipt: bool,
    /// Its record has come back with an old disk, and no co-owner has taken or refused it yet.
    is_in_doubt: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    owners: [Owner; 4],
    offer: Offer,
    was_logged: bool,
    /// In two-owner mode: the third.
    left_out: Option<Id>,
    /// The one that has lost data, and has not recovered.
    lossy: Option<Id>,
    stage: Stage,
    leaver: Option<Id>,
    leaver_stays: bool,
    /// The new owners that have finished the fenced stage.
    done: Set,
}

/// What a node comes back with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Disk {
    Sound,
    Empty,
    /// A copy from before the change, with any receipt.
    Earlier,
    WithoutPayload,
    /// A copy with a record that the node has lost since.
    WithRecord,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    Upload,
    Hold(Id),
    Log,
    GiveUp,
    /// The first gets the record, and nothing else, from the second.
    Follow(Id, Id),
    /// The first reads the second to a `Pong`.
    Read(Id, Id),
    Fetch(Id),
    Restart(Id, Disk),
    /// A starter hears that its partner holds its receipt.
    Ask(Id),
    Recover(Id),
    LeaveOut(Id),
    WriteReceipt(Id),
    TakeBack,
    /// The node reads one co-owner or both, and ends its deposit if it may.
    Settle(Id, Option<Id>),
    FreeOrphan(Id),
    Fence(Id),
    /// The same, and the node stays in the map.
    MoveAway(Id),
    Finish(Id),
    End,
}

impl std::ops::Index<Id> for World {
    type Output = Owner;

    fn index(&self, id: Id) -> &Owner {
        &self.owners[id as usize]
    }
}

impl std::ops::IndexMut<Id> for World {
    fn index_mut(&mut self, id: Id) -> &mut Owner {
        &mut self.owners[id as usize]
    }
}

impl World {
    fn owners(&self) -> Set {
        self.leaver.map_or(Trio::Old.nodes(), |leaver| ALL.without(leaver))
    }

    fn keepers(&self) -> Set {
        if self.stage == Stage::Sealed { ALL } else { self.owners() }
    }

    fn serves(&self, id: Id) -> bool {
        self.owners().has(id) && !self[id].is_starting && self.stage != Stage::Sealed
    }

    fn partner_of(&self, id: Id) -> Option<Id> {
        let third = self.left_out.filter(|third| *third != id && self.owners().has(id))?;
        self.owners().without(id).without(third).iter().next()
    }

    /// Whether the node has the payload if it has to, or has no room beside two co-owners that have it, or finds it lost.
    fn may_go_on(&self, id: Id) -> bool {
        let have = |nodes: Set| nodes.iter().filter(|it| self[*it].payload).count();
        let owner = self[id];
        owner.payload
            || !owner.record && !owner.deposit
            || have(self.owners().without(id)) == 2
            || have(self.keepers()) == 0
    }

    fn end_word_of(&mut self, id: Id) {
        if [Offer::Waits(Some(id)), Offer::Outlived(id)].contains(&self.offer) {
            self.offer = Offer::Waits(None);
        }
    }

    fn store(&mut self, id: Id) {
        self[id].stored_deposit = self[id].deposit;
    }
}

#[derive(Debug)]
struct Rule {
    flaw: Option<Flaw>,
    /// Whether the owners change, in place of old disks, a second holder, and two that start at once. All together would be too many states.
    has_move: bool,
}

impl Rule {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn deposit(&self, world: &mut World, id: Id) {
        world[id].deposit = true;
        world[id].stored_deposit |=
            world.leaver_stays || world.partner_of(id).is_some() && !self.has(Flaw::PartnersStoreLazily);
    }

    fn follow(&self, world: &mut World, reader: Id, source: Id) -> Option<()> {
        only_if(world.owners().has(reader) && world.keepers().has(source))?;
        if std::mem::take(&mut world[source].is_in_doubt)
            && !world[reader].record
            && !self.has(Flaw::OldDiskDoesNotLapse)
        {
            // It gives up its log, and starts again.
            world[source] = Owner { payload: world[source].payload, is_starting: true, ..Owner::default() };
        }
        world[reader].record |= world[source].record;
        Some(())
    }

    fn read(&self, world: &mut World, reader: Id, source: Id) -> Option<()> {
        self.follow(world, reader, source)?;
        let is_told = world.partner_of(source) == Some(reader) && !self.has(Flaw::PartnerIsNotTold)
            || world.stage == Stage::Sealed && !self.has(Flaw::NewOwnerIsNotTold)
            || world.stage == Stage::Steady && world.leaver_stays && !self.has(Flaw::LastingIsNotTold);
        // The boot that has asked for it has the record, if there is one.
        if world[source].deposit && is_told && (reader != TAKER || world.offer == Offer::Orphaned) {
            self.deposit(world, reader);
        }
        if source == TAKER && world.offer == Offer::Outlived(reader) {
            world.end_word_of(reader);
        }
        if world[reader].is_starting || world.stage == Stage::Sealed {
            world[reader].read = world[reader].read.with(source);
        }
        Some(())
    }

    fn restart(&self, world: &mut World, id: Id, disk: Disk) -> Option<()> {
        only_if(world.owners().has(id) && world.stage != Stage::Sealed)?;
        let is_simple =
            matches!(disk, Disk::Sound | Disk::Empty) && ALL.without(id).iter().all(|it| !world[it].is_starting);
        only_if(is_simple || !self.has_move)?;
        let old = world[id];
        if disk != Disk::Sound {
            only_if(world.lossy.is_none_or(|lossy| lossy == id))?;
            world.lossy = Some(id);
        }
        let kept = match disk {
            Disk::Sound => old,
            Disk::Empty => Owner::default(),
            Disk::Earlier => Owner { holds_receipt: old.holds_receipt, ..Owner::default() },
            Disk::WithoutPayload => Owner { payload: false, ..old },
            Disk::WithRecord => {
                only_if(world.was_logged && !old.record)?;
                Owner { record: true, payload: id == TAKER, is_in_doubt: true, ..Owner::default() }
            }
        };
        let (read, relies_on_receipt) = Default::default();
        world[id] = Owner { deposit: kept.stored_deposit, is_starting: true, read, relies_on_receipt, ..kept };
        if id == TAKER && world.offer != Offer::Unmade {
            world.offer = Offer::Orphaned;
        } else if world.offer == Offer::Waits(Some(id)) {
            world.offer = Offer::Outlived(id);
        }
        Some(())
    }

    fn recover(&self, world: &mut World, id: Id) -> Option<()> {
        let (owner, partner) = (world[id], world.partner_of(id));
        let has_read =
            owner.read.count() == 2 || owner.relies_on_receipt && partner.is_some_and(|it| owner.read.has(it));
        only_if(owner.is_starting && has_read && !owner.is_in_doubt && world.may_go_on(id))?;
        world[id] = Owner { is_starting: false, read: Set::default(), relies_on_receipt: false, ..owner };
        world.lossy.take_if(|lossy| *lossy == id);
        Some(())
    }

    fn settle(&self, world: &mut World, id: Id, only: Option<Id>) -> Option<()> {
        only_if(world[id].deposit && world.serves(id) && only != Some(id))?;
        let asked = only.map_or(world.owners().without(id), |only| Set::default().with(only));
        for other in asked.iter() {
            // A partner abstains from the third's quorum checks.
            only_if(world.serves(other) && world.left_out != Some(id))?;
            self.read(world, id, other)?;
        }
        let taker = match world.offer {
            _ if !world.owners().has(TAKER) && self.has(Flaw::LeavingEndsDeposit) => Claimer::HasClosed,
            _ if !world.owners().has(TAKER) => Claimer::HasLeft,
            _ if !asked.with(id).has(TAKER) => Claimer::MayLog,
            Offer::Orphaned if !self.has(Flaw::RestartEndsDeposit) => {
                Claimer::restarted(world.left_out.is_some(), false)
            }
            offer if offer.is_open() && !self.has(Flaw::OpenDepositEnds) => Claimer::MayLog,
            _ => Claimer::HasClosed,
        };
        let is_lasting = world.leaver_stays && !self.has(Flaw::DepositDoesNotLast);
        only_if(taker.settles_claim(!is_lasting && asked.count() == 2))?;
        (world[id].deposit, world[id].stored_deposit) = Default::default();
        Some(())
    }

    fn free_orphan(&self, world: &mut World, id: Id) -> Option<()> {
        only_if(world.serves(id) && world[id].payload)?;
        let asked = world.partner_of(id).map_or(world.owners().without(id), |partner| Set::default().with(partner));
        only_if(!world.offer.is_open() || !asked.with(id).has(TAKER))?;
        for other in asked.iter() {
            only_if(asked.count() == 2 || world.serves(other) || self.has(Flaw::StarterClearsOrphan))?;
            self.read(world, id, other)?;
        }
        only_if(!world[id].record && (!world[id].deposit || self.has(Flaw::DepositIsFreed)))?;
        world[id].payload = false;
        world.end_word_of(id);
        Some(())
    }

    fn take_offer(&self, world: &mut World, step: Step) -> Option<()> {
        let work_together = |id| id != TAKER && world.left_out.is_none_or(|third| third != id && third != TAKER);
        only_if(world.serves(TAKER))?;
        match (step, world.offer) {
            (Step::Upload, Offer::Unmade) if world.stage == Stage::Old => {
                world[TAKER].payload = true;
                world.offer = Offer::Waits(None);
            }
            (Step::Hold(id), offer) if offer.is_open() && world.owners().has(id) && work_together(id) => {
                only_if(id == Id::B || !self.has_move)?;
                world[id].payload = true;
                self.deposit(world, id);
                world.offer = Offer::Waits(Some(id));
            }
            (Step::Log, Offer::Waits(Some(id)) | Offer::Outlived(id)) if work_together(id) => {
                world[TAKER].record = true;
                world.was_logged = true;
                world.offer = Offer::Closed;
            }
            (Step::GiveUp, offer) if offer.is_open() => world.offer = Offer::Closed,
            _ => return None,
        }
        Some(())
    }

    fn change_pledges(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::LeaveOut(third) => {
                let pair = world.owners().without(third);
                only_if(world.left_out.is_none() && pair.count() == 2 && pair.iter().all(|id| world.serves(id)))?;
                world.left_out = Some(third);
                for id in pair.iter() {
                    world.store(id);
                }
            }
            Step::WriteReceipt(id) => {
                let partner = world.partner_of(id).filter(|partner| world.serves(id) && world.serves(*partner))?;
                self.read(world, id, partner)?;
                let has_fetched = world.may_go_on(id);
                world[id].holds_receipt |= has_fetched;
                if has_fetched {
                    world.store(id);
                }
            }
            Step::Ask(id) => {
                only_if(world[id].is_starting && world[world.partner_of(id)?].holds_receipt)?;
                world[id].relies_on_receipt = true;
            }
            _ => {
                let third = world.left_out?;
                for id in world.owners().without(third).iter() {
                    self.read(world, id, third)?;
                    only_if(world.serves(id) && world.may_go_on(id))?;
                    world[id].holds_receipt = false;
                }
                world.left_out = None;
            }
        }
        Some(())
    }

    fn change_owners(world: &mut World, step: Step) -> Option<()> {
        match (step, world.stage) {
            (Step::Fence(leaver) | Step::MoveAway(leaver), Stage::Old) => {
                only_if(world.owners().has(leaver) && world.owners().iter().all(|id| world.serves(id)))?;
                for id in world.owners().iter() {
                    world[id] = Owner { read: Set::default().with(id), holds_receipt: false, ..world[id] };
                    world.store(id);
                    world.end_word_of(id);
                }
                (world.stage, world.leaver, world.left_out) = (Stage::Sealed, Some(leaver), None);
                world.leaver_stays = step == Step::MoveAway(leaver);
            }
            (Step::Finish(id), Stage::Sealed) => {
                only_if(world.owners().has(id) && world[id].read.without(Id::D).count() >= 2 && world.may_go_on(id))?;
                world.done = world.done.with(id);
                world.store(id);
            }
            // The change may end without one new owner, which then reads its co-owners afresh.
            (Step::End, Stage::Sealed) if world.done.count() >= 2 => {
                for id in ALL.iter() {
                    let stays = Owner { read: Set::default(), is_starting: !world.done.has(id), ..world[id] };
                    let left = Owner { record: world.leaver_stays && world[id].record, ..Owner::default() };
                    world[id] = if world.leaver == Some(id) { left } else { stays };
                }
                (world.stage, world.done) = (Stage::Steady, Set::default());
            }
            _ => return None,
        }
        Some(())
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Upload | Step::Hold(_) | Step::Log | Step::GiveUp => self.take_offer(world, step),
            Step::Follow(reader, source) => self.follow(world, reader, source),
            Step::Read(reader, source) => self.read(world, reader, source),
            Step::Fetch(id) => {
                only_if((world[id].record || world[id].deposit) && world.keepers().iter().any(|it| world[it].payload))?;
                world[id].payload = true;
                Some(())
            }
            Step::Restart(id, disk) => self.restart(world, id, disk),
            Step::Recover(id) => self.recover(world, id),
            Step::LeaveOut(_) | Step::WriteReceipt(_) | Step::Ask(_) | Step::TakeBack => {
                self.change_pledges(world, step)
            }
            Step::Settle(id, only) => self.settle(world, id, only),
            Step::FreeOrphan(id) => self.free_orphan(world, id),
            Step::Fence(_) | Step::MoveAway(_) | Step::Finish(_) | Step::End => {
                Self::change_owners(world, step).filter(|()| self.has_move)
            }
        }
    }
}

impl Model for Rule {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use {Disk::*, Step::*};
        steps.extend([Upload, Log, GiveUp, TakeBack, End]);
        for id in ALL.iter() {
            let own = [Hold, Fetch, Ask, Recover, LeaveOut, WriteReceipt, FreeOrphan, Fence, MoveAway, Finish];
            steps.extend(own.map(|step| step(id)));
            steps.extend([Sound, Empty, Earlier, WithoutPayload, WithRecord].map(|disk| Restart(id, disk)));
            steps.push(Settle(id, None));
            for other in ALL.without(id).iter() {
                steps.extend([Follow(id, other), Read(id, other), Settle(id, Some(other))]);
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step)?;
        for owner in next.owners.iter_mut().filter(|owner| owner.record && owner.payload) {
            (owner.deposit, owner.stored_deposit) = Default::default();
        }
        (next != *world).then_some(next)
    }

    /// Once two sound owners have all of it, it is a saved change like any other.
    fn within_boundary(&self, world: &World) -> bool {
        let has_all = |id: &Id| world[*id].record && world[*id].payload && world.lossy != Some(*id);
        world.owners().iter().filter(has_all).count() < 2
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn has_record(world: &World, id: Id) -> bool {
            world[id].record && !world[id].is_in_doubt
        }
        vec![
            Property::always("a logged change has its payload on two, or on one beside a loss", |_, world: &World| {
                let copies = world.keepers().iter().filter(|id| world[*id].payload || world.lossy == Some(*id));
                !ALL.iter().any(|id| has_record(world, id)) || copies.count() >= 2
            }),
            Property::sometimes("a record comes back after its taker has lost it", |_, world: &World| {
                world.offer == Offer::Orphaned
                    && world.lossy == Some(TAKER)
                    && has_record(world, TAKER)
                    && !world[TAKER].payload
            }),
            Property::sometimes("the payload of a record that is lost is freed", |_, world: &World| {
                let is_empty = |owner: &Owner| !owner.payload && !owner.record && !owner.deposit;
                world.was_logged && world.owners.iter().all(is_empty)
            }),
        ]
    }
}

#[test]
fn the_payload_of_a_logged_change_keeps_two_copies() {
    for has_move in [false, true] {
        let (explored, counterexample) = first_failure(Rule { flaw: None, has_move });
        assert_eq!(counterexample, None);
        explored.assert_properties();
    }
}

#[test]
fn each_part_of_the_rule_for_deposits_is_needed() {
    use Flaw::*;
    let of_keeping = [PartnerIsNotTold, DepositIsFreed, StarterClearsOrphan, PartnersStoreLazily];
    let (of_ending, of_moves) = (
        [OpenDepositEnds, RestartEndsDeposit, OldDiskDoesNotLapse],
        [NewOwnerIsNotTold, LeavingEndsDeposit, DepositDoesNotLast, LastingIsNotTold],
    );
    for flaw in [&of_keeping[..], &of_ending, &of_moves].concat() {
        let rule = Rule { flaw: Some(flaw), has_move: of_moves.contains(&flaw) };
        println!("{flaw:?}: {}", first_failure(rule).1.unwrap_or_else(|| panic!("{flaw:?} does no harm")));
    }
}
