//! Installing a copy. Its records go to the end of the log, so nothing may be logged while a job puts them there.
//!
//! The outputs are held meanwhile, so there is no turn. Only a peer's frame could still change the store, and those wait.

use std::collections::VecDeque;

use instep_disk::Job;
use instep_wire::ConnId;

use super::Saver;
use crate::{
    copying::Install,
    protocol::incoming::{Frame, Incoming},
};

/// How many frames may wait from a connection that is not yet known to be a peer's. Those of peers have their windows.
const OPENING_FRAMES: usize = 8;

pub(super) struct Installing {
    install: Install,
    waiting: VecDeque<(ConnId, Input)>,
}

enum Input {
    Received(Box<Incoming>),
    Closed,
}

impl Installing {
    fn count_of(&self, conn: ConnId) -> usize {
        self.waiting.iter().filter(|(other, _)| *other == conn).count()
    }
}

impl Saver {
    /// The job that installs a copy, if one is ready.
    pub(super) fn begin_install(&mut self) -> Option<Job> {
        if self.ready.is_held() || self.intake.paused {
            return None;
        }
        let begun = self.taking.begin_install(&mut self.log).map_err(|error| self.ready.fatal = Some(error.into()));
        let (install, job) = begun.ok()??;
        self.ready.begin_write();
        self.installing = Some(Installing { install, waiting: VecDeque::new() });
        Some(job)
    }

    /// Keeps a frame that has to wait for the installation, and gives any other back.
    pub(super) fn put_off_frame(&mut self, conn: ConnId, incoming: Incoming) -> Option<Incoming> {
        let is_of_peer = matches!(incoming.0, Frame::Peer(..) | Frame::Piece(_));
        let Some(installing) = self.installing.as_mut().filter(|_| is_of_peer) else { return Some(incoming) };
        if self.devices.contains_key(&conn) && installing.count_of(conn) >= OPENING_FRAMES {
            installing.waiting.retain(|(other, _)| *other != conn);
            self.ready.close(conn);
            self.forget_device(conn);
        } else {
            installing.waiting.push_back((conn, Input::Received(incoming.into())));
        }
        None
    }

    /// Keeps the end of a connection behind its frames, if any wait. Returns whether they do.
    pub(super) fn put_off_close(&mut self, conn: ConnId) -> bool {
        let Some(installing) = self.installing.as_mut().filter(|it| it.count_of(conn) > 0) else { return false };
        installing.waiting.push_back((conn, Input::Closed));
        true
    }

    /// Shows the copy if its job has ended, and takes the frames that have waited.
    pub(super) fn finish_install(&mut self) {
        let Some(Installing { install, waiting }) = self.installing.take_if(|it| it.install.has_ended()) else {
            return;
        };
        let Self { log, ledger, ready, payloads, .. } = self;
        let spaces = match self.taking.install(log, ledger, ready, payloads, install, self.now) {
            Ok(spaces) => spaces,
            Err(error) => {
                ready.fatal = Some(error.into());
                return;
            }
        };
        ready.end_write();
        self.replication.stop_withholding(log, ledger, ready, &spaces, self.now);
        self.audit.note_changed(spaces.iter().copied());
        self.end_sessions(spaces);
        self.checkpoint();
        for (conn, input) in waiting {
            match input {
                Input::Received(incoming) => self.received(conn, *incoming, self.now),
                Input::Closed => self.closed(conn, self.now),
            }
        }
    }
}
