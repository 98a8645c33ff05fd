//! Extending histories back in jobs, for sessions whose cursors they do not reach.
//!
//! Such a session stays at its first barrier until the jobs for its types have ended, and then tries to start again. A
//! type has one job at a time, which serves all the sessions that were waiting when it began.

use std::time::Duration;

use instep_model::{SpaceId, TypeName};
use instep_wire::{Channel, ConnId, End};

use crate::{
    Feed, Source,
    history::{Detail, Older, Reach},
    jobs::{Ended, Work},
};

pub(crate) struct Extending;

impl Work for Extending {
    type Key = (SpaceId, TypeName);
    type Waiter = (ConnId, Channel, Reach);
    type Outcome = instep_store::Result<Older>;

    const LABEL: &'static str = "rebuild a history";
    const JOBS: usize = 2;
    const PATIENCE: Duration = Duration::from_secs(6);
}

impl Feed {
    /// Joins what has been rebuilt to its history, wakes the sessions that waited for it, and begins the next job.
    pub(crate) fn tend_histories(&mut self, source: &impl Source) {
        while let Some(Ended { key: (space, ty), waiters, outcome }) = self.shared.extending.take_ended(self.now) {
            let warn = |error: &_| tracing::warn!(%error, "cannot read the index for a type's history");
            let Some(older) = outcome.and_then(|older| older.inspect_err(warn).ok()) else {
                waiters
                    .iter()
                    .for_each(|&(conn, channel, _)| self.end_session(source, conn, channel, End::Unavailable));
                continue;
            };
            self.end_relays_left_behind(source, space, &ty);
            self.shared.spaces.extend(space, &ty, older);
            waiters.into_iter().for_each(|(conn, channel, _)| self.wake(conn, channel));
        }
        // Only one, since taking the excerpts can fill a turn.
        while self.shared.extending.unstarted.is_empty()
            && let Some(((space, ty), waiters)) = self.shared.extending.next_in_line()
        {
            let room_bytes = self.shared.config.history_bytes.saturating_sub(self.shared.spaces.memory_bytes);
            let wanted = waiters.iter().map(|(.., reach)| *reach).collect();
            let history = self.shared.spaces.history(space, &ty);
            match history.and_then(|history| history.plan(source.store(), wanted, room_bytes / Extending::JOBS)) {
                Some(plan) => {
                    self.shared.totals.histories_rebuilt += 1;
                    self.shared.extending.start(((space, ty), waiters), self.now, move || plan.build());
                }
                None => waiters.into_iter().for_each(|(conn, channel, _)| self.wake(conn, channel)),
            }
        }
    }

    fn wake(&mut self, conn: ConnId, channel: Channel) {
        let session = self.connections.get_mut(&conn).and_then(|connection| connection.sessions.get_mut(&channel));
        if let Some(session) = session
            && let Some(barrier) = session.rebuild_ended()
        {
            self.waiting.add(session.space, barrier, conn);
            self.waiting.has_more = true;
        }
    }

    /// Ends the streams of relays whose next entries have been trimmed away, since rebuilt ones [will not
    /// do](crate::history::History::continues_copy).
    fn end_relays_left_behind(&mut self, source: &impl Source, id: SpaceId, ty: &TypeName) {
        let Some(space) = self.shared.spaces.get(id) else { return };
        let Some(place) = space.place(ty) else { return };
        let relays = self.connections.iter().filter(|(_, connection)| connection.device.is_none());
        let left_behind: Vec<_> = relays
            .flat_map(|(conn, relay)| relay.sessions.iter().map(move |(channel, session)| (*conn, *channel, session)))
            .filter(|(.., session)| session.space == id)
            .filter(|(.., session)| {
                session.cursor(place).is_some_and(|at| !space.types[place].reaches(at, Detail::Copy))
            })
            .map(|(conn, channel, _)| (conn, channel))
            .collect();
        left_behind.into_iter().for_each(|(conn, channel)| self.end_session(source, conn, channel, End::Unavailable));
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use instep_disk::{Job, SimDisk};
    use instep_model::{
        Change, ClusterMap, DeviceId, Heads, Kind, NodeIndex, NodeInfo, Payload, Role, Root, SecretKey, Selection,
    };
    use instep_store::{Offset, Store, Tip};
    use instep_wire::{BootId, Cut, Now, PayloadKey, PayloadPart, Position, ToNode};

    use super::*;
    use crate::{Output, Standing, connection::Connection};

    const SPACE: SpaceId = SpaceId([1; 32]);

    /// An owner at which every barrier has passed, and every device is a writer.
    struct Owner(Store, ClusterMap);

    impl Source for Owner {
        fn store(&self) -> &Store {
            &self.0
        }

        fn me(&self) -> NodeIndex {
            0
        }

        fn map(&self) -> &ClusterMap {
            &self.1
        }

        fn barrier(&mut self, _: SpaceId) -> u64 {
            1
        }

        fn standing(&mut self, _: SpaceId, _: Option<u64>) -> Standing {
            Standing::Ready
        }

        fn role(&mut self, _: SpaceId, _: &DeviceId) -> Option<Role> {
            Some(Role::Writer)
        }

        fn frontier(&self, _: SpaceId) -> Offset {
            self.0.log_end()
        }

        fn cut(&self, _: SpaceId, offset: Offset) -> Cut {
            Cut([Position { node: 0, boot: BootId(0), offset }].into_iter().collect())
        }

        fn locate(&self, cursor: &Cut) -> Option<Offset> {
            cursor.0.first().map(|position| position.offset)
        }

        fn payload_part(&mut self, _: &PayloadKey, _: PayloadPart) -> Option<Bytes> {
            None
        }
    }

    #[test]
    fn a_rebuild_ends_the_stream_of_a_relay_only_if_its_next_entries_were_trimmed() {
        let (key, ty) = (|seed| SecretKey::from_seed([seed; 32]), TypeName::new("order").unwrap());
        let info =
            |at: u8| NodeInfo { index: at.into(), id: key(at).id(), address: format!("n{at}:1"), zone: "".into() };
        let store = Store::open(SimDisk::new(0).shared(), instep_store::Config::node(0)).unwrap();
        let owner = &mut Owner(store, ClusterMap::new(&key(9), (0..3).map(info).collect()).unwrap());
        let mut feed = Feed::default();
        let write = |feed: &mut Feed, Owner(store, _): &mut Owner, number| {
            let root = Root { space: SPACE, ty: ty.clone(), author: key(8).id(), nonce: [number; 16] };
            let (parents, payload) = (Heads::one(root.id().as_change()), Payload::Inline(Bytes::new()));
            let change = Change::sign(&key(8), root.id(), parents, 0, Kind::Opaque, payload).unwrap();
            let logged = store.log_change(SPACE, &ty, Some(&root), &Tip::default(), &change, 0).unwrap();
            store.log_sync_job().into_iter().for_each(Job::run);
            feed.showing(store, &logged);
            store.index_change(&logged).and_then(|()| store.commit()).unwrap();
        };
        let subscribe = |feed: &mut Feed, owner: &mut Owner, conn, device, cursors| {
            feed.connections.insert(conn, Connection::new(device, Now::ZERO));
            let selection = Selection::from_iter([ty.clone()]);
            let message = ToNode::Subscribe { channel: 1, space: SPACE, selection, beat_ms: 1000, cursors };
            feed.handle(owner, conn, message, Now::ZERO);
            feed.tick(owner, Now::ZERO);
        };
        let [behind, abreast, device] = [1, 2, 3].map(ConnId);
        write(&mut feed, owner, 0);
        let old_cursor = (ty.clone(), owner.cut(SPACE, owner.0.log_end()));
        subscribe(&mut feed, owner, behind, None, Vec::new());
        (1..10).for_each(|number| write(&mut feed, owner, number));
        feed.shared.spaces.tidy(0, Now::ZERO);
        subscribe(&mut feed, owner, abreast, None, Vec::new());
        subscribe(&mut feed, owner, device, Some(key(8).id()), vec![old_cursor]);
        let Some(Output::Job(rebuild)) = feed.poll(owner, Now::ZERO) else { panic!("nothing is rebuilt") };
        rebuild.run();
        feed.tend_histories(owner);
        let is_open = [behind, abreast, device].map(|conn| !feed.connections[&conn].sessions.is_empty());
        assert_eq!(is_open, [false, true, true]);
    }
}
