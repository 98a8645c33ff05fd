//! A light device's own changes: signed like a real one's, kept in memory, and offered to an owner until they are saved.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use instep_model::limits::PARENTS;
use instep_model::{Change, ChangeId, Heads, NodeIndex, OWNERS, Payload, Root, SecretKey, SpaceId};
use instep_wire::limits::WAIT;
use instep_wire::{PayloadMessage, Record, ToDevice, ToNode, Verdict};
use rand::{Rng as _, SeedableRng};
use tokio::time::Instant;

use super::connections::{Closed, Connections, Handle, Interest};
use super::uploads::Uploads;
use crate::plan::objects::payload_of;
use crate::plan::{DevicePlan, Rng};
use crate::play::Stage;
use crate::play::downloads::until;
use crate::play::station::Station;
use crate::play::writes::Job;
use crate::record::{Broken, Entry, Time};

/// The most changes that await their verdicts.
const WINDOW: usize = 256;
/// The same in a backlog that may have large payloads.
const PAYLOADS_WINDOW: usize = 64;
/// An offer ends at the first chance after this size.
const OFFER_BYTES: usize = 64 << 10;
/// An owner that gives no verdict for this long, and four round trips, is left. That doubles with each owner in a row.
const PATIENCE: Duration = Duration::from_millis(400);
/// The same for a backlog, which stays with its owner for as long as that asks for payloads or confirms them.
const BACKLOG_PATIENCE: Duration = Duration::from_secs(15);
const MOST_DOUBLINGS: u32 = 4;
/// The pause once each owner has failed, which doubles likewise.
const PAUSE: Duration = Duration::from_millis(100);
/// A connection that only writes have used is closed after this long without one.
const UNUSED: Duration = Duration::from_secs(30);

struct Unsaved {
    number: u64,
    job: Job,
    record: Record,
    /// What it takes in an offer, once it has been in one.
    bytes: usize,
}

/// Which of a device's changes an outbox has. A real device keeps its backlog out of the way of the others too.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Queue {
    Writes,
    Backlog,
}

pub struct Outbox {
    queue: Queue,
    /// The writes that the device has been given, and has not seen decided.
    undecided: Arc<AtomicU64>,
    uploads: Uploads,
    stage: Arc<Stage>,
    device: DevicePlan,
    space: SpaceId,
    key: SecretKey,
    rng: Rng,
    connections: Arc<Connections>,
    /// In the order of writing. The first `offered` of them are on their way.
    unsaved: VecDeque<Unsaved>,
    offered: usize,
    written: u64,
    owner: Option<Handle>,
    /// Which of the owners that is.
    turn: usize,
    /// The owners that have failed in a row.
    failures: u32,
    /// With an owner, when to leave it. Without, when to turn to the next.
    due: Option<Instant>,
    /// Until when the owner has the device wait, and the bytes that may await verdicts meanwhile.
    told_to_wait: Option<(Instant, usize)>,
}

impl Outbox {
    pub fn new(queue: Queue, station: &Station, connections: Arc<Connections>, undecided: Arc<AtomicU64>) -> Self {
        let (stage, device) = (&station.stage, station.device);
        let mut rng = stage.payload_rng(device.index);
        if queue == Queue::Backlog {
            rng = Rng::from_rng(&mut rng);
        }
        Self {
            queue,
            undecided,
            uploads: Uploads::new(),
            stage: stage.clone(),
            device,
            space: stage.plan.spaces[device.space].id,
            key: stage.plan.device_key(device.index),
            rng,
            connections,
            unsaved: VecDeque::new(),
            offered: 0,
            written: 0,
            owner: None,
            turn: rand::random_range(0..OWNERS),
            failures: 0,
            due: None,
            told_to_wait: None,
        }
    }

    /// How many changes it has made.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// Whether the first so many of them are saved.
    pub fn has_saved(&self, changes: u64) -> bool {
        self.unsaved.front().is_none_or(|first| first.number >= changes)
    }

    /// Signs a change on the tree's last saved heads. It outlasts a crash, so it counts as fsynced.
    pub fn write(&mut self, job: Job) -> Result<()> {
        let (plan, recorder) = (&self.stage.plan, &self.stage.recorder);
        let ty = plan.types[job.kind].clone();
        let chronicle = self.stage.chronicle(self.device.space)?;
        let (tree, parents, nonce) = match job.tree.and_then(|tree| chronicle.find(job.kind, tree.prefix(), Time::MAX))
        {
            Some((tree, heads)) => (tree, heads.iter().copied().take(PARENTS).collect(), None),
            None => {
                let root = Root { space: self.space, ty: ty.clone(), author: self.key.id(), nonce: self.rng.random() };
                (root.id(), Heads::one(root.id().as_change()), Some(root.nonce))
            }
        };
        let seed = self.rng.clone();
        let (kind, bytes) = plan.payload(job.kind, &mut self.rng);
        let payload = payload_of(&bytes);
        if let Payload::Large { hash, .. } = payload {
            self.uploads.keep(hash, job.kind, seed);
        }
        let time_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let change = Change::sign(&self.key, tree, parents, time_ms, kind, payload);
        let change = change.context("cannot sign a change")?;
        self.stage.wrote(&job, tree, change.id(), &change.parents, &bytes);
        recorder.note(&Entry::Durable { change: change.id().into() });
        self.unsaved.push_back(Unsaved { number: self.written, job, record: Record { ty, nonce, change }, bytes: 0 });
        self.written += 1;
        Ok(())
    }

    /// Drops its connection, and forgets past failures.
    pub fn reset(&mut self) {
        self.leave_owner();
        self.failures = 0;
    }

    fn leave_owner(&mut self) {
        self.owner = None;
        self.offered = 0;
        self.due = None;
        self.told_to_wait = None;
        self.uploads.leave_owner();
    }

    fn fail(&mut self) {
        self.leave_owner();
        self.turn += 1;
        self.failures += 1;
        if self.failures.is_multiple_of(OWNERS as u32) {
            self.due = Some(Instant::now() + self.backed_off(PAUSE));
        }
    }

    fn backed_off(&self, time: Duration) -> Duration {
        time * (1 << self.failures.min(MOST_DOUBLINGS))
    }

    fn patience(&self) -> Duration {
        let least = if self.queue == Queue::Backlog { BACKLOG_PATIENCE } else { PATIENCE };
        self.backed_off(least + 4 * self.connections.gauge().round_trip())
    }

    /// Whether the owner lets the device begin another offer.
    fn may_offer(&self) -> bool {
        let window_bytes = self.told_to_wait.filter(|(until, _)| Instant::now() < *until).map(|(_, bytes)| bytes);
        window_bytes.is_none_or(|most| self.unsaved.iter().take(self.offered).map(|it| it.bytes).sum::<usize>() < most)
    }

    fn window(&self) -> usize {
        let has_payloads = self.unsaved.front().is_some_and(|first| self.stage.plan.may_be_large(first.job.kind));
        if has_payloads { PAYLOADS_WINDOW } else { WINDOW }
    }

    /// Offers what the window has room for, to the node that `serves` the device if that is an owner.
    pub fn offer(&mut self, serves: Option<NodeIndex>) {
        let end = self.unsaved.len().min(self.window());
        if self.offered >= end || (self.owner.is_none() && self.due.is_some()) {
            return;
        }
        if self.owner.is_none() {
            let owners = self.connections.map().owners(&self.space);
            let serving = owners.iter().position(|owner| Some(*owner) == serves && self.failures == 0);
            self.turn = serving.unwrap_or(self.turn);
            let interest = match self.queue {
                Queue::Writes => Interest::Verdicts(self.space),
                Queue::Backlog => Interest::Uploads(self.space),
            };
            self.owner = self.connections.to(owners[self.turn % OWNERS], interest);
        }
        if self.offered == 0 {
            self.due = Some(Instant::now() + self.patience());
        }
        while self.offered < end
            && self.may_offer()
            && let Some(owner) = &mut self.owner
        {
            let mut records = Vec::new();
            while self.offered < end && records.len() < OFFER_BYTES {
                let (unsaved, before) = (&mut self.unsaved[self.offered], records.len());
                unsaved.record.encode(&mut records);
                unsaved.bytes = records.len() - before;
                self.offered += 1;
            }
            owner.send(&ToNode::Offer { space: self.space, standing: None, records: records.into() });
        }
    }

    /// Waits for word from the owner or a time-out, and takes those in. It is safe to cancel.
    pub async fn tend(&mut self) {
        let is_backlog = self.queue == Queue::Backlog;
        let turn_at = self.tend_turns();
        let turn_news = self.connections.gauge().turn_news.clone();
        let heard = tokio::select! {
            biased;
            heard = Handle::hear_if(self.owner.as_mut()) => heard,
            () = turn_news.notified(), if is_backlog => Ok(None),
            () = until(turn_at) => Ok(None),
            () = until(self.due) => Err(Closed),
        };
        match heard {
            Ok(Some(ToDevice::Verdicts { verdicts, .. })) => self.decide(&verdicts),
            Ok(Some(ToDevice::Payload(PayloadMessage::Want { request, key, part }))) => {
                self.uploads.note_wanted(&self.stage.plan, request, &key, part);
                self.upload();
            }
            Ok(Some(ToDevice::Wait { window_bytes, .. })) => {
                self.told_to_wait =
                    Some((Instant::now() + WAIT + self.connections.gauge().lag(), window_bytes as usize));
                if self.offered > 0 {
                    self.due = self.due.max(Some(Instant::now() + WAIT + self.patience()));
                }
            }
            Ok(None) if self.uploads.are_wanted() => self.upload(),
            Ok(_) => {}
            Err(Closed) if self.offered == 0 => self.leave_owner(),
            Err(Closed) => self.fail(),
        }
    }

    /// Sends what the way has room for. The owner waits for the device, and not the other way round.
    fn upload(&mut self) {
        self.tend_turns();
        if let Some(owner) = &mut self.owner {
            self.uploads.send(owner);
        }
        self.wait_anew();
    }

    fn tend_turns(&mut self) -> Option<Instant> {
        (self.queue == Queue::Backlog).then(|| self.connections.gauge().tend_turns(self.uploads.are_wanted()))?
    }

    fn wait_anew(&mut self) {
        self.due = Some(Instant::now() + if self.offered == 0 { UNUSED } else { self.patience() });
    }

    /// Takes in verdicts, which may all be for the device's other outbox.
    fn decide(&mut self, verdicts: &[(ChangeId, Verdict)]) {
        let (mut is_put_off, offered_before) = (false, self.offered);
        for (id, verdict) in verdicts {
            let Some(at) = self.unsaved.iter().take(self.offered).position(|it| it.record.change.id() == *id) else {
                continue;
            };
            let Unsaved { job, record: Record { change, .. }, .. } = &self.unsaved[at];
            match verdict {
                Verdict::Saved => {
                    let now = self.stage.recorder.now();
                    self.stage.recorder.note(&Entry::Saved { change: (*id).into(), at: now });
                    self.stage.saved(now, job, change.tree(), *id, &change.parents);
                }
                Verdict::Refused(why) => {
                    let name = self.stage.plan.device_name(self.device.index);
                    self.stage
                        .recorder
                        .violation(Broken::WriteFailed, format!("change {id} of {name} was refused: {why:?}"));
                }
                _ => {
                    is_put_off = true;
                    continue;
                }
            }
            if let Payload::Large { hash, .. } = change.payload {
                self.uploads.forget(hash);
            }
            self.unsaved.remove(at);
            self.offered -= 1;
            self.failures = 0;
            self.undecided.fetch_sub(1, SeqCst);
        }
        if is_put_off && self.told_to_wait.is_some_and(|(until, bytes)| bytes == 0 && Instant::now() < until) {
            // The owner has no memory for them, and wants them again later.
            self.offered = 0;
        } else if is_put_off {
            self.fail();
        } else if self.offered < offered_before {
            self.wait_anew();
        }
    }
}
