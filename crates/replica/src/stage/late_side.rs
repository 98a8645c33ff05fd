//! Showing what a put has left unwritten, because the device had not seen that another put had changed it.
//!
//! That row may be the newest, or its importer may only be behind. Nothing tells which, so it must neither win nor vanish.
//! A *late side* has the time and the values of that row, and is the twin of an empty change that is its parent. So it has no
//! effect on any replica of any release. Like a put's later twin, it is a side of a conflict wherever its values have lost.

use std::collections::HashSet;

use bytes::Bytes;
use instep_model::{
    DeviceId, Heads, Json, Mark, Operation, OperationId, Operations, Replayable, SpaceId, TreeId, TypeName,
    merge_patch, parse_patch, patch_between, replay_order,
};

use super::write_key::Derived;
use crate::{ChangeInfo, Content, Edit, Puts, Result, Stager, Target};

/// What a row has lost to older puts that its device had not seen.
#[derive(Debug)]
pub(crate) struct Missed(Json);

fn is_later_put(change: &ChangeInfo) -> bool {
    matches!(change.mark, Some(Mark::Put(_)))
}

/// A part of a history in its own order. In the whole, a twin may wait for an original that the part lacks.
fn in_replay_order(part: &[ChangeInfo]) -> Vec<ChangeInfo> {
    let changes = part.iter().map(|change| Replayable {
        id: change.id,
        parents: &change.parents,
        operation: change.operation.map(|id| Operation { id, time_ms: change.time_ms }),
        has_name: matches!(change.mark, Some(Mark::Name(_))),
    });
    replay_order(changes, &Operations::default()).into_iter().map(|at| part[at].clone()).collect()
}

impl Missed {
    /// Whether the changes that a put at this time had not seen include a later put, and only older ones. A newer row goes
    /// before it in any case.
    pub fn may_be_among(unseen: &[ChangeInfo], time_ms: u64) -> bool {
        let puts = unseen.iter().filter(|change| is_later_put(change));
        puts.map(|put| put.time_ms).max().is_some_and(|newest_ms| newest_ms < time_ms)
    }

    /// Goes through an object's `history`, as [`Puts::of`] does, for the row that a device has put at this time without
    /// the `unseen` changes.
    pub fn find(
        object: TreeId,
        mut history: Vec<ChangeInfo>,
        unseen: &[ChangeInfo],
        (device, time_ms): (DeviceId, u64),
        read: impl Fn(&ChangeInfo) -> Result<Bytes>,
    ) -> Result<Option<Self>> {
        let unseen = HashSet::<_>::from_iter(unseen.iter().map(|change| change.id));
        // What follows a change that the device has made since is newer than the row, whatever its own clock has said.
        let mut newer = HashSet::new();
        for change in &history {
            let is_own = change.author == device && change.time_ms >= time_ms;
            if is_own || change.parents.iter().any(|parent| newer.contains(parent)) {
                if is_later_put(change) && unseen.contains(&change.id) {
                    return Ok(None);
                }
                newer.insert(change.id);
            }
        }
        let Puts { row: mut shown, is_deleted: false, .. } = Puts::of(object, &history, &read)? else {
            return Ok(None);
        };
        // What the put and its earlier sides have written is in the value or in a conflict already.
        let is_of_row = |it: &&ChangeInfo| is_later_put(it) || it.mark.as_ref().is_some_and(Mark::is_of_late_side);
        for own in history.iter().filter(|it| (it.author, it.time_ms) == (device, time_ms)).filter(is_of_row) {
            merge_patch(&mut shown, parse_patch(&read(own)?)?);
        }
        history.retain(|change| !unseen.contains(&change.id));
        Ok(patch_between(&shown, &Puts::of(object, &in_replay_order(&history), &read)?.row).map(Self))
    }
}

impl Stager {
    /// Prepares the late side of the put whose row is that of these `heads`. It has to be written with that put's time.
    pub(crate) fn late_side(
        &self,
        (space, ty, object): (SpaceId, &TypeName, TreeId),
        (heads, time_ms): (Heads, u64),
        Missed(patch): Missed,
    ) -> Result<[Edit; 2]> {
        let mut hasher = blake3::Hasher::new_derive_key("instep: the operation of a late side");
        let hash =
            hasher.update(&self.key.id().0).update(&time_ms.to_le_bytes()).update(&patch.value_hash().0).finalize();
        let mark = Mark::Operation(OperationId::of_late_side(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0])));
        let derived = Some(Derived { mark, nonce: Default::default(), time_ms: None });
        // The oldest twin is the original.
        let empty = Content { derived: derived.clone(), time_ms: Some(time_ms.saturating_sub(1)), ..Content::join() };
        let mut side = Content { derived, ..self.patch(patch.to_string().into())? };
        side.file_under(space, ty, object)?;
        let target = Target::Append { object, parents: Some(heads) };
        Ok([Edit { target, content: empty }, Edit { target: Target::After(0), content: side }])
    }
}
