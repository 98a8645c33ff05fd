//! The saving side's inputs and outputs, and the routing of each message to the part that handles it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use instep_disk::{Disk, ForgivingDisk};
use instep_feed::{Feed, Notice};
use instep_model::DeviceId;
use instep_payload::Files;
use instep_wire::{Capabilities, ConnId, Now, PayloadMessage, Record, ToNode};

use crate::{
    Config, DialId, Error, Incoming, Output,
    audit::{self, Audit},
    clearance::{Clearance, Rebuff},
    copying::{self, Giving, Taking},
    disk_watch::{DiskWatch, Health},
    incoming::Frame,
    intake::{self, Intake},
    layout::Lane,
    message::{Follow, Inventory, Message},
    payloads::Payloads,
    peers::{Dial, LaneOf, Peers, STALL_REQUEST},
    persister::Persister,
    restore::{Closure, Former, Handover},
    salvage::Salvage,
    serving::Serving,
    sessions::Barriers,
    shared::Shared,
    start,
    turn::Timers,
    upkeep::Scrub,
};

/// A write of the ledger is two fsyncs, which a sound disk makes well within this time.
const LONG_HOLD: Duration = Duration::from_millis(750);

/// All of a node but its [`Feed`]: it saves changes, and keeps the store. It is `Send`.
pub struct Saver {
    pub(crate) shared: Shared,
    pub(crate) persister: Persister,
    pub(crate) peers: Peers,
    pub(crate) intake: Intake,
    pub(crate) barriers: Barriers,
    pub(crate) serving: Serving,
    pub(crate) payloads: Payloads,
    pub(crate) salvage: Salvage,
    pub(crate) handover: Handover,
    pub(crate) former: Former,
    /// The closure for which sessions were last ended.
    pub(crate) enforced: Closure,
    pub(crate) giving: Giving,
    pub(crate) taking: Taking,
    pub(crate) scrub: Scrub,
    pub(crate) audit: Audit,
    pub(crate) timers: Timers,
    pub(crate) disk_watch: DiskWatch,
    /// The connections that others have opened, unless they have turned out to be followers'.
    pub(crate) devices: BTreeMap<ConnId, DeviceId>,
    /// Those of them whose devices have been refused as no members. They give way when the node is full.
    pub(crate) strangers: BTreeSet<ConnId>,
    /// What the other end of each connection can do, unless that is nothing special.
    capabilities: BTreeMap<ConnId, Capabilities>,
    /// An input has come since the last turn.
    pub(crate) stirred: bool,
    /// What was held is leaving. It goes before the next turn, which might hold it again.
    is_draining: bool,
    stopped: bool,
}

impl Saver {
    /// Opens or makes the node's data. `seed` must be fresh randomness at each start.
    pub fn open(disk: Arc<dyn Disk>, config: Config, seed: u64, now: Now) -> Result<(Self, Feed), Error> {
        let disk = ForgivingDisk::shared(disk);
        let (mut shared, persister) = start::open(&disk, config, seed, now)?;
        let files =
            Files::open(disk.clone()).map_err(instep_store::Error::from)?.with_reserve(shared.config.reserve_bytes);
        // The saving thread must never wait for an fsync, or it could not tell that the disk hangs.
        files.sync_folders();
        let feed = Feed::new(shared.config.feed.clone(), shared.ledger.layout.map.clone());
        let saver = Self {
            peers: Peers::new(&shared),
            intake: Intake::default(),
            barriers: Barriers::default(),
            serving: Serving::default(),
            payloads: Payloads::new(files.clone(), &shared),
            salvage: Salvage::new(&mut shared)?,
            handover: Handover::default(),
            former: Former::default(),
            enforced: Closure::default(),
            giving: Giving::new(files.clone()),
            taking: Taking::new(disk.clone(), files),
            scrub: Scrub::new(&shared),
            audit: Audit::default(),
            timers: Timers::new(&shared),
            disk_watch: DiskWatch::new(disk, now),
            devices: BTreeMap::new(),
            strangers: BTreeSet::new(),
            capabilities: BTreeMap::new(),
            stirred: true,
            is_draining: false,
            stopped: false,
            shared,
            persister,
        };
        Ok((saver, feed))
    }

    /// A connection is up, and `peer` has proved its key. `dial` is `None` if the other end opened it, and the
    /// feed must then have been told first.
    pub fn connected(&mut self, conn: ConnId, peer: DeviceId, dial: Option<DialId>, now: Now) {
        self.shared.now = now;
        let layout = &self.shared.ledger.layout;
        let (is_admin, is_peer) = (peer == layout.map.admin, layout.index_of(&peer).is_some());
        let is_unfit = self.disk_watch.health() == Health::Hung || self.is_held_for_long() && !is_peer;
        if is_unfit && !is_admin {
            match dial {
                Some(dial) => self.dial_failed(dial, now),
                None => self.tell(Notice::Closed(conn)),
            }
            // A peer would dial again at once, so it is left to time out.
            if dial.is_some() || !is_peer {
                self.shared.ready.close(conn);
            }
        } else if let Some(dial) = dial {
            match Dial::of(dial) {
                Some(Dial::Stream(lane)) => self.peers.dialled(&mut self.shared, conn, peer, lane),
                Some(Dial::Copy(number)) => self.taking.dialled(&mut self.shared, number, conn, peer),
                Some(Dial::Former(index)) => self.former.dialled(&mut self.shared, conn, (index, peer)),
                None => self.shared.ready.close(conn),
            }
        } else if is_admin || is_peer || self.make_room() {
            self.devices.insert(conn, peer);
        } else {
            self.tell(Notice::Closed(conn));
            self.shared.ready.close(conn);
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
        while self.devices.len() >= self.shared.config.max_devices {
            let Some(conn) = self.strangers.pop_first() else { return false };
            self.shared.ready.close(conn);
            self.forget_device(conn);
        }
        true
    }

    /// An attempt to connect has failed.
    pub fn dial_failed(&mut self, dial: DialId, now: Now) {
        self.shared.now = now;
        match Dial::of(dial) {
            Some(Dial::Stream(lane)) => self.peers.dial_failed(&self.shared, lane),
            Some(Dial::Copy(number)) => self.taking.lost(&mut self.shared, &mut self.peers, number),
            Some(Dial::Former(_)) | None => {}
        }
    }

    /// A frame has arrived that is [not the feed's](Incoming::sides). Those of one connection must come in order.
    pub fn received(&mut self, conn: ConnId, incoming: Incoming, now: Now) {
        self.shared.now = now;
        let understood = if let Some(&id) = self.devices.get(&conn) {
            if incoming.is_offer() {
                self.tell(Notice::Offered(conn));
            }
            self.hear_device(conn, id, incoming.0)
        } else if let Some((lane, following)) = self.peers.heard(conn, now) {
            self.stirred = true;
            match incoming.0 {
                Frame::Heartbeat => true,
                Frame::Peer(Message::Twin { boot, is_at_address }, _) => {
                    if boot == self.shared.boot() {
                        self.shared.fatal = Some(if is_at_address { Error::Superseded } else { Error::Twin });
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
            self.shared.ready.close(conn);
            self.closed(conn, now);
        }
    }

    fn hear_device(&mut self, conn: ConnId, id: DeviceId, frame: Frame) -> bool {
        let now = self.shared.now;
        self.stirred |= !matches!(frame, Frame::Heartbeat);
        match frame {
            Frame::Heartbeat => {}
            Frame::Offer(offer) if self.shared.is_closed_to(id, offer.space) => {
                intake::rebuff_all(&mut self.shared, conn, offer.space, &offer.signed, Rebuff::Unavailable);
            }
            Frame::Part(part) if self.shared.is_closed_to(id, part.space) => {
                self.shared.replies.rebuff(conn, part.space, [part.batch.last], Rebuff::Unavailable);
            }
            Frame::Offer(offer) => self.intake.offer(&mut self.shared, &mut self.peers, conn, id, offer),
            Frame::Part(part) => self.intake.offer_part(&mut self.shared, &mut self.peers, conn, id, part),
            Frame::Device(ToNode::Recall { space, request, changes }) => {
                if !self.shared.is_closed_to(id, space)
                    && let Some(cleared) = Clearance::of(&self.peers, &self.shared, space)
                {
                    intake::recall(&mut self.shared, cleared, conn, &changes);
                }
                self.shared.replies.recalled(conn, space, request);
            }
            Frame::Device(ToNode::Admin(request)) => {
                self.serving.requests.push((conn, id, request));
                self.tell(Notice::Visit);
            }
            Frame::Device(ToNode::Payload(answer)) => {
                self.payloads.fetcher.received_from(conn, |other| self.devices.get(&other) == Some(&id), answer, now);
            }
            Frame::Device(ToNode::Found { space, held }) => {
                self.payloads.found(&mut self.shared, &self.peers, conn, space, &held);
            }
            Frame::Peer(Message::Follow(follow), _) => return self.followed(conn, id, &follow),
            Frame::Peer(Message::Copy(copying::Note::Want(want)), _) => {
                let Some(peer) = self.shared.ledger.layout.index_of(&id) else { return false };
                self.forget_device(conn);
                self.giving.begin(&mut self.shared, conn, peer, &want);
            }
            Frame::Peer(Message::Copy(copying::Note::WantHeads(want)), _) => {
                let Some(peer) = self.shared.ledger.layout.index_of(&id) else { return false };
                self.forget_device(conn);
                self.giving.begin_heads(&mut self.shared, conn, peer, &want);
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
        if is_node && !self.peers.answer_with_inventory(&mut self.shared, conn, id, follow) {
            self.forget_device(conn);
            self.peers.followed(&mut self.shared, conn, id, follow);
        }
        is_node
    }

    /// Wants copies of what the node has nothing of, and then asks for a stream without them.
    fn take_inventory(&mut self, lane: LaneOf, inventory: &Inventory) {
        let Self { shared, peers, taking, .. } = self;
        taking.listed(shared, peers, lane, inventory);
        peers.relink(shared);
        peers.follow_after(shared, lane, inventory);
    }

    /// Takes a frame on a connection that is neither a device's nor a stream's.
    fn hear_of_copy(&mut self, conn: ConnId, frame: Frame) -> bool {
        self.stirred = true;
        match (self.taking.number_of(conn), frame) {
            (Some(number), frame) => self.taking.received(&mut self.shared, number, frame),
            (None, Frame::Peer(Message::Copy(note), _)) => return self.giving.hear(conn, &note, self.shared.now),
            (None, frame) => return matches!(frame, Frame::Heartbeat) || !self.giving.has(conn),
        }
        true
    }

    fn hear_shipper(&mut self, conn: ConnId, lane: LaneOf, message: Message, mut records: Vec<Vec<Record>>) -> bool {
        let (shared, peers) = (&mut self.shared, &mut self.peers);
        let Some(follower) = peers.followers.get_mut(&lane) else { return false };
        match message {
            Message::Welcome { boot, start, witnessed } if follower.conn().is_none() => {
                peers.welcomed(shared, lane, boot, start, witnessed);
                self.payloads.relink(shared, peers);
            }
            Message::Inventory(inventory) if follower.awaits_inventory() => self.take_inventory(lane, &inventory),
            Message::Differ(view) => {
                peers.close(shared, conn);
                let sender = shared.ledger.layout.nodes().find(|node| node.index == lane.0).map(|node| node.id);
                sender.into_iter().for_each(|sender| _ = self.compare_views(sender, &view));
            }
            Message::Agreement(agreement) => self.hear(agreement),
            Message::Losses(losses) => {
                peers.hear_losses(shared, lane.0, &losses);
                self.enforce_closure();
            }
            Message::Barred(boots) => peers.hear_of_barred(shared, &boots),
            Message::HandOver(parcel) => return self.take_parcel(conn, *parcel),
            Message::Words(words) if lane.1 == Lane::Kept => {
                if words.asks_for_note(|third| {
                    peers.is_all_whole() && shared.ledger.pledges.notes.contains(&(lane.0, third))
                }) {
                    self.payloads.doubt_losses(shared);
                }
                peers.hear_words(shared, lane.0, *words);
            }
            Message::Uploading(key) => self.payloads.follow(shared, conn, &key),
            Message::WhetherFits { batch, keys } => {
                shared.ready.send(conn, &Message::Fits { batch, has_room: self.payloads.has_room_for(&keys) });
            }
            Message::Hold(key) => self.payloads.hold(shared, conn, key),
            Message::Holding(key, holding, recalls_loss) => {
                self.payloads.hear_holder(shared, peers, lane.0, &key, (holding, recalls_loss));
            }
            Message::Used { question, keys } => self.payloads.orphans.answered(conn, question, &keys),
            Message::Kept { question, keys } => self.payloads.hear_of_kept(conn, question, &keys),
            Message::Arrived(key) => self.payloads.hear_of_arrival(shared, lane.0, &key),
            Message::Payload(answer) => self.payloads.fetcher.received(conn, answer, shared.now),
            Message::History { request: STALL_REQUEST, more, .. } => {
                follower.history(shared, records.pop(), more, &mut peers.absorbed);
            }
            Message::History { request: audit::REQUEST, .. } => self.audit.history(shared, peers, conn, records.pop()),
            Message::Audit(note) => self.audit.hear(shared, conn, lane.0, note),
            Message::Relay(note) => self.tell(Notice::FromNode(lane.0, note)),
            message => return follower.arrived(message, records),
        }
        true
    }

    fn hear_follower(&mut self, conn: ConnId, lane: LaneOf, message: Message) -> bool {
        let (shared, peers) = (&mut self.shared, &mut self.peers);
        match message {
            Message::Ack { upto, synced, barred } => {
                peers.shippers.entry(lane).and_modify(|shipper| shipper.acknowledged(upto, barred, shared.now));
                peers.witness(shared, lane, synced);
            }
            Message::Ping { number, synced, absorbed } => {
                peers.pinged(shared, lane, number, absorbed);
                peers.witness(shared, lane, synced);
            }
            Message::Held(_) if !peers.shippers.get(&lane).is_some_and(|it| it.is_counted()) => {}
            Message::Held(key) if !peers.works_with(lane.0, &shared.place(key.space)) => {}
            Message::Held(key) => self.intake.held(shared, peers, &mut self.payloads, conn, &key),
            Message::Fits { batch, has_room } => {
                self.intake.hear_of_room(shared, peers, &mut self.payloads, conn, batch, has_room)
            }
            Message::NoRoomFor(key) => self.intake.not_held(shared, peers, conn, &key),
            Message::WhetherUsed { question, mut keys } => {
                shared.ready.send(conn, &Message::Used { question, keys: self.intake.take_used(&mut keys) });
            }
            Message::WhetherKept { question, keys } => {
                shared.ready.send(conn, &Message::Kept { question, keys: self.payloads.kept(keys) });
            }
            Message::WhetherHeld(key) => {
                let holding = self.payloads.holding(shared, peers, lane.0, &key);
                let recalls_loss = self.payloads.recalls_loss(shared, lane.0, &key);
                shared.ready.send(conn, &Message::Holding(key, holding, recalls_loss));
            }
            Message::Payload(PayloadMessage::Want { request, key, part }) => {
                peers.shippers.entry(lane).and_modify(|shipper| shipper.parts.want(request, key, part));
            }
            Message::HandedOver(answer) => self.handover.hear(shared, conn, answer),
            Message::WantHistory { request, tree, held } => {
                let (batch, more) = shared.log.history(&tree, &held).ok().unzip();
                shared.ready.send(conn, &Message::History { request, batch, more: more == Some(true) });
            }
            Message::Audit(note) => return self.audit.answer(shared, conn, note),
            _ => return false,
        }
        true
    }

    /// A connection has ended.
    pub fn closed(&mut self, conn: ConnId, now: Now) {
        self.shared.now = now;
        self.stirred = true;
        self.peers.closed(&self.shared, conn);
        self.giving.closed(conn);
        self.capabilities.remove(&conn);
        if self.former.closed(conn) {
            self.forget_source(conn, Vec::new());
        }
        self.taking
            .number_of(conn)
            .into_iter()
            .for_each(|number| self.taking.lost(&mut self.shared, &mut self.peers, number));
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
    pub(crate) fn fall_silent(&mut self) {
        self.close_links();
        let admin = self.shared.ledger.layout.map.admin;
        for conn in Vec::from_iter(self.devices.iter().filter(|(_, id)| **id != admin).map(|(conn, _)| *conn)) {
            self.shared.ready.close(conn);
            self.forget_device(conn);
        }
    }

    /// Time has passed, or a job has run.
    pub fn tick(&mut self, now: Now) {
        self.shared.now = now;
        self.stirred = true;
    }

    /// When to call [`Saver::tick`] at the latest. It may be now.
    pub fn next_wake(&self) -> Now {
        let now = self.shared.now;
        if self.stirred || self.shared.ready.has_work() || self.shared.fatal.is_some() {
            return now;
        } else if self.shared.ready.is_held() {
            return self.timers.next_look().max(now);
        } else if self.shared.busy {
            return now;
        }
        let others = [
            self.payloads.fetcher.next_wake(),
            self.handover.next_wake(self.timers.turned_at),
            self.giving.next_wake(self.timers.turned_at),
            Some(self.peers.next_wake(self.timers.turned_at)),
        ];
        others.into_iter().flatten().fold(self.timers.next_wake(), Now::min).max(now)
    }

    /// Gets ready for a clean stop: where a third owner is missing, the node pledges now, so that it can start again
    /// without that one. Go on driving it until [`Saver::may_stop`], but for no longer than this returns.
    pub fn prepare_to_stop(&mut self) -> Duration {
        self.stirred = true;
        self.peers.prepare_to_stop(self.shared.now)
    }

    /// Whether a stop now would cut no exchange of pledges short. Stopping is safe at any time.
    pub fn may_stop(&self) -> bool {
        !self.shared.ready.is_held() && self.peers.may_stop(&self.shared)
    }

    /// Whether it has given [`Output::Fatal`], or is about to. The feed must stop too.
    pub fn has_stopped(&self) -> bool {
        self.stopped || self.shared.fatal.is_some()
    }

    /// Whether a round is waiting for its time. An offer that comes before [`Saver::next_wake`] would only join it, so it
    /// is as good to hand that in then.
    pub fn is_gathering_offers(&self) -> bool {
        !self.shared.ready.is_held() && self.peers.ping_at().is_some()
    }

    /// The next thing to do. Call it until `None` after any input, and then [`Saver::take_notices`]. It ends after the
    /// outputs of one turn.
    pub fn poll(&mut self, now: Now) -> Option<Output> {
        self.shared.now = now;
        let output = self.next_output()?;
        if let Output::Close { conn } = &output {
            self.capabilities.remove(conn);
        }
        Some(output)
    }

    fn next_output(&mut self) -> Option<Output> {
        if self.stirred && self.shared.ready.is_held() && !self.has_stopped() {
            self.await_write();
            self.is_draining = !self.shared.ready.is_held();
            self.stirred = self.is_draining;
        }
        if self.is_draining && !self.has_stopped() {
            let output = self.shared.ready.release().and_then(|mut released| released.next_output());
            self.is_draining = output.is_some();
            if self.is_draining {
                return output;
            }
        }
        if std::mem::take(&mut self.stirred) && !self.shared.ready.is_held() && !self.has_stopped() {
            self.turn();
        }
        if let Some(error) = self.shared.fatal.take() {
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
            return self.shared.ready.take_close().map(|conn| Output::Close { conn });
        }
        self.shared.ready.release()?.next_output()
    }

    /// Whether the outputs have waited so long for a write that new devices had better go to another owner.
    /// Connections are then closed without waiting for it.
    pub(crate) fn is_held_for_long(&self) -> bool {
        self.shared.ready.is_held() && self.shared.now >= self.timers.turned_at + LONG_HOLD
    }

    /// Whether that write is overdue. An operator is then told the status without waiting for it.
    pub(crate) fn is_stuck(&self) -> bool {
        self.shared.ready.is_held() && self.disk_watch.health() > Health::Sound
    }
}
