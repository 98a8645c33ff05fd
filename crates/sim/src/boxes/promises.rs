//! What passes between a box and others, and what it is left with at the end of a run.

use std::time::Duration;

use bytes::Bytes;
use instep_model::{Role, SpaceId};
use instep_site::Condition;
use instep_wire::{ConnId, PayloadMessage, ToDevice, ToNode, decode};
use memchr::memmem;

use super::Source;
use crate::{Host, Tablet, World};

/// How often a tablet may subscribe at a box in a second.
const MOST_ATTEMPTS: u32 = 50;

impl World {
    /// Looks at a message from a device, to a node or a box.
    pub(crate) fn overhear_for_boxes(&mut self, device: Host, to: Host, message: &ToNode) {
        if let ToNode::Subscribe { space, .. } = message {
            self.note_subscription(Tablet { host: device, space: *space }, to);
        }
        let is_write = matches!(
            message,
            ToNode::Offer { .. }
                | ToNode::OfferPart { .. }
                | ToNode::OfferPiece { .. }
                | ToNode::Recall { .. }
                | ToNode::Proof { .. }
                | ToNode::Payload(PayloadMessage::Part { .. } | PayloadMessage::Piece { .. })
        );
        assert!(!is_write || !self.is_box(to), "{} has sent a write to a box: {message:?}", self.name(device));
        self.tell_liars(device, to, message);
    }

    fn note_subscription(&mut self, tablet: Tablet, host: Host) {
        let (second, last) = (self.now.as_secs(), self.boxes.sources.get(&tablet));
        let saved_at_owner = self.saved_before_box(tablet).unwrap_or(self.record.saved.len());
        let earlier = last.filter(|last| last.attempts.0 == second).map_or(0, |last| last.attempts.1);
        let attempts = earlier + u32::from(self.is_box(host));
        assert!(attempts <= MOST_ATTEMPTS, "{} subscribes at a box again and again", self.name(tablet));
        self.boxes.sources.insert(tablet, Source { host, saved_at_owner, attempts: (second, attempts) });
    }

    /// Looks at a frame that a box sends to a device. That is before any lie.
    pub(crate) fn overhear_box(&mut self, from: Host, device: Host, frame: &Bytes) {
        let message: ToDevice = decode(frame).expect("a box's frames can be decoded");
        self.trace(from, format_args!("-> {} {message:?}", self.name(device)));
        let is_verdict = matches!(message, ToDevice::Verdicts { .. } | ToDevice::Gathered { .. });
        assert!(!is_verdict, "{} has given a verdict: {message:?}", self.name(from));
        self.check_may_read(from, device, frame);
    }

    /// A frame has nothing that was written while its receiver was surely no member of that space. Hashes and signatures are
    /// never compressed.
    pub(crate) fn check_may_read(&self, from: Host, to: Host, frame: &[u8]) {
        for &space in &self.spaces {
            let reader = Tablet { host: to, space };
            let Some(since) = self.record.lacks_since(reader, Role::Reader) else { continue };
            for (id, written) in &self.record.changes {
                let is_secret =
                    written.author.space == space && written.author != reader && written.saved_before >= since;
                let has = |bytes: &[u8]| memmem::find(frame, bytes).is_some();
                let is_sent = || has(&id.0) || written.signature.is_some_and(|signature| has(&signature.0));
                assert!(
                    !is_secret || self.record.deletions.get(&space) == Some(id) || !is_sent(),
                    "{} has sent {id:?} to {}, which was no member when that was written",
                    self.name(from),
                    self.name(to)
                );
            }
        }
    }

    /// What a device's process gets for a frame that has arrived.
    pub(crate) fn frames_for(&mut self, from: Host, to: Host, conn: ConnId, frame: Bytes) -> Vec<Bytes> {
        if self.nodes.contains(&to) { vec![frame] } else { self.pass_by_liar(from, (to, conn), frame) }
    }

    /// The boxes that are members of a space, and have taken it up.
    pub(crate) fn boxes_of(&self, space: SpaceId) -> Vec<Host> {
        let has_it = |host: &Host| {
            self.record.role(Tablet { host: *host, space }).is_some() && self.box_status(*host, space).is_some()
        };
        let is_live = !self.record.deletions.contains_key(&space);
        self.boxes().into_iter().filter(|host| is_live && has_it(host)).collect()
    }

    /// Once the faults have ended, each box serves just what the owners have.
    #[track_caller]
    pub(crate) fn wait_for_boxes(&mut self, limit: Duration) {
        let is_level = |world: &Self, space: SpaceId, host: Host| {
            let digest = world.try_node(world.owners(space)[0]).and_then(|node| Some(node.space(space)?.digest));
            world.try_box(host).and_then(|running| running.replica.digest(space).ok()) == digest
                && world.box_status(host, space).is_some_and(|status| status.condition == Condition::InStep)
        };
        self.wait_until("all boxes are in step", limit, |world| {
            world.spaces.iter().all(|&space| world.boxes_of(space).into_iter().all(|it| is_level(world, space, it)))
        });
    }

    /// In a world at rest, starts each tablet again that has an honest box at its site. That must then serve it, and nothing else may.
    #[track_caller]
    pub fn check_boxes_are_used(&mut self) -> usize {
        let has_box = |world: &Self, tablet: &Tablet| {
            let is_its = |host: &Host| world.site_of(*host) == world.site_of(*tablet) && !world.is_lying(*host);
            let is_member = |host: &Host| {
                let site = Tablet { host: *host, ..*tablet };
                world.record.role(site).is_some() && world.reads_all_selected_by(site, *tablet)
            };
            world.is_up(*tablet)
                && world.boxes().iter().any(|host| is_its(host) && world.is_up(*host) && is_member(host))
        };
        let mut tablets = Vec::from_iter(self.spaces.iter().flat_map(|space| self.readers(*space)));
        tablets.retain(|tablet| has_box(self, tablet) && !self.machines[tablet.host.0].is_corrupted());
        // A box that takes seconds to answer is rightly taken for one that is far away.
        tablets.retain(|tablet| !self.is_on_thin_link(tablet.host));
        for tablet in &tablets {
            self.crash(*tablet, crate::Crash::Kill);
            self.start(*tablet);
        }
        self.wait_until("the boxes serve their sites", crate::secs(90), |world| {
            tablets.iter().all(|tablet| world.is_in_step_at_a_box(*tablet))
        });
        tablets.len()
    }
}
