//! A connection's requests for pages. One whose page is not at hand stays in line, and is passed over until that has come.

use instep_model::Prefix;
use instep_wire::{Channel, Fetch, Now, RequestId, ToDevice};

use super::state::Connection;
use crate::{
    permit::Guarded,
    requests::{Desk, Request, Want, soon},
    runs::{Form, Key, Runs},
    space::Space,
};

impl Connection {
    /// Whether `request` may be taken on, and is not the start of a widening that has to wait for others.
    pub fn is_admitted(&mut self, desk: &mut Desk, request: &Request) -> bool {
        self.note_request(request);
        let Want::Fetch(_, Fetch::Page { first, last }) = request.want else { return true };
        desk.admission.admits(&mut self.ticket, first, last)
    }

    /// The answer to the request in place `at`, unless it has to wait.
    pub(super) fn answer_page(
        &mut self,
        at: usize,
        space: &Space,
        runs: &mut Runs,
        desk: &mut Desk,
        page_bytes: usize,
        now: Now,
    ) -> Option<Guarded> {
        self.widened_at = Some(now);
        let request = &mut self.requests[at];
        let (id, &Want::Fetch(ref ty, Fetch::Page { first, last })) = (request.id, &request.want) else {
            unreachable!("the request is for a page");
        };
        let key = space.place(ty).map(|place| {
            let form = Form::Page(space.log.id, first, last);
            let key = |to| Key { space: space.id, place, form, from: 0, to, piece_bytes: page_bytes };
            Some(match request.awaited_edge.filter(|(log, _)| *log == space.log.id) {
                // The next edition may be due by now, but one wait is enough.
                Some((_, awaited)) => key(awaited),
                // A relay has heard of every revocation before its newest cut.
                None => runs.choose_page(space, key(space.log.place_of(space.cuts.newest()?.offset)?), None, now),
            })
        });
        let answer = match key {
            None => ToDevice::Page { request: id, batch: Default::default(), rest: None },
            Some(None) => soon(id),
            Some(Some(key)) => match runs.at_hand(&key, now) {
                Some(page) => {
                    desk.totals.pages += 1;
                    desk.totals.trees_served += page.trees;
                    let piece = &page.pieces[0];
                    let rest = (piece.through < last.0).then(|| Prefix(piece.through + 1));
                    ToDevice::Page { request: id, batch: piece.batch.clone(), rest }
                }
                None if runs.stored.is_crowded() => desk.later(id),
                None => {
                    request.is_waiting = true;
                    request.awaited_edge = Some((space.log.id, key.to));
                    runs.await_page(key, self.id, request.channel, id);
                    return None;
                }
            },
        };
        let request = self.take_request(desk, at)?;
        Some(Guarded::new(space.id, request.content_type().cloned(), answer))
    }

    /// Takes in that a request need not wait for its page any longer.
    pub fn release_page(&mut self, channel: Channel, id: RequestId) {
        for request in self.requests.iter_mut().filter(|it| it.channel == channel && it.id == id) {
            request.is_waiting = false;
        }
    }
}
