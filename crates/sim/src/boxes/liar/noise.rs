//! Lies that alter one true message.

use bytes::Bytes;
use instep_wire::{Goal, PayloadMessage, ToDevice};
use memchr::memmem;
use rand::{Rng, seq::IteratorRandom};

use super::{FUTURE, Lie, Scene, moved_on, remember};

impl Scene<'_> {
    pub(super) fn alter(&mut self, lie: Lie, message: &ToDevice) -> Option<Vec<ToDevice>> {
        let mut message = message.clone();
        match (lie, &mut message) {
            (Lie::Drop, _) | (Lie::NoPayload, ToDevice::Payload(_)) => Some(Vec::new()),
            (Lie::Reorder, _) => {
                self.liar.held_back.insert(self.victim.tablet.host, message);
                Some(Vec::new())
            }
            (Lie::Replay, _) => {
                let first = self.world.random.random_range(0..self.liar.heard.len());
                let count = self.world.random.random_range(1..6);
                let earlier = self.liar.heard.iter().skip(first).take(count).map(|it| self.on_its_channel(it.clone()));
                Some([message].into_iter().chain(earlier).collect())
            }
            (
                Lie::SpoiltPayload,
                ToDevice::Payload(PayloadMessage::Part { bytes, .. } | PayloadMessage::Piece { bytes, .. }),
            ) => {
                *bytes = self.flip(bytes, 0..bytes.len())?;
                Some(vec![message])
            }
            (Lie::FutureCursor, ToDevice::Feed { channel, cursor, .. }) => {
                cursor.heads = moved_on(&cursor.heads, |_| FUTURE);
                let goal = Goal { token: self.victim.token, cut: cursor.heads.clone() };
                Some(vec![ToDevice::Goal { channel: *channel, goal }, message])
            }
            _ => None,
        }
    }

    fn on_its_channel(&self, mut message: ToDevice) -> ToDevice {
        if let ToDevice::Started { channel, .. }
        | ToDevice::Signed { channel, .. }
        | ToDevice::Feed { channel, .. }
        | ToDevice::Beat { channel, .. }
        | ToDevice::Answer { channel, .. } = &mut message
        {
            *channel = self.victim.channel;
        }
        message
    }

    fn flip(&mut self, bytes: &[u8], among: std::ops::Range<usize>) -> Option<Bytes> {
        let (mut bytes, at) = (bytes.to_vec(), among.choose(&mut self.world.random)?);
        bytes[at] ^= 1 << self.world.random.random_range(0..8);
        Some(bytes.into())
    }

    pub(super) fn spoil(&mut self, lie: Lie, frame: Bytes) -> Option<Bytes> {
        if lie == Lie::Garble {
            let len = self.world.random.random_range(0..frame.len());
            return if self.world.random.random_bool(0.1) {
                Some(frame.slice(..len))
            } else {
                self.flip(&frame, 0..frame.len())
            };
        }
        // The signature of a later change also confirms the hints at its parents, so a wrong one only has it passed over.
        let takes_any = self.world.random.random_bool(0.1);
        let changes = self.world.record.changes.values().filter(|it| takes_any || it.parents.has(&it.tree.as_change()));
        let mut signatures = changes.filter_map(|written| written.signature);
        let at = signatures.find_map(|signature| memmem::find(&frame, &signature.0))?;
        let frame = self.flip(&frame, at..at + 64)?;
        remember(&mut self.liar.spoilt, (self.victim.tablet.host, frame.slice(at..at + 64)));
        Some(frame)
    }
}
