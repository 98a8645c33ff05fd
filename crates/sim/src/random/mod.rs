//! A run made up from a seed: apps at work, while faults come and go.
//!
//! Each seed turns on a random subset of the kinds of fault. With all of them always on, the system would spend its time
//! down, and never reach the states that need one fault several times over.

mod backups;
mod behind;
mod crowds;
mod deletions;
mod erasure;
mod maps;
mod mixed;
mod names;
mod payloads;
mod pledged;
mod private;
mod refusals;
mod repeats;
mod restores;
mod retention;
mod revoked_work;
mod rights;
mod single_files;
mod sites;
mod strikes;
mod work;
mod zones;

use std::{collections::BTreeMap, fmt::Debug, time::Duration};

use instep_disk::SimDisk;
use instep_model::{ChangeId, Role};
use instep_wire::Now;
use rand::{Rng, seq::IndexedRandom};

use self::strikes::FAULTS;
pub use self::{
    crowds::run_crowd_seed,
    maps::run_map_seed,
    mixed::run_mixed_seed,
    private::run_private_seed,
    sites::{run_bundle_seed, run_site_seed},
    zones::run_zone_seed,
};
pub(crate) use self::{strikes::Fault, work::TYPES};
use crate::{
    DiskCopy, Holes, Host, Link, Options, Tablet, World,
    machine::{Kind, TRUE_CLOCK_MS},
    ms,
};

/// What a run that kept every promise did.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcome {
    /// A hash of every frame and its time. A replay has the same one.
    pub fingerprint: u64,
    /// How many changes were saved.
    pub saved: usize,
    /// How often each kind of fault struck.
    pub faults: BTreeMap<String, u64>,
    /// How often a device was seen to go on while faults lasted.
    pub went_on: usize,
    /// How often one that could not was seen to wait quietly.
    pub waited: usize,
    /// How often a node that was far behind was seen to report heads ahead of its index.
    pub heads_first: usize,
    /// How many packs the nodes made.
    pub packs: usize,
    /// How often streams and replays met holes. Only [`crate::run_log_seed`] counts them.
    pub holes: Holes,
    /// The simulated time from the end of the faults until all digests agreed.
    pub converged_in: Duration,
    /// The simulated time in all.
    pub lasted: Duration,
}

type Undo = Box<dyn FnOnce(&mut World)>;

pub(crate) struct Run {
    pub(crate) world: World,
    pub(crate) tablets: Vec<Tablet>,
    pub(crate) faults: Vec<(Fault, u32)>,
    large_payloads: bool,
    has_retention: bool,
    /// Tablets may select sign-offs.
    is_mixed: bool,
    /// How many more times a tablet may make enough objects at once for pages and range comparisons.
    bursts: u32,
    /// How many times longer the pauses are, so that a long link gets something done between faults.
    stretch: u32,
    undos: Vec<(Now, Undo)>,
    pub(crate) backups: BTreeMap<Host, DiskCopy>,
    box_copies: BTreeMap<Host, DiskCopy>,
    /// The unsaved writes that were durable when those were taken.
    owed_in_backups: Vec<ChangeId>,
    cluster_backup: Vec<SimDisk>,
    struck: BTreeMap<String, u64>,
    went_on: usize,
    waited: usize,
    heads_first: usize,
}

/// Runs one seed to its end, and panics if a promise is broken. With `trace` it prints all that happens.
pub fn run_seed(seed: u64, trace: bool) -> Outcome {
    play(Run::new(World::new(options_of(seed, [3, 3, 3, 4, 5], trace))), seed)
}

/// A seed's world, with one of these numbers of nodes.
fn options_of(seed: u64, sizes: [usize; 5], trace: bool) -> Options {
    let nodes = sizes[(seed % 5) as usize];
    let overlay_bytes = [Some(512), Some(2048), Some(8192), None][(seed / 5 % 4) as usize];
    let usual = instep_node::FeedConfig::default();
    let usual = match nodes > 3 && seed.is_multiple_of(2) {
        // So little that owners hand their devices on to relays.
        true => instep_node::FeedConfig { serve_bytes_per_s: 200, ..usual },
        false => usual,
    };
    let usual = match seed / 19 % 4 {
        // So low that small spaces take the paths of large ones.
        0 => instep_node::FeedConfig { sampled_trees: 1, long_round_changes: 1, codebook_changes: 4, ..usual },
        1 => instep_node::FeedConfig { sampled_trees: 1, content_patience: ms(200), ..usual },
        _ => usual,
    };
    // Devices that all meet at their home would seldom write at different owners.
    let usual = instep_node::FeedConfig { home_devices: [1, usual.home_devices][(seed / 37 % 2) as usize], ..usual };
    let feed = match seed % 3 {
        0 => usual,
        1 => instep_node::FeedConfig { frame_bytes: 200, page_bytes: 500, slice_entries: 8, ..usual },
        _ => instep_node::FeedConfig {
            frame_bytes: 1,
            page_bytes: 1,
            link_bytes: 100,
            history_bytes: [4096, 600][(seed / 6 % 2) as usize],
            slice_entries: [2, 5, usual.slice_entries][(seed / 3 % 3) as usize],
            block_changes: 1 + (seed / 3 % 5) as usize,
            run_cache_bytes: [16 << 10, usual.run_cache_bytes][(seed / 15 % 2) as usize],
            directory_bytes: [2000, usual.directory_bytes][(seed / 30 % 2) as usize],
            request_bytes: 2000,
            ..usual
        },
    };
    let shipment_bytes = [None, None, Some(0), Some(2000), None, None, None][(seed / 7 % 7) as usize];
    let stash_bytes = [Some(0), Some(0), Some(1000), Some(1000)].get((seed % 11) as usize).copied().flatten();
    let options = Options { nodes, overlay_bytes, stash_bytes, shipment_bytes, feed, trace, ..Options::small(seed) };
    Options {
        has_groups: seed / 31 % 3 != 2,
        always_streams: seed / 13 % 2 == 1,
        has_parity: seed / 23 % 2 == 1,
        segment_bytes: segment_bytes(seed),
        pledge_after: pledge_after(seed),
        far_behind_bytes: [Some(0), Some(1000), Some(20_000), None][(seed % 4) as usize],
        ..options
    }
}

fn play(mut run: Run, seed: u64) -> Outcome {
    if seed / 3 % 7 == 6 {
        run.go_to_the_edge();
    }
    let steps = run.world.random.random_range(30..160);
    let fault_percent = run.world.random.random_range(5..30);
    // A check lets the system come to rest, so most seeds make few, and their faults meet what earlier ones have left.
    let check_percent = run.pick(&[100, 10, 10]);
    let mut dwells = run.pick(&[0, 1]);
    let can_hold_streams = run.world.options.shipment_bytes.is_some() && run.world.options.far_behind_bytes.is_some();
    let backup = (seed % 16 == 6).then(|| SimDisk::new(seed));
    if seed / 3 % 3 == 2 {
        run.begin_retention();
    }
    for step in 0..steps {
        if run.has_retention {
            run.tend_retention(step);
        }
        if let Some(dest) = backup.as_ref().filter(|_| step % 10 == 9) {
            run.try_backup(dest);
        }
        if can_hold_streams && step % 50 == 10 {
            run.return_far_behind();
        }
        if seed % 6 == 5 && step == 20 {
            run.trouble_payloads();
        }
        if step % 16 == 15 {
            for node in run.world.nodes().to_vec() {
                run.world.spoil_cache(node);
            }
        }
        let struck: u64 = run.struck.values().sum();
        run.take_turn(fault_percent);
        if run.struck.values().sum::<u64>() > struck && run.chance(check_percent) {
            run.went_on += run.world.check_progress();
            if dwells > 0 && run.chance(30) {
                let waited = run.world.check_waiting();
                run.waited += waited;
                dwells -= u32::from(waited > 0);
            }
        }
        run.pass_time();
    }
    run.outlast_the_liars();
    let converged_in = run.world.settle();
    run.check_boxes_are_used();
    let world = &mut run.world;
    if seed % 4 == 1 || world.record.lossy_node.is_some() || world.maps.len() > 1 {
        world.check_content_is_served();
    }
    world.wait_until_expired_are_freed();
    if seed.is_multiple_of(7) {
        world.verify_disks();
    }
    if seed % 16 == 13 {
        run.restore_across_maps();
    }
    if seed % 7 == 3 {
        run.refuse_and_retry();
    }
    if seed % 7 == 5 {
        run.limit_rights();
    }
    if (seed / 2).is_multiple_of(3) {
        run.erase_among_faults(backup.as_ref());
    }
    if let Some(dest) = &backup {
        run.lose_the_cluster_and_restore(dest);
    } else if seed / 3 % 3 == 1 {
        run.delete_among_faults();
    } else if seed / 5 % 3 == 1 {
        run.race_for_names();
    }
    // The refused repeat has the bytes of its original, so nothing may erase that afterwards.
    if run.has_retention && seed % 5 == 2 {
        run.repeat_in_another_period();
    }
    if seed % 16 == 9 {
        run.lose_a_revoked_tablets_work();
    }
    run.outcome(converged_in)
}

/// Half the seeds have segments so short that their logs are packed.
pub(crate) fn segment_bytes(seed: u64) -> Option<u64> {
    [None, Some(1500), None, Some(6000)][(seed / 29 % 4) as usize]
}

/// Most seeds have nodes pledge after an absence that their faults last for.
pub(crate) fn pledge_after(seed: u64) -> Option<Duration> {
    [Some(0), Some(300), Some(2000), None][(seed / 17 % 4) as usize].map(ms)
}

impl Run {
    /// A run with no spaces, devices or faults yet.
    fn empty(world: World) -> Self {
        Self {
            world,
            tablets: Vec::new(),
            faults: Vec::new(),
            large_payloads: false,
            has_retention: false,
            is_mixed: false,
            bursts: 0,
            stretch: 1,
            undos: Vec::new(),
            backups: BTreeMap::new(),
            box_copies: BTreeMap::new(),
            owed_in_backups: Vec::new(),
            cluster_backup: Vec::new(),
            struck: BTreeMap::new(),
            went_on: 0,
            waited: 0,
            heads_first: 0,
        }
    }

    pub(crate) fn new(mut world: World) -> Self {
        let faults = FAULTS.into_iter().filter(|(_, percent, _)| world.random.random_ratio(*percent, 100));
        let mut faults: Vec<_> = faults.map(|(fault, _, weight)| (fault, weight)).collect();
        if faults.iter().any(|(fault, _)| *fault == Fault::RestoredCluster) {
            // `restores` has the changes of map. The operator forgets no edit.
            faults
                .retain(|(fault, _)| !matches!(fault, Fault::MapChange | Fault::ReplacedDeadNode | Fault::RoleChange));
            // The backup has to be a sound one.
            faults.retain(|(fault, _)| {
                !matches!(
                    fault,
                    Fault::WipedNode
                        | Fault::RestoredNode
                        | Fault::FileGoneBack
                        | Fault::LossBesideAbsence
                        | Fault::RestartBesideThird
                        | Fault::CorruptNode
                )
            });
        }
        let bursts = if world.random.random_ratio(1, 12) { 3 } else { 0 };
        let large_payloads = world.random.random_ratio(1, 3);
        let mut run = Self { faults, large_payloads, bursts, ..Self::empty(world) };
        let spaces: Vec<_> = (0..run.pick(&[1, 1, 2])).map(|_| run.world.create_space()).collect();
        let devices: Vec<_> = (0..run.pick(&[2, 3, 3, 4])).map(|_| run.world.add_device(spaces[0]).host).collect();
        for space in spaces {
            let tablets: Vec<_> = devices.iter().map(|&host| Tablet { host, space }).collect();
            let grant = run.world.grant(&tablets, Some(Role::Writer));
            run.world.wait_saved(grant);
            run.tablets.extend(tablets);
        }
        for host in run.world.nodes.clone().into_iter().chain(devices) {
            run.shape(host);
        }
        // The first tablet joins later, when there is something to catch up on.
        for tablet in run.tablets.clone().into_iter().skip(1) {
            run.select(tablet);
        }
        run
    }

    pub(crate) fn outcome(self, converged_in: Duration) -> Outcome {
        let Self { world, mut struck, went_on, waited, heads_first, .. } = self;
        struck.extend(world.lies_told().into_iter().map(|(lie, count)| (format!("Lie({lie:?})"), count)));
        let (fingerprint, saved) = (world.wiretap.fingerprint, world.record.saved.len());
        let holes = world.tally.map(|tally| tally.holes).unwrap_or_default();
        Outcome {
            fingerprint,
            saved,
            faults: struck,
            went_on,
            waited,
            heads_first,
            packs: world.packs,
            holes,
            converged_in,
            lasted: world.now,
        }
    }

    pub(crate) fn count(&mut self, fault: impl Debug) {
        *self.struck.entry(format!("{fault:?}")).or_default() += 1;
    }

    pub(crate) fn chance(&mut self, percent: u32) -> bool {
        self.world.random.random_ratio(percent, 100)
    }

    pub(crate) fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.world.random).expect("something to pick from")
    }

    /// A time of up to one of these numbers of milliseconds.
    pub(crate) fn up_to(&mut self, scales_ms: &[u64]) -> Duration {
        let scale = self.pick(scales_ms);
        self.world.jitter(0..scale * 1000 + 1)
    }

    /// Gives a machine its own link, disk speed and clock.
    pub(crate) fn shape(&mut self, host: Host) {
        let is_node = self.world.nodes.contains(&host);
        let link = Link {
            delay: self.up_to(if is_node { &[1, 1, 10] } else { &[1, 10, 60] }),
            jitter: self.up_to(&[0, 2, 20]),
            bits_per_second: self.pick(if is_node { &[5, 100, 10_000] } else { &[2, 20, 1000] }) * 1_000_000,
        };
        let (job_time, new_beat) = (self.up_to(&[1, 5, 50]), ms(self.pick(&[50, 300, 1000])));
        let wall_clock_ms = self.pick(&[0, TRUE_CLOCK_MS, TRUE_CLOCK_MS + 86_400_000]);
        let machine = &mut self.world.machines[host.0];
        machine.link = link;
        machine.job_time = job_time;
        machine.wall_clock_ms =
            if is_node && self.has_retention { wall_clock_ms.max(TRUE_CLOCK_MS) } else { wall_clock_ms };
        if let Kind::Device { beat, .. } = &mut machine.kind {
            *beat = new_beat;
        }
    }

    /// Puts one or two devices on links of 20 kbit/s to 1 Mbit/s with round trips of up to 5 s, for the whole run.
    fn go_to_the_edge(&mut self) {
        for _ in 0..2 {
            let tablet = self.pick(&self.tablets.clone());
            let (delay, jitter) =
                (self.up_to(&[50, 500, 2400]).max(ms(self.pick(&[0, 0, 0, 2400]))), self.up_to(&[0, 100]));
            let bits_per_second = self.pick(&[20, 20, 64, 250, 1000]) * 1000;
            self.world.set_link(tablet, Link { delay, jitter, bits_per_second });
            self.count(format_args!("ThinLink"));
        }
        self.stretch = self.pick(&[1, 3, 6]);
    }

    fn take_turn(&mut self, fault_percent: u32) {
        if self.chance(fault_percent) {
            self.strike()
        } else {
            self.work()
        }
        if self.has_private_types() {
            self.change_readers();
        }
        if self.chance(fault_percent / 2) {
            self.strike_at_next_save()
        }
    }

    pub(crate) fn pass_time(&mut self) {
        let pause = self.stretch * self.up_to(&[0, 1, 1, 10, 10, 50, 50, 200, 200, 1000, 2000]);
        self.world.run_for(pause);
        self.heads_first += self.world.count_heads_first();
        self.end_faults_that_are_due();
    }

    fn end_faults_that_are_due(&mut self) {
        let now = self.world.now;
        for (_, undo) in self.undos.extract_if(.., |(at, _)| *at <= now) {
            undo(&mut self.world);
        }
        self.world.note_recovery();
        self.world.retire_removed_nodes();
    }

    pub(crate) fn later(&mut self, undo: impl FnOnce(&mut World) + 'static) {
        let at = self.world.now + self.up_to(&[20, 500, 3000, 8000, 20_000]);
        self.undos.push((at, Box::new(undo)));
    }
}
