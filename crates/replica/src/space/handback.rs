//! Offering a denied device's proven work to a restored cluster.
//!
//! Such a device is shown nothing, so it cannot find out what the cluster has lost. It offers all that it has proofs of, a round at
//! a time, and the nodes answer `Saved` to what they have already. None of it passes through the outbox.
//!
//! A change may lack a parent that only another device can bring back. Nobody tells a denied device when that has happened, so it
//! offers those objects again, at ever longer intervals.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::{ChangeId, TreeId};
use instep_wire::{
    Capabilities, ConnId, Record, Standing, ToNode, Verdict,
    limits::{DEVICE_FRAME_BYTES, OFFER_CHANGES},
};

use crate::{
    Pace, Result,
    core::Core,
    outage::Outage,
    outbox::{Local, ProvenWork, read_proofs},
    route::Route,
};

/// A round takes no further record once it has this many bytes.
const ROUND_BYTES: usize = 64 << 10;
/// The longest wait between two offers of a change that lacks a parent.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

#[derive(Debug)]
pub(super) struct Handback {
    work: ProvenWork,
    /// The records that are being offered. They are offered again unless each gets a final verdict.
    round: Vec<Record>,
    /// The verdict on each, from when they have gone out on `conn`.
    verdicts: Option<BTreeMap<ChangeId, Option<Verdict>>>,
    conn: Option<ConnId>,
    /// The places of the proofs that have gone out on `conn`. One proof is for up to 256 changes, in any rounds.
    shown: BTreeSet<u64>,
    /// How many owners have failed to decide.
    failures: usize,
    pause: Outage,
    /// The device's standing, if a node has told of another than the held members give.
    told_standing: Option<Standing>,
    /// The proven changes that have lacked a parent in this walk.
    orphans: Orphans,
    /// How many did in the walk before.
    earlier_orphans: usize,
    /// It lasts for as long as none of those is saved.
    wait_for_parents: Outage,
}

#[derive(Debug, Default)]
struct Orphans {
    trees: BTreeSet<TreeId>,
    changes: usize,
}

impl Handback {
    pub fn begin(core: &Core, local: &Local) -> Result<Self> {
        Ok(Self {
            work: ProvenWork::begin(core, local)?,
            round: Vec::new(),
            verdicts: None,
            conn: None,
            shown: BTreeSet::new(),
            failures: 0,
            pause: Outage::default(),
            told_standing: None,
            orphans: Orphans::default(),
            earlier_orphans: 0,
            wait_for_parents: Outage::default(),
        })
    }

    /// Whether a walk over the work has ended.
    pub fn has_ended(&self) -> bool {
        self.round.is_empty() && self.work.records.is_empty() && self.work.has_read_all()
    }

    /// Whether the walk is that over all the work.
    pub fn is_first_walk(&self) -> bool {
        self.earlier_orphans == 0
    }

    /// Call it when a walk has ended. If any change has lacked a parent, another begins after a wait. Says whether one does.
    pub fn repeat_for_orphans(&mut self, core: &mut Core) -> bool {
        let Orphans { trees, changes } = std::mem::take(&mut self.orphans);
        if changes == 0 {
            return false;
        }
        if changes < std::mem::replace(&mut self.earlier_orphans, changes) {
            self.wait_for_parents = Outage::default();
        }
        self.wait_for_parents.pause_up_to(core, LONGEST_WAIT);
        self.pause.until = self.wait_for_parents.until;
        self.work.repeat_for(trees);
        self.let_link_go();
        true
    }

    /// Takes the next step. Gives the bytes that it has sent.
    pub fn advance(&mut self, core: &mut Core, local: &Local, route: &Route) -> Result<u64> {
        if self.conn.is_some_and(|conn| core.using(conn).is_none()) {
            self.turn_to_next_owner(core);
        }
        if self.verdicts.is_some() || core.pace == Pace::Paused || !core.clock.due(self.pause.until) {
            return Ok(0);
        }
        // The outbox offers its own changes, and counts their verdicts. No node could save one whose payload is gone.
        let is_offerable = |record: &Record| {
            local.outbox().find(&record.change.id()).is_none()
                && record.bulk() < DEVICE_FRAME_BYTES / 2
                && record.large_payload(local.id()).is_none_or(|key| !core.files.lacks(&key))
        };
        if self.round.is_empty() {
            self.fill_round(core, local)?;
        }
        self.round.retain(is_offerable);
        if self.round.is_empty() {
            core.clock.again();
            return Ok(0);
        }
        let has_payload = self.round.iter().any(|record| record.large_payload(local.id()).is_some());
        if has_payload && core.pace != Pace::Live {
            self.let_link_go();
            return Ok(0);
        }
        self.conn = self.conn.or_else(|| core.dial(route.owner(self.failures)));
        let Some(conn) = self.conn.filter(|conn| core.using(*conn) == Some(true)) else { return Ok(0) };
        let capabilities = core.links.open[&conn].capabilities;
        if capabilities.has(Capabilities::PRIVATE_TYPES) || !self.round.iter().any(Record::has_private_content) {
            return self.offer_round(core, local, conn);
        }
        // It runs 0.10.0, unless its hello has yet to come.
        if capabilities != Capabilities::NONE {
            self.turn_to_next_owner(core);
            core.clock.again();
        }
        Ok(0)
    }

    /// A change with a large payload ends its round, since a node logs it only once it has fetched that.
    fn fill_round(&mut self, core: &Core, local: &Local) -> Result<()> {
        if self.work.records.is_empty() {
            self.work.read_on(core, local)?;
        }
        let mut bytes = 0;
        while bytes < ROUND_BYTES
            && self.round.len() < OFFER_CHANGES
            && self.round.last().is_none_or(|last| last.large_payload(local.id()).is_none())
            && let Some(record) = self.work.records.pop_front()
        {
            bytes += size_of::<Record>() + record.bulk();
            self.round.push(record);
        }
        Ok(())
    }

    fn offer_round(&mut self, core: &mut Core, local: &Local, conn: ConnId) -> Result<u64> {
        let (space, mut sent_bytes) = (local.id(), 0);
        for at in &self.work.proofs_of(&self.round) - &self.shown {
            let Some((_, proof)) = read_proofs(&core.store, space, at).next().transpose()? else { continue };
            sent_bytes += core.send(conn, &ToNode::Proof { space, proof: proof.into() });
            self.shown.insert(at);
        }
        let mut records = Vec::new();
        for record in &self.round {
            record.encode(&mut records);
        }
        // The node may then fetch payloads that are not in the outbox.
        if let Some(link) = core.links.open.get_mut(&conn) {
            link.brings_back = true;
        }
        let standing =
            self.told_standing.unwrap_or_else(|| Standing::of(local.trees().members(), &core.config.key.id()));
        let offer = ToNode::Offer { space, standing: Some(standing.bringing_back(true)), records: records.into() };
        self.verdicts = Some(self.round.iter().map(|record| (record.change.id(), None)).collect());
        Ok(sent_bytes + core.send(conn, &offer))
    }

    pub fn take_verdicts(&mut self, core: &mut Core, conn: ConnId, verdicts: &[(ChangeId, Verdict)]) {
        let Some(awaited) = self.verdicts.as_mut().filter(|_| self.conn == Some(conn)) else { return };
        for (id, verdict) in verdicts {
            awaited.entry(*id).and_modify(|awaited| *awaited = Some(*verdict));
        }
        let answers = self.round.iter().map(|record| awaited[&record.change.id()]);
        if let Some(answers) = answers.collect::<Option<Vec<_>>>() {
            self.end_round(core, &answers);
        }
    }

    /// Takes the verdict on each record of the round.
    fn end_round(&mut self, core: &mut Core, answers: &[Verdict]) {
        self.verdicts = None;
        for &verdict in answers {
            match verdict {
                Verdict::Saved | Verdict::Gone | Verdict::Refused(_) | Verdict::ParentMissing => {}
                Verdict::Unavailable | Verdict::Crowded | Verdict::NoRoom => return self.turn_to_next_owner(core),
                Verdict::Contested => return self.pause.pause(core),
                Verdict::Outdated(standing) => {
                    self.told_standing = Some(standing);
                    return self.pause.pause(core);
                }
            }
        }
        for (record, verdict) in self.round.drain(..).zip(answers) {
            if *verdict == Verdict::ParentMissing && self.work.is_proven(&record) {
                self.orphans.trees.insert(record.change.tree());
                self.orphans.changes += 1;
            }
        }
        self.pause = Outage::default();
    }

    /// A wait may be long, and must keep no link open.
    fn let_link_go(&mut self) {
        self.conn = None;
        self.shown.clear();
    }

    fn turn_to_next_owner(&mut self, core: &mut Core) {
        self.let_link_go();
        self.verdicts = None;
        self.failures += 1;
        self.pause.pause(core);
    }
}
