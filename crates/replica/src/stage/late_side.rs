//! Showing what a put has left unwritten, because the device had not seen that another put had changed it.
//!
//! That row may be the newest, or its importer may only be behind. Nothing tells which, so it must neither win nor vanish.
//! A *late side* is a twin of the put that was missed, with the time and the values of the device's own. As the later twin it
//! has no effect in any release, and a later twin is a side of a conflict wherever its values have lost.

use std::collections::HashSet;

use bytes::Bytes;
use instep_model::{
    Heads, Json, Mark, OperationId, SpaceId, TreeId, TypeName, merge_patch, parse_patch, patch_between,
};

use super::write_key::Derived;
use crate::{ChangeInfo, Edit, Puts, Result, Stager, Target};

/// What a row has lost to older puts that its device had not seen.
#[derive(Debug)]
pub(crate) struct Missed {
    /// That of one of those puts.
    operation: OperationId,
    patch: Json,
}

fn operation_of_put(change: &ChangeInfo) -> Option<OperationId> {
    if let Some(Mark::Put(operation)) = change.mark { Some(operation) } else { None }
}

impl Missed {
    /// Whether the changes that a put at this time had not seen include a later put, and only older ones. A newer row goes
    /// before it in any case.
    pub fn may_be_among(unseen: &[ChangeInfo], time_ms: u64) -> bool {
        let puts = unseen.iter().filter(|change| operation_of_put(change).is_some());
        puts.map(|put| put.time_ms).max().is_some_and(|newest_ms| newest_ms < time_ms)
    }

    /// Goes through an object's `history`, as [`Puts::of`] does, for the row that was put at this time without the `unseen` changes.
    pub fn find(
        object: TreeId,
        mut history: Vec<ChangeInfo>,
        unseen: &[ChangeInfo],
        time_ms: u64,
        read: impl Fn(&ChangeInfo) -> Result<Bytes>,
    ) -> Result<Option<Self>> {
        let all = Puts::of(object, &history, &read)?;
        if all.is_deleted {
            return Ok(None);
        }
        let unseen_ids = HashSet::<_>::from_iter(unseen.iter().map(|change| change.id));
        history.retain(|change| !unseen_ids.contains(&change.id));
        let (seen, mut shown) = (Puts::of(object, &history, &read)?, all.row);
        // What the put and its earlier sides have written is in the value or in a conflict already.
        for own in history.iter().filter(|it| it.time_ms == time_ms && operation_of_put(it).is_some()) {
            merge_patch(&mut shown, parse_patch(&read(own)?)?);
        }
        let operation = unseen.iter().filter_map(operation_of_put).rfind(|it| !seen.operations.contains(it));
        Ok(operation.zip(patch_between(&shown, &seen.row)).map(|(operation, patch)| Self { operation, patch }))
    }
}

impl Stager {
    /// Prepares the late side of the put whose row is that of these `heads`. It has to be written with that put's time.
    pub(crate) fn late_side(
        &self,
        (space, ty, object): (SpaceId, &TypeName, TreeId),
        heads: Heads,
        Missed { operation, patch }: Missed,
    ) -> Result<Edit> {
        let mut content = self.patch(patch.to_string().into())?;
        content.derived = Some(Derived { mark: Mark::Put(operation), nonce: Default::default(), time_ms: None });
        content.file_under(space, ty, object)?;
        Ok(Edit { target: Target::Append { object, parents: Some(heads) }, content })
    }
}
