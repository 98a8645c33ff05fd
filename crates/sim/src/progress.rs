//! Checks made while faults last: what can go on does, and what cannot waits quietly and says so.
//!
//! What can go on follows from the faults that were dealt. The one thing taken from the product is a node's word that it
//! waits for its third owner, and that is no excuse once all three are sound.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{ChangeId, Role};
use instep_replica::Pace;

use crate::{Host, Tablet, Traffic, World, app::type_name, secs};

/// Covers a hung node's falling silent, the time-outs of a link and the longest pause between retries.
const PROGRESS: Duration = secs(45);
/// The same for a tablet whose box lies.
const PROGRESS_IF_LIED_TO: Duration = secs(60);
/// A device has this long to find out that it has to wait, and is then watched for as long.
const WATCH: Duration = secs(25);
/// What it may send and be sent meanwhile, in each space.
const WAITING_BYTES: usize = 200_000;

impl World {
    /// Whether a machine is up, and nothing is wrong with its disk.
    fn is_sound(&self, host: Host) -> bool {
        let machine = &self.machines[host.0];
        self.is_up(host) && !machine.disk_stalled && !machine.is_corrupted() && !machine.disk.is_limited()
    }

    /// Whether two owners can save, and the tablet is a writer that can reach one of them.
    pub(crate) fn can_save(&self, tablet: Tablet) -> bool {
        let [a, b, c] = self.owners(tablet.space);
        let is_pair = |(a, b)| self.is_sound(a) && self.is_sound(b) && self.are_linked(a, b);
        let pairs = [(a, b), (b, c), (a, c)];
        let is_free = |node: Host| {
            let status = self.node(node).status();
            let is_open = !self.record.is_restored() || status.closure.losses().next().is_none() && !status.has_loss;
            is_open && (pairs.into_iter().all(is_pair) || status.waits.is_empty() && !status.recovering)
        };
        let serves = |(a, b): (Host, Host)| {
            is_pair((a, b))
                && [a, b].into_iter().all(is_free)
                && [a, b].iter().any(|it| self.are_linked(tablet.host, *it))
        };
        let is_writer = |(grant, role): &(_, Option<Role>)| *role >= Some(Role::Writer) && self.is_saved(*grant);
        self.is_up(tablet)
            && !self.machines[tablet.host.0].is_corrupted()
            && !self.is_held_by_its_pace(tablet)
            && self.replica(tablet).map().version == self.map().version
            && self.record.roles_of(tablet).iter().all(is_writer)
            && !self.record.limited.contains_key(&tablet)
            && pairs.into_iter().any(serves)
    }

    /// A tablet whose disk is full or hung still has to get its durable writes saved.
    fn has_gone_on(&self, tablet: Tablet) -> bool {
        self.has_its_writes_saved(tablet)
            && (!self.is_sound(tablet.host) || self.is_in_step(tablet) || self.holds_a_payload_back(tablet))
    }

    fn has_its_writes_saved(&self, tablet: Tablet) -> bool {
        let is_orphan = |id| self.record.may_lack_support(id) && self.is_decided(id);
        self.record
            .owed()
            .all(|(id, change)| change.author != tablet || self.has_expired(change.tree) || is_orphan(*id))
    }

    /// Whether all that a tablet with a faulty disk has left needs a write first: to bring back what a restore has lost, or to
    /// store the cutoff that takes a change out of a batch.
    fn waits_for_its_disk(&self, tablet: Tablet) -> bool {
        let is_hung = self.machines[tablet.host.0].disk_stalled;
        let is_dead = |id: ChangeId| {
            let change = self.record.changes.get(&id).filter(|it| it.author == tablet && it.saved.is_none());
            change.is_some_and(|it| self.has_expired(it.tree))
        };
        let waits = |id: ChangeId| {
            is_hung && self.record.may_lack_support(id) || self.record.support_of(id).into_iter().any(is_dead)
        };
        let mut own = self.record.owed().filter(|(_, it)| it.author == tablet && !self.has_expired(it.tree));
        (is_hung || self.has_spent_its_reserve(tablet.host)) && own.all(|(id, _)| waits(*id))
    }

    /// Whether a device's disk is limited, and it has less than its whole reserve. The rest of that is kept for its own writes.
    fn has_spent_its_reserve(&self, host: Host) -> bool {
        let files = self.disk(host).files().into_iter().filter(|(path, _)| path.starts_with("reserve"));
        let left: u64 = files.map(|(_, len)| len).sum();
        self.disk(host).is_limited() && self.options.reserve_bytes.is_none_or(|whole| left < whole)
    }

    pub(crate) fn is_in_step(&self, tablet: Tablet) -> bool {
        self.replica(tablet).status(tablet.space, self.clock(tablet)).is_ok_and(|status| status.in_step)
    }

    fn tablets_to_watch(&self) -> Vec<Tablet> {
        let joined = self.apps.iter().filter(|(_, app)| app.selection().is_some()).map(|(tablet, _)| *tablet);
        joined.filter(|tablet| self.is_up(*tablet) && !self.is_on_thin_link(tablet.host)).collect()
    }

    /// Has a tablet write to a type that it selects. A faulty disk may refuse.
    fn write_any(&mut self, tablet: Tablet, bytes: Option<usize>) {
        let selection = self.apps[&tablet].selection().cloned();
        let is_selected = |ty: &&str| selection.as_ref().is_some_and(|types| types.contains(&type_name(ty)));
        if let Some(ty) = self.options.types.into_iter().find(is_selected).filter(|_| self.is_up(tablet)) {
            drop(self.try_create(tablet, ty, bytes));
        }
    }

    /// Has each tablet that can be served write, and runs until that is saved and it is in step. No fault ends meanwhile,
    /// but for machines that come back by themselves. Returns how many tablets went on.
    pub fn check_progress(&mut self) -> usize {
        if !self.is_map_in_force() {
            return 0;
        }
        let mut bound = self.tablets_to_watch();
        bound.retain(|tablet| self.can_save(*tablet));
        for tablet in &bound {
            self.write_any(*tablet, None);
        }
        let (mut gone_on, lives) = (0, self.sound_lives());
        let is_lied_to = bound.iter().any(|tablet| self.is_beside_a_liar(*tablet));
        let ended = self.run_until(if is_lied_to { PROGRESS_IF_LIED_TO } else { PROGRESS }, |world| {
            bound.retain(|tablet| world.can_save(*tablet));
            gone_on += bound.extract_if(.., |tablet| world.has_gone_on(*tablet)).count();
            bound.is_empty()
        });
        // A restart takes time of its own.
        if ended.is_none() && lives != self.sound_lives() {
            return gone_on + self.check_progress();
        }
        bound.retain(|tablet| !self.waits_for_its_disk(*tablet));
        let stuck = Vec::from_iter(bound.iter().map(|tablet| (self.name(*tablet), tablet.space)));
        assert!(stuck.is_empty(), "could go on, and did not: {stuck:?}\n{}", self.describe());
        gone_on
    }

    fn sound_lives(&self) -> Vec<Option<u64>> {
        (0..self.machines.len()).map(|at| self.is_sound(Host(at)).then_some(self.machines[at].life)).collect()
    }

    /// Gives the tablets that cannot be served a backlog, lets the faults last, and checks their traffic and what nodes
    /// with hung disks say. Returns how many devices waited throughout.
    pub fn check_waiting(&mut self) -> usize {
        let mut waiting = self.tablets_to_watch();
        waiting.retain(|tablet| !self.can_save(*tablet) || !self.is_sound(tablet.host));
        let is_hung = |world: &Self, node: &Host| world.is_up(*node) && world.machines[node.0].disk_stalled;
        if waiting.is_empty() && !self.nodes.iter().any(|node| is_hung(self, node)) {
            return 0;
        }
        for tablet in &waiting {
            for _ in 0..12 {
                self.write_any(*tablet, Some(8000));
            }
        }
        self.run_for(WATCH);
        waiting.retain(|tablet| self.is_up(*tablet) && !self.is_in_step(*tablet));
        // A paused device is quiet whatever the faults are, so it must not count as one that has waited.
        waiting.retain(|tablet| self.pace_of(tablet.host) != Pace::Paused);
        let hosts = BTreeSet::from_iter(waiting.iter().map(|tablet| tablet.host));
        let before = Vec::from_iter(hosts.iter().map(|host| (self.standstill(*host), self.traffic(*host))));
        let hung = Vec::from_iter(self.nodes.iter().copied().filter(|node| is_hung(self, node)));
        self.run_for(WATCH);
        for node in hung.into_iter().filter(|node| is_hung(self, node) && self.clock(*node) >= WATCH) {
            let status = self.node(node).status();
            assert!(!status.ready && status.devices <= 1, "{} hides that its disk has hung", self.name(node));
        }
        let still = hosts.into_iter().zip(before).filter(|(host, (state, _))| *state == self.standstill(*host));
        let check = |(host, (_, before)): (Host, (_, Traffic))| {
            let after = self.traffic(host);
            let bytes = after.bytes_up - before.bytes_up + after.bytes_down - before.bytes_down;
            let most = WAITING_BYTES * self.tablets_on(host).len();
            assert!(bytes <= most, "{} moved {bytes} bytes while it waited\n{}", self.name(host), self.describe());
        };
        still.map(check).count()
    }

    /// What would show that a device has got anywhere.
    fn standstill(&self, host: Host) -> (u64, Vec<Option<[u64; 3]>>) {
        let counts = |tablet: Tablet| {
            let status = self.try_replica(host)?.status(tablet.space, self.clock(host)).ok()?;
            Some([status.unsaved, status.counts.present, status.counts.skipped])
        };
        (self.machines[host.0].life, self.tablets_on(host).into_iter().map(counts).collect())
    }
}
