//! Listens to every frame: to learn what was offered and called saved, to count traffic, and to fingerprint the run.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use instep_model::{ChangeId, Role, SpaceId, TreeId};
use instep_wire::{
    BatchName, Fetch, Finding, LookUp, Offered, Record, ToDevice, ToNode, Verdict, decode, encode, limits,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Host, Tablet, World, world::OPERATOR};

/// What one device has sent and been sent, over all its restarts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes of frames to it.
    pub bytes_down: usize,
    /// Bytes of frames from it.
    pub bytes_up: usize,
    /// Its comparison and listing requests.
    pub comparisons: usize,
    /// Its requests for content.
    pub pulls: usize,
    /// Its reports beyond those in its subscriptions.
    pub reports: usize,
    /// Its attempts to connect.
    pub dials: usize,
}

type Lie = Box<dyn FnMut(&mut ToDevice)>;

#[derive(Default)]
pub(crate) struct Wiretap {
    pub(crate) fingerprint: u64,
    traffic: BTreeMap<Host, Traffic>,
    /// The peers to which each node has sent any change.
    pub(crate) shipped_to: BTreeMap<Host, BTreeSet<Host>>,
    /// What has been sent of the records that go in pieces, by their batches and their places there. A batch that
    /// loses a dead change can keep its last one, and has other records in those places.
    pieces: BTreeMap<(BatchName, u32), Vec<u8>>,
    /// Every change that has been offered since there is a box, and every private one.
    pub(crate) offered: BTreeMap<ChangeId, Record>,
    /// The objects that each device has asked an owner for.
    pub(crate) looked_up: BTreeSet<(Host, TreeId)>,
    pub(crate) lies: BTreeMap<Host, Lie>,
    /// The devices to which a message has been altered.
    pub(crate) misled: BTreeSet<Host>,
}

impl World {
    /// A device's traffic so far.
    pub fn traffic(&self, host: impl Into<Host>) -> Traffic {
        self.wiretap.traffic.get(&host.into()).copied().unwrap_or_default()
    }

    /// The peers to which a node has ever sent a change.
    pub fn peers_shipped_to(&self, node: Host) -> BTreeSet<Host> {
        self.wiretap.shipped_to.get(&node).cloned().unwrap_or_default()
    }

    pub(crate) fn note_dial(&mut self, host: Host) {
        self.check_not_paused(host);
        self.wiretap.traffic.entry(host).or_default().dials += 1;
    }

    /// Lets `rewrite` see and alter each message to a device, as a lying node could, until [`World::end_faults`].
    pub fn intercept(&mut self, host: impl Into<Host>, rewrite: impl FnMut(&mut ToDevice) + 'static) {
        self.wiretap.lies.insert(host.into(), Box::new(rewrite));
    }

    /// Takes note of a frame that is being sent, and returns the frame that is to arrive.
    pub(crate) fn overhear(&mut self, from: Host, to: Host, frame: Bytes) -> Bytes {
        self.wiretap.fingerprint = xxh3_64_with_seed(&frame, self.wiretap.fingerprint ^ self.now.as_nanos() as u64);
        assert!(frame.len() <= limits::FRAME_BYTES, "{} sent a frame of {} bytes", self.name(from), frame.len());
        self.check_not_paused(from);
        if frame.is_empty() {
            return frame;
        }
        if !self.nodes.contains(&to) && (self.nodes.contains(&from) || self.is_box(from)) {
            self.check_keeps_secrets(from, to, &frame);
        }
        match (self.nodes.contains(&from), self.nodes.contains(&to)) {
            (true, true) => {
                if self.options.trace {
                    self.trace(from, format_args!("-> {} {:?}", self.name(to), instep_node::decode(frame.clone())));
                }
                let sent = instep_node::decode(frame.clone()).expect("a node's frames can be decoded");
                self.wiretap.shipped_to.entry(from).or_default().extend(sent.has_records().then_some(to));
                let has_lost_data = self.record.lossy_node == Some(to) || self.record.is_restored();
                // Only what the sender has gone on without can have lapsed.
                let is_lacking = |change| !self.has_in_its_log(change, from);
                let has_lapsed = has_lost_data && sent.lapsed_change().is_some_and(is_lacking);
                self.machines[to.0].has_lapsed_record |= has_lapsed;
                self.check_facts_are_durable(from, to, &sent);
            }
            (true, false) => {
                if self.is_box(to) {
                    self.check_may_read(from, to, &frame);
                }
                return self.overhear_node(from, to, frame);
            }
            (false, false) if self.is_box(from) => {
                self.wiretap.traffic.entry(to).or_default().bytes_down += frame.len();
                self.overhear_box(from, to, &frame);
            }
            (false, _) => self.overhear_device(from, to, &frame),
        }
        frame
    }

    fn overhear_node(&mut self, node: Host, device: Host, frame: Bytes) -> Bytes {
        let mut message: ToDevice = decode(&frame).expect("a node's frames can be decoded");
        self.trace(node, format_args!("-> {} {message:?}", self.name(device)));
        self.wiretap.traffic.entry(device).or_default().bytes_down += frame.len();
        if let ToDevice::Verdicts { verdicts, .. } = &message {
            for (change, verdict) in verdicts {
                match verdict {
                    Verdict::Saved => {
                        self.note_saved(*change, node);
                        self.note_verdict(*change, node);
                    }
                    Verdict::Refused(why) => self.check_refusal(*change, *why, node),
                    Verdict::Gone => self.note_gone(*change, node),
                    Verdict::ParentMissing
                    | Verdict::Unavailable
                    | Verdict::Crowded
                    | Verdict::NoRoom
                    | Verdict::Contested
                    | Verdict::Outdated(_) => {}
                }
            }
        }
        if let ToDevice::LookedUp { finding: Finding::Tree { records, .. }, .. } = &message {
            self.record.note_looked_up(device, records);
        }
        let Some(lie) = self.wiretap.lies.get_mut(&device) else { return frame };
        let truth = message.clone();
        lie(&mut message);
        if message != truth {
            self.wiretap.misled.insert(device);
        }
        encode(&message)
    }

    /// A device mends an index that lacks the digest of a beat. That must hide no bug, so only an altered message excuses it.
    pub(crate) fn check_no_mismatch(&self, tablet: Tablet) {
        let mismatches = self.try_replica(tablet.host).and_then(|replica| replica.digest_mismatches(tablet.space).ok());
        assert!(
            mismatches.unwrap_or(0) == 0 || self.wiretap.misled.contains(&tablet.host),
            "the index of {} lacks the digest of a beat in {:?}, and nothing has caused that",
            self.name(tablet),
            tablet.space
        );
    }

    fn overhear_device(&mut self, device: Host, node: Host, frame: &Bytes) {
        assert!(
            frame.len() <= limits::DEVICE_FRAME_BYTES,
            "{} sent a frame of {} bytes",
            self.name(device),
            frame.len()
        );
        let message = ToNode::read(frame).ok().flatten().expect("a device's frames can be decoded");
        self.overhear_for_boxes(device, node, &message);
        let traffic = self.wiretap.traffic.entry(device).or_default();
        traffic.bytes_up += frame.len();
        traffic.reports += usize::from(matches!(message, ToNode::Report { .. }));
        match &message {
            ToNode::Offer { space, records, .. } | ToNode::OfferPart { space, records, .. } => {
                return self.overhear_offer(device, node, *space, records);
            }
            ToNode::OfferPiece { space, batch, after, from, bytes, is_last, .. } => {
                let (record, from) = (self.wiretap.pieces.entry((*batch, *after)).or_default(), *from as usize);
                record.extend(bytes.iter().skip(record.len().checked_sub(from).expect("pieces leave no gap")));
                assert!(record[from..].starts_with(bytes), "a piece of {batch:?} differs from an earlier one");
                let whole = Bytes::from(if *is_last { record.clone() } else { Vec::new() });
                self.overhear_offer(device, node, *space, &whole);
            }
            ToNode::Subscribe { space, .. } => {
                self.record.resubscribed.insert(Tablet { host: device, space: *space });
            }
            ToNode::LookUp { what: LookUp::Tree { tree, .. }, .. } => {
                _ = self.wiretap.looked_up.insert((device, *tree))
            }
            ToNode::Fetch { what: Fetch::Compare(_), .. } => traffic.comparisons += 1,
            ToNode::Fetch { .. } => traffic.pulls += 1,
            _ => {}
        }
        self.trace(device, format_args!("-> {} {message:?}", self.name(node)));
    }

    fn overhear_offer(&mut self, device: Host, node: Host, space: SpaceId, records: &Bytes) {
        for record in Offered::decode(records, space, limits::OFFER_CHANGES).expect("an offer holds records").records {
            self.record.roots.extend(record.root(space).map(|root| (record.change.tree(), root)));
            if !self.boxes().is_empty() || record.ty.is_private() {
                self.wiretap.offered.insert(record.change.id(), record.clone());
            }
            let Record { ty, change, .. } = record;
            let id = change.id();
            self.record.note_period(change.tree(), &ty);
            self.trace(device, format_args!("-> {} offers {id:?} of {:?}", self.name(node), change.tree()));
            let Some(written) = self.record.changes.get(&id) else {
                panic!("{} offered {id:?}, from a write that failed", self.name(device))
            };
            let (author, is_repeat) = (written.author, written.signature.is_some());
            self.check_not_refused(id, device);
            self.take_expired_out_of_batch(id, device);
            if is_repeat {
                continue;
            }
            let forbidden = device != OPERATOR && self.record.lacks_since(author, Role::Writer).is_some();
            let forbidden_at = forbidden.then(|| self.record.roles_of(author).len());
            self.record.changes.entry(id).and_modify(|written| {
                written.signature = Some(change.signature);
                written.forbidden_at = forbidden_at;
            });
            if device != OPERATOR {
                self.check_fsynced_before_offered(id, device);
            }
        }
    }
}
