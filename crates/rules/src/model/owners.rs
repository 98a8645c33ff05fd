//! The change of owners, and who may vote with whom at each stage of it.

use super::{
    Flaw, Rule, Scope,
    steps::only_if,
    world::{ALL, Content, Disk, Id, Node, Set, Stage, Trio, World},
};
use crate::{Pact, Vote};

impl Rule {
    /// The nodes that are alive.
    pub fn nodes(&self) -> Set {
        match self.scope {
            Scope::NewOwner => ALL,
            Scope::DeadOwnerReplaced => Trio::New.nodes(),
            _ => Trio::Old.nodes(),
        }
    }

    /// The sets of owners for which nodes keep a pact at a stage.
    pub fn trios(&self, stage: Stage) -> impl Iterator<Item = Trio> + Clone + use<> {
        let kept: &[Trio] = match stage {
            _ if !self.changes_owners() => &[Trio::Old],
            Stage::Steady => &[Trio::New],
            _ => &[Trio::Old, Trio::New],
        };
        kept.iter().copied()
    }

    /// Whether the node may take writes, answer rounds and count acknowledgements.
    pub fn votes(&self, world: &World, id: Id) -> bool {
        let node = &world[id];
        let logs = if node.has_firm_seal { node.sealed_reads.with(id) } else { node.sealed_reads };
        let has_old_logs = logs.count() >= 2 || id == Id::D && self.has(Flaw::NewOwnerVotesAtOnce);
        node.is_whole() && node.stage.owners().nodes().has(id) && (node.stage != Stage::Sealed || has_old_logs)
    }

    /// Whether the node may acknowledge to the other, under the map that is in force.
    pub fn works_with(&self, world: &World, id: Id, other: Id) -> bool {
        let (trio, is_at_stage) = (world[id].stage.owners(), world[id].stage == world[other].stage);
        is_at_stage && trio.side(id, other).is_some_and(|side| self.loosen(world[id][trio]).works_with(side))
    }

    /// Whether the node may count the other's word.
    pub fn deals_with(&self, world: &World, id: Id, other: Id) -> bool {
        self.votes(world, id) && self.works_with(world, id, other)
    }

    /// Nobody has vouched for anything under the new map before two old owners have sealed.
    pub fn skip_needless_start(&self, node: &mut Node, id: Id) {
        let is_proven = if id == Id::D { node.read.count() >= 2 } else { node[Trio::Old].vote() == Vote::Whole };
        let by_note = self.has(Flaw::NoteOutlivesOwners) && id != Id::D && node[Trio::Old].kept().pledge.is_some();
        if is_proven && (node.stage == Stage::Old || by_note) {
            node[Trio::New].begin_whole();
        }
    }

    /// What a read shows about the change of owners.
    pub fn read_stage(&self, world: &mut World, from: Id, to: Id) {
        let sender = world[from];
        if !self.changes_owners() || from == Id::D || sender.stage == Stage::Steady {
            return;
        }
        let node = &mut world[to];
        if to == Id::D && from == Id::C {
            node.read = node.read.with(from);
            node.content.record |= sender.content.record;
            node.content.payload |= sender.content.payload;
        }
        if sender.stage == Stage::Sealed {
            if let Some((side, back)) = Trio::Old.side(to, from).zip(Trio::Old.side(from, to)) {
                let is_free = sender[Trio::Old].works_with(back) || self.has(Flaw::PledgedOwnerFirmsSeal);
                node.has_firm_seal |= node[Trio::Old].is_seal_firmed_by(side) && is_free || self.has(Flaw::SealsAlone);
            }
            let has_firm_seal = sender.has_firm_seal || self.has(Flaw::FirstSealCounts);
            if to != Id::C && sender[Trio::Old].vote().has_read() && has_firm_seal {
                // Further reads make no difference.
                let reads = node.sealed_reads.with(from);
                node.sealed_reads = if reads.count() >= 2 { Trio::Old.nodes() } else { reads };
            }
        }
        self.review(world, (to, from), None);
    }

    pub fn advance_stage(&self, world: &mut World, id: Id) -> Option<()> {
        only_if(self.changes_owners() && world[id].is_whole())?;
        let is_done = |new: &Id| world[*new].stage == Stage::Sealed && self.votes(world, *new);
        let next = match world[id].stage {
            Stage::Old => Stage::Sealed,
            // The change may end without one node.
            Stage::Sealed if self.scope != Scope::NewOwner && Trio::New.nodes().iter().filter(is_done).count() >= 2 => {
                Stage::Steady
            }
            _ => return None,
        };
        self.enter(world, id, next);
        Some(())
    }

    pub fn enter(&self, world: &mut World, id: Id, stage: Stage) {
        let node = world[id];
        if stage == Stage::Sealed {
            world[id].stage = stage;
        } else if node.stage == Stage::Sealed && self.votes(world, id) {
            world[id] =
                Node { content: node.content, stage, pacts: [Pact::default(), node[Trio::New]], ..Node::default() };
        } else {
            let content = if id == Id::C { Content::default() } else { node.content };
            self.start(world, id, Disk { content, stage, ..Disk::default() });
        }
    }
}
