//! `instep status` and `instep sync`.

use std::{
    collections::BTreeSet,
    sync::mpsc,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Result, bail};
use clap::Args;
use indicatif::{HumanBytes, HumanCount, HumanDuration};
use instep_api::{
    Code,
    bodies::{Pace, Pacing, SiteStatus, Status, Types},
    limits,
};
use instep_device::ChangeId;
use instep_net::Stopwatch;
use ureq::http::Method;

use super::{Action, Space, select::warn_of_unknown_types, space::parse_timeout, sync_bar::SyncBar};
use crate::{
    exit::{code_of, failure},
    link::Request,
    output::{Format, count, note, plain},
};

/// How long `status` gives a device that has only just been opened to reach the cluster.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// Without `--timeout`, `sync` gives up once it has had no connection for this long.
const OFFLINE_LIMIT: Duration = Duration::from_secs(30);
/// `sync` says why it is waiting once it has had no connection for this long.
const OFFLINE_NOTICE: Duration = Duration::from_secs(3);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// Beats alone take less than this in the time of [`OFFLINE_LIMIT`].
const MORE_THAN_BEATS_BYTES: u64 = 2048;
/// How long the cluster is given at a time to say that the device is no member.
const DENIAL_PATIENCE: Duration = Duration::from_secs(1);
const TYPES_POLL: Duration = Duration::from_millis(20);

/// A longer time between two looks at a device's status was spent asleep, by this process or by the device's host.
const LONGEST_LOOK: Duration = DENIAL_PATIENCE.saturating_add(Duration::from_secs(2));

/// For how long a device has been seen to get nowhere.
struct Standstill {
    seen: Duration,
    looked_at: Instant,
}

impl Standstill {
    fn new() -> Self {
        Self { seen: Duration::ZERO, looked_at: Instant::now() }
    }

    /// The device's status. Nothing is known of a long time before it, so that counts for one step.
    fn look(&mut self, space: &Space) -> Result<Status> {
        let status = space.status()?;
        let step = std::mem::replace(&mut self.looked_at, Instant::now()).elapsed();
        self.seen += if step > LONGEST_LOOK { PROGRESS_INTERVAL } else { step };
        Ok(status)
    }
}

#[derive(Args)]
pub struct ShowStatus {}

impl Action for ShowStatus {
    const READS: bool = true;
    const OFFLINE: bool = false;

    fn run(self, space: &Space, format: Format) -> Result<()> {
        let started = Stopwatch::start();
        let mut status = space.status()?;
        while !space.client.link.is_run()
            && !status.in_step
            && status.problem.is_none()
            && started.elapsed() < SETTLING_TIME
        {
            thread::sleep(Duration::from_millis(5));
            status = space.status()?;
        }
        format.print(&status, describe(&status))
    }
}

/// A selection in words.
pub fn describe_types(Status { types, on_demand, .. }: &Status) -> String {
    let in_full = match types {
        Types::All(_) => "all types".into(),
        Types::Only(names) if names.is_empty() => "no type (heads only)".into(),
        Types::Only(names) => names.join(", "),
    };
    if on_demand.is_empty() { in_full } else { format!("{in_full}; on demand: {}", on_demand.join(", ")) }
}

fn why_offline(status: &Status) -> String {
    status.problem.as_deref().map_or("not connected".into(), |problem| format!("not connected: {}", plain(problem)))
}

/// Heads in step are this old only if the beat is slower than usual.
const NOTABLE_AGE: Duration = Duration::from_secs(6);

fn heads_age(status: &Status) -> Option<Duration> {
    status.seconds_behind.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok())
}

fn how_far_behind(status: &Status) -> String {
    let time = heads_age(status).map_or(String::new(), |time| format!(", last current {} ago", HumanDuration(time)));
    format!("{} known to be missing{time}", count(status.changes_behind, "change"))
}

fn describe_site(site: &SiteStatus, in_step: bool) -> String {
    let mut text = format!("the box at {}{}", plain(&site.address), if site.is_in_use { "" } else { " is not in use" });
    let signed_at =
        site.state_time_ms.filter(|_| site.is_in_use && !in_step).map(|ms| UNIX_EPOCH + Duration::from_millis(ms));
    if let Some(age) = signed_at.and_then(|at| at.elapsed().ok()) {
        text += &format!(", as of {} ago", HumanDuration(age));
    }
    site.obstacle.as_deref().map_or(text.clone(), |why| format!("{text}: {}", plain(why)))
}

fn describe(status: &Status) -> String {
    let state = match status {
        Status { deleted: true, .. } => "the space has been deleted; `instep leave` frees its room here".into(),
        Status { in_step: true, .. } => match heads_age(status).filter(|age| *age >= NOTABLE_AGE) {
            Some(age) => format!("in step as of {} ago", HumanDuration(age)),
            None => "in step".into(),
        },
        Status { connected: false, .. } => why_offline(status),
        Status { problem: Some(problem), .. } => format!("held up: {}", plain(problem)),
        _ => "catching up".into(),
    };
    let [present, pending, skipped, unsaved, refused] =
        [status.present, status.pending, status.skipped, status.unsaved, status.refused].map(HumanCount);
    let so_far = if status.index_complete { "" } else { ", so far: the index is not complete" };
    let mut lines = vec![
        format!(
            "space     {}{}",
            status.name.as_deref().map_or(String::new(), |name| format!("{} ", plain(name))),
            status.id
        ),
        format!("state     {state}"),
        format!("digest    {}", status.digest),
        format!("selected  {}", describe_types(status)),
        format!("objects   {present} present, {pending} pending, {skipped} skipped{so_far}"),
        format!("writes    {unsaved} unsaved, {refused} refused"),
        format!("traffic   {} received, {} sent", HumanBytes(status.bytes_received), HumanBytes(status.bytes_sent)),
    ];
    if !status.forbidden.is_empty() {
        lines.push(format!("private   this device may not read {}", plain(&status.forbidden.join(", "))));
    }
    lines.extend(status.site.as_ref().map(|site| format!("site      {}", describe_site(site, status.in_step))));
    if status.digest_mismatches > 0 {
        lines.push(format!(
            "mended    the index, after {} unexpected differences from a node's",
            status.digest_mismatches
        ));
    }
    if !status.in_step && (status.changes_behind > 0 || status.seconds_behind.is_some()) {
        lines.insert(2, format!("behind    {}", how_far_behind(status)));
    }
    if status.lost_objects > 0 || status.refused_after_restore > 0 {
        let (lost, refused) =
            (count(status.lost_objects, "object"), count(status.refused_after_restore, "saved change"));
        lines.push(format!(
            "restore   has lost all or part of {lost}, and refused {refused} that this folder still has"
        ));
    }
    if let Some(progress) = status.progress {
        let left = progress.seconds_left.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        let left = left.map_or(String::new(), |left| format!(", about {} left", HumanDuration(left)));
        lines.push(format!("fetched   {}, {}{left}", count(progress.done, "object"), HumanBytes(progress.bytes)));
    }
    lines.join("\n")
}

#[derive(Args)]
pub struct Sync {
    /// Give up after this long [default: after 30 s without a connection]
    #[arg(long, value_name = "TIME", value_parser = parse_timeout)]
    timeout: Option<Duration>,
}

impl Action for Sync {
    fn run(self, space: &Space, format: Format) -> Result<()> {
        let (refused, before) = (space.refused(None)?, space.status()?);
        let status = wait_until_synced(space, &refused, self.timeout)?;
        // `select` may not have been able to tell, and the index can have come in since.
        if let Types::Only(names) = &status.types {
            warn_of_unknown_types(names, &status, !before.index_complete);
        }
        let (present, skipped) = (HumanCount(status.present), HumanCount(status.skipped));
        format.print(&status, format_args!("synced: {present} present, {skipped} skipped, digest {}", status.digest))
    }
}

/// Syncs, with a progress bar, as a command's last work. Fails if the cluster has refused any write but those of `before`.
pub fn wait_until_synced(space: &Space, before: &BTreeSet<ChangeId>, timeout: Option<Duration>) -> Result<Status> {
    space.client.link.end_on_sync(space.id);
    let (sender, outcome) = mpsc::channel();
    let waiting = space.clone();
    thread::spawn(move || {
        loop {
            let request = waiting.request(Method::POST, "/sync").query("timeout_ms", limits::WAIT.as_millis());
            match waiting.client.call::<Status>(request) {
                Err(error) if code_of(&error) == Some(Code::TimedOut) => {}
                synced => return drop(sender.send(synced)),
            }
        }
    });
    let started = Stopwatch::start();
    let mut offline = Standstill::new();
    let (mut told, mut told_held_up, mut bar) = (false, false, SyncBar::new());
    let after = loop {
        if let Ok(synced) = outcome.recv_timeout(PROGRESS_INTERVAL) {
            break synced?;
        }
        let status = offline.look(space)?;
        bar.show(&status);
        if status.connected {
            offline = Standstill::new();
        }
        let held_up = status.problem.as_deref().filter(|_| status.connected);
        let held_up = held_up.map(|problem| format!("{}; {}", plain(problem), how_far_behind(&status)));
        if timeout.map_or(offline.seen > OFFLINE_LIMIT, |timeout| started.elapsed() > timeout) {
            let why = if status.connected { held_up.unwrap_or("out of time".into()) } else { why_offline(&status) };
            let left =
                format!("{} pending and {} unsaved", count(status.pending, "object"), count(status.unsaved, "change"));
            return Err(failure(Code::TimedOut, format!("gave up with {left}: {why}")));
        }
        if offline.seen > OFFLINE_NOTICE && !std::mem::replace(&mut told, true) {
            bar.note(format_args!("{}; still trying", why_offline(&status)));
        }
        if let Some(held_up) = held_up.filter(|_| !std::mem::replace(&mut told_held_up, true)) {
            bar.note(held_up);
        }
    };
    drop(bar);
    let refusals = |number| format!("the cluster refused {}, which `instep refused` lists", count(number, "change"));
    // Counts would not do, since older refusals can be discarded meanwhile.
    let refused = (space.refused(None)?.difference(before).count() as u64).max(space.client.link.refusals(after.id));
    if refused > 0 {
        return Err(failure(Code::NotPermitted, refusals(refused)));
    }
    if after.refused > 0 {
        note(format_args!("earlier, {}", refusals(after.refused)));
    }
    Ok(after)
}

/// A denial in the status may be older than a grant, so this asks afresh.
fn fail_if_denied(space: &Space) -> Result<()> {
    let request = space.request(Method::POST, "/sync").query("timeout_ms", DENIAL_PATIENCE.as_millis());
    match space.client.call::<Status>(request) {
        Err(error) if code_of(&error) == Some(Code::NotPermitted) => Err(error),
        _ => Ok(()),
    }
}

/// Has the node send its heads now, since the next beat may be far off, and says whether they have come promptly. A question
/// about an unknown object takes a read barrier, which does that. Unlike a sync, it moves no payload that the pace holds back.
fn gets_heads(space: &Space) -> bool {
    let request = space.get("/object-id").query("prefix", "0".repeat(32)).query("ask", true);
    let answer = space.client.open(request.query("timeout_ms", OFFLINE_NOTICE.as_millis()));
    answer.is_err_and(|error| code_of(&error) == Some(Code::NotFound))
}

/// What a device knows after [`wait_for_types`].
pub enum CatchUp {
    /// The index has all that was saved before the call. Objects may be pending all the same.
    Current(Status),
    /// The cluster is out of reach, or the device is paused.
    Offline(Status),
}

impl CatchUp {
    /// The status, for an import that can go by what an offline device has.
    pub fn or_offline(self) -> Status {
        match self {
            Self::Current(status) => status,
            Self::Offline(status) => {
                note(format_args!("the device goes by what it had, as it is {}", why_offline(&status)));
                status
            }
        }
    }

    /// The status, for an import that cannot.
    pub fn or_fail(self) -> Result<Status> {
        match self {
            Self::Current(status) => Ok(status),
            Self::Offline(status) => {
                Err(failure(Code::TimedOut, format!("the device cannot catch up, as it is {}", why_offline(&status))))
            }
        }
    }
}

/// Waits until the index has all that was saved before the call and no wanted object is pending, or until nothing has
/// got any nearer to that for a while. Unlike a sync, it waits neither for own writes nor for the content of other types.
pub fn wait_for_types(space: &Space, is_wanted: impl Fn(&str) -> bool) -> Result<CatchUp> {
    let started = Instant::now();
    let Pacing { pace } = space.client.call(Request::new(Method::GET, "pace"))?;
    if matches!(pace, Pace::Paused) {
        return space.status().map(CatchUp::Offline);
    }
    // The device may be in the pause between two dials.
    space.client.open(Request::new(Method::POST, "wake"))?;
    // The heads' age is an upper bound, by which even these can seem older than the call.
    let mut is_current = gets_heads(space);
    let mut standstill = Standstill::new();
    let (mut status, mut told) = (space.status()?, false);
    let is_whole = |status: &Status| {
        status.index_complete && status.by_type.iter().all(|(ty, counts)| counts.pending == 0 || !is_wanted(ty))
    };
    let (mut received, mut least) = (status.bytes_received, [u64::MAX; 2]);
    // A device that cannot store is sent the same again and again, and is not connected in between. That is neither
    // progress nor an outage.
    let mut storage_problem: Option<String> = None;
    while !(is_current && is_whole(&status)) {
        if standstill.seen >= OFFLINE_LIMIT {
            if let Some(problem) = storage_problem {
                bail!("the device cannot catch up: {}", plain(&problem));
            }
            break;
        }
        thread::sleep(TYPES_POLL);
        let waited = started.elapsed();
        status = standstill.look(space)?;
        is_current |= heads_age(&status).is_some_and(|age| age <= waited);
        if status.storage_blocked {
            storage_problem.clone_from(&status.problem);
        }
        // In a busy space something may always be pending, so then only a new low counts as getting somewhere.
        let left = [status.pending, status.progress.as_ref().map_or(0, |progress| progress.bytes_left)];
        if is_current && left.iter().zip(least).any(|(left, least)| *left < least) {
            least = [0, 1].map(|at| left[at].min(least[at]));
            standstill = Standstill::new();
        } else if !is_current
            && storage_problem.is_none()
            && status.bytes_received.abs_diff(received) > MORE_THAN_BEATS_BYTES
        {
            received = status.bytes_received;
            standstill = Standstill::new();
        }
        // That asks with a sync, which would move the payloads that a thrifty pace holds back.
        let may_ask = |problem: &str| matches!(pace, Pace::Live) || status.deleted || problem.contains("not a member");
        if !status.connected && status.problem.as_deref().is_some_and(may_ask) {
            fail_if_denied(space)?;
        }
        if !status.connected && standstill.seen > OFFLINE_NOTICE && !std::mem::replace(&mut told, true) {
            note(format_args!("{}; still trying", why_offline(&status)));
        }
    }
    if is_current {
        Ok(CatchUp::Current(status))
    } else if status.connected {
        let why = status.problem.as_deref().map_or(String::new(), |problem| format!(": {}", plain(problem)));
        Err(failure(Code::TimedOut, format!("the device does not catch up{why}")))
    } else {
        Ok(CatchUp::Offline(status))
    }
}
