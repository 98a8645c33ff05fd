//! What a purge does to the feed, on an owner and on a relay alike.
//!
//! It comes as an entry, and its history then lets go of the tree's changes. No session ends for it. One whose goal lies before
//! the purge finds its digest wrong there, and the comparison takes it further. But a device does not compare with a site's box,
//! so there it has to subscribe again.

use std::{collections::BTreeSet, ops::RangeInclusive};

use instep_model::{SpaceId, TypeName};
use instep_store::Offset;
use instep_wire::End;

use super::state::Feed;

impl Feed {
    /// Ends the sessions that need some of these `changes` of a type to come to their goals.
    pub(super) fn end_unprovable_rounds(&mut self, id: SpaceId, ty: &TypeName, changes: &RangeInclusive<Offset>) {
        let Some(place) = self.spaces.peek(id).and_then(|space| space.place(ty)) else { return };
        let sessions = self.connections.iter().flat_map(|(conn, connection)| {
            let streams = connection.sessions.iter().filter_map(|(channel, it)| Some((channel, it.following()?)));
            streams
                .filter(|(_, it)| it.space == id && it.needs_any_of(place, changes))
                .map(|(channel, _)| (*conn, *channel))
        });
        for (conn, channel) in Vec::from_iter(sessions) {
            self.end_session(conn, channel, End::Unavailable);
        }
    }

    /// Drops what was made of the types in which a tree has just been erased, in memory and on the disk.
    pub(crate) fn drop_erased(&mut self, id: SpaceId) {
        let Some(space) = self.spaces.get(id) else { return };
        let erased = space.types.iter_mut().filter_map(|it| std::mem::take(&mut it.has_erased).then(|| it.ty.plain()));
        // A type's periods share a codebook, which any of their runs may carry.
        for ty in BTreeSet::from_iter(erased) {
            if let Some(supply) = self.relays.any_supply(id) {
                supply.drop_content();
            }
            for (place, _) in space.types.iter().enumerate().filter(|(_, history)| history.ty.plain() == ty) {
                self.runs.drop_content(id, place);
            }
            self.runs.codebooks.retire(id, ty);
        }
    }
}
