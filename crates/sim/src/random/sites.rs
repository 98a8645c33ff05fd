//! A family of seeds in which the tablets of the other families are at sites, whose boxes fail and lie.

use instep_model::Role;

use super::{Fault, Outcome, Run, mixed::play_mixed, options_of, play};
use crate::{Crash, Lie, Link, Options, Tablet, Uplink, World, ms, secs};

/// Each fault, the percentage of seeds that have it, and its weight.
const FAULTS: [(SiteFault, u32, u32); 10] = [
    (SiteFault::BoxCrash, 70, 4),
    (SiteFault::BoxCrashAtWrite, 50, 4),
    (SiteFault::BoxWiped, 40, 2),
    (SiteFault::BoxOldDisk, 40, 3),
    (SiteFault::BoxHangs, 40, 2),
    (SiteFault::BoxDiskFull, 20, 2),
    (SiteFault::BoxCutOff, 50, 3),
    (SiteFault::BoxRevoked, 30, 2),
    (SiteFault::UplinkCut, 60, 4),
    (SiteFault::Move, 70, 6),
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SiteFault {
    BoxCrash,
    BoxCrashAtWrite,
    BoxWiped,
    BoxOldDisk,
    BoxHangs,
    BoxDiskFull,
    BoxCutOff,
    BoxRevoked,
    UplinkCut,
    Move,
    /// A tablet starts again, and so forgets that its box has lied.
    Forgetting,
    /// A tablet writes with no node in reach, shares that, and hands the bundle to another.
    Sharing,
}

/// Like [`run_seed`](super::run_seed) for an even seed and [`run_mixed_seed`](super::run_mixed_seed) for an odd one, with one
/// or two sites. In the third and fourth of each four seeds, their boxes lie.
pub fn run_site_seed(seed: u64, trace: bool) -> Outcome {
    play_at_sites(seed, trace, false)
}

/// The same, with tablets that share their unsaved writes.
pub fn run_bundle_seed(seed: u64, trace: bool) -> Outcome {
    play_at_sites(seed, trace, true)
}

fn play_at_sites(seed: u64, trace: bool, has_sharing: bool) -> Outcome {
    let mut run = Run::new(World::new(with_sites(seed, options_of(seed / 4, [3, 3, 3, 4, 5], trace))));
    run.build_sites(seed % 4 >= 2);
    run.faults.extend(has_sharing.then_some((Fault::Site(SiteFault::Sharing), 40)));
    if seed.is_multiple_of(2) { play(run, seed / 4) } else { play_mixed(run, seed / 4) }
}

/// The same `options` for another `seed`, with boxes whose sizes are like the nodes'.
pub(super) fn with_sites(seed: u64, options: Options) -> Options {
    let usual = instep_site::Config::default();
    let feed = instep_node::FeedConfig {
        frame_bytes: options.feed.frame_bytes,
        page_bytes: options.feed.page_bytes,
        history_bytes: options.feed.history_bytes.min(usual.feed.history_bytes),
        slice_entries: options.feed.slice_entries,
        block_changes: options.feed.block_changes,
        ..usual.feed
    };
    let site = instep_site::Config { feed, slice_items: [3, usual.slice_items][(seed / 8 % 2) as usize], ..usual };
    Options { seed, site, ..options }
}

impl Run {
    pub(super) fn build_sites(&mut self, has_liars: bool) {
        // The other faults would otherwise leave the boxes little time to be of use.
        if self.chance(50) {
            let world = &mut self.world;
            self.faults.retain(|(fault, _)| {
                *fault == Fault::RestoredCluster || rand::Rng::random_bool(&mut world.random, 0.3)
            });
        }
        let is_restored = self.faults.iter().any(|(fault, _)| *fault == Fault::RestoredCluster);
        for (fault, percent, weight) in FAULTS {
            // The operator forgets no edit.
            if self.chance(percent) && !(is_restored && fault == SiteFault::BoxRevoked) {
                self.faults.push((Fault::Site(fault), weight));
            }
        }
        self.faults.extend(has_liars.then_some((Fault::Site(SiteFault::Forgetting), 20)));
        for _ in 0..self.pick(&[1, 1, 2]) {
            let (megabits, queue) = (self.pick(&[5.0, 20.0, 100.0]), self.pick(&[ms(30), secs(2)]));
            let site = self.world.add_site(Uplink::new(4.0 * megabits, megabits, queue));
            let spaces = self.world.spaces.clone();
            let admitted = if self.chance(80) { &spaces[..] } else { &spaces[..1] };
            let host = self.world.add_box(site, admitted);
            self.shape(host);
            self.world.set_link(host, Link::LAN);
            if has_liars {
                let count = self.pick(&[1, 3, Lie::ALL.len()]);
                let (lies, percent) =
                    (Vec::from_iter((0..count).map(|_| self.pick(&Lie::ALL))), self.pick(&[3, 20, 100]));
                self.world.set_lies(host, &lies, percent);
            }
        }
        for tablet in self.tablets.clone() {
            let site = self.pick(&self.world.sites());
            let site = self.chance(85).then_some(site);
            self.world.move_to(tablet, site);
            self.world.call(tablet, |replica, now| replica.wake(now));
        }
        let pause = self.up_to(&[0, 3000, 3000]);
        self.world.run_for(pause);
    }

    /// Returns false if it cannot strike now.
    pub(super) fn strike_site(&mut self, fault: SiteFault, tablet: Tablet) -> bool {
        let (host, site) = (self.pick(&self.world.boxes()), self.pick(&self.world.sites()));
        let how = self.pick(&[Crash::Kill, Crash::PowerLoss, Crash::PowerLoss, Crash::WorstPowerLoss]);
        let downtime = self.up_to(&[1, 200, 3000, 20_000]);
        match fault {
            SiteFault::BoxCrash => self.world.crash_for(host, how, downtime),
            SiteFault::BoxCrashAtWrite if self.world.disk(host).has_crashed() => return false,
            SiteFault::BoxCrashAtWrite => {
                let writes = self.pick(&[0, 1, 2, 3, 5, 8, 13, 21, 34]);
                self.world.crash_after_writes(host, writes, how, downtime);
            }
            SiteFault::BoxWiped => {
                self.world.wipe(host);
                self.world.crash_for(host, how, downtime);
            }
            SiteFault::BoxOldDisk => {
                let Some(copy) = self.box_copies.get(&host) else {
                    self.box_copies.insert(host, self.world.copy_disk(host));
                    return false;
                };
                self.world.put_back(host, copy, false);
                self.world.crash_for(host, how, downtime);
            }
            SiteFault::BoxHangs if self.chance(50) => {
                self.world.set_paused(host, true);
                self.later(move |world| world.set_paused(host, false));
            }
            SiteFault::BoxHangs => {
                self.world.set_disk_stalled(host, true);
                self.later(move |world| world.set_disk_stalled(host, false));
            }
            SiteFault::BoxDiskFull => {
                let free = self.pick(&[0, 100, 3000, 50_000]);
                self.world.set_free_bytes(host, Some(free));
                self.later(move |world| world.set_free_bytes(host, None));
            }
            SiteFault::BoxCutOff => {
                let others = if self.chance(70) { self.world.nodes.clone() } else { vec![tablet.host] };
                self.cut_for_a_while(others.into_iter().flat_map(|other| [(host, other), (other, host)]).collect());
            }
            SiteFault::BoxRevoked if self.world.record.deletions.contains_key(&tablet.space) => return false,
            SiteFault::BoxRevoked if self.world.record.role(Tablet { host, ..tablet }) == Some(Role::Reader) => {
                self.world.revoke_box(host, tablet.space);
            }
            SiteFault::BoxRevoked => _ = self.world.admit_box(host, tablet.space),
            SiteFault::UplinkCut => {
                self.world.set_uplink_cut(site, true);
                self.later(move |world| world.set_uplink_cut(site, false));
            }
            SiteFault::Move => {
                let site = self.chance(75).then_some(site);
                self.world.move_to(tablet, site);
                if self.chance(70) && self.world.is_up(tablet) {
                    self.world.call(tablet, |replica, now| replica.wake(now));
                }
            }
            SiteFault::Forgetting => self.world.crash_for(tablet, Crash::Kill, ms(10)),
            SiteFault::Sharing => return self.share(tablet),
        }
        true
    }

    fn share(&mut self, tablet: Tablet) -> bool {
        self.cut_for_a_while(self.world.nodes.iter().map(|node| (tablet.host, *node)).collect());
        for _ in 0..3 {
            if self.world.is_up(tablet) {
                self.work_at(tablet);
            }
        }
        self.world.run_for(ms(100));
        let colleague = Tablet { host: self.pick(&self.tablets.clone()).host, ..tablet };
        let is_at_hand = |world: &World, it| world.apps.contains_key(&it) && world.is_up(it);
        if !is_at_hand(&self.world, tablet) {
            return false;
        }
        let may_write = |ty: &&str| self.world.apps[&tablet].may_create(&crate::app::type_name(ty));
        let types = Vec::from_iter(super::TYPES.into_iter().filter(may_write));
        let Ok(bundle) = self.world.share(tablet, &types) else { return false };
        if self.chance(50) && is_at_hand(&self.world, colleague) {
            let received = self.world.receive(colleague, &bundle);
            assert!(!matches!(received, Err(instep_replica::Error::Invalid(_))), "{received:?}");
        }
        if is_at_hand(&self.world, colleague) {
            for _ in self.world.proposals(colleague).unwrap_or_default() {
                self.count(format_args!("Proposal"));
            }
        }
        true
    }

    /// The tablets get in step although their boxes go on lying, and once those stop they are of use again.
    pub(super) fn outlast_the_liars(&mut self) {
        if self.world.boxes().into_iter().any(|host| self.world.is_lying(host)) {
            self.world.end_faults_but_lies();
            self.went_on += self.world.check_progress();
        }
    }

    pub(super) fn check_boxes_are_used(&mut self) {
        for _ in 0..self.world.check_boxes_are_used() {
            self.count(format_args!("ServedByABox"));
        }
        if self.faults.iter().any(|(fault, _)| *fault == Fault::Site(SiteFault::Sharing)) {
            self.world.check_proposals_have_ended();
        }
    }
}
