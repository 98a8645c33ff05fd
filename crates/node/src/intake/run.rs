//! Logging the batches of one offer, and keeping them ready to ship in as few runs as can be.

use bytes::Bytes;
use instep_model::SpaceId;
use instep_store::{Offset, Result};
use instep_wire::{PayloadKey, Record};

use crate::{
    log::{BATCH_BYTES, Basis, Log},
    payloads::Payloads,
    protocol::Batch,
};

/// What has been logged of an offer, and not yet kept for shipping.
pub(super) struct Run {
    pub space: SpaceId,
    pub start: Offset,
    pub records: Vec<u8>,
}

impl Run {
    /// Logs the new changes of a batch. Several are shipped as a run of their own.
    /// Their large payloads are here, but for any that a restore `is_lacking`.
    pub fn log(
        &mut self,
        log: &mut Log,
        payloads: &mut Payloads,
        new: &[(&Record, Basis)],
        is_lacking: impl Fn(&PayloadKey) -> bool,
    ) -> Result<()> {
        let is_whole = new.len() > 1;
        if new.is_empty() {
            return Ok(());
        } else if is_whole {
            self.end(log, false);
        }
        let mut lacking = Vec::new();
        log.append_batch(self.space, new, None, |record, start| {
            record.encode(&mut self.records);
            match record.large_payload(self.space) {
                Some(key) if is_lacking(&key) => lacking.push((key, start)),
                Some(key) => payloads.note_logged(&key, start),
                None => {}
            }
        })?;
        log.arrivals.payloads.extend(lacking);
        if is_whole || self.records.len() >= BATCH_BYTES {
            self.end(log, is_whole);
        }
        Ok(())
    }

    pub fn end(&mut self, log: &mut Log, is_whole: bool) {
        let run = Batch { is_whole, ..Batch::loose(self.space, Bytes::copy_from_slice(&self.records)) };
        self.records.clear();
        log.keep_for_shipping(std::mem::replace(&mut self.start, log.end()), run, None);
    }
}
