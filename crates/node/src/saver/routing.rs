//! Passing each frame to the part that handles it.

use instep_feed::Notice;
use instep_model::DeviceId;
use instep_wire::{ConnId, Now, PayloadMessage, Record, ToNode};

use super::Saver;
use crate::{
    audit::{self},
    driver::{Error, PeerConn, Remote},
    intake::RoomAnswer,
    links::STALL_REQUEST,
    log::Slice,
    map::{Lane, LaneOf},
    payloads::{Found, Testimony},
    protocol::{
        Follow, Inventory, Message, copy,
        incoming::{Frame, Incoming},
    },
    replication::{Clearance, Rebuff, Welcome},
    status::AdminRequest,
};

impl Saver {
    /// A frame has arrived that is [not the feed's](Incoming::sides). Those of one connection must come in order.
    pub fn received(&mut self, conn: ConnId, incoming: Incoming, now: Now) {
        self.now = now;
        let Some(incoming) = self.take_relay_frame(conn, incoming) else { return };
        let Some(incoming) = self.put_off_frame(conn, incoming) else { return };
        let understood = if let Some(&id) = self.devices.get(&conn) {
            if incoming.offered_space().is_some_and(|space| !self.ledger.place(space).is_owner(self.ledger.me())) {
                self.tell(Notice::Offered(conn));
            }
            self.hear_device(conn, id, incoming.0)
        } else if let Some((lane, following)) = self.replication.heard(conn, now) {
            self.stirred = true;
            match incoming.0 {
                Frame::Heartbeat => true,
                Frame::Peer(Message::Twin { boot, is_at_address }, _) => {
                    if boot == self.ledger.boot() {
                        self.ready.fatal = Some(if is_at_address { Error::Superseded } else { Error::Twin });
                    }
                    true
                }
                Frame::Peer(message, records) if following => self.hear_shipper(conn, lane, message, records),
                Frame::Peer(message, _) => self.hear_follower(conn, lane, message),
                Frame::Offer(_) | Frame::Part(_) | Frame::Device(_) | Frame::Piece(_) => false,
            }
        } else {
            self.hear_of_copy(conn, incoming.0)
        };
        if !understood {
            self.close_broken(conn);
        }
    }

    pub(super) fn close_broken(&mut self, conn: ConnId) {
        tracing::debug!(?conn, "closing a connection that has broken the protocol");
        self.ready.close(conn);
        self.closed(conn, self.now);
    }

    fn hear_device(&mut self, conn: ConnId, id: DeviceId, frame: Frame) -> bool {
        let now = self.now;
        self.stirred |= !matches!(frame, Frame::Heartbeat);
        match frame {
            Frame::Heartbeat => {}
            Frame::Offer(offer) if self.ledger.is_closed_to(id, offer.space) => {
                self.intake.answers.rebuff_all(conn, offer.space, &offer.signed, Rebuff::Unavailable);
            }
            Frame::Part(part) if self.ledger.is_closed_to(id, part.space) => {
                self.intake.answers.replies.rebuff(conn, part.space, [part.batch.last], Rebuff::Unavailable);
            }
            Frame::Offer(offer) => self.intake.offer(
                &mut self.log,
                &mut self.ledger,
                &mut self.replication,
                Remote { conn, id },
                offer,
                self.now,
            ),
            Frame::Part(part) => self.intake.offer_part(
                &mut self.log,
                &mut self.ledger,
                &mut self.replication,
                Remote { conn, id },
                part,
                self.now,
            ),
            Frame::Device(ToNode::Recall { space, request, changes }) => {
                if !self.ledger.is_closed_to(id, space)
                    && let Some(cleared) = Clearance::of(&self.replication, &self.ledger, space)
                    // The answer would tell a revoked device which objects have been edited since.
                    && cleared.members(&mut self.log).is_ok_and(|members| members.saved.role(&id).is_some())
                {
                    self.intake.recall(&self.log, cleared, conn, &changes);
                }
                self.intake.answers.replies.recalled(conn, space, request);
            }
            Frame::Device(ToNode::Proof { proof, .. }) => {
                self.intake.proofs.add(&self.ledger.layout.map, conn, *proof);
            }
            Frame::Device(ToNode::Admin(request)) => return self.hear_operator(conn, id, request),
            // Its guess may be a draft, which lacks nodes that the caller still needs.
            Frame::Device(ToNode::WantMap) if !self.ledger.confirmed => {
                self.ready.close(conn);
                self.closed(conn, now);
            }
            Frame::Device(ToNode::WantMap) => self.replies.map(conn, self.ledger.layout.map.clone()),
            Frame::Device(ToNode::Payload(answer)) => {
                self.payloads.fetcher.received_from(conn, |other| self.devices.get(&other) == Some(&id), answer, now);
            }
            Frame::Device(ToNode::Found { space, held }) => {
                self.payloads.found(
                    &mut self.log,
                    &self.ledger,
                    &self.replication,
                    Found { conn, space, held },
                    self.now,
                );
            }
            Frame::Peer(Message::Superseded(map), _) => self.learn_map(*map, now),
            Frame::Peer(Message::Follow(follow), _) => self.followed(conn, id, &follow),
            Frame::Peer(Message::Copy(copy::Note::Want(want)), _) => {
                let Some(peer) = self.ledger.layout.index_of(&id) else { return false };
                self.forget_device(conn);
                self.giving.begin(&self.log, &self.ledger, &mut self.ready, PeerConn { conn, peer }, &want, self.now);
            }
            Frame::Peer(Message::Copy(copy::Note::WantHeads(want)), _) => {
                let Some(peer) = self.ledger.layout.index_of(&id) else { return false };
                self.forget_device(conn);
                self.giving.begin_heads(
                    &self.log,
                    &self.ledger,
                    &mut self.ready,
                    PeerConn { conn, peer },
                    &want,
                    self.now,
                );
            }
            Frame::Device(_) | Frame::Peer(..) | Frame::Piece(_) => return false,
        }
        true
    }

    /// Backups and restores keep their order with the connection's other frames. Other requests need the feed's figures.
    fn hear_operator(&mut self, conn: ConnId, id: DeviceId, request: bytes::Bytes) -> bool {
        let is_admin = id == self.ledger.layout.map.admin;
        match (is_admin || self.ledger.backup_keys.admits(&id)).then(|| AdminRequest::read(&request)) {
            Some(Ok(AdminRequest::Backup(request))) => {
                return self.backups.hear(&mut self.ready, &self.payloads.files, conn, request);
            }
            Some(Ok(AdminRequest::Restore { close, lacking, unconfirmed })) if is_admin => {
                self.close_for_restore(close);
                self.intake.restorers.add(conn, lacking, unconfirmed);
            }
            _ => {
                self.serving.requests.push_back((conn, id, request));
                self.tell(Notice::Visit);
            }
        }
        true
    }

    fn followed(&mut self, conn: ConnId, id: DeviceId, follow: &Follow) {
        self.compare_views(id, &follow.view);
        let remote = Remote { conn, id };
        if !self.replication.answer_with_inventory(&self.log, &self.ledger, &mut self.ready, remote, follow) {
            self.forget_device(conn);
            self.replication.followed(&self.log, &mut self.ledger, &mut self.ready, remote, follow, self.now);
        }
    }

    /// Wants copies of what the node has nothing of, and then asks for a stream without them.
    fn take_inventory(&mut self, lane: LaneOf, inventory: &Inventory) {
        let now = self.now;
        let Self { log, ledger, ready, replication, taking, .. } = self;
        taking.listed(log, ledger, replication, lane, inventory, now);
        replication.follow_after(log, ledger, ready, lane, inventory, now);
    }

    /// Takes a frame on a connection that is neither a device's nor a stream's.
    fn hear_of_copy(&mut self, conn: ConnId, frame: Frame) -> bool {
        self.stirred = true;
        match (self.taking.number_of(conn), frame) {
            (Some(number), frame) => self.taking.received(&self.log, &mut self.ready, number, frame, self.now),
            (None, Frame::Peer(Message::Copy(note), _)) => return self.giving.hear(conn, &note, self.now),
            (None, frame) => return matches!(frame, Frame::Heartbeat) || !self.giving.has(conn),
        }
        true
    }

    fn hear_shipper(&mut self, conn: ConnId, lane: LaneOf, message: Message, mut records: Vec<Vec<Record>>) -> bool {
        let now = self.now;
        let Self { log, ledger, ready, replication, .. } = self;
        let Some(follower) = replication.follower_mut(lane) else { return false };
        match message {
            Message::Welcome { boot, start, witnessed } if follower.conn().is_none() => {
                replication.welcomed(log, ledger, ready, Welcome { lane, boot, start, witnessed }, now);
                self.payloads.relink(ledger, replication, now);
            }
            Message::Inventory(inventory) if follower.awaits_inventory() => self.take_inventory(lane, &inventory),
            Message::Differ(view) => {
                let is_behind = !view.confirmed || view.outline.stage < ledger.layout.stage();
                follower.earlier_maps = is_behind.then_some(view.outline.maps);
                replication.close(ready, conn, now);
                self.compare_with_shipper(PeerConn { conn, peer: lane.0 }, &view);
            }
            Message::Entered(view) => self.compare_with_shipper(PeerConn { conn, peer: lane.0 }, &view),
            Message::Agreement(gossip) => {
                self.map_change.hear(ledger, replication.groups().witness(ledger, lane.0), *gossip)
            }
            Message::Losses(losses) => {
                self.retired_keys.hear(ledger.layout.nodes().find(|node| node.index == lane.0), &losses);
                let has_log = self.salvage.has_any_log(log);
                let me = ledger.me();
                replication.change_losses(
                    log,
                    ledger,
                    ready,
                    |own| own.compare_pasts(me, has_log, (lane.0, &losses)),
                    now,
                );
                replication.hear_losses(log, ledger, ready, lane.0, &losses, now);
                self.enforce_closure();
            }
            Message::Claims { boot, claims } => replication.hear_claims(ledger, boot, claims, now),
            Message::Deposits(deposits) => self.payloads.hear_deposits(log, ledger, ready, replication, deposits),
            Message::Doubts { mut records, has_sign, with_payloads } => {
                records.extend(with_payloads);
                replication.hear_doubts(log, ledger, ready, PeerConn { conn, peer: lane.0 }, (&records, has_sign), now)
            }
            // A node that has dated writes by an earlier run must not learn of one that began before those.
            Message::Backups(runs) => {
                if ledger.backups.is_none() {
                    ledger.backups = Some(runs);
                    ready.persist_ledger();
                }
            }
            Message::BackupKeys(keys) => self.take_backup_keys(&keys),
            Message::Barred(boots) => replication.hear_of_barred(ready, &boots, now),
            Message::Words(words) if lane.1 == Lane::Kept => {
                if words.asks_for_note(|third| {
                    replication.groups().is_all_whole() && ledger.pledges.notes.contains(&(lane.0, third))
                }) {
                    self.payloads.doubt_losses(now);
                }
                replication.hear_words(ledger, lane.0, *words);
            }
            Message::Uploading(key) | Message::Hold(key, _) if log.store.is_tree_dead(key.space, &key.ty, key.tree) => {
            }
            Message::Uploading(key) => self.payloads.follow(ledger, conn, &key),
            Message::WhetherFits { batch, keys } => {
                ready.send(conn, &Message::Fits { batch, has_room: self.payloads.has_room_for(&keys) });
            }
            Message::Hold(key, asked) => self.payloads.hold(ledger, ready, replication, conn, key, asked),
            Message::Holding(key, holding, recalls_loss) => {
                self.payloads.hear_holder(
                    log,
                    ledger,
                    ready,
                    replication,
                    Testimony { peer: lane.0, key: &key, holding, recalls_loss },
                    now,
                );
            }
            Message::Used { question, keys } => self.payloads.orphans.answered(conn, question, &keys),
            Message::Kept { question, keys } => self.payloads.hear_of_kept(conn, question, &keys),
            Message::Arrived(key) => self.payloads.hear_of_arrival(ledger, lane.0, &key),
            Message::Payload(answer) => self.payloads.fetcher.received(conn, answer, now),
            Message::History { request: STALL_REQUEST, more, .. } => {
                follower.history(log, records.pop(), more, now);
            }
            Message::History { request: audit::REQUEST, .. } => {
                self.audit.history(log, ready, conn, records.pop(), now)
            }
            Message::Audit(note) => self.audit.hear(log, ledger, conn, lane.0, note, now),
            Message::Stage { name, after, changes, memory, slice } => {
                let slice = Slice {
                    name,
                    space: slice.space,
                    after,
                    changes,
                    memory,
                    records: records.pop().unwrap_or_default(),
                };
                ready.send(conn, &Message::Staged { name, is_kept: log.stage.add(slice, now) });
            }
            Message::Unstage(name) => log.stage.remove(name),
            message => return follower.arrived(&log.stage, message, records),
        }
        true
    }

    fn hear_follower(&mut self, conn: ConnId, lane: LaneOf, message: Message) -> bool {
        let now = self.now;
        let Self { log, ledger, ready, replication, .. } = self;
        match message {
            Message::Ack { upto, synced, barred } => {
                if let Some(shipper) = replication.shipper_mut(lane) {
                    shipper.acknowledged(upto, barred, now);
                }
                replication.links().witness(ledger, lane, synced);
            }
            Message::Staged { name, is_kept } => {
                self.intake.admission.hear_of_slice(replication, conn, name, is_kept, now)
            }
            Message::Lapsed(record) => {
                tracing::warn!(?record, "the cluster has gone on without this unsaved record, so the log is set apart");
                log.set_apart_by = Some(now);
            }
            Message::Ping { number, synced, absorbed } => {
                self.payloads.tell_deposits(ledger, ready, replication, lane);
                let open_from = self.intake.deposits_open_from(now);
                replication.pinged(log, ledger, lane, (number, absorbed), self.salvage.salvaged(), open_from);
                replication.links().witness(ledger, lane, synced);
            }
            Message::Held(..) if !replication.links().shippers.get(&lane).is_some_and(|it| it.is_counted()) => {}
            Message::Held(key, _) if !replication.groups().works_with(lane.0, &ledger.place(key.space)) => {}
            Message::Held(key, held_as) => {
                if let Some(held) =
                    self.intake.held(ledger, replication, &mut self.payloads, conn, (&key, held_as), now)
                {
                    self.intake.log_held(log, ledger, ready, &mut self.payloads, held, now);
                }
            }
            Message::Fits { batch, has_room } => self.intake.hear_of_room(
                ledger,
                ready,
                replication,
                &mut self.payloads,
                RoomAnswer { link: conn, batch, is_enough: has_room },
                now,
            ),
            Message::Claims { boot, claims } => replication.hear_claims(ledger, boot, claims, now),
            Message::NoRoomFor(key) => self.intake.not_held(ledger, replication, conn, &key, now),
            Message::WhetherUsed { question, mut keys } => {
                ready.send(conn, &Message::Used { question, keys: self.intake.take_used(&mut keys) });
            }
            Message::WhetherKept { question, keys } => {
                ready.send(conn, &Message::Kept { question, keys: self.payloads.kept(keys) });
            }
            Message::WhetherHeld(key) => {
                let holding = self.payloads.holding(log, ledger, replication, lane.0, &key);
                let recalls_loss = self.payloads.recalls_loss(log, ledger, lane.0, &key);
                ready.send(conn, &Message::Holding(key, holding, recalls_loss));
            }
            Message::Payload(PayloadMessage::Want { request, key, part }) => {
                if let Some(shipper) = replication.shipper_mut(lane) {
                    shipper.parts.want(request, key, part);
                }
            }
            Message::WantHistory { request, tree, held } => {
                let (batch, more) = log.history(&tree, &held).ok().unzip();
                ready.send(conn, &Message::History { request, batch, more: more == Some(true) });
            }
            Message::Audit(note) => return self.audit.answer(log, ready, conn, note),
            _ => return false,
        }
        true
    }
}
