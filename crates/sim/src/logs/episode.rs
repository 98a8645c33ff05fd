//! One episode: an owner's log is harmed, and a random series of moves follows.

use std::time::Duration;

use instep_model::Heads;
use instep_replica::Target;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use super::damage::{AIMS, Aim};
use crate::{
    Crash, Host, Tablet, World,
    app::type_name,
    ms,
    random::{Fault, Run},
    secs,
};

#[derive(Debug, Clone, Copy)]
pub(super) enum Move {
    Work,
    Background,
    Harm,
    EndMisreads,
    FallBehind,
    LogAlone,
    ReadVictimFirst,
    Reunite,
    Restart,
    CrashSoon,
    CrashAtHole,
    WritesFail,
    LoseIndex,
    HarmIndex,
    BackUp,
    Restore,
    LongDeath,
    NewOwner,
}

/// Each move, the percentage of seeds that have it, and its weight among the moves of such a seed.
pub(super) const MOVES: [(Move, u32, u32); 18] = [
    (Move::Work, 100, 4),
    (Move::Background, 40, 4),
    (Move::Harm, 80, 4),
    (Move::EndMisreads, 100, 1),
    (Move::FallBehind, 60, 2),
    (Move::LogAlone, 50, 2),
    (Move::ReadVictimFirst, 90, 4),
    (Move::Reunite, 70, 2),
    (Move::Restart, 60, 3),
    (Move::CrashSoon, 50, 3),
    (Move::CrashAtHole, 50, 3),
    (Move::WritesFail, 25, 2),
    (Move::LoseIndex, 40, 2),
    (Move::HarmIndex, 25, 2),
    (Move::BackUp, 40, 1),
    (Move::Restore, 30, 2),
    (Move::LongDeath, 60, 2),
    (Move::NewOwner, 20, 2),
];

/// The first moves of most episodes, each with its chance.
const OPENING: [(Move, u32); 4] = [(Move::FallBehind, 80), (Move::BackUp, 50), (Move::LogAlone, 40), (Move::Harm, 100)];

/// Has the node that lost data scrub all that is on its disk, after which another may lose some.
fn make_whole(world: &mut World) {
    let Some(node) = world.record.lossy_node else { return };
    let pace = world.options.scrub_trees_per_s.take();
    world.settle();
    world.crash(node, Crash::Kill);
    world.start(node);
    world.wait_until("a scrub ends", secs(60), |world| {
        world.try_node(node).is_none_or(|node| node.status().counters.scrub_passes > 0)
    });
    // Only now, since a node that sets its log apart starts once more.
    world.options.scrub_trees_per_s = pace;
    world.settle();
    world.trace(node, format_args!("IS WHOLE"));
    world.record.lossy_node = None;
    if let Some(tally) = &mut world.tally {
        tally.harmed.clear();
    }
    world.check_all_copies(format_args!("{} has been scrubbed", world.name(node)));
}

/// The three owners of the first space, in their parts.
pub(super) struct Episode<'a> {
    run: &'a mut Run,
    /// The one that loses data.
    victim: Host,
    /// The one that falls behind, and then reads the victim's log.
    late: Host,
    sound: Host,
    passing_percent: u32,
}

impl<'a> Episode<'a> {
    pub(super) fn new(run: &'a mut Run, passing_percent: u32) -> Self {
        make_whole(&mut run.world);
        let mut owners = run.world.owners(run.tablets[0].space);
        owners.shuffle(&mut run.world.random);
        let [victim, late, sound] = owners;
        Self { run, victim, late, sound, passing_percent }
    }

    /// Returns how long the digests took to agree at the end.
    pub(super) fn play(&mut self, moves: &[(Move, u32)]) -> Duration {
        self.work();
        if self.run.chance(15) {
            self.run.world.wipe(self.late);
            make_whole(&mut self.run.world);
            self.run.count(Fault::WipedNode);
        }
        if self.run.chance(35) {
            self.lead_late_past_a_hole();
        } else {
            for (next, percent) in OPENING {
                if self.run.chance(percent) {
                    self.make(next);
                }
            }
        }
        for _ in 0..self.run.world.random.random_range(2..14) {
            let next = moves.choose_weighted(&mut self.run.world.random, |(_, weight)| *weight);
            self.make(next.expect("every seed has work").0);
            self.run.pass_time();
        }
        self.run.world.disk(self.victim).end_misreads();
        self.run.world.settle()
    }

    /// The late owner reads past a saved change that the victim has no way to mend, and then something happens to the victim.
    fn lead_late_past_a_hole(&mut self) {
        self.make(Move::FallBehind);
        if let Some(tablet) = self.some_tablet() {
            self.run.world.reach_only(tablet, self.victim);
            self.write(tablet);
            self.wait(&[1000, 3000]);
            self.run.later(move |world| world.reconnect(tablet.host));
        }
        self.make(Move::BackUp);
        self.harm(&[Aim::Lacked, Aim::Lacked, Aim::Parent]);
        self.run.world.isolate(self.sound);
        self.run.world.drop_connections(self.victim, Some(self.sound));
        self.make(Move::ReadVictimFirst);
        let next = self.run.pick(&[Move::LongDeath, Move::Restore, Move::Restart, Move::LoseIndex, Move::Work]);
        self.make(next);
        if self.run.chance(60) {
            self.run.world.reconnect(self.victim);
            self.wait(&[1000, 5000]);
            self.probe(self.late);
        }
    }

    fn make(&mut self, next: Move) {
        let (victim, how) = (self.victim, self.some_crash());
        if self.run.world.machines[victim.0].retired {
            return;
        }
        self.run.world.trace(victim, format_args!("MOVE {next:?}"));
        match next {
            Move::Work => return self.work(),
            Move::Background => return self.run.strike(),
            Move::Harm => return self.harm(&AIMS),
            Move::EndMisreads => self.run.world.disk(victim).end_misreads(),
            Move::FallBehind => self.fall_behind(),
            Move::LogAlone => self.log_alone(),
            Move::ReadVictimFirst => {
                self.let_late_read_victim();
                self.wait(&[10, 300, 3000]);
                self.probe(self.late);
            }
            Move::Reunite => {
                self.run.world.heal();
                for node in [victim, self.late, self.sound] {
                    self.run.world.start(node);
                }
                self.wait(&[10, 300, 3000]);
            }
            Move::Restart => self.restart(how),
            Move::CrashSoon => self.crash_soon(how),
            Move::CrashAtHole => {
                let holes = |world: &World| world.tally.as_ref().map(|tally| tally.holes);
                let before = holes(&self.run.world);
                self.let_late_read_victim();
                self.run.world.run_until(secs(2), |world| holes(world) != before);
                self.wait(&[0, 5, 50, 300]);
                self.crash_soon(how);
            }
            Move::WritesFail => self.fail_writes(),
            Move::HarmIndex => self.run.harm_index(victim),
            Move::LoseIndex => {
                self.run.world.crash(victim, how);
                self.run.world.delete_index(victim);
                self.start_victim();
            }
            Move::BackUp => drop(self.run.backups.insert(victim, self.run.world.copy_disk(victim))),
            Move::Restore => {
                let Some(backup) = self.run.backups.get(&victim) else { return };
                let has_flag = self.run.world.random.random_ratio(1, 4);
                self.run.world.put_back(victim, backup, has_flag);
                // The backup may have holes.
                self.run.world.note_corruption(victim);
                self.start_victim();
            }
            Move::LongDeath => self.long_death(how),
            Move::NewOwner if !self.run.world.is_map_in_force() => return,
            Move::NewOwner => self.new_owner(),
        }
        self.run.count(next);
    }

    fn some_crash(&mut self) -> Crash {
        self.run.pick(&[Crash::Kill, Crash::Kill, Crash::PowerLoss, Crash::WorstPowerLoss])
    }

    fn some_tablet(&mut self) -> Option<Tablet> {
        let (world, space) = (&mut self.run.world, self.run.tablets[0].space);
        let has_joined = |tablet: &Tablet| world.apps.get(tablet).is_some_and(|app| app.selection().is_some());
        let tablets = self.run.tablets.iter().copied().filter(|it| it.space == space && world.is_up(*it));
        tablets.filter(has_joined).collect::<Vec<_>>().choose(&mut world.random).copied()
    }

    fn wait(&mut self, scales_ms: &[u64]) {
        let time = self.run.up_to(scales_ms);
        self.run.world.run_for(time);
    }

    fn work(&mut self) {
        for _ in 0..self.run.pick(&[2, 5, 12]) {
            self.run.work();
            self.wait(&[1, 30]);
        }
        if let Some(tablet) = self.some_tablet() {
            self.write(tablet);
        }
        self.wait(&[50, 500]);
    }

    /// Makes a few changes, most of them the child or a fork of the one before. Large ones make a stream read its log in a job.
    fn write(&mut self, tablet: Tablet) {
        let (size, mut object) = (self.run.pick(&[None, None, None, Some(12_000)]), self.run.some_object(tablet));
        for _ in 0..self.run.pick(&[1, 2, 4, 6]) {
            if !self.run.world.is_up(tablet) {
                return;
            }
            let target = match object.filter(|_| self.run.chance(65)) {
                Some(object) => {
                    let earlier = self.run.pick(&self.run.world.record.trees[&object].changes.clone());
                    Target::Append { object, parents: self.run.chance(25).then(|| Heads::one(earlier)) }
                }
                None => Target::Create(type_name(self.run.pick(&["order", "photo", "log"]))),
            };
            let body = self.run.world.invent(size);
            object = self.run.world.write(tablet, target, body).ok().map(|written| written.object);
            self.wait(&[0, 30]);
        }
    }

    /// Has a tablet ask one node alone for all that is saved.
    fn probe(&mut self, node: Host) {
        let Some(tablet) = self.some_tablet() else { return };
        self.run.world.reach_only(tablet, node);
        drop(self.run.world.start_sync(tablet));
        self.wait(&[300, 3000]);
        self.run.later(move |world| world.reconnect(tablet.host));
    }

    fn fall_behind(&mut self) {
        if self.run.chance(30) {
            (self.late, self.sound) = (self.sound, self.late);
        }
        let (world, nodes) = (&mut self.run.world, [self.victim, self.sound]);
        for node in nodes {
            world.reconnect(node);
        }
        for node in nodes {
            world.start(node);
        }
        if self.run.chance(70) {
            self.run.world.isolate(self.late);
            self.run.world.drop_connections(self.late, None);
        } else {
            let how = self.some_crash();
            self.run.world.crash(self.late, how);
        }
        self.wait(&[100, 3000]);
        self.work();
    }

    /// Leaves changes in the victim's log that its co-owners answered the round for, and then lost unsynced.
    fn log_alone(&mut self) {
        let Some(tablet) = self.some_tablet() else { return };
        let (victim, others) = (self.victim, [self.late, self.sound]);
        self.run.world.reach_only(tablet, victim);
        self.run.world.try_sync(tablet, secs(2));
        for node in others {
            self.run.world.set_disk_stalled(node, true);
        }
        self.write(tablet);
        self.run.world.run_for(ms(300));
        for node in others {
            self.run.world.crash(node, Crash::WorstPowerLoss);
            self.run.world.set_disk_stalled(node, false);
        }
        // While the tablet is away, nobody offers them again.
        self.run.world.isolate(tablet);
        self.run.later(move |world| world.reconnect(tablet.host));
        self.harm(&[Aim::Unsaved, Aim::Unsaved, Aim::Parent]);
    }

    fn harm(&mut self, aims: &[Aim]) {
        self.run.world.start(self.victim);
        self.wait(&[0, 0, 3000]);
        let Some(end) = self.run.world.try_node(self.victim).map(|node| node.store().log_synced()) else { return };
        let mut left = self.run.pick(&[1, 1, 1, 2, 3]);
        for _ in 0..8 {
            let aim = self.run.pick(aims);
            left -= u32::from(left > 0 && self.run.harm_log(self.victim, end, aim, self.passing_percent));
        }
        // A restart empties the node's memory, which would otherwise hide the newest damage.
        if self.run.chance(30) {
            let how = self.some_crash();
            self.restart(how);
        }
    }

    fn let_late_read_victim(&mut self) {
        let world = &mut self.run.world;
        world.reach_only(self.late, self.victim);
        world.start(self.victim);
        world.start(self.late);
        // With a source for its repairs, or without.
        if self.run.chance(50) {
            self.run.world.start(self.sound);
        } else if self.run.chance(60) {
            self.run.cut_for_a_while(vec![(self.victim, self.sound), (self.sound, self.victim)]);
        }
    }

    fn restart(&mut self, how: Crash) {
        self.run.world.crash(self.victim, how);
        self.start_victim();
    }

    /// Starts the victim, which may crash again at any write of its start.
    fn start_victim(&mut self) {
        if self.run.chance(30) {
            let how = self.some_crash();
            self.crash_soon(how);
        }
        self.run.world.start(self.victim);
    }

    fn crash_soon(&mut self, how: Crash) {
        let (most, downtime) = (self.run.pick(&[4, 16, 60]), self.run.up_to(&[1, 200, 2000]));
        let writes = self.run.world.random.random_range(0..most);
        if !self.run.world.disk(self.victim).has_crashed() {
            self.run.world.crash_after_writes(self.victim, writes, how, downtime);
        }
    }

    /// The victim's disk is full, or fails its fsyncs, while a stream meets the damage.
    fn fail_writes(&mut self) {
        let victim = self.victim;
        if self.run.chance(50) {
            let free = self.run.pick(&[0, 100, 3000]);
            self.run.world.set_free_bytes(victim, Some(free));
        } else {
            let count = self.run.pick(&[1, 3, 10]);
            self.run.world.trace(victim, format_args!("WILL FAIL {count} fsyncs"));
            self.run.world.disk(victim).fail_syncs(count);
        }
        self.let_late_read_victim();
        self.wait(&[300, 3000]);
        self.probe(self.late);
        self.run.world.set_free_bytes(victim, None);
        self.run.world.disk(victim).fail_syncs(0);
    }

    /// The other two are left to themselves, and have to show all that is saved.
    fn long_death(&mut self, how: Crash) {
        self.run.world.crash(self.victim, how);
        self.run.world.heal();
        for node in [self.late, self.sound] {
            self.run.world.start(node);
        }
        self.wait(&[3000, 8000]);
        self.probe(self.late);
        self.work();
        self.wait(&[100, 3000, 40_000]);
    }

    /// Adds a node, mostly in place of a co-owner or the victim. It copies from logs that have holes.
    fn new_owner(&mut self) {
        let leaver = self.run.pick(&[None, Some(self.late), Some(self.sound), Some(self.victim)]);
        let leaver = leaver.filter(|node| self.run.world.is_in_map(*node));
        let Some(new) = self.run.world.change_map(true, leaver) else { return };
        self.run.shape(new);
        if leaver == Some(self.sound) {
            self.sound = self.late;
        }
        self.late = new;
        if self.run.chance(60) {
            self.make(Move::Reunite);
        }
    }
}
