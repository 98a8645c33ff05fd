//! The rule, as the steps that nodes may take. A step that returns `None` is not allowed in that state.

use crate::{
    Flaw, Rule, Scope,
    world::{ALL, Content, Disk, Id, Message, NEW, Node, OLD, Set, Stage, Start, Word, World},
};

/// One thing that happens.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// A device uploads the large payload to this node.
    Upload(Id),
    /// The node is killed and started.
    Restart(Id),
    /// The node is killed, and started on this disk.
    Rewind(Id, Disk),
    /// The node begins the next stage of the change of owners.
    Advance(Id),
    /// The first node does something for the second, and what it says arrives at once.
    Now(Id, Act, Id),
    /// The same, but what it says is late.
    Late(Id, Act, Id),
    /// The late message arrives.
    Arrive,
}

/// What one node does for another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Act {
    /// Ships its record, or else serves the record's payload.
    Ships,
    /// Fetches the payload of a change that the other is about to log.
    Holds,
    /// Acknowledges the record. Without a large payload, this step also takes the change in and ships it.
    Acknowledges,
    /// Says whether it holds a note on the other, which is starting.
    Tells,
    /// The same, and is then read to a `Pong`.
    Answers,
    PledgesTo,
    /// Erases its note, since the other has met the third.
    Releases,
    /// Says that it is at a later stage.
    Overtakes,
}

const ACTS: [Act; 8] = [
    Act::Ships,
    Act::Holds,
    Act::Acknowledges,
    Act::Tells,
    Act::Answers,
    Act::PledgesTo,
    Act::Releases,
    Act::Overtakes,
];

fn only_if(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Rule {
    pub(crate) fn list_steps(&self, world: &World, steps: &mut Vec<Step>) {
        let nodes = if self.changes_owners() { ALL } else { OLD };
        let nodes = if world.death.is_some() { nodes.without(Id::C) } else { nodes };
        for id in nodes.iter() {
            steps.extend([Step::Upload(id), Step::Advance(id)]);
            let others_starting = ALL.without(id).iter().filter(|other| !world[*other].is_whole()).count();
            let may_restart = others_starting <= self.other_starters();
            steps.extend(may_restart.then_some(Step::Restart(id)));
            if may_restart && world.rewound.is_none_or(|rewound| rewound == id) {
                steps.extend(self.older_disks(id, world[id].disk).map(|disk| Step::Rewind(id, disk)));
            }
            for other in nodes.without(id).iter() {
                let acts = ACTS.into_iter().filter(|act| *act != Act::Tells || self.has_early_acknowledgements());
                steps.extend(acts.map(|act| Step::Now(id, act, other)));
                let may_be_late = |act: &Act| match self.scope {
                    Scope::LateMessages => !matches!(act, Act::Ships | Act::Overtakes),
                    Scope::Payload => *act == Act::Holds,
                    _ => false,
                };
                if world.late.is_none() {
                    steps.extend(ACTS.into_iter().filter(may_be_late).map(|act| Step::Late(id, act, other)));
                }
            }
        }
        steps.extend(world.late.map(|_| Step::Arrive));
    }

    /// The disks that differ from this one in one respect, as an old copy or a damaged one might. Rewinds may follow each other,
    /// so a node can come back with any part of its content, at any earlier stage, and with any pledge and notes at all.
    fn older_disks(&self, id: Id, disk: Disk) -> impl Iterator<Item = Disk> {
        let apart = self.scope == Scope::Payload;
        let contents = [
            Content { record: false, payload: apart && disk.content.payload },
            Content { record: apart && disk.content.record, payload: false },
        ];
        let others = if OLD.has(id) && disk.stage < Stage::Steady { OLD.without(id) } else { Set::default() };
        let earlier = if disk.stage == Stage::Steady { Stage::Sealed } else { Stage::Old };
        let pledges = others.and(self.partners(id)).iter().map(move |to| Disk { pledge: Some(to), ..disk });
        let notes = others.and(self.noted()).iter().flat_map(move |of| [disk.notes.with(of), disk.notes.without(of)]);
        let marks = pledges.chain(notes.map(move |notes| Disk { notes, ..disk }));
        let lost = contents.map(|content| Disk { content, ..disk });
        let forgotten = [Disk { pledge: None, ..disk }, Disk { stage: earlier, ..disk }];
        let is_mutual = self.is_mutual();
        let is_possible = move |older: &Disk| !is_mutual || older.notes.iter().all(|of| older.pledge == Some(of));
        lost.into_iter().chain(forgotten).chain(marks).filter(move |older| *older != disk && is_possible(older))
    }

    pub(crate) fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Upload(id) => {
                only_if(self.scope == Scope::Payload && !world.saved && self.votes(world, id))?;
                world[id].disk.content.payload = true;
            }
            Step::Restart(id) => restart(world, id),
            Step::Rewind(id, disk) => {
                restart(world, id);
                world[id].disk = disk;
                world.rewound = Some(id);
                world.death.iter_mut().for_each(|death| death.rewound = true);
            }
            Step::Advance(id) => self.advance(world, id)?,
            Step::Now(from, act, to) => {
                if let Some(word) = self.act(world, from, act, to)? {
                    self.hear(world, Message { from, to, word, outlived_sender: false });
                }
            }
            Step::Late(from, act, to) => {
                let word = self.act(world, from, act, to)??;
                world.late = Some(Message { from, to, word, outlived_sender: false });
            }
            Step::Arrive => {
                let message = world.late.take()?;
                self.hear(world, message);
            }
        }
        Some(())
    }

    /// Whether the node may take writes, answer rounds and count acknowledgements.
    pub(crate) fn votes(&self, world: &World, id: Id) -> bool {
        let node = &world[id];
        let logs = if node.has_firm_seal { node.sealed_reads.with(id) } else { node.sealed_reads };
        let has_old_logs = logs.count() >= 2 || id == Id::D && self.has(Flaw::NewOwnerVotesAtOnce);
        node.is_whole() && node.disk.stage.owners().has(id) && (node.disk.stage != Stage::Sealed || has_old_logs)
    }

    /// Whether the node may acknowledge to the other. A starter may, as soon as it knows whether it is pledged.
    fn works_with(&self, world: &World, id: Id, other: Id) -> bool {
        let disk = &world[id].disk;
        let is_free = disk.stage != Stage::Old || self.has(Flaw::PledgeDoesNotBind);
        (knows_its_pledge(world, id) || self.has(Flaw::AcknowledgesWhileAsking))
            && disk.stage == world[other].disk.stage
            && disk.stage.owners().covers(Set::of(&[id, other]))
            && (is_free || disk.pledge.is_none_or(|partner| partner == other))
            && world[id].heeded.without(other).count() == 0
    }

    /// Whether the node may count the other's word.
    pub(crate) fn deals_with(&self, world: &World, id: Id, other: Id) -> bool {
        self.votes(world, id) && self.works_with(world, id, other)
    }

    /// Does the sender's part, and returns what it says.
    fn act(&self, world: &mut World, from: Id, act: Act, to: Id) -> Option<Option<Word>> {
        let (sender, receiver) = (world[from].disk, world[to].disk);
        only_if((act == Act::Overtakes) == (sender.stage != receiver.stage))?;
        // A link with a node's new boot ends those with its earlier ones. A word on a pledge voids the pair's older words on it.
        let about_pledge = matches!(act, Act::PledgesTo | Act::Releases) && !self.has(Flaw::OldMessagesCount);
        world.late.take_if(|late| {
            let is_void =
                late.outlived_sender || about_pledge && matches!(late.word, Word::Pledged(_) | Word::Released);
            is_void && [(from, to), (to, from)].contains(&(late.from, late.to))
        });
        Some(match act {
            Act::Ships => {
                only_if(self.scope == Scope::Payload)?;
                self.take_record(&mut world[to].disk, sender.content.record);
                world[to].disk.content.payload |= receiver.content.record && sender.content.payload;
                None
            }
            Act::Holds => {
                only_if(!world.saved && receiver.content.payload && !receiver.content.record)?;
                only_if(self.works_with(world, from, to))?;
                world[from].disk.content.payload = true;
                Some(Word::Held)
            }
            Act::Acknowledges => {
                only_if(!world.saved && self.works_with(world, from, to) && self.deals_with(world, to, from))?;
                if self.scope != Scope::Payload {
                    for id in [from, to] {
                        world[id].disk.content = Content { record: true, payload: true };
                    }
                }
                only_if(world[from].disk.content.record && world[to].disk.content.record)?;
                only_if(self.may_confirm(&world[from].disk) || self.has(Flaw::AcknowledgesWithoutPayload))?;
                Some(Word::Ack)
            }
            Act::Tells => Some(self.tell(world, from, to)?),
            Act::Answers => Some(self.answer(world, from, to)?),
            Act::PledgesTo => {
                only_if(sender.stage == Stage::Old && self.partners(from).has(to))?;
                only_if(world[from].is_whole() || self.has(Flaw::PledgeBeforeWhole))?;
                only_if(sender.pledge.is_none_or(|partner| partner == to))?;
                if !self.has(Flaw::PledgeAfterExchange) {
                    world[from].disk.pledge = Some(to);
                }
                let logged = Content { payload: sender.content.record && sender.content.payload, ..sender.content };
                self.noted().has(from).then_some(Word::Pledged(logged))
            }
            Act::Releases => {
                only_if(sender.stage == Stage::Old && receiver.pledge == Some(from) && knows_its_pledge(world, to))?;
                if self.scope == Scope::Payload && !self.has(Flaw::ReleaseWithoutPayloads) {
                    let third = OLD.without(from).without(to).iter().next()?;
                    world.late.take_if(|late| late.outlived_sender && (late.from, late.to) == (to, third));
                    only_if(receiver.content.record || !world[third].disk.content.record)?;
                    only_if([sender, receiver].iter().all(|disk| disk.content.payload || !disk.content.record))?;
                }
                let is_relied_on = self.is_mutual()
                    && (receiver.notes.has(from) || self.noted().has(from) && sender.pledge == Some(to));
                only_if(!is_relied_on || self.has(Flaw::HolderReleasedFirst))?;
                if !self.has(Flaw::PledgeErasedFirst) {
                    world[from].disk.notes = sender.notes.without(to);
                }
                Some(Word::Released)
            }
            Act::Overtakes => {
                only_if(sender.stage > receiver.stage)?;
                self.enter(world, to, sender.stage);
                None
            }
        })
    }

    fn tell(&self, world: &mut World, from: Id, to: Id) -> Option<Word> {
        only_if(!world[to].is_whole())?;
        if world[to].disk.pledge.is_some_and(|partner| partner != from) && !self.has(Flaw::RivalNoteKept) {
            world[from].disk.notes = world[from].disk.notes.without(to);
        }
        let is_unnoted = world[to].start.is_some_and(|start| start.holder.is_none());
        let is_heeded = self.is_mutual() && is_unnoted && !self.has(Flaw::PartnersPledgeIgnored);
        if is_heeded && world[from].disk.pledge == Some(to) {
            world[to].heeded = world[to].heeded.with(from);
        }
        Some(Word::Note(world[from].disk.notes.has(to)))
    }

    fn answer(&self, world: &mut World, from: Id, to: Id) -> Option<Word> {
        if let Some(word) = self.tell(world, from, to) {
            self.hear(world, Message { from, to, word, outlived_sender: false });
        }
        let (sender, is_sealed) = (world[from], world[from].disk.stage == Stage::Sealed);
        only_if(is_sealed || !world[to].is_whole())?;
        if is_sealed && OLD.has(from) {
            // A seal is confirmed as a change is, by two old owners of which neither is pledged to the third.
            let is_free = |id, other| knows_its_pledge(world, id) && world[id].disk.pledge.is_none_or(|to| to == other);
            let is_firm = is_free(to, from) && (is_free(from, to) || self.has(Flaw::PledgedOwnerFirmsSeal))
                || self.has(Flaw::SealsAlone);
            world[to].has_firm_seal |= OLD.has(to) && is_firm;
            if NEW.has(to) && sender.is_whole() && (sender.has_firm_seal || self.has(Flaw::FirstSealCounts)) {
                // Further reads make no difference.
                let reads = world[to].sealed_reads.with(from);
                world[to].sealed_reads = if reads.count() >= 2 { OLD } else { reads };
            }
        }
        Some(Word::Pong { record: sender.disk.content.record, pledged: sender.disk.pledge == Some(to) })
    }

    /// Logs the record, if the sender had it. A large payload is fetched later.
    fn take_record(&self, disk: &mut Disk, record: bool) {
        disk.content.record |= record;
        disk.content.payload |= record && self.scope != Scope::Payload;
    }

    /// Whether the node may confirm its record. While it is pledged, the payload's second copy may have been on a disk
    /// that was lost and made up for by a note.
    fn may_confirm(&self, disk: &Disk) -> bool {
        disk.content.payload || disk.pledge.is_none()
    }

    fn hear(&self, world: &mut World, Message { from, to, word, .. }: Message) {
        let counts = self.deals_with(world, to, from);
        match word {
            Word::Held => world[to].disk.content.record |= counts,
            Word::Ack => {
                world.saved |= counts && (self.may_confirm(&world[to].disk) || self.has(Flaw::RecordBeforePayload))
            }
            Word::Note(holds) => {
                let Node { start: Some(start), disk, heeded, .. } = &mut world[to] else { return };
                if !holds {
                    start.no_note = start.no_note.with(from);
                } else if disk.pledge.is_none_or(|partner| partner == from) || self.has(Flaw::RivalNoteKept) {
                    (start.holder, *heeded) = (Some(from), Set::default());
                    disk.pledge = if self.has(Flaw::PledgeNotAdopted) { disk.pledge } else { Some(from) };
                }
            }
            Word::Pong { record, pledged } => {
                self.take_record(&mut world[to].disk, record);
                let Node { start: Some(start), disk, .. } = &mut world[to] else { return };
                start.read = start.read.with(from);
                if !pledged && !self.has(Flaw::OwnNotesKept) {
                    disk.notes = disk.notes.without(from);
                }
            }
            Word::Pledged(content) => {
                let Node { start: None, disk, .. } = &mut world[to] else { return };
                if self.is_mutual() && disk.pledge != Some(from) {
                    return;
                }
                disk.content.record |= content.record;
                disk.content.payload |= content.payload;
                if disk.content.payload || !disk.content.record {
                    disk.notes = disk.notes.with(from);
                }
                if self.has(Flaw::PledgeAfterExchange) {
                    world[from].disk.pledge.get_or_insert(to);
                }
            }
            Word::Released => _ = world[to].disk.pledge.take_if(|partner| *partner == from),
        }
    }

    pub(crate) fn end_starts(&self, world: &mut World) {
        for id in ALL.iter() {
            self.become_whole(world, id);
            let ended = world[id].heeded.iter().filter(|pledger| world[*pledger].disk.pledge != Some(id));
            world[id].heeded = ended.fold(world[id].heeded, Set::without);
        }
    }

    /// The start rule. Around a seal a starter has to pass it among the old owners and among the new.
    fn become_whole(&self, world: &mut World, id: Id) -> Option<()> {
        only_if(knows_its_pledge(world, id) || self.has(Flaw::OnePeerIsEnough))?;
        let node = &mut world[id];
        let (start, Disk { content, stage, .. }) = (node.start?, node.disk);
        let has_read = |owners: Set| match self.has(Flaw::OnePeerIsEnough) {
            true => start.read.and(owners).count() > 0,
            false => start.read.with(id).covers(owners),
        };
        let by_note = start.holder.is_some_and(|holder| start.read.has(holder));
        let old = stage == Stage::Steady || !OLD.has(id) || has_read(OLD) || by_note;
        let new = match stage {
            // A joining node that finds two old owners unsealed cannot have confirmed anything.
            Stage::Old => OLD.has(id) || start.read.count() >= 2,
            _ => !NEW.has(id) || has_read(NEW) || by_note && self.has(Flaw::NoteOutlivesOwners),
        };
        only_if(old && new && (content.payload || !content.record || self.has(Flaw::WholeWithoutPayloads)))?;
        if !self.has(Flaw::OwnNotesKept) {
            node.disk.notes = node.disk.notes.and(start.read);
        }
        node.start = None;
        world.rewound.take_if(|rewound| *rewound == id);
        Some(())
    }

    fn advance(&self, world: &mut World, id: Id) -> Option<()> {
        only_if(self.changes_owners() && world[id].is_whole())?;
        let is_done = |new: &Id| world[*new].disk.stage == Stage::Sealed && self.votes(world, *new);
        let next = match world[id].disk.stage {
            Stage::Old => Stage::Sealed,
            // The change may end without one node.
            Stage::Sealed if NEW.iter().filter(is_done).count() >= 2 => Stage::Steady,
            _ => return None,
        };
        self.enter(world, id, next);
        Some(())
    }

    fn enter(&self, world: &mut World, id: Id, stage: Stage) {
        let was_done = world[id].disk.stage == Stage::Sealed && self.votes(world, id);
        let node = &mut world[id];
        if stage == Stage::Sealed {
            node.disk.stage = stage;
            node.start = node.start.map(|_| Start::default());
        } else {
            let content = if NEW.has(id) { node.disk.content } else { Content::default() };
            let start = (!was_done).then(Start::default);
            *node = Node { disk: Disk { content, stage, ..Disk::default() }, start, ..Node::default() };
        }
    }
}

fn knows_its_pledge(world: &World, id: Id) -> bool {
    let Node { start: Some(start), disk, .. } = &world[id] else { return true };
    !OLD.has(id) || disk.stage == Stage::Steady || start.holder.is_some() || start.no_note.with(id).covers(OLD)
}

fn restart(world: &mut World, id: Id) {
    world[id] = Node { disk: world[id].disk, start: Some(Start::default()), ..Node::default() };
    world.late.take_if(|late| late.to == id);
    world.late.iter_mut().for_each(|late| late.outlived_sender |= late.from == id);
    let both_starting = !world[Id::A].is_whole() && !world[Id::B].is_whole();
    if let Some(death) = &mut world.death {
        death.restarted |= id != Id::D;
        death.both_starting |= both_starting;
    }
}
