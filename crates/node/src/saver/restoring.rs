//! The saver's part in a restore: closing spaces, and the links and parcels of handovers.

use std::collections::BTreeSet;

use instep_model::DeviceId;
use instep_wire::{ConnId, Offered, PayloadMessage};

use super::Saver;
use crate::{
    log::Placed,
    losses::returning,
    map::Lane,
    protocol::{
        Message, View,
        handover::{Answer, Note, Parcel},
    },
    replication::Clearance,
    restore::{former::Caller, handover},
    share::TURN_CHANGES,
};

impl Saver {
    /// Takes a turn's steps.
    pub(crate) fn watch_losses(&mut self) {
        let Self { shared, peers, handover, former, payloads, salvage, .. } = self;
        let link = |owner| {
            peers.links().shippers.get(&(owner, Lane::Kept)).map(|it| it.conn).or_else(|| former.link_to(owner))
        };
        handover.advance(shared, link, &payloads.files, salvage);
        let is_handing_over = handover.spaces_left(shared, salvage.salvaged()) > 0;
        let has_news = std::mem::replace(&mut shared.ledger.losses.is_handing_over, is_handing_over) != is_handing_over;
        peers.review_losses(shared, has_news);
        let has_any_log = salvage.has_any_log(&shared.log);
        for conn in former.advance(shared, peers, &payloads.files, has_any_log) {
            self.shared.ready.close(conn);
            self.closed(conn, self.shared.now);
        }
        self.enforce_closure();
    }

    /// Makes it durable that spaces have been closed since the last call, and ends their sessions and offers.
    pub(crate) fn enforce_closure(&mut self) {
        let closure = self.shared.ledger.losses.closure();
        if *closure == self.enforced {
            return;
        }
        self.enforced.clone_from(closure);
        self.shared.ready.persist_ledger();
        self.peers.tell_losses(&mut self.shared);
        self.intake.withdraw(|space| self.shared.ledger.is_closed(space));
        self.barriers.forget(|space| self.shared.ledger.is_closed(*space));
        let closed = self.shared.log.spaces().into_iter().filter(|space| self.shared.ledger.is_closed(*space));
        self.end_sessions(Vec::from_iter(closed));
    }

    /// Answers a former node. Returns false if the key is none.
    pub(crate) fn answer_former_node(&mut self, conn: ConnId, id: DeviceId, note: Note) -> bool {
        let (shared, callers) = (&mut self.shared, &mut self.former.callers);
        let Note::Ask { map, offer, closure, is_done } = note else { return false };
        let (layout, known) = (&shared.ledger.layout, callers.get(&id));
        let is_former = layout.index_of(&id).is_none() && (known.is_some() || map.is_signed_by(&layout.map.admin));
        let Some(node) = map.node_with_id(&id).filter(|_| is_former) else { return false };
        let index = known.map_or(node.index, |it| it.index);
        let earlier = callers.insert(id, Caller { index, conn, heard: shared.now, offer });
        self.peers.change_losses(shared, |losses| losses.note_call((id, index), offer, (&closure, is_done)));
        let answer = Note::Answer { view: View::of(&shared.ledger).into(), losses: shared.ledger.losses.clone() };
        shared.ready.send(conn, &Message::Former(Box::new(answer)));
        if let Some(earlier) = earlier.map(|it| it.conn).filter(|it| *it != conn) {
            shared.ready.close(earlier);
            self.forget_source(earlier, Vec::new());
        }
        true
    }

    /// Takes a message at either end of such a link. Returns false if it has no place there.
    pub(crate) fn hear_on_former_link(&mut self, conn: ConnId, message: Message) -> bool {
        let now = self.shared.now;
        if let Some((&id, _)) = self.former.caller_on(conn) {
            let is_trusted = self.shared.ledger.losses.closure().trusts(&id);
            match message {
                Message::Former(note) => return self.answer_former_node(conn, id, *note),
                Message::HandOver(parcel) if is_trusted => return self.take_parcel(conn, *parcel),
                Message::Payload(answer) if is_trusted => self.payloads.fetcher.received(conn, answer, now),
                _ => return false,
            }
            return true;
        }
        let Some(call) = self.former.calls.get_mut(&conn) else { return false };
        call.heard = now;
        match message {
            Message::Former(note) => {
                let Note::Answer { view, losses } = *note else { return false };
                let (peer, sender) = call.node;
                call.is_trusted = losses.closure().trusts(&self.shared.ledger.id);
                self.compare_views(sender, &view);
                if self.shared.ledger.is_removed() {
                    let (id, me) = (self.shared.ledger.id, self.shared.ledger.me());
                    self.peers.change_losses(&mut self.shared, |own| own.merge_as_former((&id, me), (peer, &losses)));
                }
            }
            Message::HandedOver(answer) => self.handover.hear(&mut self.shared, conn, answer),
            Message::Payload(PayloadMessage::Want { request, key, part }) => call.parts.want(request, key, part),
            Message::Held(_) | Message::NoRoomFor(_) => {}
            _ => return false,
        }
        true
    }

    /// Takes a former owner's parcel, and answers whether it is saved. Returns false if it is malformed.
    pub(crate) fn take_parcel(&mut self, conn: ConnId, Parcel { name, batch, payloads, is_salvaged }: Parcel) -> bool {
        let (shared, space) = (&mut self.shared, batch.space);
        let Ok(Offered { records, .. }) = Offered::decode(&batch.records, space, TURN_CHANGES) else { return false };
        let (is_closed, log_end) = (shared.ledger.is_closed(space), shared.log.end());
        let is_clear = Clearance::of(&self.peers, shared, space).is_some();
        // Devices must see neither unchecked members nor half a batch, and a parcel may end in the middle of one.
        let is_idle = |record| matches!(shared.log.place(space, record, None), Ok(Placed::Held | Placed::Orphan));
        let may_log = is_clear && (is_closed && self.enforced.closes(&space) || records.iter().all(is_idle));
        if is_clear && !may_log && !is_closed {
            returning::close_by_name(shared, space);
        }
        let has_room = !self.intake.paused && !shared.log.has_too_much_unsaved() && !shared.log.store.is_backlogged();
        let lacking: Vec<_> =
            payloads.into_iter().filter(|key| !self.payloads.files.has(key)).take(handover::FETCHES).collect();
        let mut stranded = BTreeSet::new();
        let is_saved = if !may_log || !has_room {
            false
        } else if lacking.is_empty() {
            let is_logged = |record| {
                shared.log.take_in(space, record, None, None).is_ok_and(|placed| {
                    let fits = !placed.is_orphan();
                    stranded.extend((!fits).then(|| record.change.tree()));
                    fits || is_salvaged
                })
            };
            records.iter().all(is_logged) && !records.iter().any(|record| shared.log.is_unsaved(space, &record.change))
        } else {
            lacking.into_iter().for_each(|key| self.payloads.hold(shared, conn, key));
            false
        };
        let has_added = shared.log.end() > log_end;
        shared.ready.send(conn, &Message::HandedOver(Answer { name, is_saved, has_added, stranded }));
        true
    }
}
