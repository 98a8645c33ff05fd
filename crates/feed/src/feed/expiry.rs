//! Dropping the periods that have expired, while their space's sessions and relays go on.
//!
//! The cutoff is in the membership's history by then, which a session sends ahead of any other frame. So no device gets a
//! beat that has neither a period's last changes nor their deletion.

use instep_model::{SpaceId, TypeName};
use instep_wire::Now;

use super::state::Feed;
use crate::session::Session;

impl Feed {
    pub(super) fn drop_periods(&mut self, id: SpaceId, has_expired: impl Fn(&TypeName) -> bool) {
        let places = self.spaces.get(id).map(|space| space.vacate(has_expired)).unwrap_or_default();
        if !places.is_empty() {
            self.forget_runs(id, &places);
        }
    }

    /// On a relay, drops those that the members' latest changes have cut off. Its copy must have reached a cut after them.
    pub(super) fn drop_relayed_periods(&mut self, id: SpaceId) {
        let Some(members) = self.relays.mirrors.get_mut(&id).and_then(|it| it.copy.take_new_members()) else { return };
        let types = self.spaces.peek(id).into_iter().flat_map(|space| &space.types).map(|history| &history.ty);
        let expired = Vec::from_iter(types.filter(|ty| members.has_expired(ty)).cloned());
        self.drop_periods(id, |ty| expired.contains(ty));
    }

    /// Drops all that was made of the types at these places, in memory and on the disk. Whoever waited for any of it asks again.
    pub(super) fn forget_runs(&mut self, id: SpaceId, places: &[usize]) {
        self.runs.forget(|space, place| space == id && places.contains(&place));
        let sessions = self.connections.iter().flat_map(|(conn, connection)| {
            let waiting = connection
                .sessions
                .iter()
                .filter(|(_, it)| it.following().is_some_and(|it| it.space == id && it.awaits_run_of(places)));
            waiting.map(|(channel, _)| (*conn, *channel))
        });
        for (conn, channel) in Vec::from_iter(sessions) {
            if let Some(session) = self.session(conn, channel).and_then(Session::following_mut) {
                session.stop_waiting();
            }
            self.schedule(conn);
        }
        self.flush_by(Now::ZERO);
    }
}
