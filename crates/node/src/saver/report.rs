//! Telling operators how the node is, and taking their proposals for a new map.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use instep_disk::Room;
use instep_feed::{Feed, SiteStreams, Stats};
use instep_model::{ClusterMap, DeviceId, NodeIndex, Role, Site, SpaceId};
use instep_rules::Finding;
use instep_store::Shown;

use super::Saver;
use crate::{
    backup_keys::BackupKeys,
    devices::{Question, roster},
    driver::Remote,
    durability::disk_watch::Health,
    figures::{Figures, GroupFigures},
    intake::Intake,
    journal_protocol::Issuer,
    log::Fullness,
    map::{Lane, Placement},
    protocol::Message,
    replication::Clearance,
    status::{
        AdminReply, AdminRequest, BoxLink, Counters, Lack, PeerStatus, SiteStatus, SpaceStatus, Status, Strain, Wait,
        WaitCause,
    },
    transition::former::OwnersWord,
};

const LONGEST_SEAL_MS: u64 = 10_000;
const NEARLY_FULL: &str = "the last of its room is kept for revoking devices and deleting spaces";

/// Both sides of a node at one moment.
#[derive(Clone, Copy)]
pub struct Report<'a> {
    /// The side that saves.
    pub saver: &'a Saver,
    /// The side that serves.
    pub feed: &'a Feed,
}

impl Report<'_> {
    /// How many trees a comparison with another owner has found to lack a saved change. Checks expect none.
    pub fn short_trees(&self) -> u64 {
        self.saver.audit.short_trees
    }

    /// Whether the disk has not answered for so long that the node has closed its links.
    pub fn is_disk_hung(&self) -> bool {
        self.saver.disk_watch.health() == Health::Hung
    }

    /// Whether the node serves a space, and holds the note of a co-owner there. Checks expect it to have all that is saved.
    pub fn holds_note(&self, space: SpaceId) -> bool {
        let Saver { ledger, replication, .. } = self.saver;
        let place = ledger.place(space);
        let is_here = |(pledger, third): &(_, _)| place.is_owner(*pledger) && place.is_owner(*third);
        replication.groups().is_clear(ledger, &place) && ledger.pledges.notes.iter().any(is_here)
    }

    /// The node's state.
    pub fn status(&self) -> Status {
        self.status_with(self.feed.stats())
    }

    /// The same with zeros for the feed's figures, which take a look at every subscription.
    pub fn status_of_saver(&self) -> Status {
        self.status_with(Stats::default())
    }

    fn status_with(&self, feed: Stats) -> Status {
        let now = self.saver.now;
        let Saver { log, ledger, ready, .. } = self.saver;
        let kept = || self.saver.replication.links().followers.values().filter(|follower| follower.lane == Lane::Kept);
        let peer = |follower: &crate::links::Follower| {
            let shipper = self.saver.replication.links().shippers.get(&(follower.peer, Lane::Kept));
            PeerStatus {
                index: follower.peer,
                connected: follower.conn().is_some() && shipper.is_some_and(|shipper| shipper.is_counted()),
                absent_s: self.saver.replication.links().absence(follower.peer, now).as_secs(),
                behind_bytes: follower.behind_bytes(),
                unacknowledged_bytes: shipper.map_or(0, |shipper| shipper.unacknowledged_bytes(log)),
                late_percent: follower.conn().map_or(0, |_| follower.pongs.late_percent()),
                has_twin: self.saver.replication.links().has_twin(follower.peer, now),
                storage_full: follower.pong.as_ref().is_some_and(|pong| pong.cannot_write),
            }
        };
        let places = log.spaces().into_iter().map(|space| ledger.place(space));
        let places: Vec<_> = places.filter(|place| place.is_holder(ledger.index)).collect();
        let (replication, owned) =
            (&self.saver.replication, || places.iter().filter(|place| place.is_owner(ledger.index)));
        let serves_all = owned().all(|place| {
            replication.has_quorum(ledger, place, now)
                && replication.keeps_up(log, ledger, place, now)
                && replication.has_writing_co_owner(ledger, place, now)
        });
        let (mut lacks, mut spaces_unavailable, mut spaces_degraded) = (Vec::new(), 0, 0);
        for place in owned() {
            let lack = self.lack(place).filter(|lack| *lack != Lack::LostPayloads);
            let has_both_co_owners = replication.has_two_sound_co_owners(ledger, place, now);
            if self.is_unavailable(place, has_both_co_owners) {
                spaces_unavailable += 1;
            } else if !has_both_co_owners || lack.is_some() {
                spaces_degraded += 1;
            }
            lacks.extend(lack);
        }
        let room = Some(self.saver.disk_room).filter(|room| *room != Room::UNKNOWN);
        let spaces_behind = lacks.iter().filter(|lack| **lack < Lack::Payloads).count();
        let lacks_room = self.saver.payloads.fetcher.lacks_room();
        let for_room = |wait: Wait| match wait.cause {
            WaitCause::Payloads if lacks_room => Wait { cause: WaitCause::Room, ..wait },
            _ => wait,
        };
        let (mut waits, mut holders) = (
            replication.groups().waits(ledger, replication.links()),
            self.saver.payloads.awaited_holders(ledger, replication, now),
        );
        holders.retain(|peer| waits.iter().all(|wait| wait.peer != *peer));
        waits.splice(..0, holders.into_iter().map(|peer| Wait { peer, cause: WaitCause::Payloads }));
        let (mut can_restart_without, relied_on) =
            (replication.groups().noted_absentees(ledger), self.saver.payloads.relied_on(ledger));
        can_restart_without.retain(|peer| !relied_on.contains(peer));
        let hears_voter = kept().any(|follower| {
            follower.is_lively(now)
                && follower.has_answered(replication.first_recent_round(now))
                && follower.pong.as_ref().is_some_and(|pong| pong.is_whole_for(ledger.index))
        });
        // A node that has reported itself recovered is not found recovering again after a restart.
        let durable = if ready.is_held() { self.saver.persister.durable() } else { ledger };
        let is_lossy = ledger.lossy || durable.lossy;
        let (answers, is_full) = (&self.saver.intake.answers, log.fullness >= Fullness::Full);
        let disk_error = self.saver.disk_error().map(ToString::to_string);
        let owes_only_votes = replication.groups().owes_only_votes(ledger, replication.links());
        Status {
            index: ledger.index,
            ready: replication.groups().is_whole_in_all_spaces(ledger)
                && (!is_lossy || owes_only_votes)
                && (ledger.losses.own.is_some() || durable.losses.own.is_none())
                && serves_all
                && !replication.groups().owes_note(ledger, durable, replication.links())
                && hears_voter
                && !self.saver.intake.paused
                && !self.saver.is_rebuilding()
                && !is_full,
            recovering: !ledger.owed.is_empty() || is_lossy || log.is_in_doubt() || self.saver.is_rebuilding(),
            awaited: self.saver.replication.groups().standing().awaited.clone(),
            waits: waits.into_iter().map(for_room).collect(),
            only_holders: self.saver.payloads.only_holders(log, ledger, replication, now).into_iter().collect(),
            can_restart_without,
            storage_full: disk_error.is_some() || is_full,
            storage_error: disk_error.or_else(|| is_full.then(|| NEARLY_FULL.into())),
            payload_error: self.saver.payloads.failures.first().map(Into::into),
            storage_stalled: self.saver.disk_watch.health() > Health::Sound,
            map: ledger.layout.map.clone(),
            confirmed: ledger.confirmed,
            // A node that has left hears of no later stage, so it would report this one for good.
            transition: self
                .saver
                .map_change
                .status(ledger, replication, |peer| self.saver.taking.written_bytes(peer))
                .filter(|_| !ledger.is_removed()),
            proposals: ledger.agreement.proposals.values().cloned().collect(),
            removed: ledger.is_removed(),
            spaces: places.len() as u64,
            closed_spaces: places.iter().filter(|place| ledger.is_closed(place.space)).count() as u64,
            closure: ledger.losses.closure().clone(),
            has_loss: ledger.losses.own.or(durable.losses.own).is_some(),
            kept_spaces: ledger.needed_kept_spaces().collect(),
            spaces_behind: spaces_behind as u64,
            spaces_lacking_payloads: (lacks.len() - spaces_behind) as u64,
            spaces_unavailable,
            spaces_degraded,
            lacks_room: self.saver.payloads.fetcher.turns_payloads_away(),
            devices: feed.connections as u64,
            subscriptions: feed.subscriptions as u64,
            catching_up: feed.catching_up as u64,
            fetching: feed.widening as u64,
            log_bytes: log.end(),
            disk_bytes: self.saver.disk_bytes,
            cache_bytes: feed.disk_cache_bytes,
            disk_free_bytes: room.map(|room| room.free_bytes),
            disk_total_bytes: room.map(|room| room.total_bytes),
            release: env!("CARGO_PKG_VERSION").into(),
            unsaved: log.unsaved_count(),
            missing_payloads: self.saver.payloads.missing_count(),
            lost_payloads: places.iter().map(|place| self.saver.payloads.lost_count(place.space)).sum(),
            damaged_trees: ledger.stranded.values().sum(),
            lacks_bbr: self.saver.config.lacks_bbr,
            former_spaces: ledger.former_spaces(log).len() as u64,
            set_apart_bytes: self.saver.salvage.log_bytes(),
            peers: kept().map(peer).collect(),
            counters: Counters {
                device_bytes: feed.totals.sent_bytes,
                comparison_steps: feed.totals.comparison_steps,
                trees_served: feed.totals.trees_served,
                fetches_deferred: feed.totals.deferred,
                runs_made: feed.totals.stored.made,
                runs_fetched: feed.totals.stored.fetched,
                cache_hits: feed.totals.stored.read,
                cache_failures: feed.totals.stored.unreadable,
                mended_blocks: self.saver.log.store.mended_blocks(),
                offered: answers.offered,
                saved: answers.saved,
                refused: answers.refused,
                deferred: answers.deferred,
                ..ready.counters
            },
            strain: Strain {
                memory_bytes: self.saver.config.memory.bytes(),
                waiting_devices: replication.workload.senders,
                held_bytes: self.saver.intake.admission.held_bytes() as u64,
                saving_bytes_per_s: replication.workload.kib_per_s << 10,
                stopped_spaces: log.shares.stopped.clone(),
                fsync_ms: self.saver.disk_watch.usual_fsync().as_millis() as u64,
            },
            payload_disk_bytes: self.saver.room_watch.payload_room().map(|it| (it.free_bytes, it.total_bytes)),
            unremoved_payloads: self.saver.payloads.unremoved_count(),
            backup: self.saver.backups.news.progress(ledger.backups),
        }
    }

    /// What only its metrics show.
    pub fn figures(&self) -> Figures {
        let Saver { log, ledger, replication, scrub, intake, timer_runs_ms, now, .. } = self.saver;
        let (mut groups, mut sent_bytes) = (BTreeMap::<_, GroupFigures>::new(), self.feed.sent_by_space().clone());
        let mut stored_bytes =
            BTreeMap::from_iter(scrub.usage().iter().map(|(space, types)| (*space, types.values().sum())));
        for place in log.spaces().into_iter().map(|space| ledger.place(space)).filter(|it| it.is_owner(ledger.index)) {
            sent_bytes.entry(place.space).or_default();
            stored_bytes.entry(place.space).or_default();
            let mut owners = place.owners();
            owners.sort_unstable();
            let group = groups.entry(owners).or_default();
            let has_both_co_owners = replication.has_two_sound_co_owners(ledger, &place, *now);
            group.spaces += 1;
            group.unavailable += u64::from(self.is_unavailable(&place, has_both_co_owners));
        }
        Figures {
            groups,
            stored_bytes,
            sent_bytes,
            save_times: intake.answers.save_times.clone(),
            timer_runs_ms: timer_runs_ms.clone(),
        }
    }

    /// All that a former owner asks of it.
    pub fn word(&self) -> OwnersWord {
        OwnersWord { status: self.status(), spaces: self.spaces(), past_losses: self.saver.ledger.losses.past() }
    }

    /// One space, if the node has it.
    pub fn space(&self, space: SpaceId) -> Option<SpaceStatus> {
        self.space_status(space, &self.feed.subscriptions())
    }

    /// Every space that the node has.
    pub fn spaces(&self) -> Vec<SpaceStatus> {
        let subscriptions = self.feed.subscriptions();
        let spaces: BTreeSet<_> = self.saver.log.store.spaces().chain(self.saver.taking.shown_spaces()).collect();
        spaces.into_iter().filter_map(|space| self.space_status(space, &subscriptions)).collect()
    }

    fn sites(&self, space: SpaceId) -> Vec<SiteStatus> {
        let Some(members) = self.saver.log.members_in_memory(space).filter(|it| !it.is_deleted()) else {
            return Vec::new();
        };
        let streams = LazyCell::new(|| self.feed.site_streams(space));
        let status = |site: &Site| {
            let SiteStreams { own, own_in_step, direct, waiting } =
                streams.get(&site.device).copied().unwrap_or_default();
            SiteStatus {
                site: site.clone(),
                label: members.label(&site.device).map(|(_, label)| label.clone()),
                link: match (own, own_in_step) {
                    (0, _) => BoxLink::Absent,
                    (_, 0) => BoxLink::Behind,
                    _ => BoxLink::InStep,
                },
                direct_streams: direct,
                waiting_streams: waiting,
            }
        };
        members.sites().map(status).collect()
    }

    fn space_status(&self, space: SpaceId, subscriptions: &BTreeMap<SpaceId, usize>) -> Option<SpaceStatus> {
        let Saver { log, ledger, .. } = self.saver;
        let place = ledger.place(space);
        let devices = subscriptions.get(&space).map_or(0, |count| *count as u64);
        let (lost_payloads, lost_mark) = (self.saver.payloads.lost_count(space), self.saver.payloads.lost_mark(space));
        let bytes_by_type = self.saver.scrub.usage().get(&space).cloned().unwrap_or_default();
        let deleted = log.store.is_deleted(space);
        let clock_ms = self.saver.intake.wall_clock.time_ms(self.saver.now);
        let sealed_types =
            if deleted { Vec::new() } else { log.sealed_since(space, clock_ms.saturating_sub(LONGEST_SEAL_MS)) };
        if let Some(Shown { digest, objects, .. }) = self.saver.taking.shown(space) {
            let name = log.has_saved(space).then(|| log.name(space)).flatten();
            return Some(SpaceStatus {
                space,
                name,
                devices,
                digest,
                objects,
                serving: false,
                can_save: false,
                lack: Some(Lack::Content),
                lost_payloads,
                lost_mark,
                closed: ledger.is_closed(space),
                deleted,
                bytes_by_type,
                sealed_types,
                has_deletions: log.store.has_deletions(space),
                passed_on: self.saver.intake.passed_on.by_sender(space),
                sites: self.sites(space),
            });
        }
        let types = self.saver.log.store.types(space).filter(|(ty, _)| !ty.is_members());
        (log.has_saved(space) && place.is_holder(ledger.me())).then(|| SpaceStatus {
            space,
            name: log.name(space),
            devices,
            digest: self.saver.log.store.space_digest(space),
            objects: types.map(|(_, summary)| summary.trees).sum(),
            closed: ledger.is_closed(space),
            serving: !self.saver.is_rebuilding() && self.saver.replication.groups().is_clear(ledger, &place),
            can_save: self.can_save(&place),
            lack: self.lack(&place),
            lost_payloads,
            lost_mark,
            deleted,
            bytes_by_type,
            sealed_types,
            has_deletions: log.store.has_deletions(space),
            passed_on: self.saver.intake.passed_on.by_sender(space),
            sites: self.sites(space),
        })
    }

    fn is_unavailable(&self, place: &Placement, has_both_co_owners: bool) -> bool {
        let Saver { log, ledger, replication, .. } = self.saver;
        !has_both_co_owners && !self.can_save(place) || replication.is_stopped(log, ledger, place)
    }

    fn can_save(&self, place: &Placement) -> bool {
        let Saver { log, ledger, replication, intake, timers, now, .. } = self.saver;
        let can_write = !intake.paused && log.fullness < Fullness::Full && !timers.is_disk_failing();
        can_write
            && !replication.is_stopped(log, ledger, place)
            && replication.has_quorum(ledger, place, *now)
            && replication.has_writing_co_owner(ledger, place, *now)
            && !Intake::is_held_by_a_deletion(log, replication, place.space, *now)
    }

    fn lack(&self, place: &Placement) -> Option<Lack> {
        let now = self.saver.now;
        let Saver { log, ledger, replication, payloads, taking, .. } = self.saver;
        Some(match () {
            () if taking.shown(place.space).is_some() => Lack::Content,
            () if !replication.groups().is_clear(ledger, place) => Lack::Confirmation,
            () if self.saver.is_rebuilding() || !replication.is_current(log, ledger, place, now) => Lack::Changes,
            () => match payloads.lacking().worst(place.space, replication.recent_from(log, now))? {
                Finding::Lost => Lack::LostPayloads,
                Finding::Owed if payloads.failures.has_any_in(place.space) => Lack::Storage,
                Finding::Owed if !payloads.fetcher.lacks_room() => Lack::Payloads,
                Finding::Owed | Finding::Elsewhere(_) => Lack::Room,
            },
        })
    }
}

impl Saver {
    /// Takes the size of the node's folder and the room on its disk, which the driver measures.
    pub fn set_disk_use(&mut self, bytes: u64, room: Room) {
        self.disk_room = room;
        self.disk_bytes = bytes;
    }

    /// `None` if the answer comes later.
    pub(super) fn answer_operator(
        &mut self,
        feed: &mut Feed,
        Remote { conn, id }: Remote,
        request: &[u8],
    ) -> Option<Bytes> {
        let status = |saver: &Self| AdminReply::Status(Report { saver, feed }.status().into());
        let request = AdminRequest::read(request);
        let only_looks = matches!(
            request,
            Ok(AdminRequest::Status
                | AdminRequest::Spaces
                | AdminRequest::PastLosses
                | AdminRequest::LastSeen(_)
                | AdminRequest::Roster { .. })
        );
        let layout = &self.ledger.layout;
        let backs_up = self.ledger.backup_keys.admits(&id) && request.as_ref().is_ok_and(AdminRequest::is_of_a_backup);
        let may_ask = id == layout.map.admin || backs_up || only_looks && layout.index_of(&id).is_some();
        let outcome = match request {
            Ok(AdminRequest::Clock) => Ok(AdminReply::Clock(self.intake.wall_clock.time_ms(self.now))),
            Ok(AdminRequest::GrantsInDoubt { space, authors }) => Clearance::of(&self.replication, &self.ledger, space)
                .filter(|it| it.members(&mut self.log).is_ok_and(|it| it.logged.role(&id) == Some(Role::Admin)))
                .map(|_| AdminReply::GrantsInDoubt(Intake::grants_in_doubt(&self.ledger, space, &authors)))
                .ok_or_else(|| "this takes an admin of a space that the node serves".into()),
            _ if !may_ask => Err(match self.ledger.backup_keys.is_revoked(&id) {
                Some(true) => "this backup key is revoked".into(),
                None if request.is_ok_and(|it| it.is_of_a_backup()) => {
                    "this takes the cluster's admin key, or a backup key that the node has been given".into()
                }
                _ => "this takes the cluster's admin key".into(),
            }),
            Err(why) => Err(why),
            Ok(AdminRequest::Status) => Ok(status(self)),
            Ok(AdminRequest::Spaces) => Ok(AdminReply::Spaces(Report { saver: self, feed }.spaces())),
            Ok(AdminRequest::Safeguards) => Ok(AdminReply::Safeguards(self.intake.stranded.safeguards.clone())),
            Ok(AdminRequest::PastLosses) => Ok(AdminReply::PastLosses(self.ledger.losses.past())),
            Ok(AdminRequest::LogHistory) => Ok(AdminReply::LogHistory(self.ledger.log_history(self.log.synced()))),
            Ok(AdminRequest::DeletionAges(_)) => Err("this node keeps no times of deletions".into()),
            Ok(AdminRequest::NotReplaced(keys)) => Ok(AdminReply::KeptOut(self.retired_keys.pardon(&keys))),
            Ok(AdminRequest::HighestNode) => Ok(AdminReply::HighestNode(self.ledger.highest_node)),
            Ok(AdminRequest::TimerRun(run)) => {
                let time_ms = self.intake.wall_clock.time_ms(self.now);
                self.timer_runs_ms.insert(run, time_ms);
                Ok(AdminReply::Clock(time_ms))
            }
            Ok(_) if self.is_stuck() => Err("this node's disk does not answer; ask another".into()),
            Ok(AdminRequest::LastSeen(after)) => {
                self.sightings.add(feed.take_sightings(after.is_none(), self.now));
                self.sightings.ask(conn, Question::Page(after));
                return None;
            }
            Ok(AdminRequest::ReportedLoss) => {
                self.sightings.ask(conn, Question::AnyLoss);
                return None;
            }
            Ok(AdminRequest::Journal(request)) => match self.journal_copies.ask(conn, request) {
                Ok(()) => return None,
                Err(why) => Err(why),
            },
            Ok(AdminRequest::Roster { spaces, after }) => {
                Ok(AdminReply::Roster(roster(&mut self.log, &self.ledger, &self.replication, &spaces, after)))
            }
            Ok(AdminRequest::RestoredAsOf(spaces)) => {
                self.intake.restored.note(&self.log, &self.ledger, spaces);
                Ok(status(self))
            }
            Ok(AdminRequest::Open(opened)) => {
                self.replication.change_losses(
                    &self.log,
                    &mut self.ledger,
                    &mut self.ready,
                    |losses| losses.open(opened.into_iter()),
                    self.now,
                );
                Ok(status(self))
            }
            Ok(AdminRequest::Propose(map)) => self.propose(map, false).map(|()| status(self)),
            Ok(AdminRequest::ProposeAcceptingLoss(map)) => self.propose(map, true).map(|()| status(self)),
            Ok(AdminRequest::Withdraw(map)) => self
                .map_change
                .withdraw(&mut self.ledger, &mut self.ready, &self.replication, map)
                .map(|()| status(self)),
            Ok(AdminRequest::Restore { .. }) => unreachable!("it is taken as it comes"),
            Ok(AdminRequest::Backup(_)) => Err("this backup key has only just been admitted".into()),
            Ok(AdminRequest::BackupKeys(keys)) => {
                self.take_backup_keys(&keys);
                Ok(AdminReply::BackupKeys(self.ledger.backup_keys.clone()))
            }
            Ok(AdminRequest::BackupRun { time_ms, is_complete }) => {
                let runs = self.ledger.backups.get_or_insert_default();
                if is_complete {
                    self.backups.news.hear_of_complete_run();
                    runs.completed_ms = time_ms;
                    runs.begun_ms = runs.begun_ms.max(time_ms);
                } else {
                    self.backups.news.hear_of_begun_run(time_ms);
                    runs.begun_ms = time_ms;
                    runs.completed_ms = runs.completed_ms.min(time_ms);
                }
                self.ready.persist_ledger();
                Ok(status(self))
            }
            Ok(AdminRequest::GiveUp(node)) => {
                let ledger = &mut self.ledger;
                if ledger.may_be_given_up(node) && ledger.pledges.given_up.insert(node) {
                    self.ready.persist_ledger();
                }
                Ok(status(self))
            }
        };
        Some(instep_wire::encode(&outcome.unwrap_or_else(AdminReply::Refused)))
    }

    /// Takes in an operator's or a peer's list, and passes on what is new.
    pub(super) fn take_backup_keys(&mut self, keys: &BackupKeys) {
        if self.ledger.backup_keys.merge(keys, Issuer::of(&self.ledger.layout.map)) {
            self.ready.persist_ledger();
            for (_, conn) in self.replication.links().kept_shippers() {
                self.ready.send(conn, &Message::BackupKeys(self.ledger.backup_keys.clone()));
            }
            // What such a key has asked for may still be waiting for its barrier.
            let is_revoked = |id: &DeviceId| self.ledger.backup_keys.is_revoked(id) == Some(true);
            for conn in Vec::from_iter(self.devices.iter().filter(|(_, id)| is_revoked(id)).map(|(conn, _)| *conn)) {
                self.ready.close(conn);
                self.forget_device(conn);
            }
        }
    }

    fn propose(&mut self, map: ClusterMap, accepts_loss: bool) -> Result<(), String> {
        let retired: Vec<_> = self.ledger.other_nodes().filter(|peer| map.node(*peer).is_none()).collect();
        let mut holders = self.payloads.awaited_holders(&self.ledger, &self.replication, self.now);
        holders.extend(self.payloads.only_holders(&self.log, &self.ledger, &self.replication, self.now));
        holders.extend(self.replication.groups().awaited_co_owners(&self.ledger));
        let kept = || retired.iter().filter(|peer| !accepts_loss && !self.ledger.pledges.given_up.contains(peer));
        let needed = kept().find(|peer| holders.contains(peer));
        let unheard = kept().find(|peer| self.replication.groups().standing().awaited.contains(peer));
        let ledger = &mut self.ledger;
        if !ledger.confirmed || ledger.is_removed() {
            return Err("this node is not part of the running cluster; ask another".into());
        }
        let is_new = *ledger.layout.target() != map;
        if is_new {
            if let Some(peer) = needed {
                return Err(format!(
                    "node {peer} may be the only holder of a saved change; --accept-loss goes on without it"
                ));
            }
            if let Some(peer) = unheard {
                return Err(format!(
                    "this node has not heard from node {peer} since it started, and cannot vote on a map before that; \
                     --accept-loss goes on without it"
                ));
            }
            ledger.agreement.propose(ledger.layout.target(), map)?;
        }
        // A new map also leaves out those of the change that is under way, whose loss nobody has accepted.
        let is_named = |peer: &&NodeIndex| !is_new || ledger.layout.target().node(**peer).is_some();
        ledger.pledges.given_up.extend(retired.iter().filter(|peer| accepts_loss && is_named(peer)));
        if is_new || accepts_loss {
            self.ready.persist_ledger();
            self.map_change.gossip(&mut self.ledger, &mut self.ready, &self.replication);
        }
        Ok(())
    }
}
