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
    pub(super) fn watch_losses(&mut self) {
        let now = self.now;
        let Self { log, ledger, ready, replication, handover, former, payloads, salvage, .. } = self;
        let link = |owner| {
            replication.links().shippers.get(&(owner, Lane::Kept)).map(|it| it.conn).or_else(|| former.link_to(owner))
        };
        handover.advance(log, ledger, ready, salvage, now);
        handover.offer(ledger, ready, &link, &payloads.files, now);
        let is_handing_over = handover.spaces_left(log, ledger, salvage.salvaged()) > 0;
        let has_news = std::mem::replace(&mut ledger.losses.is_handing_over, is_handing_over) != is_handing_over;
        replication.review_losses(log, ledger, ready, has_news, now);
        let has_any_log = salvage.has_any_log(log);
        for conn in former.advance(ledger, ready, replication, &payloads.files, has_any_log, now) {
            self.ready.close(conn);
            self.closed(conn, self.now);
        }
        self.enforce_closure();
    }

    /// Makes it durable that spaces have been closed since the last call, and ends their sessions and offers.
    pub(super) fn enforce_closure(&mut self) {
        let closure = self.ledger.losses.closure();
        if *closure == self.enforced {
            return;
        }
        self.enforced.clone_from(closure);
        self.ready.persist_ledger();
        self.replication.tell_losses(&self.log, &self.ledger, &mut self.ready);
        self.intake.withdraw(|space| self.ledger.is_closed(space));
        self.barriers.forget(|space| self.ledger.is_closed(*space));
        let closed = self.log.spaces().into_iter().filter(|space| self.ledger.is_closed(*space));
        self.end_sessions(Vec::from_iter(closed));
    }

    pub(super) fn close_for_restore(&mut self, mut spaces: Vec<instep_model::SpaceId>) {
        spaces.retain(|space| !self.ledger.is_closed(*space));
        for space in spaces {
            returning::close_by_name(&self.log, &mut self.ledger, &mut self.ready, space, self.now);
        }
        self.enforce_closure();
    }

    pub(super) fn serve_backups(&mut self) {
        let Self { log, ledger, ready, replication, barriers, .. } = self;
        for (conn, reply) in self.backups.advance(log, ledger, ready, replication, barriers, self.now) {
            self.replies.admin(conn, instep_wire::encode(&crate::status::AdminReply::Backup(reply)));
        }
    }

    /// Answers a former node. Returns false if the key is none.
    pub(super) fn answer_former_node(&mut self, conn: ConnId, id: DeviceId, note: Note) -> bool {
        let now = self.now;
        let Self { log, ledger, ready, .. } = self;
        let callers = &mut self.former.callers;
        let Note::Ask { map, offer, closure, is_done } = note else { return false };
        let (layout, known) = (&ledger.layout, callers.get(&id));
        let is_former = layout.index_of(&id).is_none() && (known.is_some() || map.is_signed_by(&layout.map.admin));
        let Some(node) = map.node_with_id(&id).filter(|_| is_former) else { return false };
        let index = known.map_or(node.index, |it| it.index);
        let earlier = callers.insert(id, Caller { index, conn, heard: now, offer });
        self.replication.change_losses(
            log,
            ledger,
            ready,
            |losses| losses.note_call((id, index), offer, (&closure, is_done)),
            now,
        );
        let answer = Note::Answer { view: View::of(ledger).into(), losses: ledger.losses.clone() };
        ready.send(conn, &Message::Former(Box::new(answer)));
        if let Some(earlier) = earlier.map(|it| it.conn).filter(|it| *it != conn) {
            ready.close(earlier);
            self.forget_source(earlier, Vec::new());
        }
        true
    }

    /// Takes a message at either end of such a link. Returns false if it has no place there.
    pub(super) fn hear_on_former_link(&mut self, conn: ConnId, message: Message) -> bool {
        let now = self.now;
        if let Some((&id, _)) = self.former.caller_on(conn) {
            let is_trusted = self.ledger.losses.closure().trusts(&id);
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
                call.is_trusted = losses.closure().trusts(&self.ledger.id);
                self.compare_views(sender, &view);
                if self.ledger.is_removed() {
                    let (id, me) = (self.ledger.id, self.ledger.me());
                    self.replication.change_losses(
                        &self.log,
                        &mut self.ledger,
                        &mut self.ready,
                        |own| own.merge_as_former((&id, me), (peer, &losses)),
                        self.now,
                    );
                }
            }
            Message::HandedOver(answer) => self.handover.hear(conn, answer, self.now),
            Message::Payload(PayloadMessage::Want { request, key, part }) => call.parts.want(request, key, part),
            Message::Held(_) | Message::NoRoomFor(_) => {}
            _ => return false,
        }
        true
    }

    /// Takes a former owner's parcel, and answers whether it is saved. Returns false if it is malformed.
    pub(super) fn take_parcel(&mut self, conn: ConnId, Parcel { name, batch, payloads, is_salvaged }: Parcel) -> bool {
        let now = self.now;
        let Self { log, ledger, ready, .. } = self;
        let space = batch.space;
        let Ok(Offered { records, .. }) = Offered::decode(&batch.records, space, TURN_CHANGES) else { return false };
        let (is_closed, log_end) = (ledger.is_closed(space), log.end());
        let is_clear = Clearance::of(&self.replication, ledger, space).is_some();
        // Devices must see neither unchecked members nor half a batch, and a parcel may end in the middle of one.
        let is_idle = |record| matches!(log.place(space, record, None), Ok(Placed::Held | Placed::Orphan));
        let may_log = is_clear && (is_closed && self.enforced.closes(&space) || records.iter().all(is_idle));
        if is_clear && !may_log && !is_closed {
            returning::close_by_name(log, ledger, ready, space, now);
        }
        let has_room = !self.intake.paused && !log.has_too_much_unsaved() && !log.store.is_backlogged();
        let lacking: Vec<_> =
            payloads.into_iter().filter(|key| !self.payloads.files.has(key)).take(handover::FETCHES).collect();
        let mut stranded = BTreeSet::new();
        let is_saved = if !may_log || !has_room {
            false
        } else if lacking.is_empty() {
            let is_logged = |record| {
                log.take_in(space, record, None, None).is_ok_and(|placed| {
                    let fits = !placed.is_orphan();
                    stranded.extend((!fits).then(|| record.change.tree()));
                    fits || is_salvaged
                })
            };
            records.iter().all(is_logged) && !records.iter().any(|record| log.is_unsaved(space, &record.change))
        } else {
            for key in lacking {
                self.payloads.hold(ledger, ready, conn, key);
            }
            false
        };
        let has_added = log.end() > log_end;
        ready.send(conn, &Message::HandedOver(Answer { name, is_saved, has_added, stranded }));
        true
    }
}
