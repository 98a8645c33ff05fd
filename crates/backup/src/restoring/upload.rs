//! Offering batches to their spaces' owners, all nodes side by side, until each has a verdict that stands.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use instep_disk::is_bad_sector;
use instep_model::{ChangeId, Members, NodeIndex, OWNERS, SpaceId, TreeId};
use instep_node::AdminRequest;
use instep_wire::{
    Now, PayloadKey, PayloadMessage, PayloadPart, Record, Refusal, RequestId, SaveProof, Standing, ToDevice, ToNode,
    Verdict, limits::OFFERED_PAYLOADS,
};

use super::lane::{Batch, Lane, OFFER_BYTES};
use crate::{
    Error, Network, PayloadStore, Result,
    network::{SILENCE, TICK, ask},
    storage::side_by_side,
};

/// How much may await its verdicts at one node, and how much is read ahead for all.
const WINDOW_BYTES: usize = 16 << 20;
const HELD_BYTES: usize = 96 << 20;
/// How long a space may go without a saved batch while its owners fail it.
const PATIENCE: Duration = Duration::from_secs(60);
/// So many messages are taken in before more is offered.
const HEARD_AT_ONCE: usize = 64;

/// The changes that the cluster has not taken.
pub(super) type Left = BTreeMap<ChangeId, Untaken>;

pub(super) struct Untaken {
    pub space: SpaceId,
    pub tree: TreeId,
    pub cause: Cause,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// Its author may not make it.
    Forbidden,
    /// Its author may, but a parent is missing.
    Orphan,
    Other,
}

/// How the nodes are to judge the changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Manner {
    /// Their authors need only have been allowed at some time. It closes the spaces.
    Restore,
    /// As when a device brings them back.
    Offer,
}

/// What awaits its verdicts at one node.
#[derive(Default)]
struct Load {
    bytes: usize,
    payloads: usize,
    heard: Now,
    /// The proofs that its connection has seen, by their signatures.
    shown: BTreeSet<[u8; 64]>,
}

/// A part of a payload that a node has asked for.
struct Want {
    node: NodeIndex,
    request: RequestId,
    key: PayloadKey,
    part: PayloadPart,
}

/// Those payloads that are in none of the `stores`.
pub(super) fn lacking_in_all(
    stores: &[&dyn PayloadStore],
    keys: impl Iterator<Item = PayloadKey>,
) -> Result<BTreeSet<PayloadKey>> {
    let mut lacking = BTreeSet::new();
    for key in keys {
        if stores.iter().map(|store| store.lacks(&key)).find(|lacks| !matches!(lacks, Ok(true))).transpose()?.is_none()
        {
            lacking.insert(key);
        }
    }
    Ok(lacking)
}

/// `None` if the payload is absent or damaged in every source. Its change is then saved without it, so any other failure stops the restore.
fn read_part(stores: &[&dyn PayloadStore], Want { key, part, .. }: &Want) -> Result<Option<Bytes>> {
    let mut outcome = Ok(None);
    for store in stores {
        match store.read(key, *part) {
            Ok(bytes) => return Ok(Some(bytes)),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {}
            failed if is_bad_sector(&failed) => {}
            Err(error) => outcome = Err(error.into()),
        }
    }
    outcome
}

pub(super) struct Upload<'a> {
    network: &'a mut dyn Network,
    manner: Manner,
    files: Vec<&'a dyn PayloadStore>,
    watch: &'a mut dyn FnMut(u64),
    lanes: BTreeMap<SpaceId, Lane>,
    /// The spaces that have batches to offer.
    backlog: BTreeSet<SpaceId>,
    loads: BTreeMap<NodeIndex, Load>,
    /// The spaces that each node has to be told to close, before the next offer to it.
    unannounced: BTreeMap<NodeIndex, Vec<SpaceId>>,
    /// Those that have come in this step. A bucket is asked for them side by side.
    wants: Vec<Want>,
    batches: u64,
    held_bytes: usize,
    left: Left,
    pub saved_changes: u64,
    pub lacking: BTreeSet<PayloadKey>,
    /// The first puts that are to be saved only if their names are free.
    pub unconfirmed: BTreeSet<ChangeId>,
    /// The objects of those that have been passed over.
    pub outrun: BTreeSet<(SpaceId, TreeId)>,
    /// Each is shown ahead of the offer of its change.
    pub proofs: BTreeMap<ChangeId, Arc<SaveProof>>,
}

impl<'a> Upload<'a> {
    pub fn new(
        network: &'a mut dyn Network,
        manner: Manner,
        files: Vec<&'a dyn PayloadStore>,
        spaces: impl Iterator<Item = SpaceId>,
        watch: &'a mut dyn FnMut(u64),
    ) -> Self {
        let (mut lanes, mut unannounced) = (BTreeMap::<_, Lane>::new(), BTreeMap::<_, Vec<_>>::new());
        for space in spaces {
            let home = network.map().owners(&space)[0];
            let lane = lanes.entry(space).or_default();
            lane.node = home;
            if manner == Manner::Offer {
                // Only an offer with a standing can say that it brings back. A node names the right one if this is not.
                let admin = network.map().admin;
                lane.standing = Some(Standing::of(&Members::new(space, admin), &admin).bringing_back(true));
            }
            unannounced.entry(home).or_default().push(space);
        }
        Self {
            network,
            manner,
            files,
            watch,
            lanes,
            backlog: BTreeSet::new(),
            loads: BTreeMap::new(),
            unannounced,
            wants: Vec::new(),
            batches: 0,
            held_bytes: 0,
            left: Left::new(),
            saved_changes: 0,
            lacking: BTreeSet::new(),
            unconfirmed: BTreeSet::new(),
            outrun: BTreeSet::new(),
            proofs: BTreeMap::new(),
        }
    }

    /// Queues a batch, and waits if too much is queued.
    pub fn push(&mut self, space: SpaceId, records: &[Record]) -> Result<()> {
        self.batches += 1;
        let batch = Batch::new(self.batches, space, records);
        self.lacking.extend(lacking_in_all(&self.files, batch.payloads.iter().cloned())?);
        let fills_an_offer = self.held_bytes % OFFER_BYTES + batch.bytes >= OFFER_BYTES;
        self.held_bytes += batch.bytes;
        self.lanes.get_mut(&space).expect("only the plan's spaces are restored").queue.push_back(batch);
        self.backlog.insert(space);
        if fills_an_offer {
            self.step(Duration::ZERO)?;
        }
        while fills_an_offer && self.held_bytes > HELD_BYTES {
            self.step(TICK)?;
        }
        Ok(())
    }

    /// Waits for all verdicts.
    pub fn finish(&mut self) -> Result<Left> {
        while self.held_bytes > 0 {
            self.step(TICK)?;
        }
        Ok(std::mem::take(&mut self.left))
    }

    /// Ends its connections, since a node remembers for each how to judge its offers.
    pub fn close(self) {
        for node in self.loads.into_keys() {
            self.network.close(node);
        }
    }

    fn step(&mut self, mut patience: Duration) -> Result<()> {
        let mut backlog = std::mem::take(&mut self.backlog);
        backlog.retain(|space| self.offer(*space));
        self.backlog = backlog;
        for _ in 0..HEARD_AT_ONCE {
            match self.network.receive(std::mem::take(&mut patience))? {
                Some((node, Ok(message))) => self.hear(node, message)?,
                Some((node, Err(why))) => self.leave(node, &why)?,
                None => {
                    self.leave_silent_nodes()?;
                    break;
                }
            }
        }
        self.answer_wants()?;
        (self.watch)(self.saved_changes);
        Ok(())
    }

    /// Offers what there is room for. Returns whether more is queued.
    fn offer(&mut self, space: SpaceId) -> bool {
        let Some(lane) = self.lanes.get_mut(&space) else { return false };
        let load = self.loads.entry(lane.node).or_default();
        if load.bytes + OFFER_BYTES > WINDOW_BYTES || !lane.returned.is_empty() || self.network.now() < lane.rests_until
        {
            return true;
        }
        if load.bytes == 0 {
            load.heard = self.network.now();
        }
        let (mut lacking, mut unconfirmed, mut proofs) = (Vec::new(), Vec::new(), Vec::new());
        let offers = lane.offer(space, |batch| {
            let has_room =
                load.bytes < WINDOW_BYTES && load.payloads + batch.payloads_at_once() <= OFFERED_PAYLOADS / 2;
            if has_room {
                load.bytes += batch.bytes;
                load.payloads += batch.payloads_at_once();
                lacking.extend(batch.payloads.iter().filter(|key| self.lacking.contains(key)).cloned());
                unconfirmed
                    .extend(batch.records.iter().map(|it| it.change.id()).filter(|id| self.unconfirmed.contains(id)));
                let needed = batch.records.iter().filter_map(|it| self.proofs.get(&it.change.id()));
                proofs.extend(needed.filter(|proof| load.shown.insert(proof.signature.0)));
            }
            has_room
        });
        let close = self.unannounced.remove(&lane.node).unwrap_or_default();
        if self.manner == Manner::Restore && !(close.is_empty() && lacking.is_empty() && unconfirmed.is_empty()) {
            ask(self.network, lane.node, &AdminRequest::Restore { close, lacking, unconfirmed });
        }
        for proof in proofs {
            self.network.send(lane.node, ToNode::Proof { space, proof: Box::new(SaveProof::clone(proof)) });
        }
        for offer in offers {
            self.network.send(lane.node, offer);
        }
        !lane.queue.is_empty()
    }

    fn hear(&mut self, node: NodeIndex, message: ToDevice) -> Result<()> {
        self.loads.entry(node).or_default().heard = self.network.now();
        match message {
            ToDevice::Verdicts { space, verdicts, .. } => {
                self.take_verdicts(node, space, verdicts);
                self.begin_again_if_due(space)?;
            }
            ToDevice::Payload(PayloadMessage::Want { request, key, part }) => {
                self.wants.push(Want { node, request, key, part });
                if self.wants.len() >= self.reads_at_once() {
                    self.answer_wants()?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn reads_at_once(&self) -> usize {
        self.files.iter().map(|store| store.at_once()).max().unwrap_or(1)
    }

    fn answer_wants(&mut self) -> Result<()> {
        let (wants, stores) = (std::mem::take(&mut self.wants), &self.files);
        let parts = side_by_side(self.reads_at_once(), &wants, |want| read_part(stores, want))?;
        for (Want { node, request, key, .. }, bytes) in wants.into_iter().zip(parts) {
            let answer = match bytes {
                Some(bytes) => PayloadMessage::Part { request, bytes },
                None => {
                    self.lacking.insert(key);
                    PayloadMessage::Missing { request }
                }
            };
            self.network.send(node, ToNode::Payload(answer));
        }
        Ok(())
    }

    fn take_verdicts(&mut self, node: NodeIndex, space: SpaceId, verdicts: Vec<(ChangeId, Verdict)>) {
        let Some(lane) = self.lanes.get_mut(&space).filter(|lane| lane.node == node) else { return };
        let load = self.loads.entry(node).or_default();
        for (last, verdict) in verdicts {
            let Some(batch) = lane.take(last) else { continue };
            load.bytes -= batch.bytes;
            load.payloads -= batch.payloads_at_once();
            if verdict == Verdict::Refused(Refusal::Named)
                && self.manner == Manner::Restore
                && let [Record { change, .. }] = &batch.records[..]
            {
                self.outrun.insert((space, change.tree()));
                self.left.remove(&change.id());
                self.held_bytes -= batch.bytes;
                continue;
            }
            let lacks_payload = batch.payloads.iter().any(|key| self.lacking.contains(key));
            let untaken_for = match verdict {
                Verdict::Saved => None,
                // The live changes of a longer batch go again, one by one.
                Verdict::Gone => (batch.records.len() > 1).then_some(Cause::Other),
                Verdict::Refused(Refusal::NotPermitted) => Some(Cause::Forbidden),
                Verdict::Refused(_) => Some(Cause::Other),
                // Otherwise the parent may be among the returned ones.
                Verdict::ParentMissing if lane.returned.is_empty() => Some(Cause::Orphan),
                Verdict::Unavailable if self.manner == Manner::Offer && lacks_payload => Some(Cause::Other),
                Verdict::Outdated(standing) => {
                    lane.standing = Some(standing.bringing_back(true));
                    lane.returned.push(batch);
                    continue;
                }
                _ => {
                    let complaint = match verdict {
                        Verdict::NoRoom => Some("its disk is full, or two owners have no room for a large payload"),
                        Verdict::Unavailable => Some("it is not ready, has no second owner, or has a full disk"),
                        Verdict::Contested if self.manner == Manner::Offer => Some(
                            "an expiry is under way, a name is being claimed, or the space does not allow private types yet",
                        ),
                        _ => None,
                    };
                    lane.complaint =
                        lane.complaint.take().or_else(|| complaint.map(|why| format!("node {node}: {why}")));
                    lane.returned.push(batch);
                    continue;
                }
            };
            self.held_bytes -= batch.bytes;
            lane.failing_since = None;
            for Record { change, .. } in &batch.records {
                if let Some(cause) = untaken_for {
                    self.left.insert(change.id(), Untaken { space, tree: change.tree(), cause });
                } else {
                    self.saved_changes += 1;
                    self.left.remove(&change.id());
                }
            }
        }
        lane.shrink_if_idle();
    }

    fn leave_silent_nodes(&mut self) -> Result<()> {
        let now = self.network.now();
        let silent = self.loads.iter().filter(|(_, load)| load.bytes > 0 && now >= load.heard + SILENCE);
        for node in Vec::from_iter(silent.map(|(node, _)| *node)) {
            if now >= self.network.moved_at(node) + SILENCE {
                self.leave(node, "it does not answer")?;
            }
        }
        Ok(())
    }

    fn leave(&mut self, node: NodeIndex, why: &str) -> Result<()> {
        self.network.close(node);
        self.loads.remove(&node);
        self.wants.retain(|want| want.node != node);
        let mut spaces = Vec::new();
        for (space, lane) in self.lanes.iter_mut().filter(|(_, lane)| lane.node == node) {
            lane.recall();
            lane.complaint = (!lane.returned.is_empty()).then(|| format!("node {node}: {why}"));
            spaces.push(*space);
        }
        self.unannounced.insert(node, spaces.clone());
        spaces.into_iter().try_for_each(|space| self.begin_again_if_due(space))
    }

    fn begin_again_if_due(&mut self, space: SpaceId) -> Result<()> {
        let is_due = |lane: &&mut Lane| !lane.returned.is_empty() && !lane.has_offers();
        let Some(lane) = self.lanes.get_mut(&space).filter(is_due) else { return Ok(()) };
        let now = self.network.now();
        if let Some(why) = lane.complaint.take() {
            if now >= *lane.failing_since.get_or_insert(now) + PATIENCE {
                return Err(Error::Stuck { space, why });
            }
            let owners = self.network.map().owners(&space);
            let next = owners.iter().position(|owner| *owner == lane.node).map_or(0, |at| (at + 1) % OWNERS);
            lane.node = owners[next];
        }
        lane.begin_again();
        lane.rests_until = now + TICK;
        self.unannounced.entry(lane.node).or_default().push(space);
        self.backlog.insert(space);
        Ok(())
    }
}
