//! The driver's side: connections, frames and time come in, and outputs go out.

use bytes::Bytes;
use instep_model::{ClusterMap, DeviceId, SpaceId};
use instep_payload::Setback;
use instep_wire::{
    Channel, ConnId, Now, PayloadMessage, Stamp, ToDevice, ToNode,
    limits::{HUSHED_FRAME_BYTES, OPEN_REQUESTS},
};

use super::{Replica, agenda::Setting};
use crate::{
    Output,
    core::Level,
    links::Upload,
    meta,
    meta::Table,
    space::Space,
    stream::{self, Following, Hearsay, INBOX_BYTES, NEWS_BYTES, Stream},
};

/// A connection is dropped if its node sends on regardless until this much waits.
const INBOX_LIMIT_BYTES: usize = 64 << 20;
/// A chunk is uploaded only while less than this waits for the socket, so that small writes do not queue behind chunks.
const UPLOAD_UNSENT_BYTES: usize = 32 << 10;

impl Replica {
    /// The dial of `conn` succeeded.
    pub fn connected(&mut self, conn: ConnId, now: Now) {
        self.stir(now);
        self.core.net().connected(conn);
    }

    /// The node has said what it can do. That comes before its frames.
    pub fn greeted(&mut self, conn: ConnId, capabilities: instep_wire::Capabilities) {
        if let Some(link) = self.core.links.open.get_mut(&conn) {
            link.capabilities = capabilities;
            // Private content has waited for this.
            self.stirred = true;
            self.agenda.stir_all();
        }
    }

    /// What the node of a connection has said that it can do.
    pub fn capabilities(&self, conn: ConnId) -> instep_wire::Capabilities {
        self.core.links.open.get(&conn).map(|link| link.capabilities).unwrap_or_default()
    }

    /// This many more bytes have come of a frame that is not whole yet.
    pub fn arriving(&mut self, conn: ConnId, bytes: usize, now: Now) {
        self.core.net().hear(conn, bytes, false, now);
    }

    /// A frame arrived. Most are only queued; `tick` does the work. A driver never has to stop reading.
    pub fn received(&mut self, conn: ConnId, frame: Bytes, now: Now) {
        if !self.core.net().hear(conn, frame.len(), true, now) || frame.is_empty() {
            return;
        }
        self.stir(now);
        if frame.len() > HUSHED_FRAME_BYTES {
            self.core.net().stir_link(conn, now);
        }
        let (message, bytes) = match self.core.links.open.get_mut(&conn).map(|link| link.fragments.read(&frame)) {
            Some(Ok(Some(whole))) => whole,
            Some(Err(malformed)) => return self.core.net().close(conn, malformed.0),
            None | Some(Ok(None)) => return,
        };
        self.core.links.open.entry(conn).and_modify(|link| link.path.note_message(&message));
        let is_from_box = self.core.links.open.get(&conn).is_some_and(|link| link.is_site);
        match message {
            // A box may only keep its link going, and answer for payloads, which are checked against their hashes.
            ToDevice::Payload(PayloadMessage::Want { .. }) if is_from_box => {}
            ToDevice::Payload(message) => self.payload_message(conn, message, bytes),
            ToDevice::Turn => self.core.links.note_turn(conn),
            ToDevice::Echo { at_us } => self.core.links.echoed(conn, at_us, now),
            ToDevice::Beats { added, removed, age_ms, stamp } => {
                self.joint_beat(conn, (added, removed), (age_ms, stamp), bytes)
            }
            ToDevice::Mail { channel, mail } => {
                if let Some(space) = self.core.space_of(channel) {
                    self.exchange_with_box(space, Some(((conn, channel), mail)));
                }
            }
            message if is_from_box => self.queue(conn, message, bytes),
            ToDevice::Verdicts { space, verdicts, signatures, backups } => {
                let Some(space) = self.spaces.get_mut(&space) else { return };
                self.agenda.stir(space.id());
                space.monitor_mut().count_received(bytes);
                space.take_verdicts(&mut self.core, conn, &verdicts, &signatures, backups);
            }
            ToDevice::Sounding(_) => {
                self.core.links.sounded(conn, now);
                self.agenda.stir_all();
            }
            ToDevice::Gathered { space, batch, changes, bytes: next_bytes } => {
                let Some(space) = self.spaces.get_mut(&space) else { return };
                space.monitor_mut().count_received(bytes);
                space.take_gathered(&mut self.core, conn, batch, (changes, next_bytes));
            }
            ToDevice::Wait { space, window_bytes } => {
                let Some(space) = self.spaces.get_mut(&space) else { return };
                self.agenda.stir(space.id());
                space.monitor_mut().count_received(bytes);
                space.take_wait(&mut self.core, conn, window_bytes);
            }
            ToDevice::Recalled { space, request } => {
                let Some(space) = self.spaces.get_mut(&space) else { return };
                space.monitor_mut().count_received(bytes);
                space.take_recalled(request, self.core.clock.now);
            }
            ToDevice::Sought { space, keys, ends } => {
                let held = keys.iter().map(|key| !self.core.files.lacks(key)).collect();
                self.core.net().answer_appeal(conn, space, held, ends);
            }
            ToDevice::Seeking { space, node, list } => self.core.net().meet_seeker(space, node, list),
            ToDevice::Map(map) if self.is_map_from_file && self.core.config.map.may_wait_behind(&map) => {
                // The nodes on these links take it to have the file's map, and would not send that once it is in force.
                self.core.net().close_all("the cluster file's map is not in force yet");
                self.go_by(map);
            }
            ToDevice::Map(map) if self.is_map_from_file && self.core.config.map.may_have_lost_to(&map) => {
                self.go_by(map);
                // A node that has never joined goes by its own file, which may be the draft.
                self.is_map_from_file = true;
            }
            ToDevice::Map(map) => self.learn_map(map),
            message => self.queue(conn, message, bytes),
        }
    }

    /// The socket took frames with this many bytes in all, not counting lengths.
    pub fn sent(&mut self, conn: ConnId, bytes: usize, now: Now) {
        let Some(link) = self.core.links.open.get_mut(&conn) else { return };
        let was_waiting = link.unsent >= UPLOAD_UNSENT_BYTES;
        link.unsent = link.unsent.saturating_sub(bytes);
        if was_waiting {
            self.stir(now);
        }
    }

    /// The connection broke, or its dial failed.
    pub fn closed(&mut self, conn: ConnId, now: Now) {
        self.stir(now);
        self.core.links.note_failure(conn, "the connection failed");
        self.core.net().forget_link(conn);
    }

    /// The dial of `conn` failed, since its address has this other key. That may be the box of another van.
    pub fn met_other_key(&mut self, conn: ConnId, key: DeviceId, now: Now) {
        self.core.links.sites.note_other_key(conn, key, now);
        self.closed(conn, now);
    }

    /// The network is back: forget all back-off, and replace connections that have gone quiet.
    pub fn wake(&mut self, now: Now) {
        self.stir(now);
        self.agenda.stir_all();
        let core = &mut self.core;
        core.net().test_links();
        for space in self.spaces.values_mut() {
            space.wake(core);
        }
    }

    /// [`Replica::wake`], for a driver that has so far left all dials unanswered. Their failures say nothing of the nodes.
    pub fn wake_afresh(&mut self, now: Now) {
        self.wake(now);
        self.core.links.failure = None;
    }

    /// Looks at timers and finished jobs, and does one slice of work.
    pub fn tick(&mut self, now: Now) {
        let was_stirred = self.stirred;
        self.stir(now);
        self.core.collect_store_jobs();
        let wake_at = self.core.clock.wake_at.take();
        self.heal();
        if self.core.clock.wake_at.is_some() {
            self.agenda.stir_all();
        }
        if let Some(at) = wake_at {
            self.core.clock.wake(at);
        }
        self.is_applying = self.apply_inboxes();
        self.renew_credit();
        // Between the slices of one frame, there is mostly nothing else to do.
        let clock = &mut self.core.clock;
        self.stirred = was_stirred || !self.is_applying || clock.wake_at.is_some_and(|at| at <= clock.now);
        if self.stirred {
            clock.wake_at = None;
            self.take_turns();
        }
    }

    /// When to call `tick`. A time that has passed means that work is waiting: let readers in, then call it.
    pub fn next_wake(&self) -> Option<Now> {
        let clock = &self.core.clock;
        let stirred = (self.stirred || self.is_applying).then_some(clock.now);
        [stirred, clock.wake_at, self.core.fetcher.next_wake(), self.scrub.next_at(&self.core)]
            .into_iter()
            .flatten()
            .min()
    }

    /// The next thing for the driver to do.
    pub fn poll(&mut self, now: Now) -> Option<Output> {
        if self.stirred && self.core.outputs.is_empty() {
            self.stir(now);
            self.take_turns();
        }
        self.core.outputs.pop_front()
    }

    /// How much waits to be applied, in all spaces.
    pub(super) fn inbox_bytes(&self) -> usize {
        self.receiving().filter_map(Stream::queued_bytes).sum()
    }

    /// The streams that may have frames in their inboxes.
    fn receiving(&self) -> impl Iterator<Item = &Stream> {
        self.agenda.receiving.iter().filter_map(|id| self.spaces.get(id)).map(Space::stream)
    }

    /// Whether the jobs labelled [`PREPARE_JOB`](crate::PREPARE_JOB) have only a little news to prepare. Waking another
    /// thread for them would then cost more than it gains.
    pub fn has_only_news(&self) -> bool {
        let has_news = |stream: &Stream| {
            stream
                .inbox()
                .is_none_or(|inbox| stream.following().and_then(Following::beat).is_some() && inbox.is_all_feed())
        };
        self.inbox_bytes() <= NEWS_BYTES && self.receiving().all(has_news)
    }

    fn renew_credit(&mut self) {
        let room_bytes = INBOX_BYTES as isize - self.inbox_bytes() as isize;
        for conn in Vec::from_iter(self.core.links.open.keys().copied()) {
            self.core.net().renew_credit(conn, room_bytes);
        }
    }

    /// Gives one slice to the next space that has something to apply, and says whether there is more.
    fn apply_inboxes(&mut self) -> bool {
        self.core.room.keep_time(self.core.clock.now, self.core.store.committed());
        // The end of the store's job, or the next look at the disk, brings the next tick.
        if self.core.is_backlogged() || self.core.room.level() == Level::Nothing {
            return false;
        }
        let Some(space) = self.next_to_apply().and_then(|id| self.spaces.get_mut(&id)) else { return false };
        self.last_served = space.id();
        self.agenda.stir(space.id());
        space.apply_inbox(&mut self.core);
        if space.stream().queued_bytes().is_none() {
            self.agenda.receiving.remove(&space.id());
        }
        self.next_to_apply().is_some()
    }

    fn next_to_apply(&mut self) -> Option<SpaceId> {
        let receiving = &self.agenda.receiving;
        let later = receiving.range(self.last_served..).filter(|id| **id != self.last_served);
        later
            .chain(receiving.range(..=self.last_served))
            .copied()
            .find(|id| self.spaces.get_mut(id).is_some_and(Space::has_work))
    }

    /// Gives a space its turn, and notes what it then waits for.
    fn take_turn(&mut self, id: SpaceId) {
        let Some(space) = self.spaces.get_mut(&id) else { return };
        let core = &mut self.core;
        let (types, beat) = space.stream().following().map_or((0, None), |it| (it.types().len(), it.beat()));
        if self.agenda.puts_off(id, types, beat, core.clock.now) {
            return;
        }
        let (others_wake, outputs) = (core.clock.wake_at.take(), core.outputs.len());
        space.take_turn(core);
        if core.outputs.range(outputs..).any(|output| matches!(output, Output::Job(_))) {
            self.agenda.keep_awake(id, core.clock.now);
        }
        if space.stream().queued_bytes().is_none() {
            self.agenda.receiving.remove(&id);
        }
        let is_restless = space.is_restless(core);
        self.agenda.plan(id, std::mem::replace(&mut core.clock.wake_at, others_wake), is_restless, core.clock.now);
    }

    /// Frees what the queued changes that the cluster has can do without: their second copies, and payloads that are not
    /// selected. Either takes more than its change needs to leave.
    fn free_saved_changes(&mut self) {
        for (id, space) in &mut self.spaces {
            space.local_mut().reclaim_saved_payloads();
            self.agenda.stir(*id);
        }
        let is_saved = |key: &[u8]| {
            let space = Table::space_of(key).and_then(|space| self.spaces.get(&space));
            space.is_some_and(|space| space.local().outbox().is_key_of_saved(key))
        };
        if let Err(error) = self.core.store.drop_outbox_spares(is_saved) {
            tracing::warn!(%error, "cannot free the second copies of saved changes");
        }
    }

    fn take_turns(&mut self) {
        self.stirred = false;
        self.go_on_leaving();
        self.take_abandoned_payloads();
        if self.core.room.take_stuck() {
            self.free_saved_changes();
        }
        let core = &mut self.core;
        core.room.keep_time(core.clock.now, core.store.committed());
        let was_full = self.agenda.setting.level == Level::Nothing;
        let setting = Setting {
            link_changes: core.links.changes,
            map_version: core.config.map.version,
            needs_scrub: core.store.needs_scrub(),
            disk_works: core.check_disk().is_ok(),
            level: core.room.level(),
            takes_bulk: core.room.bulk_bytes() > 0,
        };
        core.fetcher.hold(!setting.disk_works || setting.level < Level::Content);
        for id in core.links.give_turns(core.clock.now) {
            self.agenda.stir(id);
        }
        let due = self.agenda.take_due(setting, core.clock.now);
        let mut due = due.map_or_else(|| Vec::from_iter(self.spaces.keys().copied()), Vec::from_iter);
        // Whichever goes first takes the room on the link, so that must not always be the same space.
        due.sort_by_cached_key(|id| self.spaces.get(id).map(|space| space.uploader().offered_at()));
        for id in due {
            self.take_turn(id);
        }
        self.tend_pouches();
        self.wipe();
        self.download();
        self.upload();
        self.renew_credit();
        self.core.net().tend_links();
        self.core.collect_store_jobs();
        self.core.probe_disk();
        self.core.start_sync();
        let clock = &mut self.core.clock;
        if let Some(at) = self.core.room.next_look() {
            clock.wake(at);
        }
        // The inboxes have waited for this look.
        self.is_applying |= was_full && setting.level > Level::Nothing;
        clock.wake(if self.core.links.changes == setting.link_changes {
            self.agenda.next_wake(clock.now)
        } else {
            clock.now
        });
    }

    /// Takes in one beat for many idle subscriptions.
    fn joint_beat(
        &mut self,
        conn: ConnId,
        (added, removed): (Vec<Channel>, Vec<Channel>),
        (age_ms, stamp): (u32, Stamp),
        bytes: usize,
    ) {
        let Some(link) = self.core.links.open.get_mut(&conn) else { return };
        let mut channels = std::mem::take(&mut link.idle_channels);
        channels.extend(added);
        for channel in &removed {
            channels.remove(channel);
        }
        channels.retain(|channel| self.core.space_of(*channel).is_some());
        self.core.links.open.entry(conn).and_modify(|link| link.idle_channels.clone_from(&channels));
        let mut bytes = bytes;
        for channel in channels {
            let beat = ToDevice::Beat { channel, token: 0, age_ms, stamp, is_level: true, digest: None };
            self.queue(conn, beat, std::mem::take(&mut bytes));
        }
    }

    fn queue(&mut self, conn: ConnId, message: ToDevice, bytes: usize) {
        let channel = match &message {
            ToDevice::Compared { request, .. }
            | ToDevice::Page { request, .. }
            | ToDevice::Pulled { request, .. }
            | ToDevice::LookedUp { request, .. }
            | ToDevice::Later { request, .. } => Some(stream::channel_of(*request)),
            message => message.channel(),
        };
        let Some(id) = channel.and_then(|channel| self.core.space_of(channel)) else { return };
        let Some(space) = self.spaces.get_mut(&id) else { return };
        let receipt = match self.core.links.open.get(&conn) {
            Some(link) if !link.is_site => space.receive(&mut self.core, conn, message, bytes),
            _ => space.hear_box(&mut self.core, conn, Hearsay::new(message), bytes),
        };
        if receipt.needs_turn {
            self.agenda.stir(id);
        }
        if receipt.is_queued {
            self.agenda.receiving.insert(id);
            self.core.clock.again();
            if space.stream().queued_bytes() > Some(INBOX_LIMIT_BYTES) {
                self.core.net().close(conn, "too much has arrived that is not yet applied");
            }
        }
    }

    /// Goes by this map from now on, if it is a later one of the same cluster. Drivers pass on one that an unknown key has shown
    /// at a node's address, as those of a rebuilt cluster do.
    pub fn learn_map(&mut self, map: ClusterMap) {
        let core = &mut self.core;
        if !map.updates(&core.config.map) {
            return;
        }
        if let Err(error) = core.transact(|core| Ok(core.store.put_meta(meta::MAP_KEY, &instep_wire::encode(&map))?)) {
            tracing::warn!(%error, "cannot store the cluster's new map");
        }
        self.go_by(map);
    }

    /// Goes by the map of a new cluster file, as the next opening would. It is not stored, since it may never come into force.
    pub fn use_cluster_file(&mut self, map: ClusterMap, now: Now) {
        if !map.updates(&self.core.config.map) {
            return;
        }
        self.stir(now);
        // A node says which map is in force only if it knows that the device has another.
        self.core.net().close_all("the cluster file has changed");
        self.go_by(map);
        self.is_map_from_file = true;
    }

    fn go_by(&mut self, map: ClusterMap) {
        self.is_map_from_file = false;
        self.core.config.map = map;
        for space in self.spaces.values_mut() {
            space.remap(&self.core);
        }
    }

    fn payload_message(&mut self, conn: ConnId, message: PayloadMessage, bytes: usize) {
        let now = self.core.clock.now;
        let Some(link) = self.core.links.open.get_mut(&conn) else { return };
        match message {
            PayloadMessage::Want { request, .. } if link.uploads.len() >= OPEN_REQUESTS => {
                self.core.send(conn, &ToNode::Payload(PayloadMessage::Missing { request }));
            }
            PayloadMessage::Want { request, key, part } => {
                let before = std::mem::replace(&mut link.uploaded, now);
                self.spaces.entry(key.space).and_modify(|space| space.note_asked(conn, before, now));
                link.add_upload(Upload { request, key, part, rest: None });
            }
            PayloadMessage::Piece { request, .. }
            | PayloadMessage::Packed { request, .. }
            | PayloadMessage::Part { request, .. }
            | PayloadMessage::Missing { request } => {
                let space = match message {
                    PayloadMessage::Piece { .. } => link.downloads.get(&request).copied(),
                    _ => link.downloads.remove(&request),
                };
                if let Some(space) = space.and_then(|space| self.spaces.get_mut(&space)) {
                    space.monitor_mut().count_payload_received(bytes);
                }
                self.core.fetcher.received(conn, message, now);
            }
        }
    }

    /// Answers nodes' requests for parts of payloads, as fast as the link takes them.
    fn upload(&mut self) {
        let (now, core) = (self.core.clock.now, &mut self.core);
        core.net().tend_turns();
        if core.links.open.values().all(|link| link.uploads.is_empty()) {
            return;
        }
        for conn in Vec::from_iter(core.links.open.keys().copied()) {
            core.net().open_lanes(conn);
            let main = core.links.main_of(conn);
            let brings_back = core.links.open.get(&main).is_some_and(|link| link.brings_back);
            while let (has_room, frame_bytes) = (core.links.has_room_for_upload(conn), core.links.piece_bytes())
                && (has_room && core.net().feed_lane(conn) || !core.links.leaves_to_lanes(conn))
                && (has_room || core.links.is_owed_a_frame(conn, now))
                && let Some(link) = core.links.open.get_mut(&conn)
                && let Some(Upload { request, key, part, rest }) = link.uploads.pop_front()
            {
                // A payload that has gone to another owner since must not go up twice.
                let is_due = |space: &&mut Space| {
                    space.uploader().is_uploading(space.local().outbox(), &key, main)
                        || brings_back && !core.files.lacks(&key)
                };
                let Some(space) = self.spaces.get_mut(&key.space).filter(is_due) else {
                    core.send(conn, &ToNode::Payload(PayloadMessage::Missing { request }));
                    continue;
                };
                let Some(mut rest) = rest.or_else(|| core.files.read(&key, part).ok()) else {
                    space
                        .monitor_mut()
                        .count_sent(core.send(conn, &ToNode::Payload(PayloadMessage::Missing { request })));
                    space.payload_lost(core, &key, true);
                    continue;
                };
                let answer = PayloadMessage::next_of(request, &mut rest, frame_bytes);
                let is_whole = rest.is_empty() && part.ends(&key);
                if !rest.is_empty() {
                    link.uploads.push_front(Upload { request, key: key.clone(), part, rest: Some(rest) });
                }
                let sent_bytes = core.send(conn, &ToNode::Payload(answer));
                space.monitor_mut().count_sent(sent_bytes);
                core.links.note_uploaded(conn, sent_bytes as usize, now);
                if is_whole {
                    space.note_whole(core, &key, conn);
                }
            }
        }
        core.net().tend_turns();
    }

    fn download(&mut self) {
        let core = &mut self.core;
        if core.links.is_receiving() {
            core.fetcher.excuse(core.clock.now);
        }
        while let Some(output) = core.fetcher.poll(core.clock.now) {
            match output {
                instep_payload::Output::Job(job) => core.outputs.push_back(Output::Job(job)),
                instep_payload::Output::Send { conn, message } => {
                    let PayloadMessage::Want { request, key, .. } = &message else { continue };
                    let (request, id) = (*request, key.space);
                    let bytes = core.send(conn, &ToNode::Payload(message));
                    if let Some((link, space)) = core.links.open.get_mut(&conn).zip(self.spaces.get_mut(&id)) {
                        link.downloads.insert(request, id);
                        space.monitor_mut().count_sent(bytes);
                    }
                }
                instep_payload::Output::Fetched(key) => {
                    if let Some(space) = self.spaces.get_mut(&key.space) {
                        self.agenda.stir(key.space);
                        space.payload_arrived(core, &key);
                        core.clock.again();
                    }
                }
                instep_payload::Output::Setback(key, setback) => {
                    let Some(space) = self.spaces.get_mut(&key.space) else { continue };
                    self.agenda.stir(key.space);
                    match setback {
                        Setback::Disk(_) | Setback::NoRoom => core.clock.again(),
                        Setback::Wrong(conn) => core.net().close(conn, "a payload failed its hash"),
                        Setback::Missing(_) => space.payload_missing(core, &key),
                    }
                }
            }
        }
    }
}
