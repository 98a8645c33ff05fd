//! Faults that part a large payload from its record. Independent faults seldom last long enough, or line up like this.

use rand::seq::SliceRandom;

use super::{Run, strikes::Fault};
use crate::{Crash, Host, Tablet, World, ms, secs};

const READING: &str = "read payloads";

impl Run {
    /// Deals one such episode, and ends its faults.
    pub(super) fn trouble_payloads(&mut self) {
        let tablet = self.pick(&self.tablets.clone());
        let mut owners = self.world.owners(tablet.space);
        owners.shuffle(&mut self.world.random);
        // A backup of the cluster has to be a sound one, and of the map in force.
        if self.faults.iter().any(|(fault, _)| *fault == Fault::RestoredCluster)
            || owners.iter().any(|node| self.world.machines[node.0].retired)
        {
            return;
        }
        for (_, undo) in self.undos.drain(..) {
            undo(&mut self.world);
        }
        self.world.run_for(secs(3));
        match self.pick(&[0, 1, 2, 3, 3]) {
            0 if self.world.is_map_in_force() => self.strand_a_record(tablet, owners),
            1 => self.lose_both_copies_of_a_lone_record(tablet, owners),
            2 => self.leak_a_record_to_the_third(tablet, owners),
            _ => self.lose_beside_a_laggard(tablet, owners),
        }
        for node in owners {
            self.world.hold_jobs(node, None);
            self.world.set_free_bytes(node, None);
        }
        self.count(format_args!("PayloadTrouble"));
    }

    fn take_photos(&mut self, tablet: Tablet, count: usize) {
        for _ in 0..count {
            if self.world.is_up(tablet) && self.world.apps.get(&tablet).is_some_and(|app| app.selection().is_some()) {
                let (ty, bytes) = (self.pick(&self.types()), self.pick(&[17_000, 40_000]));
                drop(self.world.try_create(tablet, ty, Some(bytes)));
            }
        }
    }

    /// Runs for a while, in which a node's links are reset again and again.
    fn dwell(&mut self, flaky: Host, seconds: u64) {
        let until = self.world.now + secs(seconds);
        while self.world.now < until {
            let pause = self.up_to(&[600, 2000]);
            self.world.run_for(pause);
            self.world.drop_connections(flaky, None);
            self.world.note_recovery();
            self.world.retire_removed_nodes();
        }
    }

    /// One owner has no room for new payloads. Another then loses its copies, while the last is slow to give its own.
    fn lose_beside_a_laggard(&mut self, tablet: Tablet, [victim, holder, laggard]: [Host; 3]) {
        self.world.leave_no_room_for_payloads(laggard);
        let count = self.pick(&[1, 4]);
        self.take_photos(tablet, count);
        self.world.run_for(secs(3));
        if self.chance(50) {
            self.world.crash_for(laggard, Crash::Kill, ms(100));
        }
        if !self.world.may_lose_data(victim) {
            return;
        }
        if self.chance(50) {
            self.world.wipe(victim)
        } else {
            self.world.lose_payload_files(victim)
        }
        match self.chance(70) {
            true => self.world.hold_jobs(holder, Some(READING)),
            false => self.world.leave_no_room_for_payloads(victim),
        }
        self.world.start(victim);
        self.dwell(laggard, 40);
    }

    /// Has the `taker` log a photo or an album on the word of one co-owner, and cuts it and the author off in that instant.
    fn log_alone(&mut self, tablet: Tablet, taker: Host, third: Host) -> bool {
        self.world.reach_only(tablet, taker);
        self.world.separate(taker, &[third]);
        self.take_photos(tablet, 1);
        let has_logged = self.world.run_until_logged(taker);
        if has_logged {
            for host in [taker, tablet.host] {
                self.world.isolate(host);
                self.world.drop_connections(host, None);
            }
        }
        has_logged
    }

    fn wait_for_receipts(&mut self, tablet: Tablet, pair: [Host; 2]) -> bool {
        let has_receipt = |world: &World, node| {
            world.try_node(node).is_some_and(|it| it.status().ready && it.report().holds_note(tablet.space))
        };
        self.world.run_until(secs(70), |world| pair.iter().all(|node| has_receipt(world, *node))).is_some()
    }

    fn wipe_if_allowed(&mut self, node: Host) {
        if self.world.may_lose_data(node) && !self.world.machines[node.0].retired {
            self.world.wipe(node);
            self.world.start(node);
        }
    }

    /// The `taker` ships its record, and may lose its disk before it has given anybody the payload. The author comes back last.
    fn bring_back(&mut self, tablet: Tablet, taker: Host, flaky: Host) {
        self.world.hold_jobs(taker, Some(READING));
        self.world.reconnect(taker);
        self.world.run_for(secs(5));
        if self.chance(70) {
            self.wipe_if_allowed(taker);
        }
        self.dwell(flaky, 15);
        self.world.reconnect(tablet);
    }

    /// An owner is cut off just as it logs a change, and the one with the second copy is replaced meanwhile.
    fn strand_a_record(&mut self, tablet: Tablet, [taker, second, third]: [Host; 3]) {
        if self.log_alone(tablet, taker, third) {
            let new = self.world.change_map(true, Some(second));
            self.world.separate(taker, new.as_slice());
            self.world.run_until(secs(90), |world| world.try_node(second).is_none_or(|it| it.status().removed));
            self.world.retire_removed_nodes();
        }
        self.bring_back(tablet, taker, second);
    }

    /// The same, and that one loses its disk in two-owner mode.
    fn lose_both_copies_of_a_lone_record(&mut self, tablet: Tablet, [taker, second, third]: [Host; 3]) {
        if self.log_alone(tablet, taker, third) && self.wait_for_receipts(tablet, [second, third]) {
            self.wipe_if_allowed(second);
            self.wait_for_receipts(tablet, [second, third]);
            self.world.note_recovery();
        }
        self.bring_back(tablet, taker, third);
    }

    /// A change of two-owner mode reaches only the third owner, without its payload. Both partners then lose their disks in turn.
    fn leak_a_record_to_the_third(&mut self, tablet: Tablet, [taker, second, third]: [Host; 3]) {
        self.world.isolate(third);
        if self.wait_for_receipts(tablet, [taker, second]) && self.log_alone(tablet, taker, third) {
            self.world.hold_jobs(taker, Some(READING));
            self.world.reconnect(taker);
            self.world.separate(taker, &[second]);
            self.world.run_for(secs(3));
            self.world.reconnect(taker);
            self.world.isolate(third);
            self.world.hold_jobs(taker, None);
            for node in [taker, second] {
                self.wipe_if_allowed(node);
                self.wait_for_receipts(tablet, [taker, second]);
            }
        }
        self.world.reconnect(taker);
        self.world.reconnect(third);
        self.dwell(second, 15);
        self.world.reconnect(tablet);
    }
}
