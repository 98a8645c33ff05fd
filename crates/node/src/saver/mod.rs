//! The saving side of a node. It owns the parts, and alone calls one on another's behalf.
//!
//! This file has the driver's calls. `routing` passes frames on, `turn` has each part take its steps, and `outputs` gives
//! the driver what they have asked for.

mod adopting;
mod installing;
mod outputs;
mod rebuilding;
mod relaying;
mod report;
mod restoring;
mod routing;
mod serving;
mod strangers;
mod turn;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use installing::Installing;
use instep_disk::{Disk, ForgivingDisk};
use instep_feed::{Feed, Notice};
use instep_model::{ClusterMap, DeviceId};
use instep_payload::Files;
use instep_store::Store;
use instep_wire::{Capabilities, ConnId, Now};
use rebuilding::Rebuilding;
pub use report::Report;
use serving::Serving;
use turn::Timers;

use crate::{
    audit::Audit,
    backup::Backups,
    copying::{Giving, Taking},
    devices::Sightings,
    driver::{Config, Dial, DialId, Error, Output},
    durability::{
        Birthmark, Persister,
        disk_watch::{DiskWatch, Health},
        opening::{self, Opened},
        room_watch::RoomWatch,
    },
    intake::Intake,
    journal_copies::JournalCopies,
    ledger::{Closure, Ledger},
    log::Log,
    losses::retired::RetiredKeys,
    payloads::Payloads,
    ready::Ready,
    relay_links::RelayLinks,
    replication::{Replication, Replies},
    salvage::Salvage,
    scrub::Scrub,
    sessions::Barriers,
    superseded::Superseded,
    transition::MapChange,
};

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
    disk_room: instep_disk::Room,
    /// Messages for devices, other than the answers to their offers.
    replies: Replies,
    persister: Persister,
    replication: Replication,
    intake: Intake,
    barriers: Barriers,
    serving: Serving,
    relay_links: RelayLinks,
    payloads: Payloads,
    salvage: Salvage,
    /// The closure for which sessions were last ended.
    enforced: Closure,
    giving: Giving,
    taking: Taking,
    installing: Option<Installing>,
    rebuilding: Option<Rebuilding>,
    scrub: Scrub,
    audit: Audit,
    backups: Backups,
    /// When the operator's timers have last run, by the time of day.
    timer_runs_ms: BTreeMap<crate::figures::TimerRun, u64>,
    retired_keys: RetiredKeys,
    journal_copies: JournalCopies,
    map_change: MapChange,
    superseded: Superseded,
    sightings: Sightings,
    timers: Timers,
    disk_watch: DiskWatch,
    room_watch: RoomWatch,
    /// The connections that others have opened, unless they have turned out to be followers'.
    devices: BTreeMap<ConnId, DeviceId>,
    strangers: strangers::Strangers,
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
        let Opened { log, mut ledger, persister, birthmark } = opening::open(&disk, &config, seed)?;
        let mut ready = Ready::default();
        ready.busy = true;
        let payload_disk = config.payload_disk.clone().map(ForgivingDisk::shared);
        let of_files = match payload_disk.clone() {
            Some(second) => {
                second.sync_all().map_err(instep_store::Error::from)?;
                Arc::new(crate::durability::payload_disk::TwoDisks { first: disk.clone(), second })
            }
            None => disk.clone(),
        };
        let files = Files::open(of_files).map_err(instep_store::Error::from)?.with_reserve(config.reserve_bytes);
        // The saving thread must never wait for an fsync, or it could not tell that the disk hangs.
        files.sync_folders();
        let feed = Feed::new(config.feed.clone(), ledger.layout.map.clone(), disk.clone());
        let saver = Self {
            replication: Replication::new(&config, &log, &ledger, now),
            intake: Intake::new(&config, now),
            barriers: Barriers::default(),
            serving: Serving::default(),
            relay_links: RelayLinks::default(),
            payloads: Payloads::new(files.clone(), &config, &log, &mut ledger, now),
            salvage: Salvage::new(&log, &mut ready, now)?,
            enforced: Closure::default(),
            giving: Giving::new(files.clone(), &config),
            room_watch: RoomWatch::new(disk.clone(), payload_disk.clone(), files.clone(), &log, now),
            taking: Taking::new(disk.clone(), files),
            scrub: Scrub::new(&config, &log, now),
            audit: Audit::default(),
            backups: Backups::default(),
            timer_runs_ms: BTreeMap::new(),
            retired_keys: RetiredKeys::at_start(&ledger, &config.map),
            journal_copies: JournalCopies::new(disk.clone()),
            map_change: MapChange::default(),
            superseded: Superseded::default(),
            sightings: Sightings::new(disk.clone(), config.wall_clock),
            timers: Timers::new(now),
            disk_watch: DiskWatch::new(disk, payload_disk, now),
            devices: BTreeMap::new(),
            strangers: strangers::Strangers::new(feed.ports().clone()),
            capabilities: BTreeMap::new(),
            stirred: true,
            installing: None,
            rebuilding: None,
            is_draining: false,
            stopped: false,
            disk_bytes: 0,
            disk_room: instep_disk::Room::UNKNOWN,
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
        let is_retired = dial.is_none() && self.retired_keys.has(&peer);
        if is_unfit && !is_admin || is_retired || self.is_rebuilding() {
            match dial {
                Some(dial) => self.dial_failed(dial, now),
                None => self.tell(Notice::Closed(conn)),
            }
            // A peer would dial again at once, so it is left to time out.
            if dial.is_some() || !is_peer {
                self.ready.close(conn);
            } else if let Some(rebuilding) = &mut self.rebuilding {
                rebuilding.unanswered.insert(conn);
            }
        } else if let Some(dial) = dial {
            match Dial::of(dial) {
                Some(Dial::Stream(lane)) => {
                    self.replication.dialled(&self.ledger, &mut self.ready, conn, peer, lane, self.now)
                }
                Some(Dial::Copy(number)) => {
                    self.taking.dialled(&self.ledger, &mut self.ready, number, conn, peer, self.now)
                }
                Some(Dial::Relay(_)) => {
                    self.relay_links.dialled(&mut self.ready, conn, self.ledger.peer_with_id(&peer), now)
                }
                Some(Dial::Superseded(_)) => self.superseded.dialled(&self.ledger, &mut self.ready, conn, peer),
                None => self.ready.close(conn),
            }
        } else if is_admin || is_peer || self.ledger.backup_keys.admits(&peer) {
            self.devices.insert(conn, peer);
        } else if self.make_room() {
            self.devices.insert(conn, peer);
            self.strangers.note_newcomer(conn, peer, now);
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
        if self.devices.contains_key(&conn) {
            self.intake.greeted(conn, capabilities);
        }
    }

    /// What the other end of a connection has said that it can do.
    pub fn capabilities(&self, conn: ConnId) -> Capabilities {
        self.capabilities.get(&conn).copied().unwrap_or_default()
    }

    /// Whether one more device may connect, if need be in the place of the longest-standing stranger.
    fn make_room(&mut self) -> bool {
        while self.devices.len() >= self.config.max_devices {
            let Some(conn) = self.strangers.take_oldest(self.now) else { return false };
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
            Some(Dial::Relay(peer)) => {
                self.relay_links.dial_failed(peer, now);
                self.take_relay_events();
            }
            Some(Dial::Copy(number)) => {
                self.taking.lost(&self.log, &self.ledger, &mut self.ready, &mut self.replication, number, self.now)
            }
            Some(Dial::Superseded(_)) | None => {}
        }
    }

    /// A connection has ended.
    pub fn closed(&mut self, conn: ConnId, now: Now) {
        self.now = now;
        if self.put_off_close(conn) {
            return;
        }
        self.stirred = true;
        self.replication.closed(conn, self.now);
        self.relay_links.closed(conn);
        self.take_relay_events();
        self.giving.closed(conn);
        if let Some(rebuilding) = &mut self.rebuilding {
            rebuilding.unanswered.remove(&conn);
        }
        self.capabilities.remove(&conn);
        if let Some(number) = self.taking.number_of(conn) {
            self.taking.lost(&self.log, &self.ledger, &mut self.ready, &mut self.replication, number, self.now)
        }
        self.forget_device(conn);
    }

    fn forget_device(&mut self, conn: ConnId) {
        if self.devices.remove(&conn).is_some() {
            self.strangers.forget(conn);
            self.backups.closed(conn);
            self.tell(Notice::Closed(conn));
            let keys = self.intake.closed(conn);
            self.forget_source(conn, keys);
        }
    }

    /// Closes every connection but those of the `spared` device.
    fn fall_silent(&mut self, spared: Option<DeviceId>) {
        self.close_links();
        self.relay_links.close_with(&mut self.ready, |_| true);
        self.take_relay_events();
        for conn in Vec::from_iter(self.devices.iter().filter(|(_, id)| Some(**id) != spared).map(|(conn, _)| *conn)) {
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
        } else if self.is_rebuilding() {
            return self.timers.next_look().max(now);
        }
        let others = [
            self.payloads.fetcher.next_wake(),
            self.map_change.next_wake(),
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

    /// The map that the cluster is moving to, or else the one in force.
    pub fn newest_map(&self) -> &ClusterMap {
        self.ledger.layout.target()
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
        !self.ready.is_held() && self.replication.is_round_fixed()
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
}
