//! The one way to read a node's log in order. It omits dead records, and keeps the rest of each batch together.

use std::io;

use instep_model::codec::Reader;
use instep_rules::{Listing, Reliance};

use crate::{
    Entry, Offset, Record, Result, Ties,
    deletions::Omissions,
    log::{Framed, Records, View},
    record::{Address, COPY, Repairs},
};

/// One step of a [`Scan`]. Each begins where the last has ended.
pub struct Scanned<'a> {
    pub frame: Framed<'a>,
    pub state: State<'a>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum State<'a> {
    /// Its `ties` are to the live records of its batch, and replace those in the body's first byte.
    Live {
        body: &'a [u8],
        ties: Ties,
    },
    /// One dead record, with the deletion that it is omitted `under`, or a gap in a pack.
    Dead {
        under: Option<Listing>,
        reliance: Reliance,
        is_in_batch: bool,
    },
    Damaged,
}

/// The batch that a scan is in.
#[derive(Debug, Clone, Copy, Default)]
struct Batch {
    /// Where its last live record ends, or 0 if none is left.
    live_end: Offset,
    /// Whether a record before the next is live. That is taken for granted of any before the scan's start.
    has_had_live: bool,
}

pub struct Scan<'a> {
    log: View<'a>,
    records: Records<'a>,
    omissions: Omissions,
    batch: Option<Batch>,
}

/// Whether a record is a change of a space that has deletions.
fn may_be_dead(omissions: &Omissions, body: &[u8]) -> bool {
    !omissions.are_none() && Address::read(&mut Reader::new(body)).is_ok_and(|it| omissions.may_cover(it.space))
}

fn omission(omissions: &Omissions, frame: &Framed<'_>) -> Option<Listing> {
    match Entry::decode(frame.body?, frame.origin, frame.offset, frame.end).ok()? {
        Entry::Change(logged, _) => omissions.of(&logged),
        _ => None,
    }
}

/// Where the last live record ends, of those from `from` to the end of their batch. What cannot be read counts as live.
fn live_end(log: View<'_>, omissions: &Omissions, from: Offset) -> io::Result<Offset> {
    let (mut records, mut live_end) = (log.records(from), 0);
    while let Some(frame) = records.next()? {
        if frame.gap.is_some() {
            continue;
        }
        if omission(omissions, &frame).is_none() {
            live_end = frame.end;
        }
        if frame.body.is_none_or(|body| !Ties::split(body[0]).1.to_next) {
            return Ok(live_end);
        }
    }
    Ok(Offset::MAX)
}

impl<'a> Scan<'a> {
    pub fn new(log: View<'a>, omissions: Omissions, from: Offset) -> Self {
        Self { log, records: log.records(from), omissions, batch: None }
    }

    pub fn next(&mut self) -> io::Result<Option<Scanned<'_>>> {
        let Some(frame) = self.records.next()? else { return Ok(None) };
        // A pack has mended the ties around its gaps, so a batch that is open goes on after one.
        if let Some(reliance) = frame.gap {
            let is_in_batch = self.batch.is_some_and(|batch| frame.end < batch.live_end);
            return Ok(Some(Scanned { frame, state: State::Dead { under: None, reliance, is_in_batch } }));
        }
        let Some(body) = frame.body else {
            self.batch = None;
            return Ok(Some(Scanned { frame, state: State::Damaged }));
        };
        let stored = Ties::split(body[0]).1;
        if !may_be_dead(&self.omissions, body) {
            self.batch = stored.to_next.then_some(Batch { live_end: Offset::MAX, has_had_live: true });
            return Ok(Some(Scanned { frame, state: State::Live { body, ties: stored } }));
        }
        let batch = match self.batch.filter(|_| stored.to_previous) {
            Some(batch) => batch,
            None if stored.to_next => {
                Batch { live_end: live_end(self.log, &self.omissions, frame.end)?, has_had_live: stored.to_previous }
            }
            None => Batch { live_end: 0, has_had_live: stored.to_previous },
        };
        let (under, goes_on) = (omission(&self.omissions, &frame), stored.to_next && frame.end < batch.live_end);
        self.batch = stored.to_next.then_some(Batch { has_had_live: batch.has_had_live || under.is_none(), ..batch });
        let state = match under {
            Some(deletion) => State::Dead { under, reliance: Reliance::on(deletion), is_in_batch: goes_on },
            None => State::Live { body, ties: Ties { to_previous: batch.has_had_live, to_next: goes_on } },
        };
        Ok(Some(Scanned { frame, state }))
    }

    /// The records, decoded. They end after an error.
    pub fn decoded(self, repairs: Repairs) -> impl Iterator<Item = Result<Record>> {
        let mut scan = Some(self);
        std::iter::from_fn(move || match scan.as_mut()?.next() {
            Ok(scanned) => Some(Ok(scanned?.decode(repairs))),
            Err(error) => {
                scan = None;
                Some(Err(error.into()))
            }
        })
    }
}

impl Scanned<'_> {
    fn decode(&self, repairs: Repairs) -> Record {
        let Framed { offset, end, origin, .. } = self.frame;
        let entry = match self.state {
            State::Live { body: [COPY, ..], .. } if repairs == Repairs::AreDamage => Entry::Damaged,
            State::Live { body, ties } => {
                let mut entry = Entry::decode(body, origin, offset, end).unwrap_or(Entry::Damaged);
                if let Entry::Change(logged, _) = &mut entry {
                    logged.ties = ties;
                }
                entry
            }
            State::Dead { reliance, is_in_batch, .. } => Entry::Dead { reliance, is_in_batch },
            State::Damaged => Entry::Damaged,
        };
        Record { offset, end, entry }
    }
}
