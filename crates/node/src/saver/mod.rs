//! The saving side's inputs and outputs, and the routing of each message to the part that handles it.

mod adopting;
mod report;
mod restoring;
mod serving;
mod turn;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use instep_disk::{Disk, ForgivingDisk};
use instep_feed::{Feed, Notice};
use instep_model::DeviceId;
use instep_payload::Files;
use instep_store::Store;
use instep_wire::{Capabilities, ConnId, Now, PayloadMessage, Record, ToNode};
pub use report::Report;
use serving::Serving;
use turn::Timers;

use crate::{
    audit::{self, Audit},
    copying::{Giving, Taking},
    driver::{Config, Dial, DialId, Error, Output, PeerConn, Remote},
    durability::{
        Birthmark, Persister,
        disk_watch::{DiskWatch, Health},
        opening::{self, Opened},
    },
    intake::{Intake, RoomAnswer},
    ledger::{Closure, Ledger},
    links::STALL_REQUEST,
    log::Log,
    map::{Lane, LaneOf},
    payloads::{Found, Payloads, Testimony},
    protocol::{
        Follow, Inventory, Message, copy,
        incoming::{Frame, Incoming},
    },
    ready::Ready,
    replication::{Clearance, Rebuff, Replication, Replies, Welcome},
    restore::{Former, Handover},
    salvage::Salvage,
    scrub::Scrub,
    sessions::Barriers,
    transition::MapChange,
};

/// A write of the ledger is two fsyncs, which a sound disk makes well within this time.
const LONG_HOLD: Duration = Duration::from_millis(750);

/// All of a node but its [`Feed`]: it saves changes, and keeps the store. It is `Send`.
pub struct Saver {
    log: Log,
    ledger: Ledger,
    ready: Ready,
    /// The time of the last call.
    now: Now,
    config: Config,
    birthmark: Birthmark,
    /// The size of the node's folder, as the driver has last measured it.
    disk_bytes: u64,
    /// Messages for devices, other than the answers to their offers.
    replies: Replies,
    persister: Persister,
    replication: Replication,
    intake: Intake,
    barriers: Barriers,
    serving: Serving,
    payloads: Payloads,
    salvage: Salvage,
    handover: Handover,
    former: Former,
    /// The closure for which sessions were last ended.
    enforced: Closure,
    giving: Giving,
    taking: Taking,
    scrub: Scrub,
    audit: Audit,
    map_change: MapChange,
    timers: Timers,
    disk_watch: DiskWatch,
    /// The connections that others have opened, unless they have turned out to be followers'.
    devices: BTreeMap<ConnId, DeviceId>,
    /// Those of them whose devices have been refused as no members. They give way when the node is full.
    strangers: BTreeSet<ConnId>,
    /// What the other end of each connection can do, unless that is nothing special.
    capabilities: BTreeMap<ConnId, Capabilities>,
    /// An input has come since the last turn.
    stirred: bool,
    /// What was held is leaving. It goes before the next turn, which might hold it again.
    is_draining: bool,
    stopped: bool,
}

impl Saver {
    /// Opens or makes the node's data. `seed` must be fresh randomness at each start.
    pub fn open(disk: Arc<dyn Disk>, config: Config, seed: u64, now: Now) -> Result<(Self, Feed), Error> {
        let disk = ForgivingDisk::shared(disk);
        let Opened { log, ledger, persister, birthmark } = opening::open(&disk, &config, seed)?;
        let mut ready = Ready::default();
        ready.busy = true;
        let files = Files::open(disk.clone()).map_err(instep_store::Error::from)?.with_reserve(config.reserve_bytes);
        // The saving thread must never wait for an fsync, or it could not tell that the disk hangs.
        files.sync_folders();
        let feed = Feed::new(config.feed.clone(), ledger.layout.map.clone());
        let saver = Self {
            replication: Replication::new(&config, &log, &ledger, now),
            intake: Intake::default(),
            barriers: Barriers::default(),
            serving: Serving::default(),
            payloads: Payloads::new(files.clone(), &config, &log, &ledger, now),
            salvage: Salvage::new(&log, &mut ready, now)?,
            handover: Handover::default(),
            former: Former::default(),
            enforced: Closure::default(),
            giving: Giving::new(files.clone(), config.copy_bytes_per_s),
            taking: Taking::new(disk.clone(), files),
            scrub: Scrub::new(&config, &log, now),
            audit: Audit::default(),
            map_change: MapChange::default(),
            timers: Timers::new(now),
            disk_watch: DiskWatch::new(disk, now),
            devices: BTreeMap::new(),
            strangers: BTreeSet::new(),
            capabilities: BTreeMap::new(),
            stirred: true,
            is_draining: false,
            stopped: false,
            disk_bytes: 0,
            replies: Replies::default(),
            log,
            ledger,
            ready,
            now,
            persister,
            birthmark,
            config,
        };
        Ok((saver, feed))
    }

    /// A connection is up, and `peer` has proved its key. `dial` is `None` if the other end opened it, and the
    /// feed must then have been told first.
    pub fn connected(&mut self, conn: ConnId, peer: DeviceId, dial: Option<DialId>, now: Now) {
        self.now = now;
        let layout = &self.ledger.layout;
        let (is_admin, is_peer) = (peer == layout.map.admin, layout.index_of(&peer).is_some());
        let is_unfit = self.disk_watch.health() == Health::Hung || self.is_held_for_long() && !is_peer;
        if is_unfit && !is_admin {
            match dial {
                Some(dial) => self.dial_failed(dial, now),
                None => self.tell(Notice::Closed(conn)),
            }
            // A peer would dial again at once, so it is left to time out.
            if dial.is_some() || !is_peer {
                self.ready.close(conn);
            }
        } else if let Some(dial) = dial {
            match Dial::of(dial) {
                Some(Dial::Stream(lane)) => {
                    self.replication.dialled(&self.ledger, &mut self.ready, conn, peer, lane, self.now)
                }
                Some(Dial::Copy(number)) => {
                    self.taking.dialled(&self.ledger, &mut self.ready, number, conn, peer, self.now)
                }
                Some(Dial::Former(index)) => self.former.dialled(&mut self.ready, conn, (index, peer), self.now),
                None => self.ready.close(conn),
            }
        } else if is_admin || is_peer || self.make_room() {
            self.devices.insert(conn, peer);
        } else {
            self.tell(Notice::Closed(conn));
            self.ready.close(conn);
        }
    }

    /// The other end of a connection has said what it can do. That comes before its frames.
    pub fn greeted(&mut self, conn: ConnId, capabilities: Capabilities) {
        if capabilities != Capabilities::NONE {
            self.capabilities.insert(conn, capabilities);
        }
    }

    /// What the other end of a connection has said that it can do.
    pub fn capabilities(&self, conn: ConnId) -> Capabilities {
        self.capabilities.get(&conn).copied().unwrap_or_default()
    }

    /// Whether one more device may connect, if need be in the place of the longest-standing stranger.
    fn make_room(&mut self) -> bool {
        while self.devices.len() >= self.config.max_devices {
            let Some(conn) = self.strangers.pop_first() else { return false };
            self.ready.close(conn);
            self.forget_device(conn);
        }
        true
    }

    /// An attempt to connect has failed.
    pub fn dial_failed(&mut self, dial: DialId, now: Now) {
        self.now = now;
        match Dial::of(dial) {
            Some(Dial::Stream(lane)) => self.replication.dial_failed(lane, self.now),
            Some(Dial::Copy(number)) => {
                self.taking.lost(&self.log, &self.ledger, &mut self.ready, &mut self.replication, number, self.now)
            }
            Some(Dial::Former(_)) | None => {}
        }
    }

    /// A frame has arrived that is [not the feed's](Incoming::sides). Those of one connection must come in order.
    pub fn received(&mut self, conn: ConnId, incoming: Incoming, now: Now) {
        self.now = now;
        let understood = if let Some(&id) = self.devices.get(&conn) {
            if incoming.is_offer() {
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
        } else if self.former.has(conn) {
            self.stirred = true;
            match incoming.0 {
                Frame::Peer(message, _) => self.hear_on_former_link(conn, message),
                frame => matches!(frame, Frame::Heartbeat),
            }
        } else {
            self.hear_of_copy(conn, incoming.0)
        };
        if !understood {
            tracing::debug!(?conn, "closing a connection that has broken the protocol");
            self.ready.close(conn);
            self.closed(conn, now);
        }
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
                &self.ledger,
                &mut self.replication,
                Remote { conn, id },
                offer,
                self.now,
            ),
            Frame::Part(part) => self.intake.offer_part(
                &mut self.log,
                &self.ledger,
                &mut self.replication,
                Remote { conn, id },
                part,
                self.now,
            ),
            Frame::Device(ToNode::Recall { space, request, changes }) => {
                if !self.ledger.is_closed_to(id, space)
                    && let Some(cleared) = Clearance::of(&self.replication, &self.ledger, space)
                {
                    self.intake.recall(&self.log, cleared, conn, &changes);
                }
                self.intake.answers.replies.recalled(conn, space, request);
            }
            Frame::Device(ToNode::Admin(request)) => {
                self.serving.requests.push((conn, id, request));
                self.tell(Notice::Visit);
            }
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
            Frame::Peer(Message::Follow(follow), _) => return self.followed(conn, id, &follow),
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
            Frame::Peer(Message::Former(note), _) => {
                self.forget_device(conn);
                return self.answer_former_node(conn, id, *note);
            }
            Frame::Device(_) | Frame::Peer(..) | Frame::Piece(_) => return false,
        }
        true
    }

    fn followed(&mut self, conn: ConnId, id: DeviceId, follow: &Follow) -> bool {
        let is_node = self.compare_views(id, &follow.view);
        if is_node
            && !self.replication.answer_with_inventory(
                &self.log,
                &self.ledger,
                &mut self.ready,
                Remote { conn, id },
                follow,
            )
        {
            self.forget_device(conn);
            self.replication.followed(
                &self.log,
                &mut self.ledger,
                &mut self.ready,
                Remote { conn, id },
                follow,
                self.now,
            );
        }
        is_node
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
                replication.close(ready, conn, now);
                let sender = ledger.layout.nodes().find(|node| node.index == lane.0).map(|node| node.id);
                sender.into_iter().for_each(|sender| _ = self.compare_views(sender, &view));
            }
            Message::Agreement(agreement) => self.map_change.hear(ledger, ready, replication.links(), agreement, now),
            Message::Losses(losses) => {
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
            Message::Barred(boots) => replication.hear_of_barred(ready, &boots, now),
            Message::HandOver(parcel) => return self.take_parcel(conn, *parcel),
            Message::Words(words) if lane.1 == Lane::Kept => {
                if words.asks_for_note(|third| {
                    replication.groups().is_all_whole() && ledger.pledges.notes.contains(&(lane.0, third))
                }) {
                    self.payloads.doubt_losses(now);
                }
                replication.hear_words(ledger, lane.0, *words);
            }
            Message::Uploading(key) => self.payloads.follow(ledger, conn, &key),
            Message::WhetherFits { batch, keys } => {
                ready.send(conn, &Message::Fits { batch, has_room: self.payloads.has_room_for(&keys) });
            }
            Message::Hold(key) => self.payloads.hold(ledger, ready, conn, key),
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
            Message::Relay(note) => self.tell(Notice::FromNode(lane.0, note)),
            message => return follower.arrived(message, records),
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
            Message::Ping { number, synced, absorbed } => {
                replication.pinged(log, ledger, lane, number, absorbed, self.salvage.salvaged());
                replication.links().witness(ledger, lane, synced);
            }
            Message::Held(_) if !replication.links().shippers.get(&lane).is_some_and(|it| it.is_counted()) => {}
            Message::Held(key) if !replication.groups().works_with(lane.0, &ledger.place(key.space)) => {}
            Message::Held(key) => {
                if let Some(held) = self.intake.held(ledger, replication, &mut self.payloads, conn, &key) {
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
            Message::NoRoomFor(key) => self.intake.not_held(ledger, replication, conn, &key, now),
            Message::WhetherUsed { question, mut keys } => {
                ready.send(conn, &Message::Used { question, keys: self.intake.take_used(&mut keys) });
            }
            Message::WhetherKept { question, keys } => {
                ready.send(conn, &Message::Kept { question, keys: self.payloads.kept(keys) });
            }
            Message::WhetherHeld(key) => {
                let holding = self.payloads.holding(ledger, replication, lane.0, &key);
                let recalls_loss = self.payloads.recalls_loss(log, ledger, lane.0, &key);
                ready.send(conn, &Message::Holding(key, holding, recalls_loss));
            }
            Message::Payload(PayloadMessage::Want { request, key, part }) => {
                if let Some(shipper) = replication.shipper_mut(lane) {
                    shipper.parts.want(request, key, part);
                }
            }
            Message::HandedOver(answer) => self.handover.hear(conn, answer, now),
            Message::WantHistory { request, tree, held } => {
                let (batch, more) = log.history(&tree, &held).ok().unzip();
                ready.send(conn, &Message::History { request, batch, more: more == Some(true) });
            }
            Message::Audit(note) => return self.audit.answer(log, ready, conn, note),
            _ => return false,
        }
        true
    }

    /// A connection has ended.
    pub fn closed(&mut self, conn: ConnId, now: Now) {
        self.now = now;
        self.stirred = true;
        self.replication.closed(conn, self.now);
        self.giving.closed(conn);
        self.capabilities.remove(&conn);
        if self.former.closed(conn) {
            self.forget_source(conn, Vec::new());
        }
        self.taking.number_of(conn).into_iter().for_each(|number| {
            self.taking.lost(&self.log, &self.ledger, &mut self.ready, &mut self.replication, number, self.now)
        });
        self.forget_device(conn);
    }

    fn forget_device(&mut self, conn: ConnId) {
        if self.devices.remove(&conn).is_some() {
            self.strangers.remove(&conn);
            self.tell(Notice::Closed(conn));
            let keys = self.intake.closed(conn);
            self.forget_source(conn, keys);
        }
    }

    /// Closes every connection but the operator's.
    fn fall_silent(&mut self) {
        self.close_links();
        let admin = self.ledger.layout.map.admin;
        for conn in Vec::from_iter(self.devices.iter().filter(|(_, id)| **id != admin).map(|(conn, _)| *conn)) {
            self.ready.close(conn);
            self.forget_device(conn);
        }
    }

    /// Time has passed, or a job has run.
    pub fn tick(&mut self, now: Now) {
        self.now = now;
        self.stirred = true;
    }

    /// When to call [`Saver::tick`] at the latest. It may be now.
    pub fn next_wake(&self) -> Now {
        let now = self.now;
        if self.stirred || self.ready.has_work() || self.ready.fatal.is_some() {
            return now;
        } else if self.ready.is_held() {
            return self.timers.next_look().max(now);
        } else if self.ready.busy {
            return now;
        }
        let others = [
            self.payloads.fetcher.next_wake(),
            self.handover.next_wake(self.timers.turned_at),
            self.giving.next_wake(self.timers.turned_at),
            Some(self.replication.next_wake(self.timers.turned_at)),
        ];
        others.into_iter().flatten().fold(self.timers.next_wake(), Now::min).max(now)
    }

    /// Gets ready for a clean stop: where a third owner is missing, the node pledges now, so that it can start again
    /// without that one. Go on driving it until [`Saver::may_stop`], but for no longer than this returns.
    pub fn prepare_to_stop(&mut self) -> Duration {
        self.stirred = true;
        self.replication.prepare_to_stop(self.now)
    }

    /// Whether a stop now would cut no exchange of pledges short. Stopping is safe at any time.
    pub fn may_stop(&self) -> bool {
        !self.ready.is_held() && self.replication.may_stop(&self.ledger, self.now)
    }

    /// The store, for checks. Its index holds the visible changes.
    pub fn store(&self) -> &Store {
        &self.log.store
    }

    /// Whether it has given [`Output::Fatal`], or is about to. The feed must stop too.
    pub fn has_stopped(&self) -> bool {
        self.stopped || self.ready.fatal.is_some()
    }

    /// Whether a round is waiting for its time. An offer that comes before [`Saver::next_wake`] would only join it, so it
    /// is as good to hand that in then.
    pub fn is_gathering_offers(&self) -> bool {
        !self.ready.is_held() && self.replication.ping_at().is_some()
    }

    /// The next thing to do. Call it until `None` after any input, and then [`Saver::take_notices`]. It ends after the
    /// outputs of one turn.
    pub fn poll(&mut self, now: Now) -> Option<Output> {
        self.now = now;
        let output = self.next_output()?;
        if let Output::Close { conn } = &output {
            self.capabilities.remove(conn);
        }
        Some(output)
    }

    fn next_output(&mut self) -> Option<Output> {
        if self.stirred && self.ready.is_held() && !self.has_stopped() {
            self.await_write();
            self.is_draining = !self.ready.is_held();
            self.stirred = self.is_draining;
        }
        if self.is_draining && !self.has_stopped() {
            let output = self.ready.release().and_then(|mut released| released.next_output());
            self.is_draining = output.is_some();
            if self.is_draining {
                return output;
            }
        }
        if std::mem::take(&mut self.stirred) && !self.ready.is_held() && !self.has_stopped() {
            self.turn();
        }
        if let Some(error) = self.ready.fatal.take() {
            self.stopped = true;
            return Some(Output::Fatal(error));
        }
        if self.stopped {
            return None;
        }
        if let Some(job) = self.begin_write() {
            return Some(Output::Job(job));
        }
        if self.is_held_for_long() {
            return self.ready.take_close().map(|conn| Output::Close { conn });
        }
        self.ready.release()?.next_output()
    }

    /// Whether the outputs have waited so long for a write that new devices had better go to another owner.
    /// Connections are then closed without waiting for it.
    fn is_held_for_long(&self) -> bool {
        self.ready.is_held() && self.now >= self.timers.turned_at + LONG_HOLD
    }

    /// Whether that write is overdue. An operator is then told the status without waiting for it.
    fn is_stuck(&self) -> bool {
        self.ready.is_held() && self.disk_watch.health() > Health::Sound
    }
}
