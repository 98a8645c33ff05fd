//! Visits: all that the feed does with the node at hand, which stands still meanwhile.
//!
//! Before a visit the feed hears every notice, so its histories end where the index does. Between visits it works on its own
//! memory alone, exactly as if it had done that just after the last notice that it has heard.

use instep_model::SpaceId;
use instep_wire::{Channel, ConnId, End, Now};

use super::{
    state::{Errand, Feed},
    waiting::Waiter,
};
use crate::{
    connection::Class,
    origin::origin_of,
    seam::{Source, Standing},
    session::Following,
};

impl Feed {
    /// Whether [`Feed::visit`] has something to do.
    pub fn wants_visit(&self) -> bool {
        self.is_stirred
            || self.waiting.has_more
            || !self.errands.is_empty()
            || self.rings.has_due()
            || self.runs.has_work()
            || self.relays.wants_visit()
            || self.has_visitors()
    }

    /// Whether a connection waits for its turn in a visit.
    pub(super) fn has_visitors(&self) -> bool {
        Class::ALL.into_iter().any(|class| class <= self.lowest_class() && self.visitors.len(class) > 0)
    }

    /// Does all that is short, and gives one connection its turn. Give it every notice first, and call [`Feed::poll_relay`] and
    /// [`Feed::poll`] after it.
    pub fn visit(&mut self, source: &mut impl Source, now: Now) {
        self.keep_time(now);
        self.ports.pulse(now);
        self.tend_rings(source);
        let is_stirred = std::mem::take(&mut self.is_stirred) || self.waiting.has_more || !self.errands.is_empty();
        while let Some(errand) = self.errands.pop_front() {
            match errand {
                Errand::Asked(conn, message) => self.handle(source, conn, *message),
                Errand::FromNode(node, message) => self.hear_node(source, node, &message),
                Errand::NodeLost(node) => self.node_lost(node),
                Errand::Refused(conn) => {
                    source.set_stranger(conn, self.connections.get(&conn).is_some_and(|it| it.is_stranger));
                }
            }
        }
        if is_stirred {
            self.look_in(source);
        }
        self.collect_answers();
        self.supply_relays(source);
        let lowest = self.lowest_class();
        if let Some((class, conn)) = self.visitors.pop(|class| class <= lowest) {
            let bytes = self.serve(class, conn, Some(source));
            self.visitors.charge(class, bytes);
        }
        self.tend_samples(source);
        self.tend_reads(source);
        self.tend_runs(source);
        self.spaces.tell(source.recorder());
    }

    /// On a site's box, takes over the signed cut that the index of `space` has come to. Give it every notice first.
    pub fn take_relayed_cut(&mut self, source: &impl Source, space: SpaceId, now: Now) {
        if let Some(space) = self.spaces.get(space) {
            // If the space is closed, its sessions are about to end.
            if space.take_cut(source, now).is_ok() {
                space.vouch(source.current_at(space.id).unwrap_or(now));
            }
        }
        self.is_stirred = true;
    }

    /// Looks at the barriers, the relays and the timers.
    pub(crate) fn look_in(&mut self, source: &mut impl Source) {
        let now = self.now;
        self.spaces.begin_large(|space| source.last_changes(space), now);
        let is_decided =
            |space, barrier| origin_of(space, source, &mut self.relays).standing(Some(barrier)) != Standing::Waiting;
        for waiter in self.waiting.take_decided(is_decided) {
            match waiter {
                Waiter::Session(conn, channel) => self.pass_barriers(source, conn, channel),
                Waiter::Questions(conn) => self.answer_questions(source, conn),
            }
        }
        let is_flush = self.next_flush.take_if(|time| *time <= now).is_some();
        if is_flush {
            self.spaces.take_cuts(source, now);
            self.flushed_at = now;
            self.is_flush_due = true;
        }
        if let Some(elapsed) = self.time_to_tidy() {
            self.measure_loads(source.me(), elapsed);
            self.tell_how_late();
            self.turn_away_revoked_without_turns(source);
        }
        self.tend_relays(source, is_flush);
    }

    /// A session finds its device revoked at its next turn. It gets none without a stream, or without room on its link, which a full
    /// disk keeps from it.
    fn turn_away_revoked_without_turns(&mut self, source: &mut impl Source) {
        let mut revoked = Vec::new();
        for connection in self.connections.values() {
            for (channel, session) in connection.sessions.iter() {
                if let Some(following) =
                    session.following().filter(|it| !connection.gauge.has_room || it.is_attending())
                    && let Some(space) = self.spaces.get(following.space)
                {
                    if following.is_attending() {
                        space.note_followed(self.now);
                    }
                    if following.is_revoked(&mut *origin_of(space.id, source, &mut self.relays), space) {
                        revoked.push((connection.id, *channel));
                    }
                }
            }
        }
        for (conn, channel) in revoked {
            self.end_session(conn, channel, End::NotAMember);
        }
    }

    fn pass_barriers(&mut self, source: &mut impl Source, conn: ConnId, channel: Channel) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let Some(session) = connection.sessions.get_mut(&channel).filter(|it| it.awaits_barrier()) else { return };
        let space = session.space();
        let mut origin = origin_of(space, source, &mut self.relays);
        let outcome = session.pass_barriers(&mut *origin, &mut self.spaces, &self.config, self.now);
        drop(origin);
        let awaits_flush = session.following().is_some_and(Following::awaits_flush);
        match outcome {
            Ok(messages) => {
                // A device on a relay offers its writes to the owners, so it must know them.
                if !messages.is_empty() && self.relays.get(space).is_some() {
                    connection.tell_map(&self.map);
                }
                if !messages.is_empty() && std::mem::take(&mut connection.is_stranger) {
                    source.set_stranger(conn, false);
                }
                for message in &messages {
                    connection.push(message);
                }
                if !messages.is_empty() {
                    self.enter_gate(conn, channel);
                    self.note_neighbour(conn, channel);
                    self.note_return(source, conn, channel);
                }
            }
            Err(why) => self.turn_away(conn, channel, why),
        }
        if awaits_flush {
            self.flush_by(self.now);
        }
        self.schedule(conn);
    }
}
