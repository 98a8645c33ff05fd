//! A session's place in a ring, and the choice of the pieces that it gets.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use instep_model::DeviceId;
use instep_wire::{Channel, Codebook, Frame, Now, ToDevice};

use super::{
    load::Load,
    proofs::Proofs,
    slot::{Audience, Piece, Slot, beat_digest},
};

/// A link that has had no room for a piece this long goes on from its cursors, which put the selected types first and
/// send each tree's heads once however far behind it is.
const LATE: Duration = Duration::from_millis(250);

/// What is particular to one session in a ring.
#[derive(Debug)]
pub(crate) struct Pass {
    pub channel: Channel,
    pub device: DeviceId,
    /// Its last barrier's, for its beats.
    pub token: u64,
    /// For each type of the space.
    pub selected: Vec<bool>,
    /// The name of the last one that the device has been sent for each.
    pub codebooks: Vec<Option<[u8; 4]>>,
    /// The signed cuts that it has been sent, if it wants those.
    pub proofs: Option<Proofs>,
    /// The first of the ring's rounds that it gets.
    pub first_round: u64,
}

impl Pass {
    pub fn is_in(&self, audience: Audience) -> bool {
        match audience {
            Audience::Selecting { place } => self.selected[place],
            Audience::Skipping { place, round } => !self.selected[place] && round >= self.first_round,
            Audience::Round(round) => round >= self.first_round,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Seat {
    pub pass: Pass,
    /// The slot that it is in or has just left, and how many of that one's pieces are behind it.
    slot: Arc<Slot>,
    passed: usize,
    /// The number of the first piece that was not behind it when it began.
    began: u64,
    /// Each is the number of a piece, and how many of its queued frames the port has to begin before that. Both only grow.
    fences: VecDeque<(u64, u64)>,
    /// Whether it has stopped at a piece that does not suit it.
    pub(super) is_refused: bool,
    /// It has been given all that was saved by this time.
    pub in_step_at: Option<Now>,
}

impl Seat {
    pub(super) fn new(pass: Pass, last: Arc<Slot>, after_frames: u64) -> Self {
        let fences = [(last.end(), after_frames)].into();
        Self {
            pass,
            passed: last.pieces.len(),
            began: last.end(),
            slot: last,
            fences,
            is_refused: false,
            in_step_at: None,
        }
    }

    /// Holds back all that is not published yet, until the port has begun this many `frames`.
    pub(super) fn wait_for(&mut self, frames: u64) {
        let slots = std::iter::successors(Some(&self.slot), |slot| slot.next.get());
        self.fences.extend(slots.last().map(|slot| (slot.end(), frames)));
    }

    /// The numbers of the pieces that it has been through. It was given those that its pass is for.
    pub fn pieces(&self) -> std::ops::Range<u64> {
        self.began..self.slot.first + self.passed as u64
    }

    /// Adds its next piece to `load`, and gives that one's size.
    pub(super) fn take(&mut self, begun_frames: u64, frame_bytes: usize, load: &mut Load, now: Now) -> Option<usize> {
        while self.fences.pop_front_if(|(_, frames)| *frames <= begun_frames).is_some() {}
        let (audience, piece) = loop {
            if self.is_refused || self.fences.front().is_some_and(|(piece, _)| self.pieces().end >= *piece) {
                return None;
            }
            match self.slot.pieces.get(self.passed) {
                Some((audience, piece)) if self.pass.is_in(*audience) => break (*audience, piece),
                Some(_) => self.passed += 1,
                None => {
                    self.slot = self.slot.next.get()?.clone();
                    self.passed = 0;
                }
            }
        };
        let (Pass { channel, device, token, selected, codebooks, proofs, .. }, before) = (&mut self.pass, load.bytes());
        let (Piece::Feed { proof, .. } | Piece::Beat { proof, .. }) = piece;
        if let Some(signed) = proofs.as_mut().zip(proof.as_ref()).and_then(|(sent, cut)| sent.ahead_of(*channel, cut)) {
            load.add_frame(Frame::of(&signed));
            return Some(load.bytes() - before);
        }
        match *piece {
            Piece::Feed { ref frame, ref writers, ref codebook, .. } => {
                let needed = codebook.as_ref().zip(audience.place());
                let lacked = needed.filter(|(codebook, place)| codebooks[*place] != Some(codebook.name()));
                let unsent = lacked.filter(|(codebook, _)| !codebooks.contains(&Some(codebook.name())));
                let own = unsent.map(|(codebook, _)| bringing(frame, codebook, *channel));
                if own.as_ref().unwrap_or(frame).len() > frame_bytes || writers.has(*device, frame_bytes) {
                    self.is_refused = true;
                    return None;
                }
                if let Some((codebook, place)) = lacked {
                    codebooks[place] = Some(codebook.name());
                }
                match own {
                    Some(frame) => load.add_frame(frame),
                    None => load.add_piece(&self.slot, self.passed, *channel),
                }
            }
            Piece::Beat { age, is_level, at_goal, ref leads, .. } => {
                let age = age + now.saturating_sub(self.slot.made_at);
                self.in_step_at = Some(now.saturating_sub(age));
                let (age_ms, stamp) = (age.as_millis().try_into().unwrap_or(u32::MAX), instep_wire::Stamp::of(now));
                load.add_frame(Frame::of(&ToDevice::Beat {
                    channel: *channel,
                    token: *token,
                    age_ms,
                    stamp,
                    is_level,
                    digest: Some(beat_digest(at_goal, leads.iter().filter(|lead| selected[lead.place]))),
                }));
            }
        }
        self.passed += 1;
        Some(load.bytes() - before)
    }

    pub(super) fn is_late(&self, now: Now) -> bool {
        let waiting = if self.passed < self.slot.pieces.len() { Some(&self.slot) } else { self.slot.next.get() };
        waiting.is_some_and(|slot| now >= slot.made_at + LATE)
    }
}

/// A piece's `frame` for one `channel`, made to bring its `codebook`.
fn bringing(frame: &Frame, codebook: &Codebook, channel: Channel) -> Frame {
    let mut message = instep_wire::decode(&frame.clone().joined()).expect("a ring's own frames parse");
    if let ToDevice::Feed { channel: own, batch, .. } = &mut message {
        *own = channel;
        *batch = codebook.send_with(batch);
    }
    Frame::of(&message)
}
