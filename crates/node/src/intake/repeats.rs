//! Keeping one key from making two objects.
//!
//! A keyed write has the same nonces whenever it is made, but an object's id also has its period. So a restored folder
//! that repeats the write in another period starts a second object. So can two copies of a folder that each renew one
//! refused object, with or without a key. Only a node is sure to have the first.

use instep_model::{Root, SpaceId};
use instep_store::Result;
use instep_wire::Record;

use crate::log::{Log, News};

/// Whether any of these changes starts an object that another period of its type has already.
pub(super) fn start_a_second_object(log: &Log, space: SpaceId, new: &News<'_>) -> Result<bool> {
    for (Record { ty, nonce, change }, basis) in new.iter() {
        let Some(nonce) = nonce.filter(|_| !change.has_name()) else { continue };
        if !basis.tip().heads.is_empty() {
            continue;
        }
        for period in log.periods(space, ty).filter(|period| *period != ty) {
            if log.has_tree(space, period, Root { space, ty: period.clone(), author: change.author, nonce }.id())? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
