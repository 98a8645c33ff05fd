//! Reading the parts of long histories in jobs, since each takes hundreds of reads.
//!
//! A connection has one part read at a time. Its later pulls wait meanwhile, so that answers keep their order.

use std::time::Duration;

use instep_wire::{ConnId, End, Fetch, RequestId, ToDevice};

use crate::{
    Feed,
    content::PartSource,
    jobs::{Ended, Work},
    request::{Request, Want},
};

pub(crate) struct Parts;

impl Work for Parts {
    type Key = (ConnId, RequestId);
    /// The request, and until its job begins, what that needs.
    type Waiter = (Request, Option<PartSource>);
    type Outcome = instep_store::Result<ToDevice>;

    const LABEL: &'static str = "read a part of a history";
    const JOBS: usize = 2;
    const PATIENCE: Duration = Duration::from_secs(10);
}

impl Feed {
    /// Puts finished parts first in their connections, and begins the next ones.
    pub(crate) fn tend_parts(&mut self) {
        while let Some(Ended { key: (conn, _), mut waiters, outcome }) = self.shared.parts.take_ended(self.now) {
            let Some(((mut request, _), connection)) = waiters.pop().zip(self.connections.get_mut(&conn)) else {
                continue;
            };
            connection.awaits_part = false;
            match (outcome, &mut request.want) {
                _ if !connection.sessions.contains_key(&request.channel) => {}
                (None, _) => self.end_session(conn, request.channel, End::Unavailable),
                (Some(Ok(answer)), _) => {
                    connection.add_first(&mut self.shared, Request { want: Want::Answered(answer.into()), ..request });
                }
                // An urgent pull is answered from the store itself, which notes the damage.
                (Some(Err(_)), want) => {
                    if let Want::Fetch(_, Fetch::Pull { urgent, .. }) = want {
                        *urgent = true;
                    }
                    connection.add_first(&mut self.shared, request);
                }
            }
            self.schedule(conn);
        }
        while let Some((key, mut waiters)) = self.shared.parts.next_in_line() {
            if let Some(part) = waiters.first_mut().and_then(|(_, part)| part.take()) {
                let max_bytes = self.shared.config.page_bytes;
                self.shared.parts.start((key, waiters), self.now, move || part.read(key.1, max_bytes));
            }
        }
    }
}
