//! Offering a denied device's proven work to a restored cluster.
//!
//! Such a device is shown nothing, so it cannot find out what the cluster has lost. It offers all that it has proofs of, a round at
//! a time, and the nodes answer `Saved` to what they have already. None of it passes through the outbox.

use std::collections::BTreeMap;

use instep_model::ChangeId;
use instep_wire::{
    ConnId, Record, Standing, ToNode, Verdict,
    limits::{DEVICE_FRAME_BYTES, OFFER_CHANGES},
};

use crate::{
    Pace, Result,
    core::Core,
    outage::Outage,
    outbox::{Local, ProvenWork},
    route::Route,
};

/// A round takes no further record once it has this many bytes.
const ROUND_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub(super) struct Handback {
    work: ProvenWork,
    /// The records that are being offered. They are offered again unless each gets a final verdict.
    round: Vec<Record>,
    /// The verdict on each, from when they have gone out on `conn`.
    verdicts: Option<BTreeMap<ChangeId, Option<Verdict>>>,
    conn: Option<ConnId>,
    /// How many owners have failed to decide.
    failures: usize,
    pause: Outage,
    /// The device's standing, if a node has told of another than the held members give.
    told_standing: Option<Standing>,
    has_orphans: bool,
    has_refusals: bool,
}

impl Handback {
    pub fn begin(core: &Core, local: &Local) -> Result<Self> {
        Ok(Self {
            work: ProvenWork::begin(core, local)?,
            round: Vec::new(),
            verdicts: None,
            conn: None,
            failures: 0,
            pause: Outage::default(),
            told_standing: None,
            has_orphans: false,
            has_refusals: false,
        })
    }

    pub fn has_ended(&self) -> bool {
        self.round.is_empty() && self.work.records.is_empty() && self.work.has_read_all()
    }

    /// Whether the nodes take this device's proofs, and some of its work only lacks what another device has yet to bring back.
    pub fn is_worth_repeating(&self) -> bool {
        self.has_orphans && !self.has_refusals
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
            // The wait may be long, and must keep no link open.
            self.conn = None;
            return Ok(0);
        }
        self.conn = self.conn.or_else(|| core.dial(route.owner(self.failures)));
        match self.conn.filter(|conn| core.using(*conn) == Some(true)) {
            Some(conn) => self.offer_round(core, local, conn),
            None => Ok(0),
        }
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
        for proof in self.work.proofs_of(core, local, &self.round)? {
            sent_bytes += core.send(conn, &ToNode::Proof { space, proof: proof.into() });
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
        let answers =
            self.round.iter().map(|record| Some((self.work.is_proven(record), awaited[&record.change.id()]?)));
        if let Some(answers) = answers.collect::<Option<Vec<_>>>() {
            self.end_round(core, &answers);
        }
    }

    /// Takes the verdict on each record of the round, after whether that record is proven.
    fn end_round(&mut self, core: &mut Core, answers: &[(bool, Verdict)]) {
        self.verdicts = None;
        for &(_, verdict) in answers {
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
        self.has_orphans |= answers.contains(&(true, Verdict::ParentMissing));
        self.has_refusals |= answers.iter().any(|answer| matches!(answer, (true, Verdict::Refused(_))));
        self.round.clear();
        self.pause = Outage::default();
    }

    fn turn_to_next_owner(&mut self, core: &mut Core) {
        self.conn = None;
        self.verdicts = None;
        self.failures += 1;
        self.pause.pause(core);
    }
}
