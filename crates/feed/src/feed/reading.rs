//! Passing on the answers to pulls and look-ups that jobs have read.
//!
//! One may have changes from after a revocation that was saved while it was in line. So the asker's permit is checked afterwards.

use instep_wire::{Channel, ConnId, End};

use super::state::Feed;
use crate::{
    permit::Guarded,
    requests::{Asker, Read, Request, Subject, Want},
    seam::Source,
};

impl Feed {
    pub(super) fn tend_reads(&mut self, source: &mut impl Source) {
        let Self { connections, relays, desk, .. } = self;
        let is_waiting = |read: &Read| match read.asker {
            Asker::Device(conn, channel) => connections
                .get(&conn)
                .and_then(|it| it.sessions.get(&channel))
                .is_some_and(|it| it.space() == read.space),
            Asker::Relay(node, stream) => {
                relays.supplies.get(&(read.space, node)).is_some_and(|it| it.stream == stream)
            }
        };
        let ended = desk.reads.tend(source, is_waiting, self.now).into_iter();
        for (is_awaited, read, answer) in Vec::from_iter(ended.map(|(read, answer)| (is_waiting(&read), read, answer)))
        {
            self.desk.totals.trees_served += u64::from(answer.as_ref().map_or(0, Guarded::pulled_trees));
            match read.asker {
                Asker::Device(conn, channel) => {
                    self.connections.entry(conn).and_modify(|connection| connection.end_read(&read));
                    if is_awaited {
                        self.answer_device(source, conn, channel, &read, answer);
                    }
                    self.schedule(conn);
                }
                Asker::Relay(node, _) if is_awaited => self.answer_relay((read.space, node), read.request, answer),
                Asker::Relay(..) => {}
            }
        }
    }

    fn answer_device(
        &mut self,
        source: &mut impl Source,
        conn: ConnId,
        channel: Channel,
        read: &Read,
        answer: Option<Guarded>,
    ) {
        let Some(connection) = self.connections.get_mut(&conn).filter(|it| it.sessions.contains_key(&channel)) else {
            return;
        };
        match (&read.subject, answer) {
            // Its turn begins with that check.
            (Subject::Pull { .. }, Some(answer)) => {
                let request = Request::new(channel, read.request, Want::Answered(answer));
                connection.add_first(&mut self.desk, Request { rank: read.rank(), ..request });
            }
            (Subject::Pull { .. }, None) => self.end_session(conn, channel, End::Unavailable),
            (Subject::LookUp(_), answer) => {
                if let (Some(answer), Ok(Some(permit))) = (answer, source.permit(read.space, &connection.device)) {
                    connection.push(&answer.open(&permit));
                }
            }
        }
    }
}
