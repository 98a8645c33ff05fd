//! The frames of one write. A ring's pieces are only pointed at, so TLS makes the one copy of them.

use std::sync::Arc;

use instep_wire::{Channel, Frame};

use super::slot::{Piece, Slot};

/// A `Feed` begins with a byte for its kind and then its channel, which takes one byte in a piece and up to five in all.
const PIECE_HEAD_BYTES: usize = 2;
const MOST_HEAD_BYTES: usize = 6;

/// Frames for one connection, in order.
#[derive(Debug, Default)]
pub struct Load {
    items: Vec<Item>,
    /// Each is held once, since all threads contend for its count.
    slots: Vec<Arc<Slot>>,
    bytes: usize,
}

#[derive(Debug)]
enum Item {
    Frame(Frame),
    /// A piece of one of the slots, and the bytes that take the place of its head.
    Piece {
        slot: usize,
        at: usize,
        head: [u8; MOST_HEAD_BYTES],
        head_bytes: usize,
    },
}

impl Load {
    /// The sum of its frames' lengths.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Each frame, as some runs of bytes.
    pub fn frames(&self) -> impl ExactSizeIterator<Item = [&[u8]; 4]> + Clone {
        self.items.iter().map(|item| match item {
            Item::Frame(frame) => {
                let [before, bulk, after] = frame.parts();
                [&[], before, bulk, after]
            }
            Item::Piece { slot, at, head, head_bytes } => {
                let [before, bulk, after] = parts_of(&self.slots[*slot], *at);
                [&head[..*head_bytes], &before[PIECE_HEAD_BYTES..], bulk, after]
            }
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub(super) fn add_frame(&mut self, frame: Frame) {
        self.bytes += frame.len();
        self.items.push(Item::Frame(frame));
    }

    /// The last frame, unless that is a ring's piece.
    pub(super) fn last_frame(&self) -> Option<&Frame> {
        if let Item::Frame(frame) = self.items.last()? { Some(frame) } else { None }
    }

    pub(super) fn drop_last_frame(&mut self) {
        self.bytes -= self.last_frame().map_or(0, Frame::len);
        self.items.pop_if(|item| matches!(item, Item::Frame(_)));
    }

    /// Drops the frames that are not to be kept, and says how many bytes they had.
    pub(super) fn retain(&mut self, mut keeps: impl FnMut(&Frame) -> bool) -> usize {
        let mut dropped = 0;
        self.items.retain(|item| match item {
            Item::Frame(frame) if !keeps(frame) => {
                dropped += frame.len();
                false
            }
            _ => true,
        });
        self.bytes -= dropped;
        dropped
    }

    pub(super) fn add_piece(&mut self, slot: &Arc<Slot>, at: usize, channel: Channel) {
        if self.slots.last().is_none_or(|last| !Arc::ptr_eq(last, slot)) {
            self.slots.push(slot.clone());
        }
        let parts = parts_of(slot, at);
        let (mut head, mut head_bytes, mut rest) = ([parts[0][0]; MOST_HEAD_BYTES], 1, channel);
        while head_bytes == 1 || rest > 0 {
            head[head_bytes] = rest as u8 & 0x7f | u8::from(rest >= 0x80) << 7;
            head_bytes += 1;
            rest >>= 7;
        }
        self.bytes += head_bytes + parts.iter().map(|part| part.len()).sum::<usize>() - PIECE_HEAD_BYTES;
        self.items.push(Item::Piece { slot: self.slots.len() - 1, at, head, head_bytes });
    }
}

/// A piece's bytes, with its head in the first part.
fn parts_of(slot: &Slot, at: usize) -> [&[u8]; 3] {
    let (_, Piece::Feed { frame, .. }) = &slot.pieces[at] else { unreachable!("a beat is made for its seat") };
    match frame.parts() {
        [[], [], whole] => [whole, &[], &[]],
        parts => parts,
    }
}
