//! Frames that would hold up a thin link go in fragments, and go on from there after a cut.
//!
//! A node keeps nothing for a device that has gone. But when the device asks again, the frame mostly has the same *bulk*,
//! with another channel and cursor around it. So the device names the beginnings that it has by their hashes, and the node
//! leaves out one that fits.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use instep_model::chunk_hash;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Frame, Malformed, ToDevice, ToNode, limits::MESSAGE_BYTES};

/// The most beginnings that a device keeps, and how long they may be beside the latest.
const BEGINNINGS: usize = 64;
const KEPT_BYTES: usize = 4 << 20;
/// A shorter one is not kept.
const TAGGED_BYTES: usize = 768;

/// Names the first bytes of a bulk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beginning {
    /// Tells the node which one to check, so that it hashes no frame twice.
    tag: [u8; 4],
    len: u32,
    hash: [u8; 16],
}

impl Beginning {
    fn of(bytes: &[u8]) -> Option<Self> {
        Some(Self { tag: tag(bytes)?, len: bytes.len().try_into().ok()?, hash: *chunk_hash(bytes).first_chunk()? })
    }
}

fn tag(bulk: &[u8]) -> Option<[u8; 4]> {
    Some((xxh3_64(bulk.get(..TAGGED_BYTES)?) as u32).to_le_bytes())
}

/// What the first fragment says of its frame's bulk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulk {
    /// Where it lies in the frame.
    place: Range<u32>,
    /// Its beginning, if that is left out.
    left_out: Option<Beginning>,
}

/// Cuts a connection's long frames into fragments, one frame at a time.
#[derive(Debug, Default)]
pub struct Fragmenter {
    /// What the device has said that it has.
    beginnings: Vec<Beginning>,
    /// What is left to send: the bytes before the bulk, and the others.
    head: Option<(Bytes, Bulk)>,
    rest: Bytes,
}

impl Fragmenter {
    /// Takes in a [`ToNode::Begun`].
    pub fn note_begun(&mut self, beginnings: &[Beginning]) {
        self.beginnings = beginnings.iter().copied().take(BEGINNINGS).collect();
    }

    /// How much of the frame has yet to be sent.
    pub fn bytes_left(&self) -> usize {
        self.head.as_ref().map_or(0, |(head, _)| head.len()) + self.rest.len()
    }

    /// Begins with a frame, once none is left.
    pub fn begin(&mut self, frame: Frame) {
        let (place, whole) = (frame.bulk(), frame.joined());
        let (bulk, tag) = (&whole[place.clone()], tag(&whole[place.clone()]));
        let named = self.beginnings.extract_if(.., |beginning| Some(beginning.tag) == tag).next();
        let left_out = named.filter(|named| bulk.get(..named.len as usize).and_then(Beginning::of) == Some(*named));
        self.rest = whole.slice(place.start + left_out.map_or(0, |it| it.len as usize)..);
        self.head = Some((whole.slice(..place.start), Bulk { place: place.start as u32..place.end as u32, left_out }));
    }

    /// The next fragment, with about so many bytes.
    pub fn next(&mut self, frame_bytes: usize) -> ToDevice {
        let bytes = self.rest.split_to(self.rest.len().min(frame_bytes));
        let (bytes, bulk) = match self.head.take() {
            Some((head, bulk)) => ([head, bytes].concat().into(), Some(bulk)),
            None => (bytes, None),
        };
        ToDevice::Fragment { bytes, is_last: self.rest.is_empty(), bulk }
    }
}

/// What a device has of frames that were cut off, the latest first.
#[derive(Debug, Clone, Default)]
pub struct Beginnings(VecDeque<(Beginning, Bytes)>);

impl Beginnings {
    /// The fragments of a new connection, and what its node has to be told for them.
    pub fn resume(&self) -> (Fragments, Option<ToNode>) {
        let names = Vec::from_iter(self.0.iter().map(|(name, _)| *name));
        (Fragments { named: self.clone(), ..Fragments::default() }, (!names.is_empty()).then_some(ToNode::Begun(names)))
    }

    /// Takes over from a connection that has ended. If that `has_lasted`, it had time for all that it was told of.
    pub fn keep(&mut self, ended: Fragments, has_lasted: bool) {
        let Fragments { so_far, bulk, named, used } = ended;
        let is_named = |name: &Beginning| named.0.iter().any(|(other, _)| other == name);
        self.0.retain(|(name, _)| !(used.contains(name) || has_lasted && is_named(name)));
        let end = bulk.end.min(so_far.len());
        let bytes = Bytes::from(so_far).slice(bulk.start.min(end)..end);
        let Some(name) = Beginning::of(&bytes) else { return };
        let mut older_bytes = 0;
        self.0.retain(|(other, bytes)| {
            older_bytes += bytes.len();
            other.tag != name.tag && older_bytes <= KEPT_BYTES
        });
        self.0.truncate(BEGINNINGS - 1);
        self.0.push_front((name, bytes));
    }
}

/// Puts a frame together from its [`ToDevice::Fragment`]s.
#[derive(Debug, Default)]
pub struct Fragments {
    so_far: Vec<u8>,
    bulk: Range<usize>,
    /// The beginnings that the node was told of, and those of them that it has left out.
    named: Beginnings,
    used: Vec<Beginning>,
}

impl Fragments {
    /// Whether some of a frame has come, and more is to.
    pub fn is_midway(&self) -> bool {
        !self.so_far.is_empty()
    }

    /// The message in a frame that is not empty, and that message's length, unless more of it is to come.
    pub fn read(&mut self, frame: &Bytes) -> Result<Option<(ToDevice, usize)>, Malformed> {
        let (mut bytes, is_last, bulk) = match crate::frame::read(frame)? {
            ToDevice::Fragment { bytes, is_last, bulk } => (bytes, is_last, bulk),
            message => return Ok(Some((message, frame.len()))),
        };
        if let Some(Bulk { place, left_out }) = bulk {
            self.bulk = place.start as usize..place.end as usize;
            self.so_far = bytes.split_to(self.bulk.start.min(bytes.len())).into();
            if let Some(name) = left_out {
                let kept = self.named.0.iter().position(|(other, _)| *other == name);
                let kept = kept.and_then(|at| self.named.0.remove(at));
                self.so_far.extend_from_slice(&kept.ok_or(Malformed("a frame lacks bytes that were never sent"))?.1);
                self.used.push(name);
            }
        }
        if self.so_far.len() + bytes.len() > MESSAGE_BYTES {
            return Err(Malformed("the fragments of a frame are too long"));
        }
        self.so_far.extend_from_slice(&bytes);
        let whole = is_last.then(|| std::mem::take(&mut self.so_far));
        whole.map(|whole| Ok((crate::decode(&whole)?, whole.len()))).transpose()
    }
}

#[cfg(test)]
mod tests {
    use instep_model::Prefix;

    use super::*;
    use crate::encode;

    fn page(request: u64, differs_from: usize) -> ToDevice {
        let batch = (0..10_000).map(|at| (at % 251) as u8 + u8::from(at >= differs_from)).collect();
        ToDevice::Page { request, batch, rest: Some(Prefix(request)) }
    }

    /// Sends up to `most` fragments of a message over a new connection, and says how many it took if it has arrived.
    fn connect(kept: &mut Beginnings, message: &ToDevice, most: usize) -> Option<usize> {
        let ((mut fragments, begun), mut fragmenter) = (kept.resume(), Fragmenter::default());
        if let Some(ToNode::Begun(beginnings)) = begun {
            fragmenter.note_begun(&beginnings);
        }
        fragmenter.begin(Frame::of(message));
        let count = (1..=most).find(|_| {
            let read = fragments.read(&encode(&fragmenter.next(1000))).unwrap();
            read.inspect(|(read, _)| assert_eq!(read, message)).is_some()
        });
        kept.keep(fragments, false);
        count
    }

    #[test]
    fn a_frame_goes_on_from_its_last_fragment_whatever_is_around_its_bulk() {
        for (first, left) in [(1, 10), (4, 7), (10, 1)] {
            let kept = &mut Beginnings::default();
            assert_eq!(connect(kept, &page(1, 10_000), first), None);
            assert_eq!(connect(kept, &page(u64::MAX, 10_000), 99), Some(left));
            assert!(kept.0.is_empty());
        }
    }

    #[test]
    fn a_bulk_that_begins_otherwise_is_sent_whole() {
        for (differs_from, fragments) in [(0, 11), (3999, 11), (4000, 7)] {
            let kept = &mut Beginnings::default();
            connect(kept, &page(1, 10_000), 4);
            assert_eq!(connect(kept, &page(1, differs_from), 99), Some(fragments));
        }
    }

    #[test]
    fn nothing_may_be_left_out_that_the_device_has_not_named() {
        let bulk = Some(Bulk { place: 0..2000, left_out: Beginning::of(&[0; 1000]) });
        let fragment = ToDevice::Fragment { bytes: Bytes::new(), is_last: false, bulk };
        assert!(Fragments::default().read(&encode(&fragment)).is_err());
    }
}
