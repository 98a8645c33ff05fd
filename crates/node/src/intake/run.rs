//! Logging the batches of one offer, and keeping them ready to ship in as few runs as can be.

use std::ops::Range;

use bytes::Bytes;
use instep_model::SpaceId;
use instep_store::{Offset, Result};
use instep_wire::{PayloadKey, Record};

use super::admission::Staged;
use crate::{
    log::{BATCH_BYTES, Basis, Log},
    payloads::Payloads,
    protocol::{Batch, Reference},
};

/// What has been logged of an offer, and not yet kept for shipping.
pub(super) struct Run<'a> {
    space: SpaceId,
    start: Offset,
    /// Its records, or else their places in an offer that is `staged`.
    pub records: Vec<u8>,
    places: Range<usize>,
    staged: Option<&'a Staged>,
}

impl<'a> Run<'a> {
    pub fn new(log: &Log, space: SpaceId, staged: Option<&'a Staged>, buffer: Vec<u8>) -> Self {
        Self { space, start: log.end(), records: buffer, places: 0..0, staged }
    }

    /// Logs the new changes of the batch that has these `places` in its offer. Several are shipped as a run of their own.
    /// Their large payloads are here, but for any that a restore `is_lacking`.
    pub fn log(
        &mut self,
        log: &mut Log,
        payloads: &mut Payloads,
        (new, places): (&[(&Record, Basis)], Range<usize>),
        is_lacking: impl Fn(&PayloadKey) -> bool,
    ) -> Result<()> {
        let is_whole = new.len() > 1;
        let refers = self.staged.is_some() && new.len() == places.len();
        let follows_on = match refers {
            true => self.records.is_empty() && self.places.end == places.start,
            false => self.places.is_empty(),
        };
        if new.is_empty() {
            return Ok(());
        } else if is_whole || !follows_on {
            self.end(log, false);
        }
        let mut lacking = Vec::new();
        log.append_batch(self.space, new, None, |record, start| {
            if !refers {
                record.encode(&mut self.records);
            }
            match record.large_payload(self.space) {
                Some(key) if is_lacking(&key) => lacking.push((key, start)),
                Some(key) => payloads.note_logged(&key, start),
                None => {}
            }
        })?;
        log.arrivals.payloads.extend(lacking);
        if refers {
            self.places = if self.places.is_empty() { places } else { self.places.start..places.end };
        }
        if is_whole || log.end() - self.start >= BATCH_BYTES as u64 {
            self.end(log, is_whole);
        }
        Ok(())
    }

    pub fn end(&mut self, log: &mut Log, is_whole: bool) {
        let places = std::mem::take(&mut self.places);
        let reference = self.staged.filter(|_| !places.is_empty()).map(|Staged { name, holders }| {
            let (first, changes, bytes) = (places.start as u32, places.len() as u32, (log.end() - self.start) as u32);
            Box::new(Reference { name: *name, first, changes, bytes, holders: holders.clone() })
        });
        let run = Batch { is_whole, reference, ..Batch::loose(self.space, Bytes::copy_from_slice(&self.records)) };
        self.records.clear();
        log.keep_for_shipping(std::mem::replace(&mut self.start, log.end()), run, None);
    }
}
