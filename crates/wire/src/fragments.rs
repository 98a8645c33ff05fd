//! Frames that would hold up a thin link go in fragments, and go on from there after a cut.
//!
//! A node keeps nothing for a device that has gone. But when the device asks again, the frame mostly has the same *bulk*,
//! with another channel and cursor around it. So the device names the beginnings that it has by their hashes, and the node
//! leaves out one that fits. If none does, it leaves out the [blocks] of one that have not changed.

mod blocks;

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use instep_model::chunk_hash;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::blocks::{Blocks, Common};
use crate::{Frame, Malformed, ToDevice, ToNode, limits::MESSAGE_BYTES};

/// The most beginnings that a device keeps, and how long they may be beside the latest.
const BEGINNINGS: usize = 64;
const KEPT_BYTES: usize = 4 << 20;
/// So many of the latest are also named block by block.
const IN_BLOCKS: usize = 2;
/// A shorter one is not kept.
const TAGGED_BYTES: usize = 768;

/// Names the first bytes of a bulk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beginning {
    name: Name,
    blocks: Blocks,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Name {
    /// Tells the node which one to check, so that it hashes no frame twice.
    tag: [u8; 4],
    len: u32,
    hash: [u8; 16],
}

impl Name {
    fn of(bytes: &[u8]) -> Option<Self> {
        Some(Self { tag: tag(bytes)?, len: bytes.len().try_into().ok()?, hash: hash(bytes) })
    }
}

fn hash(bytes: &[u8]) -> [u8; 16] {
    let whole = chunk_hash(bytes);
    std::array::from_fn(|at| whole[at])
}

fn tag(bulk: &[u8]) -> Option<[u8; 4]> {
    Some((xxh3_64(bulk.get(..TAGGED_BYTES)?) as u32).to_le_bytes())
}

/// What the first fragment says of its frame's bulk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bulk {
    /// Where it lies in the frame.
    place: Range<u32>,
    left_out: Option<LeftOut>,
}

/// The parts of a bulk that the device is to take from a beginning.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct LeftOut {
    from: Name,
    parts: Vec<Common>,
    /// Of all those bytes, since the sums of blocks are weak.
    hash: [u8; 16],
}

/// Cuts a connection's long frames into fragments, one frame at a time.
#[derive(Debug, Default)]
pub struct Fragmenter {
    /// What the device has said that it has.
    beginnings: Vec<Beginning>,
    /// What is left to send: the bytes before the bulk, and the others.
    head: Option<(Bytes, Bulk)>,
    rest: VecDeque<Bytes>,
}

impl Fragmenter {
    /// Takes in a [`ToNode::Begun`].
    pub fn note_begun(&mut self, beginnings: &[Beginning]) {
        let bounded = |(at, Beginning { name, blocks }): (usize, &Beginning)| Beginning {
            name: *name,
            blocks: if at < IN_BLOCKS { blocks.bounded() } else { Blocks::default() },
        };
        self.beginnings = beginnings.iter().take(BEGINNINGS).enumerate().map(bounded).collect();
    }

    /// How much of the frame has yet to be sent.
    pub fn bytes_left(&self) -> usize {
        self.head.as_ref().map_or(0, |(head, _)| head.len()) + self.rest.iter().map(Bytes::len).sum::<usize>()
    }

    /// Begins with a frame, once none is left.
    pub fn begin(&mut self, frame: Frame) {
        let (place, whole) = (frame.bulk(), frame.joined());
        let left_out = self.leave_out(&whole[place.clone()]);
        let mut at = place.start;
        for Common { new, .. } in left_out.iter().flat_map(|it| &it.parts) {
            self.rest.push_back(whole.slice(at..place.start + new.start as usize));
            at = place.start + new.end as usize;
        }
        self.rest.push_back(whole.slice(at..));
        self.rest.retain(|bytes| !bytes.is_empty());
        self.head = Some((whole.slice(..place.start), Bulk { place: place.start as u32..place.end as u32, left_out }));
    }

    /// Finds what the device has of a bulk. Each beginning serves one frame.
    fn leave_out(&mut self, bulk: &[u8]) -> Option<LeftOut> {
        let tag = tag(bulk);
        let tagged = self.beginnings.extract_if(.., |it| Some(it.name.tag) == tag).next();
        if let Some(Beginning { name: from, .. }) = tagged
            && bulk.get(..from.len as usize).and_then(Name::of) == Some(from)
        {
            return Some(LeftOut { from, parts: vec![Common { new: 0..from.len, old: 0 }], hash: from.hash });
        }
        let found =
            tagged.iter().chain(&self.beginnings).map(|it| (it.name, it.blocks.find(it.name.len as usize, bulk)));
        let (from, parts) = found.into_iter().find(|(_, parts)| !parts.is_empty())?;
        self.beginnings.retain(|it| it.name != from);
        let bytes = Vec::from_iter(parts.iter().map(|part| &bulk[part.new.start as usize..part.new.end as usize]));
        Some(LeftOut { from, parts, hash: hash(&bytes.concat()) })
    }

    /// The next fragment, with about so many bytes.
    pub fn next(&mut self, frame_bytes: usize) -> ToDevice {
        let bytes = self.rest.front_mut().map(|rest| rest.split_to(rest.len().min(frame_bytes))).unwrap_or_default();
        self.rest.pop_front_if(|rest| rest.is_empty());
        let (bytes, bulk) = match self.head.take() {
            Some((head, bulk)) => ([head, bytes].concat().into(), Some(bulk)),
            None => (bytes, None),
        };
        ToDevice::Fragment { bytes, is_last: self.rest.is_empty(), bulk }
    }
}

/// What a device has of frames that were cut off, the latest first.
#[derive(Debug, Clone, Default)]
pub struct Beginnings(VecDeque<(Name, Bytes)>);

impl Beginnings {
    /// The fragments of a new connection, and what its node has to be told for them.
    pub fn resume(&self) -> (Fragments, Option<ToNode>) {
        let blocks = |at, bytes| if at < IN_BLOCKS { Blocks::of(bytes) } else { Blocks::default() };
        let names =
            self.0.iter().enumerate().map(|(at, (name, bytes))| Beginning { name: *name, blocks: blocks(at, bytes) });
        let names = Vec::from_iter(names);
        (Fragments { named: self.clone(), ..Fragments::default() }, (!names.is_empty()).then_some(ToNode::Begun(names)))
    }

    /// Takes over from a connection that has ended. If that `has_lasted`, it had time for all that it was told of.
    pub fn keep(&mut self, ended: Fragments, has_lasted: bool) {
        let Fragments { mut so_far, bulk, ahead, named, used } = ended;
        let is_named = |name: &Name| named.0.iter().any(|(other, _)| other == name);
        self.0.retain(|(name, _)| !(used.contains(name) || has_lasted && is_named(name)));
        so_far.truncate(bulk.end);
        let start = bulk.start.min(so_far.len());
        // These lie beyond a gap, but their blocks can be found again.
        for (_, bytes) in &ahead {
            so_far.extend_from_slice(bytes);
        }
        let bytes = Bytes::from(so_far).slice(start..);
        let Some(name) = Name::of(&bytes) else { return };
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
    /// The bytes that are left out and not yet reached, each with its place in the frame.
    ahead: VecDeque<(usize, Bytes)>,
    /// The beginnings that the node was told of, and those of them that it has left out.
    named: Beginnings,
    used: Vec<Name>,
}

impl Fragments {
    /// Whether some of a frame has come, and more is to.
    pub fn is_midway(&self) -> bool {
        !self.so_far.is_empty()
    }

    /// The message in a frame that is not empty, and that message's length, unless more of it is to come or only a later
    /// release knows it.
    pub fn read(&mut self, frame: &Bytes) -> Result<Option<(ToDevice, usize)>, Malformed> {
        let (mut bytes, is_last, bulk) = match crate::frame::read(frame)? {
            Some(ToDevice::Fragment { bytes, is_last, bulk }) => (bytes, is_last, bulk),
            message => return Ok(message.map(|message| (message, frame.len()))),
        };
        if let Some(Bulk { place, left_out }) = bulk {
            self.bulk = place.start as usize..place.end as usize;
            self.so_far = bytes.split_to(self.bulk.start.min(bytes.len())).into();
            self.ahead.clear();
            left_out.map(|left_out| self.recall(left_out)).transpose()?;
        }
        self.fill_in()?;
        self.append(&bytes)?;
        self.fill_in()?;
        if is_last && !self.ahead.is_empty() {
            return Err(Malformed("a frame ends before bytes that were left out of it"));
        }
        if !is_last {
            return Ok(None);
        }
        let whole = std::mem::take(&mut self.so_far);
        Ok(crate::read(&whole)?.map(|message| (message, whole.len())))
    }

    fn recall(&mut self, LeftOut { from, parts, hash: expected }: LeftOut) -> Result<(), Malformed> {
        const LACKING: Malformed = Malformed("a frame lacks bytes that were never sent");
        let kept = self.named.0.iter().position(|(other, _)| *other == from);
        let (_, kept) = kept.and_then(|at| self.named.0.remove(at)).ok_or(LACKING)?;
        self.used.push(from);
        let (mut ahead, mut all) = (VecDeque::new(), Vec::new());
        for Common { new, old } in parts {
            let bytes = kept.get(old as usize..).and_then(|rest| rest.get(..new.len()));
            let bytes = bytes.filter(|bytes| all.len() + bytes.len() <= kept.len()).ok_or(LACKING)?;
            all.extend_from_slice(bytes);
            ahead.push_back((self.bulk.start.saturating_add(new.start as usize), kept.slice_ref(bytes)));
        }
        (hash(&all) == expected).then(|| self.ahead = ahead).ok_or(LACKING)
    }

    /// Adds the bytes that are left out at this place. A fragment never reaches past such a place.
    fn fill_in(&mut self) -> Result<(), Malformed> {
        while let Some((_, bytes)) = self.ahead.pop_front_if(|(at, _)| *at == self.so_far.len()) {
            self.append(&bytes)?;
        }
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        if self.so_far.len() + bytes.len() > MESSAGE_BYTES {
            return Err(Malformed("the fragments of a frame are too long"));
        }
        self.so_far.extend_from_slice(bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use instep_model::Prefix;

    use super::*;
    use crate::encode;

    fn page(request: u64) -> ToDevice {
        let batch = (0..10_000).map(|at| (at % 251) as u8).collect();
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
            assert_eq!(connect(kept, &page(1), first), None);
            assert_eq!(connect(kept, &page(u64::MAX), 99), Some(left));
            assert!(kept.0.is_empty());
        }
    }

    #[test]
    fn of_a_bulk_that_begins_otherwise_only_the_same_blocks_are_left_out() {
        for (differs_from, fragments) in [(0, 11), (3999, 7), (4000, 7)] {
            let kept = &mut Beginnings::default();
            connect(kept, &noise(&[], 10_000), 4);
            let ToDevice::Page { batch, .. } = noise(&[], 10_000) else { unreachable!() };
            let batch = batch.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at >= differs_from)).collect();
            assert_eq!(connect(kept, &ToDevice::Page { request: 1, batch, rest: None }, 99), Some(fragments));
        }
    }

    /// So many bytes that never repeat, with 32 more at each of these places.
    fn noise(insertions: &[usize], bytes: usize) -> ToDevice {
        let byte = |at: usize| xxh3_64(&at.to_le_bytes()) as u8;
        let inserted = |at: usize| (0..32 * usize::from(insertions.contains(&at))).map(move |more| byte(!at - more));
        let batch = (0..bytes).flat_map(|at| inserted(at).chain([byte(at)])).collect();
        ToDevice::Page { request: 1, batch, rest: None }
    }

    #[test]
    fn a_bulk_that_changes_between_all_connections_arrives_although_some_end_at_once() {
        let (kept, mut insertions) = (&mut Beginnings::default(), Vec::new());
        let connections = (0..100).position(|count| {
            insertions.push(count * 7919 % 100_000);
            connect(kept, &noise(&insertions, 100_000), if count % 2 == 0 { 12 } else { 1 }).is_some()
        });
        assert!(connections.is_some_and(|count| count < 30), "{connections:?}");
    }

    /// These are 100,000 heads, of which all but 3,000 have come. Each further connection carries 12 kB, and finds one more.
    #[test]
    #[should_panic(expected = "the heads never arrive")]
    fn a_very_long_bulk_that_changes_between_all_connections_arrives() {
        let (kept, mut message) = (&mut Beginnings::default(), noise(&[], 3_200_000));
        connect(kept, &message, 3100);
        let has_arrived = (0..50).any(|count| {
            let ToDevice::Page { batch, .. } = &mut message else { unreachable!() };
            let (before, after) = batch.split_at(count * 611_953 % 3_000_000);
            *batch = [before, &chunk_hash(&count.to_le_bytes()), after].concat().into();
            connect(kept, &message, 12).is_some()
        });
        assert!(has_arrived, "the heads never arrive");
    }

    #[test]
    fn blocks_that_only_seem_to_be_the_same_are_not_taken_and_not_named_again() {
        let kept = &mut Beginnings::default();
        connect(kept, &noise(&[], 10_000), 4);
        let (mut fragments, from) = (kept.resume().0, kept.0[0].0);
        let left_out = LeftOut { from, parts: vec![Common { new: 0..512, old: 0 }], hash: hash(&[0; 512]) };
        let bulk = Some(Bulk { place: 0..2000, left_out: Some(left_out) });
        assert!(fragments.read(&encode(&ToDevice::Fragment { bytes: Bytes::new(), is_last: false, bulk })).is_err());
        kept.keep(fragments, false);
        assert!(kept.0.is_empty());
    }

    #[test]
    fn nothing_may_be_left_out_that_the_device_has_not_named() {
        let (from, parts) = (Name::of(&[0; 1000]).unwrap(), vec![Common { new: 0..1000, old: 0 }]);
        let bulk = Some(Bulk { place: 0..2000, left_out: Some(LeftOut { from, parts, hash: from.hash }) });
        let fragment = ToDevice::Fragment { bytes: Bytes::new(), is_last: false, bulk };
        assert!(Fragments::default().read(&encode(&fragment)).is_err());
    }
}
