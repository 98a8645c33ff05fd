//! A backup that follows the cluster: it asks for what is new twice a second, and adds that as a segment.
//!
//! Whatever can take long is `upkeep`, which runs as a job beside it and alone changes the catalog.

mod reports;
mod upkeep;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_disk::{Job, Ticket};
use instep_model::SpaceId;
use instep_node::backup_protocol::Progress;
use instep_wire::Now;
use reports::Reports;
use upkeep::{Findings, Order, Upkeep};

use super::{
    BackupOptions,
    passes::{Following, Mode, Passes, ROUND},
    with_pruning::make_room,
};
use crate::{
    Archive, Error, Network, Place, Pruned, Result,
    archive::{additions::Target, segments::MERGED_BYTES},
    network::{TICK, close_all},
};

/// A segment ends once it has so many bytes of records, even within a round.
const SEGMENT_BYTES: u64 = 16 << 20;
/// A space that has been failing for this long is named to the operator, and is not pruned.
const TROUBLE: Duration = Duration::from_secs(5);
/// The pause before a full disk is tried again.
const FULL_DISK_PAUSE: Duration = Duration::from_secs(5);
/// The same for a bucket that does not answer.
const OUTAGE_PAUSE: Duration = ROUND;

/// How to follow.
#[derive(Debug, Clone)]
pub struct FollowOptions {
    /// For how long the backup keeps what has been deleted, or replaced by a full run.
    pub undo: Duration,
    /// How often segments are merged, and the backup is pruned and checked.
    pub upkeep_every: Duration,
    /// How often the nodes are told of a run, for the devices that keep their writes until then. Each time they write their ledgers.
    pub run_every: Duration,
    /// A space with more than this of a log to catch up on does so apart from the others.
    pub backlog_bytes: u64,
    /// See [`BackupOptions::payloads_at_once`].
    pub payloads_at_once: usize,
}

impl FollowOptions {
    /// The usual ones. A merge leaves two files, so a day leaves 720.
    pub fn keeping(undo: Duration) -> Self {
        Self {
            undo,
            upkeep_every: Duration::from_secs(240),
            run_every: Duration::from_secs(60),
            backlog_bytes: 16 << 20,
            payloads_at_once: BackupOptions::at(0).payloads_at_once,
        }
    }
}

/// The cluster's time of day.
#[derive(Debug, Clone, Copy)]
pub struct Clock {
    /// In milliseconds since 1970.
    pub time_ms: u64,
    /// Whether the machines agree on it. Nothing is taken out of the backup otherwise.
    pub is_agreed: bool,
}

/// What a backup that follows has to tell.
#[derive(Debug)]
pub enum News<'a> {
    /// How far it has got, once a round. All that this claims is durable.
    Progress(&'a Progress),
    /// It has added what one round has brought, so the place is this cluster's backup, and takes writes.
    RoundEnded,
    /// It has found this damage in its files, and takes those parts again.
    Damage(&'a str),
    /// It has taken this out.
    Pruned(&'a Pruned),
}

/// What a backup that follows needs beside the nodes and its disk.
pub trait Surroundings {
    /// The time now.
    fn clock(&mut self) -> Clock;

    /// Runs a job on another thread.
    fn start(&mut self, job: Job);

    /// Takes news for the operator.
    fn hear(&mut self, news: News<'_>);
}

/// Keeps the backup at `place` up to date. It returns only if it is interrupted, or for an error that would not pass by itself.
pub fn follow(
    network: &mut dyn Network,
    place: impl Into<Place>,
    options: &FollowOptions,
    surroundings: &mut dyn Surroundings,
) -> Error {
    let mut follower =
        Follower { place: place.into(), options, surroundings, reports: Reports::default(), made_room_at: None };
    loop {
        close_all(network);
        let outcome = match follower.follow_in_this_era(network) {
            Err(error) if error.is_disk_full() => follower.wait_for_room(network, &error),
            Err(error) if error.may_pass() => follower.pause(network, &error, OUTAGE_PAUSE),
            outcome => outcome,
        };
        if let Err(error) = outcome {
            return error;
        }
    }
}

/// What outlasts a full disk, an outage and a new restore epoch.
struct Follower<'a> {
    place: Place,
    options: &'a FollowOptions,
    surroundings: &'a mut dyn Surroundings,
    reports: Reports,
    made_room_at: Option<Now>,
}

fn failing(cause: &Error) -> Progress {
    Progress { failure: Some(cause.to_string()), ..Progress::default() }
}

/// Who has the catalog.
enum Keeper {
    Resting { upkeep: Box<Upkeep>, due: Now },
    Working { ticket: Ticket<(Box<Upkeep>, Findings)>, began: Now },
}

/// One opening of the backup.
struct Session<'a> {
    passes: Passes<'a>,
    /// `None` only while it changes hands.
    keeper: Option<Keeper>,
    sealed_at: Now,
    unmerged_bytes: u64,
    /// What the last upkeep has found wrong with spaces, and with itself.
    shortfalls: BTreeMap<SpaceId, String>,
    upkeep_failure: Option<String>,
}

impl Follower<'_> {
    /// Returns once the cluster has been restored, since all cuts are then void.
    fn follow_in_this_era(&mut self, network: &mut dyn Network) -> Result<()> {
        let mut session = self.open(network)?;
        let outcome = self.go_on(&mut session);
        // The job holds the folder's lock.
        while let Some(Keeper::Working { ticket, .. }) = &session.keeper
            && outcome.as_ref().err().is_none_or(Error::may_pass)
            && ticket.take().is_none()
        {
            session.passes.network.receive_on_any(TICK)?;
        }
        outcome
    }

    fn open<'a>(&mut self, network: &'a mut dyn Network) -> Result<Session<'a>> {
        let (now, time_ms) = (network.now(), self.surroundings.clock().time_ms);
        let mut archive = Archive::open_or_create(self.place.clone(), network.map().admin)?;
        archive.require_fork_of(network.map())?;
        let checked_ms = archive.catalog.run.time_ms;
        archive.begin_run(time_ms, network.map().era());
        archive.commit()?;
        let additions = archive.begin_adding(Target::Segments);
        let options = BackupOptions { payloads_at_once: self.options.payloads_at_once, ..BackupOptions::at(time_ms) };
        let mode = Mode::Following(Following::new(self.options.backlog_bytes));
        let mut passes = Passes::new(network, additions, mode, now, &options);
        let catalog = &archive.catalog;
        for space in catalog.spaces.keys().filter(|space| !catalog.deleted.contains(space)) {
            passes.add_space(*space, None);
        }
        passes.want_again(archive.lacking_payloads(), &catalog.lost_payloads)?;
        // By then it is known which spaces are in trouble.
        let due = now + self.options.upkeep_every.min(2 * TROUBLE);
        let keeper = Some(Keeper::Resting { upkeep: Box::new(Upkeep::new(archive, checked_ms)), due });
        Ok(Session {
            passes,
            keeper,
            sealed_at: now,
            unmerged_bytes: 0,
            shortfalls: BTreeMap::new(),
            upkeep_failure: None,
        })
    }

    fn go_on(&mut self, session: &mut Session<'_>) -> Result<()> {
        let mut found_at = session.passes.network.now();
        while session.passes.network.map().era() == session.passes.additions.run.era {
            session.passes.set_time(self.surroundings.clock().time_ms);
            if session.passes.tick_if_due() {
                self.look_after_upkeep(session)?;
            }
            session.passes.step()?;
            if session.is_segment_due() {
                session.seal()?;
                // Segments count for nothing without the catalog, and only in a folder does the upkeep write a lost one again.
                if self.place.disk().is_none() && session.sealed_at >= found_at + TROUBLE {
                    if !Archive::is_at(&self.place)? {
                        return Err(Error::NoBackup);
                    }
                    found_at = session.sealed_at;
                }
                self.surroundings.hear(News::RoundEnded);
                self.report(session);
            }
        }
        session.seal()
    }

    fn report(&mut self, session: &mut Session<'_>) {
        let complete_to = session.complete_to();
        // In this order, a pause between the two makes the date too early, and not too late.
        let time_ms = self.surroundings.clock().time_ms;
        let now = session.passes.network.now();
        let troubles = session.troubles();
        let failure = session.passes.payloads.no_room.as_ref().map(Error::to_string);
        let progress = Progress {
            complete_to_ms: complete_to.map(|time| time_ms.saturating_sub(now.saturating_sub(time).as_millis() as u64)),
            failure: failure.or_else(|| session.upkeep_failure.clone()),
            troubled_spaces: troubles.len() as u64,
            first_trouble: troubles.into_iter().next(),
        };
        self.surroundings.hear(News::Progress(&progress));
        let has_all = session.shortfalls.is_empty();
        let network = &mut *session.passes.network;
        self.reports.tell_of_runs(network, complete_to.filter(|_| has_all), time_ms, self.options.run_every);
        self.reports.tell_progress(network, progress);
    }

    fn look_after_upkeep(&mut self, session: &mut Session<'_>) -> Result<()> {
        let now = session.passes.network.now();
        session.keeper = Some(match session.keeper.take().expect("it is put back each time") {
            Keeper::Resting { mut upkeep, due } if now >= due || session.unmerged_bytes >= MERGED_BYTES => {
                session.passes.additions.note_all_cuts();
                session.seal()?;
                session.unmerged_bytes = 0;
                let order = session.order(self.surroundings.clock(), self.options.undo);
                let (job, ticket) = Job::new("keep up a backup", move || {
                    let findings = upkeep.carry_out(&order);
                    (upkeep, findings)
                });
                self.surroundings.start(job);
                Keeper::Working { ticket, began: now }
            }
            Keeper::Working { ticket, began } => match ticket.take() {
                Some((upkeep, findings)) => {
                    self.take_findings(session, findings)?;
                    Keeper::Resting { upkeep, due: began + self.options.upkeep_every }
                }
                None => Keeper::Working { ticket, began },
            },
            resting => resting,
        });
        Ok(())
    }

    fn take_findings(&mut self, session: &mut Session<'_>, findings: Findings) -> Result<()> {
        for damage in &findings.damage {
            self.surroundings.hear(News::Damage(damage));
        }
        if findings.pruned.changes + findings.pruned.payloads > 0 {
            self.surroundings.hear(News::Pruned(&findings.pruned));
        }
        session.passes.additions.forget(findings.forgotten);
        // The findings know nothing of the segments that have come since the job last looked.
        let mut lacking = session.passes.payloads.resume();
        lacking.extend(findings.lacking_payloads);
        session.passes.want_again(lacking.iter(), &findings.lost_payloads)?;
        session.shortfalls = findings.shortfalls;
        session.upkeep_failure = findings.failure.map(|error| error.to_string());
        Ok(())
    }

    /// Taking the deletions has the nodes read all that the backup lacks, so that is not done at each try.
    fn wait_for_room(&mut self, network: &mut dyn Network, cause: &Error) -> Result<()> {
        self.surroundings.hear(News::Progress(&failing(cause)));
        if self.made_room_at.is_none_or(|last| network.now() >= last + self.options.upkeep_every) {
            self.made_room_at = Some(network.now());
            match self.make_room(network) {
                Ok(pruned) if pruned.changes + pruned.payloads > 0 => {
                    self.surroundings.hear(News::Pruned(&pruned));
                    return Ok(());
                }
                Err(error) if !error.is_disk_full() => return Err(error),
                _ => {}
            }
        }
        self.pause(network, cause, FULL_DISK_PAUSE)
    }

    /// Lets some time pass, and meanwhile says what is wrong.
    fn pause(&mut self, network: &mut dyn Network, cause: &Error, pause: Duration) -> Result<()> {
        let progress = failing(cause);
        self.surroundings.hear(News::Progress(&progress));
        close_all(network);
        self.reports.tell_next_progress_at_once();
        let until = network.now() + pause;
        while network.now() < until {
            self.reports.tell_progress(network, progress.clone());
            if let Some((link, Err(_))) = network.receive_on_any(TICK)? {
                network.close_link(link);
            }
        }
        Ok(())
    }

    fn make_room(&mut self, network: &mut dyn Network) -> Result<Pruned> {
        let clock = self.surroundings.clock();
        if !clock.is_agreed || !Archive::is_at(&self.place)? {
            return Ok(Pruned::default());
        }
        let spaces = Vec::from_iter(Archive::open(self.place.clone())?.catalog.spaces.into_keys());
        make_room(network, self.place.clone(), &spaces, &BackupOptions::at(clock.time_ms), self.options.undo)
    }
}

impl Session<'_> {
    /// A segment ends with each round, or after a round's time if some answer is late.
    fn is_segment_due(&self) -> bool {
        let age = self.passes.network.now() - self.sealed_at;
        let open_bytes = self.passes.additions.open_bytes();
        let has_ended_a_round = open_bytes > 0 && self.passes.is_between_rounds() && age >= ROUND / 2;
        has_ended_a_round || age >= ROUND + TICK || open_bytes >= SEGMENT_BYTES
    }

    fn seal(&mut self) -> Result<()> {
        self.passes.store_payloads()?;
        self.passes.payloads.note_the_lost(&mut self.passes.additions);
        self.unmerged_bytes += self.passes.additions.open_bytes();
        self.sealed_at = self.passes.network.now();
        self.passes.additions.seal_segment()
    }

    /// Once the segment is sealed, the backup has all that was saved before this time. `None` if no such time is known.
    fn complete_to(&self) -> Option<Now> {
        let spaces = self.passes.tasks().map(|(_, task)| task.complete_to);
        spaces.chain(self.passes.payloads.complete_to()).fold(self.passes.listed_to(), Option::min)
    }

    fn troubles(&self) -> BTreeMap<SpaceId, String> {
        let now = self.passes.network.now();
        let mut troubles = self.shortfalls.clone();
        for (space, task) in self.passes.tasks() {
            if task.failing_since.is_some_and(|since| now >= since + TROUBLE) {
                troubles.extend(task.last_failure.clone().map(|why| (*space, why)));
            }
        }
        troubles
    }

    fn order(&self, clock: Clock, undo: Duration) -> Order {
        let now = self.passes.network.now();
        let reached = self.passes.additions.reached();
        let mut spared = BTreeSet::new();
        for (space, task) in self.passes.tasks() {
            if !reached.contains(space) || task.complete_to.is_none_or(|time| now >= time + TROUBLE) {
                spared.insert(*space);
            }
        }
        Order { clock, undo, run: self.passes.additions.run.number, reached: reached.clone(), spared }
    }
}
