//! From a record in the log to its large payload, and back.

use instep_model::Payload;
use instep_store::{Entry, Offset, Result};
use instep_wire::PayloadKey;

use crate::{
    ledger::Ledger,
    log::{Log, second_look::Urgency, start_of},
};

/// The name of a logged change's payload, if it is large.
pub(crate) fn large_payload(entry: &Entry) -> Option<(PayloadKey, Offset)> {
    let Entry::Change(logged, body) = entry else { return None };
    let Payload::Large { len, hash } = body.payload else { return None };
    Some((PayloadKey { space: logged.space, ty: logged.ty.clone(), tree: logged.tree, hash, len }, start_of(logged)))
}

/// The large payload of the record at `start`, if it has one and its space has not been given up.
pub(crate) fn payload_at(log: &mut Log, ledger: &Ledger, start: Offset) -> Result<Option<PayloadKey>> {
    let record = log.store.read_log(start).next().transpose()?;
    if record.as_ref().is_some_and(|record| record.entry == Entry::Damaged) {
        log.suspect(start..start + 1, Urgency::AtOnce);
        return Err(instep_store::Error::Damaged("a record fails its checksum"));
    }
    let key = record.and_then(|record| large_payload(&record.entry)).map(|(key, _)| key);
    Ok(key.filter(|key| !ledger.is_dropped(key.space, start + 1)))
}

/// Where the log has a change with some payload.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Naming {
    At(Offset),
    Nowhere,
    /// The history of its tree is too long, or cannot be read.
    Unknown,
}

/// Looks for that among the `most` latest changes of the payload's tree. Also gives how many it has read.
pub(super) fn naming(log: &Log, key: &PayloadKey, most: usize) -> (Naming, usize) {
    let Ok(tip) = log.tip(key.space, &key.ty, key.tree) else { return (Naming::Unknown, 1) };
    let (mut history, mut read) = (log.store.history(key.space, &key.ty, key.tree, &tip), 0);
    let found = history.find_map(|stored| {
        read += 1;
        match stored {
            Ok(it) if it.change.payload == (Payload::Large { len: key.len, hash: key.hash }) => {
                Some(Naming::At(it.offset))
            }
            Ok(_) if read < most => None,
            _ => Some(Naming::Unknown),
        }
    });
    (found.unwrap_or(Naming::Nowhere), read.max(1))
}
