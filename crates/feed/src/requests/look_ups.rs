//! Look-ups: one tree as it is now, for a device whose stream is behind.

use instep_model::SpaceId;
use instep_store::{Result, Store};
use instep_wire::{Finding, LookUp, Record, RequestId, ToDevice, limits::LOOKED_UP_HEADS};

/// A tree of unknown type is sought in at most this many types. That costs a quarter of the longest pull.
const SEARCHED_TYPES: usize = 256;

/// Answers `request` with up to about `max_bytes` of changes.
pub(crate) fn look_up(store: &Store, space: SpaceId, request: RequestId, what: &LookUp, max_bytes: usize) -> ToDevice {
    // The store has noted any damage.
    ToDevice::LookedUp { request, finding: find(store, space, what, max_bytes).unwrap_or(Finding::Unknown) }
}

fn find(store: &Store, space: SpaceId, what: &LookUp, max_bytes: usize) -> Result<Finding> {
    let types = match &what.ty {
        Some(ty) => vec![ty],
        None => store.types(space).map(|(ty, _)| ty).take(SEARCHED_TYPES).collect(),
    };
    for &ty in &types {
        let Some(stub) = store.stub(space, ty, what.tree)? else { continue };
        let Some(root) = store.root(space, ty, what.tree)? else { continue };
        if stub.held.heads.len() > LOOKED_UP_HEADS || !stub.is_present() {
            return Ok(Finding::Unknown);
        }
        let lacking = store.changes_since((space, ty, what.tree), &stub.held, &what.since, max_bytes)?;
        if !lacking.unknown.is_empty() {
            return Ok(Finding::Unknown);
        }
        let mut records = Vec::new();
        for stored in lacking.changes {
            let nonce = stored.change.is_first().then_some(root.nonce);
            Record { ty: ty.clone(), nonce, change: stored.change }.encode(&mut records);
        }
        let (heads, records) = (stub.held.heads, records.into());
        return Ok(Finding::Tree { heads, records, is_cut: lacking.is_cut, rest: lacking.rest });
    }
    Ok(if types.len() < SEARCHED_TYPES { Finding::Absent } else { Finding::Unknown })
}
