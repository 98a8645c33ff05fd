//! A simulated machine: a disk, a clock, and the driver of the process that runs on it.
//!
//! The driver does no more than its contract asks. It ticks only when a wake is due or a job has ended, so a lost wake-up
//! shows as a hang.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_disk::{Job, SimDisk, is_bad_sector};
use instep_model::SecretKey;
use instep_node::{LastLedger, Node};
use instep_replica::Replica;
use instep_wire::{ConnId, Now};
use rand::Rng;

use crate::{
    Crash, Link, World, ms,
    network::PipeId,
    process::{Action, Input, Process},
    secs,
    slow_disks::SlowDisk,
    world::Event,
};

/// A process that asks to be woken at once this many times running, with no input, is going nowhere.
const SPIN_LIMIT: u32 = 100_000;

/// What a wall clock that is right shows when a world begins.
pub(crate) const TRUE_CLOCK_MS: u64 = 1_800_000_000_000;

/// One machine of a world.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Host(pub(crate) usize);

/// What a node's processor takes for a connection's turn, and for each kilobyte that it sends.
#[derive(Debug, Clone, Copy)]
pub struct ServingCost {
    /// For making the frames of one connection. Those of a ring take no turn.
    pub turn: Duration,
    /// For sending them.
    pub kilobyte: Duration,
}

pub(crate) enum Kind {
    /// `first_map` is the cluster file that it is started with, and `recover` the flag for its next start.
    Node {
        first_map: usize,
        recover: bool,
    },
    Device {
        first_map: usize,
        beat: Duration,
        /// The longest that it has been given.
        longest_beat: Duration,
    },
    Box {
        first_map: usize,
    },
    Operator,
    Command,
}

/// What has been done to the bytes on a disk, from the least to the worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Corruption {
    None,
    /// One was flipped, which is not of a large payload. Reads may fail.
    OneByte,
    /// Unsaved writes may be lost too.
    Any,
}

pub(crate) struct Machine {
    pub(crate) name: String,
    pub(crate) kind: Kind,
    pub(crate) key: SecretKey,
    pub(crate) disk: SimDisk,
    pub(crate) link: Link,
    pub(crate) process: Option<Process>,
    /// The library's calls that wait, once a test has opened that.
    pub(crate) waiters: Option<instep_calls::Waiters>,
    /// Counts the process's starts and stops.
    pub(crate) life: u64,
    starts: u64,
    /// The process's names for its connections, and the pipes on which it sends.
    pub(crate) conns: BTreeMap<ConnId, PipeId>,
    pub(crate) dials: BTreeSet<u64>,
    /// The world's time when the process's own clock read zero.
    started_at: Now,
    pub(crate) wall_clock_ms: u64,
    wake_at: Option<Now>,
    tick_due: bool,
    spins: u32,
    pub(crate) paused: bool,
    /// Inputs that came while it was paused.
    pub(crate) held_inputs: Vec<Input>,
    /// The longest that a job takes.
    pub(crate) job_time: Duration,
    pub(crate) slow_disk: Option<SlowDisk>,
    /// How long a node takes to serve its devices, and until when it is busy with that.
    pub(crate) serving_cost: Option<ServingCost>,
    busy_until: Now,
    pub(crate) disk_stalled: bool,
    /// The label of jobs that are held back even if the disk is not stalled.
    pub(crate) held_label: Option<&'static str>,
    pub(crate) held_jobs: Vec<Job>,
    /// How it goes down when its disk reaches the crash point, and how long it then stays down.
    pub(crate) planned_crash: (Crash, Duration),
    pub(crate) corruption: Corruption,
    /// Its log was harmed, perhaps while another node had lost data too.
    pub(crate) has_bad_sectors: bool,
    /// While it had lost data, a peer has told it that one of its records has lapsed, and lacked that record.
    pub(crate) has_lapsed_record: bool,
    /// One copy of a file that it keeps twice was harmed. That excuses nothing, but it may take a pass of the scrub to find.
    pub(crate) has_harmed_copy: bool,
    /// Its disk has failed fsyncs, after which the system may drop what was written.
    pub(crate) fails_syncs: bool,
    /// Its disk has had a limit, so a commit may have failed.
    pub(crate) has_been_limited: bool,
    /// It has left the cluster for good.
    pub(crate) retired: bool,
    pub(crate) last_error: Option<String>,
    pub(crate) last_ledger: LastLedger,
}

impl Machine {
    pub(crate) fn is_corrupted(&self) -> bool {
        self.corruption != Corruption::None
    }
}

impl World {
    pub(crate) fn add_machine(&mut self, name: String, kind: Kind, link: Link) -> Host {
        self.machines.push(Machine {
            name,
            kind,
            key: SecretKey::from_seed(self.random.random()),
            disk: SimDisk::new(self.random.random()),
            link,
            process: None,
            waiters: None,
            life: 0,
            starts: 0,
            conns: BTreeMap::new(),
            dials: BTreeSet::new(),
            started_at: self.now,
            wall_clock_ms: TRUE_CLOCK_MS,
            wake_at: None,
            tick_due: false,
            spins: 0,
            paused: false,
            held_inputs: Vec::new(),
            job_time: ms(2),
            slow_disk: None,
            serving_cost: None,
            busy_until: self.now,
            disk_stalled: false,
            held_label: None,
            held_jobs: Vec::new(),
            planned_crash: (Crash::PowerLoss, secs(1)),
            corruption: Corruption::None,
            has_bad_sectors: false,
            has_lapsed_record: false,
            has_harmed_copy: false,
            fails_syncs: false,
            has_been_limited: false,
            retired: false,
            last_error: None,
            last_ledger: LastLedger::default(),
        });
        Host(self.machines.len() - 1)
    }

    /// What a machine's own clock reads.
    pub fn clock(&self, host: impl Into<Host>) -> Now {
        self.now - self.machines[host.into().0].started_at
    }

    /// How many times a machine's process has been started.
    pub fn starts(&self, host: impl Into<Host>) -> u64 {
        self.machines[host.into().0].starts
    }

    /// A machine's disk.
    pub fn disk(&self, host: impl Into<Host>) -> &SimDisk {
        &self.machines[host.into().0].disk
    }

    /// A running node.
    #[track_caller]
    pub fn node(&self, host: Host) -> &Node {
        self.try_node(host).expect("the node is running")
    }

    pub(crate) fn try_node(&self, host: Host) -> Option<&Node> {
        if let Some(Process::Node(node)) = &self.machines[host.0].process { Some(node) } else { None }
    }

    /// A running device.
    #[track_caller]
    pub fn replica(&self, host: impl Into<Host>) -> &Replica {
        self.try_replica(host.into()).expect("the device is running")
    }

    pub(crate) fn try_replica(&self, host: Host) -> Option<&Replica> {
        if let Some(Process::Device(replica)) = &self.machines[host.0].process { Some(replica) } else { None }
    }

    /// Makes a call on a running device, as its app would.
    #[track_caller]
    pub fn call<T>(&mut self, host: impl Into<Host>, call: impl FnOnce(&mut Replica, Now) -> T) -> T {
        let host = host.into();
        let now = self.clock(host);
        let Some(Process::Device(replica)) = &mut self.machines[host.0].process else { panic!("the device is down") };
        let result = call(replica, now);
        self.note_retries(host);
        self.wake_soon(host);
        result
    }

    /// Whether a machine's process is running and not paused.
    pub fn is_up(&self, host: impl Into<Host>) -> bool {
        let machine = &self.machines[host.into().0];
        machine.process.is_some() && !machine.paused && !machine.disk.has_crashed()
    }

    /// Starts a machine's process, unless it is running. One that cannot start tries again a second later.
    pub fn start(&mut self, host: impl Into<Host>) {
        let host = host.into();
        if self.machines[host.0].process.is_some() || self.machines[host.0].retired {
            return;
        }
        let opened = self.open(host);
        let machine = &self.machines[host.0];
        let is_excused =
            machine.is_corrupted() || machine.has_bad_sectors || machine.has_lapsed_record || !self.has_set_apart(host);
        assert!(is_excused, "{} has set apart a log that nobody harmed", self.name(host));
        // The excuse ends once that log has been salvaged.
        self.machines[host.0].has_lapsed_record &= opened.is_err() || self.has_set_apart(host);
        self.trace(host, format_args!("START {:?}", opened.as_ref().err()));
        let machine = &mut self.machines[host.0];
        machine.started_at = self.now;
        machine.wake_at = None;
        machine.tick_due = false;
        machine.life += 1;
        machine.starts += 1;
        match opened {
            Ok(process) => machine.process = Some(process),
            Err(error) => return self.exit(host, error),
        }
        if !self.crash_if_due(host) {
            if let Kind::Node { recover, .. } = &mut self.machines[host.0].kind {
                *recover = false;
            }
            self.restart_apps(host);
            self.wake_soon(host);
        }
    }

    fn open(&mut self, host: Host) -> Result<Process, String> {
        let machine = &self.machines[host.0];
        let (disk, seed, overlay_bytes) = (machine.disk.shared(), self.random.random(), self.options.overlay_bytes);
        let clock_began_ms = machine.wall_clock_ms + self.now.as_millis() as u64;
        Ok(match machine.kind {
            Kind::Node { first_map, recover } => {
                let usual = instep_node::Config::new(machine.key.id(), self.maps[first_map].clone());
                let shipment_bytes = self.options.shipment_bytes.unwrap_or(usual.shipment_bytes);
                let feed = self.options.feed.clone();
                let mut config = instep_node::Config { recover, overlay_bytes, shipment_bytes, feed, ..usual };
                config.stream_after *= u32::from(!self.options.always_streams);
                config.pledge_after = self.options.pledge_after.unwrap_or(config.pledge_after);
                config.far_behind_bytes = self.options.far_behind_bytes.unwrap_or(config.far_behind_bytes);
                config.reserve_bytes = self.options.reserve_bytes.unwrap_or(config.reserve_bytes);
                config.key = Some(machine.key.clone());
                config.wall_clock = instep_node::WallClock::Since(clock_began_ms);
                config.recent_bytes = self.options.recent_bytes;
                config.segment_bytes = self.options.segment_bytes;
                config.unpacked_bytes = self.options.segment_bytes.or(config.unpacked_bytes);
                config.parity_after.take_if(|_| !self.options.has_parity);
                config.scrub_trees_per_s = self.options.scrub_trees_per_s.unwrap_or(config.scrub_trees_per_s);
                Process::Node(Box::new(Node::open(disk, config, seed, Now::ZERO).map_err(|error| error.to_string())?))
            }
            Kind::Device { first_map, beat, .. } => {
                let usual = instep_replica::Config::new(machine.key.clone(), self.maps[first_map].clone());
                let stash_bytes = self.options.stash_bytes.unwrap_or(usual.stash_bytes);
                let reserve_bytes = self.options.reserve_bytes.unwrap_or(usual.reserve_bytes);
                let config =
                    instep_replica::Config { beat, overlay_bytes, stash_bytes, reserve_bytes, clock_began_ms, ..usual };
                let opened = Replica::open(disk.clone(), config, seed, Now::ZERO).map_err(|error| match error {
                    instep_replica::Error::Storage(error) => error,
                    other => std::io::Error::other(other),
                });
                // A device waits for a sector that it cannot read if the second copy is damaged too. Its user repairs it.
                if machine.is_corrupted() && is_bad_sector(&opened) {
                    let report = instep_replica::verify(disk).map(|report| report.problems);
                    self.trace(host, format_args!("REPAIR {report:?}"));
                    let is_excused =
                        |problems: &Vec<String>| problems.iter().any(|it| it.contains("lost in both copies"));
                    assert!(report.iter().all(is_excused), "{} did not open on its sound copy", self.name(host));
                }
                Process::Device(Box::new(opened.map_err(|error| error.to_string())?))
            }
            Kind::Box { first_map } => {
                let usual = instep_replica::Config::new(machine.key.clone(), self.maps[first_map].clone());
                let reserve_bytes = self.options.reserve_bytes.unwrap_or(usual.reserve_bytes);
                let config =
                    instep_replica::Config { relays: true, overlay_bytes, reserve_bytes, clock_began_ms, ..usual };
                let replica = Replica::open(disk, config, seed, Now::ZERO).map_err(|error| error.to_string())?;
                self.open_box(host, replica, seed)
            }
            Kind::Operator => Process::Operator(Box::default()),
            Kind::Command => Process::Command(Default::default()),
        })
    }

    /// Ends a process that gave up, and starts it again as a supervisor would.
    fn exit(&mut self, host: Host, error: String) {
        self.trace(host, format_args!("EXIT {error}"));
        self.machines[host.0].last_error = Some(error);
        if !self.crash_if_due(host) {
            self.crash_for(host, Crash::Kill, secs(1));
        }
    }

    /// Takes a machine down if its disk has reached the point set for a crash.
    fn crash_if_due(&mut self, host: Host) -> bool {
        let due = self.machines[host.0].disk.has_crashed();
        if due {
            let (how, downtime) = self.machines[host.0].planned_crash;
            self.crash_for(host, how, downtime);
        }
        due
    }

    /// Gives a process an input. Its outputs are drained a little later, so that inputs bunch up as they do for real.
    pub(crate) fn input(&mut self, host: Host, input: Input) {
        let now = self.clock(host);
        let machine = &mut self.machines[host.0];
        if machine.process.is_some() && machine.paused {
            machine.held_inputs.push(input);
        } else if machine.call_process(|process| process.handle(input, now)).is_some() {
            machine.spins = 0;
            self.wake_soon(host);
        }
    }

    pub(crate) fn wake_soon(&mut self, host: Host) {
        let at = self.now + self.jitter(10..200);
        self.wake_by(host, at);
    }

    fn wake_by(&mut self, host: Host, at: Now) {
        let wake_at = &mut self.machines[host.0].wake_at;
        if wake_at.is_none_or(|planned| at < planned) {
            *wake_at = Some(at);
            self.schedule(at, Event::Wake(host));
        }
    }

    pub(crate) fn wake(&mut self, host: Host) {
        let now = self.clock(host);
        let machine = &mut self.machines[host.0];
        if machine.wake_at.take_if(|at| *at == self.now).is_none() || machine.paused {
            return;
        }
        let busy_until = machine.busy_until;
        if self.now < busy_until {
            return self.wake_by(host, busy_until);
        }
        let served = self.time_served(host);
        let machine = &mut self.machines[host.0];
        let Some(process) = &mut machine.process else { return };
        if std::mem::take(&mut machine.tick_due) || process.next_wake().is_some_and(|wake| wake <= now) {
            machine.call_process(|process| process.handle(Input::Tick, now));
        }
        if machine.serving_cost.is_some() {
            machine.call_process(|process| {
                if let Process::Node(node) = process {
                    node.visit(now);
                }
            });
        }
        while let Some(action) = self.machines[host.0].call_process(|process| process.poll(now)) {
            if self.crash_if_due(host) {
                return;
            }
            match action {
                Some(action) => self.act(host, action),
                None => break,
            }
            let took = self.time_served(host).saturating_sub(served);
            if !took.is_zero() {
                self.machines[host.0].busy_until = self.now + took;
                return self.wake_by(host, self.now + took);
            }
        }
        self.check_victims_on(host);
        let machine = &mut self.machines[host.0];
        let Some(wake) = machine.process.as_mut().and_then(Process::next_wake) else { return };
        machine.spins = if wake <= now { machine.spins + 1 } else { 0 };
        assert!(machine.spins < SPIN_LIMIT, "{} spins: its next wake is always in the past", machine.name);
        let at = self.now.saturating_add(wake.saturating_sub(now).min(secs(3600))) + self.jitter(10..200);
        self.wake_by(host, at);
    }

    /// How long a node has worked for its devices in all, if that takes it any time.
    fn time_served(&self, host: Host) -> Duration {
        self.machines[host.0].serving_cost.zip(self.try_node(host)).map_or(Duration::ZERO, |(cost, node)| {
            let totals = node.feed_stats().totals;
            cost.turn * totals.turns as u32 + cost.kilobyte.mul_f64(totals.sent_bytes as f64 / 1000.0)
        })
    }

    /// Has a node take time to serve its devices, in which it does nothing else.
    pub fn set_serving_cost(&mut self, node: Host, cost: ServingCost) {
        self.machines[node.0].serving_cost = Some(cost);
    }

    /// Tells a node what the running owners of its former spaces have, as its driver would.
    pub fn tell_of_owners(&mut self, node: Host) {
        let asked = self.node(node).report().saver.owners_to_ask();
        let mut words =
            Vec::from_iter(self.nodes.iter().filter_map(|it| self.try_node(*it)).map(|it| it.report().word()));
        words.retain(|word| asked.iter().any(|owner| owner.index == word.status.index));
        self.machines[node.0].call_process(|process| {
            if let Process::Node(node) = process {
                node.hear_owners(&words);
            }
        });
    }

    /// Tells a node how busy it is, as its driver would.
    pub fn set_busy_percent(&mut self, node: Host, percent: u8) {
        self.machines[node.0].call_process(|process| {
            if let Process::Node(node) = process {
                node.set_busy_percent(percent);
            }
        });
    }

    fn act(&mut self, host: Host, action: Action) {
        match action {
            Action::Dial(dial, node) => {
                self.note_dial(host);
                self.dial(host, dial, self.nodes[usize::from(node)]);
            }
            Action::DialBox(dial, key) => {
                self.note_dial(host);
                self.dial(host, dial, self.box_with_key(key));
            }
            Action::Send(conn, frame) => self.send(host, conn, frame),
            Action::Close(conn) => self.close(host, conn),
            Action::Job(job) => self.start_job(host, job),
            Action::Tell(event) if self.is_box(host) => self.trace(host, format_args!("{event:?}")),
            Action::Tell(event) => {
                self.tell_library(host, &event);
                self.tell_app(host, event);
            }
            Action::Exit(error) => self.exit(host, error),
            Action::Reopen => self.crash_for(host, Crash::Kill, ms(10)),
        }
    }

    pub(crate) fn start_job(&mut self, host: Host, job: Job) {
        let Machine { life, job_time, .. } = self.machines[host.0];
        let at = self.disk_is_done_at(host, &job) + self.jitter(0..job_time.as_micros() as u64 + 1);
        self.schedule(at, Event::RunJob { host, life, job });
    }

    pub(crate) fn run_job(&mut self, host: Host, life: u64, job: Job) {
        let machine = &mut self.machines[host.0];
        if machine.life != life {
            return;
        }
        if machine.paused || machine.disk_stalled || machine.held_label == Some(job.label()) {
            return machine.held_jobs.push(job);
        }
        self.trace(host, format_args!("job: {}", job.label()));
        let (label, syncs) = (job.label(), self.disk(host).syncs());
        if label == instep_store::PACK_JOB {
            self.check_packing(host, job);
        } else {
            job.run();
        }
        if self.disk(host).syncs() > syncs {
            self.syncing_jobs.insert(label);
        }
        if !self.crash_if_due(host) {
            let at = self.now + self.jitter(0..300);
            self.schedule(at, Event::JobEnded { host, life });
        }
    }

    pub(crate) fn job_ended(&mut self, host: Host, life: u64) {
        if self.machines[host.0].life == life {
            self.machines[host.0].tick_due = true;
            self.wake_soon(host);
        }
    }
}
