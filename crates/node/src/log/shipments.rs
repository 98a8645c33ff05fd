//! The newest records of the log, kept in the form in which they are shipped.

use std::collections::VecDeque;

use instep_store::Offset;
use instep_wire::BootId;

use crate::protocol::Batch;

/// How many of the last shipments are searched one by one.
const NEWEST_SHIPMENTS: usize = 32;

/// A run of the log that holds one space's changes, as it is shipped.
pub(crate) struct Shipment {
    pub start: Offset,
    pub end: Offset,
    pub batch: Batch,
    /// The boot of the peer that it came from, which therefore has it.
    pub via: Option<BootId>,
}

impl Shipment {
    fn bytes(&self) -> usize {
        self.batch.records.len() + size_of::<Self>()
    }
}

pub(crate) struct Shipments {
    /// In log order.
    tail: VecDeque<Shipment>,
    bytes: usize,
    most_bytes: usize,
}

impl Shipments {
    pub(super) fn new(most_bytes: usize) -> Self {
        Self { tail: VecDeque::new(), bytes: 0, most_bytes }
    }

    pub(super) fn keep(&mut self, shipment: Shipment) {
        self.bytes += shipment.bytes();
        self.tail.push_back(shipment);
        while self.bytes > self.most_bytes
            && let Some(oldest) = self.tail.pop_front()
        {
            self.bytes -= oldest.bytes();
        }
    }

    pub(super) fn clear(&mut self) {
        *self = Self::new(self.most_bytes);
    }

    /// The one that has the record at `offset`.
    pub fn at(&self, offset: Offset) -> Option<&Shipment> {
        self.tail.get(self.count_before(offset)).filter(|kept| kept.start <= offset)
    }

    /// How many end by `offset`. Every peer's stream asks this about each shipment, nearly always about one of the
    /// last few, so the search starts there.
    fn count_before(&self, offset: Offset) -> usize {
        let is_before = |kept: &Shipment| kept.end <= offset;
        match self.tail.iter().rev().take(NEWEST_SHIPMENTS).position(is_before) {
            Some(later) => self.tail.len() - later,
            None => self.tail.partition_point(is_before),
        }
    }

    /// Where the first one after `offset` starts.
    pub fn next_start(&self, offset: Offset) -> Option<Offset> {
        self.tail.get(self.tail.partition_point(|kept| kept.start <= offset)).map(|kept| kept.start)
    }
}
