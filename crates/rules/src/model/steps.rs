//! What can happen to the nodes and between them. A step that returns `None` is not allowed in that state.

use super::{
    Flaw, Rule, Scope,
    world::{ALL, Content, Disk, EARLIER, Id, Mark, Message, Node, Said, Stage, Trio, World},
};
use crate::{Kept, Pact, Pledged, Side, Sides, Word};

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
    /// Sends its word.
    Tells,
    /// Hears the other's word, and sends its own in answer.
    Answers,
    /// Sends its word, and is then read to a `Pong`.
    IsReadBy,
    /// Ships its record, or else serves the record's payload.
    Ships,
    /// Fetches the payload of a change that the other is about to log.
    Holds,
    /// Logs what the other has, and acknowledges it.
    Acknowledges,
    /// The same, after the other has taken the change from a device. Not with a large payload.
    Saves,
    /// Loses sight of the third, and pledges.
    PledgesTo,
    /// Says that it is at a later stage.
    Overtakes,
}

const ACTS: [Act; 9] = [
    Act::Tells,
    Act::Answers,
    Act::IsReadBy,
    Act::Ships,
    Act::Holds,
    Act::Acknowledges,
    Act::Saves,
    Act::PledgesTo,
    Act::Overtakes,
];

pub fn only_if(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Rule {
    /// A read begins with a word and brings the record, so the largest scopes do without the acts that only do that.
    fn explores(&self, (from, act, to): (Id, Act, Id)) -> bool {
        match act {
            Act::Tells => !self.changes_owners() && self.scope != Scope::FullDisk,
            Act::PledgesTo => self.may_pledge(from, to),
            Act::Acknowledges => self.scope != Scope::NewOwner,
            _ => true,
        }
    }

    pub fn list_steps(&self, world: &World, steps: &mut Vec<Step>) {
        for id in self.nodes().iter() {
            steps.extend([Step::Upload(id), Step::Advance(id)]);
            let others_starting = ALL.without(id).iter().filter(|other| !world[*other].is_whole()).count();
            let may_restart = others_starting <= self.other_starters() && self.may_restart(id);
            steps.extend(may_restart.then_some(Step::Restart(id)));
            if may_restart && world.rewound.is_none_or(|rewound| rewound == id) {
                steps.extend(self.older_disks(id, world[id].disk()).map(|disk| Step::Rewind(id, disk)));
            }
            for other in self.nodes().without(id).iter() {
                let acts = ACTS.into_iter().filter(|act| self.explores((id, *act, other)));
                steps.extend(acts.map(|act| Step::Now(id, act, other)));
                let may_be_late: &[Act] = match self.scope {
                    _ if world.late.is_some() => &[],
                    Scope::LateMessages => &[Act::Tells, Act::Answers, Act::IsReadBy, Act::Saves],
                    Scope::Payload | Scope::FullDisk => &[Act::Holds],
                    _ => &[],
                };
                steps.extend(may_be_late.iter().map(|act| Step::Late(id, *act, other)));
            }
        }
        steps.extend(world.late.map(|_| Step::Arrive));
    }

    /// The disks that differ from this one in one respect, as an old copy or a damaged one might. Rewinds may follow each
    /// other, so a node can come back with any part of its content, at any earlier stage, and with any pledge and its note.
    fn older_disks(&self, id: Id, disk: Disk) -> impl Iterator<Item = Disk> {
        let apart = self.has_payload();
        let contents = [
            Content { record: false, payload: apart && disk.content.payload },
            Content { record: apart && disk.content.record, payload: false },
        ];
        let earlier = if disk.stage == Stage::Steady { Stage::Sealed } else { Stage::Old };
        let is_open = move |side: &Side| disk.stage < Stage::Steady && self.may_pledge(id, Trio::Old.on(id, *side));
        let pledged = Side::BOTH.into_iter().filter(is_open).flat_map(move |partner| {
            let noted = Sides(Side::BOTH.map(|side| side == partner && self.is_noted(Trio::Old.on(id, side))));
            [Sides::default(), noted].map(|notes| Kept { pledge: Some(partner), notes })
        });
        let marks = pledged.chain([Kept::default()]).map(move |kept| Disk { kept, ..disk });
        let lost = contents.map(|content| Disk { content, ..disk });
        lost.into_iter().chain([Disk { stage: earlier, ..disk }]).chain(marks).filter(move |older| *older != disk)
    }

    pub fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Upload(id) => {
                only_if(self.has_payload() && !world.saved && self.votes(world, id))?;
                world[id].content.payload = true;
                self.review(world, (id, id), None);
            }
            Step::Restart(id) => self.start(world, id, world[id].disk()),
            Step::Rewind(id, disk) => {
                world.rewound = Some(id);
                self.start(world, id, disk);
            }
            Step::Advance(id) => self.advance_stage(world, id)?,
            Step::Now(from, act, to) => self.act(world, (from, act, to), false)?,
            Step::Late(from, act, to) => self.act(world, (from, act, to), true)?,
            Step::Arrive => {
                let Message { from, to, said, .. } = world.late.take()?;
                self.arrive(world, (from, to), Trio::Old, said);
            }
        }
        // An answer is none once its receiver has something else to say.
        if let Some(Message { from, to, said: Said::Word(word, Some(told)), outlived_sender }) = world.late
            && self.word(world, (to, from), Trio::Old) != told
        {
            world.late = Some(Message { from, to, said: Said::Word(word, None), outlived_sender });
        }
        Some(())
    }

    pub fn start(&self, world: &mut World, id: Id, Disk { content, stage, kept }: Disk) {
        world[id] = Node { content, stage, ..Node::default() };
        for trio in self.trios(stage).filter(|trio| trio.nodes().has(id)) {
            world[id][trio] = self.started(if trio == Trio::Old { kept } else { Kept::default() });
        }
        self.review(world, (id, id), None);
        world.late.take_if(|late| late.to == id);
        if let Some(late) = &mut world.late {
            late.outlived_sender |= late.from == id;
        }
        for (other, side) in ALL.iter().filter_map(|other| Some((other, Trio::Old.side(other, id)?))) {
            let ties = &mut world[other][Trio::Old].ties;
            if let Some(errand) = &mut ties[side].errand {
                errand.pledger = EARLIER;
            }
            if let Some(question) = &mut ties[side.other()].question {
                question.pledger = EARLIER;
            }
            let mut noticing = world[other][Trio::Old];
            noticing.lose_link(side);
            if noticing != world[other][Trio::Old] {
                world[other].dead_links = world[other].dead_links.with(id);
            }
        }
    }

    /// A link with a node's new boot ends those with its earlier ones.
    fn connect(&self, world: &mut World, one: Id, other: Id) {
        for (me, peer) in [(one, other), (other, one)] {
            world.late.take_if(|late| late.outlived_sender && (late.from, late.to) == (peer, me));
            if let Some(side) = Trio::Old.side(me, peer).filter(|_| world[me].dead_links.has(peer)) {
                world[me].dead_links = world[me].dead_links.without(peer);
                world[me][Trio::Old].lose_link(side);
            }
        }
    }

    fn act(&self, world: &mut World, (from, act, to): (Id, Act, Id), is_late: bool) -> Option<()> {
        let (sender, receiver) = (world[from], world[to]);
        only_if((act == Act::Overtakes) == (sender.stage != receiver.stage))?;
        self.connect(world, from, to);
        let shared = self.trios(sender.stage).filter(|trio| trio.side(from, to).is_some());
        let say = |world: &mut World, trio, said| match is_late {
            true => world.late = Some(Message { from, to, said, outlived_sender: false }),
            false => self.arrive(world, (from, to), trio, said),
        };
        match act {
            Act::Tells => {
                for trio in shared {
                    say(world, trio, Said::Word(self.word(world, (from, to), trio), None));
                }
            }
            Act::Answers => {
                for trio in shared {
                    let told = self.tell(world, (to, from), trio);
                    let is_last = |world: &World| self.word(world, (to, from), trio) == told;
                    say(world, trio, Said::Word(self.word(world, (from, to), trio), is_last(world).then_some(told)));
                }
            }
            Act::IsReadBy => {
                for trio in shared {
                    let word = self.tell(world, (from, to), trio);
                    say(world, trio, Said::Pong(sender.content.record, Some(word)));
                }
                self.read_stage(world, from, to);
            }
            Act::Ships => {
                only_if(self.has_payload())?;
                world[to].content.record |= sender.content.record;
                world[to].content.payload |= receiver.content.record && sender.content.payload;
                self.review(world, (to, from), None);
            }
            Act::Holds => {
                only_if(self.has_payload() && !world.saved && self.works_with(world, from, to))?;
                only_if(receiver.content.payload && !receiver.content.record)?;
                world[from].content.payload = true;
                self.review(world, (from, to), None);
                say(world, Trio::Old, Said::Held);
            }
            Act::Saves => {
                only_if(!self.has_payload() && !world.saved && self.deals_with(world, to, from))?;
                only_if(self.works_with(world, from, to))?;
                self.log(world, to, true);
                self.act(world, (from, Act::Acknowledges, to), is_late)?;
            }
            Act::Acknowledges => {
                self.log(world, from, receiver.content.record && shared.clone().next().is_some());
                self.review(world, (from, to), None);
                self.answer_while_starting(world, to);
                for trio in shared {
                    if self.gives_acknowledgements(world[from][trio], trio.side(from, to)?) {
                        say(world, trio, Said::Ack(receiver.content.record));
                    }
                }
            }
            Act::PledgesTo => {
                let side = Trio::Old.side(from, to).filter(|_| sender.stage == Stage::Old)?;
                only_if(self.pledges_again(&sender[Trio::Old]))?;
                world[from][Trio::Old].lose_link(side.other());
                world[from][Trio::Old].pledge(side, &sender.facts(from, Trio::Old));
                self.review(world, (from, to), None);
            }
            Act::Overtakes => {
                only_if(sender.stage > receiver.stage)?;
                self.enter(world, to, sender.stage);
            }
        }
        Some(())
    }

    fn word(&self, world: &World, (from, to): (Id, Id), trio: Trio) -> Word {
        let side = trio.side(from, to).expect("they are co-owners");
        let word = self.garble(world[from][trio].word(side, &world[from].facts(from, trio)));
        let pledge = word.pledge.map(|state| if self.is_noted(from) { state } else { Pledged::Starting });
        Word { pledge, seeks_release: word.seeks_release.filter(|_| self.scope == Scope::FullDisk), ..word }
    }

    fn tell(&self, world: &mut World, link: (Id, Id), trio: Trio) -> Word {
        let word = self.word(world, link, trio);
        self.arrive(world, link, trio, Said::Word(word, None));
        word
    }

    /// Logs the record, if it has been sent. A large payload is fetched later.
    fn log(&self, world: &mut World, id: Id, record: Mark) {
        world[id].content.record |= record;
        world[id].content.payload |= record && !self.has_payload();
    }

    fn arrive(&self, world: &mut World, (from, to): (Id, Id), trio: Trio, said: Said) {
        let side = trio.side(to, from).expect("they are co-owners");
        let on_link = world.late.as_mut().filter(|late| (late.from, late.to) == (from, to));
        match said {
            Said::Word(word, mut answered) => {
                // A link keeps its words in order, but they overtake a `Pong`.
                match on_link.map(|late| &mut late.said) {
                    Some(Said::Word(..)) => world.late = None,
                    Some(Said::Pong(_, last)) => _ = last.take_if(|last| *last != word),
                    _ => {}
                }
                if self.has(Flaw::AnyWordAnswers) {
                    answered = Some(self.word(world, (to, from), trio));
                }
                self.hear(&mut world[to][trio], side, word, answered);
            }
            Said::Pong(record, word) => {
                self.log(world, to, record && !(self.has(Flaw::NoteWithoutReading) && world[to].is_whole()));
                let node = &mut world[to];
                node.read = node.read.with(from);
                let end = node.content.record;
                self.read(&mut node[trio], side, word, end);
            }
            Said::Held => world[to].content.record |= self.deals_with(world, to, from),
            Said::Ack(upto) => {
                self.review(world, (to, from), Some((trio, upto)));
                world.saved |= upto && trio == world[to].stage.owners() && self.counts_acknowledgement(world, to, from);
                return;
            }
        }
        self.review(world, (to, from), None);
    }

    /// Lets a node's pacts take their steps, after it has dealt with a `peer`, which may have acknowledged its log.
    pub fn review(&self, world: &mut World, (id, peer): (Id, Id), acknowledged: Option<(Trio, Mark)>) {
        let ghost = world.late.filter(|late| late.outlived_sender && late.to == id).map(|late| late.from);
        let node = &mut world[id];
        for trio in self.trios(node.stage).filter(|trio| trio.nodes().has(id)) {
            let mut facts = node.facts(id, trio);
            facts.haunted_by = ghost.and_then(|ghost| trio.side(id, ghost));
            facts.linked = trio.side(id, peer);
            facts.acknowledged = acknowledged.filter(|(of, _)| *of == trio).map(|(_, upto)| upto);
            facts.is_confirmed_anyway = self.skips_confirming();
            self.advance(&mut node[trio], facts);
        }
        self.skip_needless_start(node, id);
        if node.pacts.iter().all(|pact: &Pact<Mark>| pact.vote().has_read()) {
            node.read = Default::default();
        }
        if node.is_whole() {
            world.rewound.take_if(|rewound| *rewound == id);
        }
    }
}
