//! A tablet saves work that no backup has, and is revoked. Then the cluster is lost, and the tablet has to hand that work back.

use std::collections::BTreeSet;

use instep_backup::BackupOptions;
use instep_disk::SimDisk;
use instep_model::ChangeId;
use instep_replica::Target;

use super::Run;
use crate::{Crash, Tablet, app::type_name, back_up, secs};

const TYPE: &str = "receipt";

impl Run {
    /// Plays it all, from a world at rest to another. Just that comes back which was saved before the revocation.
    pub(super) fn lose_a_revoked_tablets_work(&mut self) {
        if !self.may_lose_the_cluster() {
            return;
        }
        self.count(format_args!("RevokedWork"));
        self.keep_roles_and_refusals();
        self.rest();
        let space = self.world.create_space();
        let tablet = self.world.join(space, &[TYPE]);
        if self.has_retention {
            let rule = self.world.retain(space, TYPE, Some(secs(1_000_000)), false);
            self.world.wait_saved(rule);
        }
        let (dest, mut saved) = (SimDisk::new(0), self.save_receipts(tablet));
        back_up(&mut self.world, &dest, &BackupOptions::at(0)).expect("a sound cluster is backed up");
        saved.extend(self.save_receipts(tablet));
        if self.chance(30) {
            self.world.change_map(true, None);
            self.rest();
        }
        self.world.isolate(tablet);
        let unsaved = self.world.create(tablet, TYPE).change;
        let revocation = self.world.grant(&[tablet], None);
        self.world.wait_saved(revocation);
        self.world.repeat_revocation(tablet, &self.world.map().clone());
        self.rest();

        if self.chance(50) {
            self.world.crash_for(tablet, Crash::PowerLoss, secs(1));
        }
        self.rebuild_from(&[&dest], [], &BTreeSet::new(), &[]);
        for _ in 0..4 {
            let (node, downtime) = (self.pick(&self.world.nodes_in_map()), self.up_to(&[10, 2000]));
            let victim = self.pick(&[node, tablet.host]);
            self.world.crash_for(victim, Crash::PowerLoss, downtime);
            let pause = self.up_to(&[100, 3000]);
            self.world.run_for(downtime + pause);
        }
        self.world.wait_until("the revoked tablet's saved work is back", secs(120), |world| {
            saved.iter().all(|change| world.has_two_copies(*change))
        });
        self.rest();
        assert!(!self.world.is_saved(unsaved), "a revoked tablet's unsaved write has been saved");
    }

    /// Saves a few objects and edits, some with large payloads, and waits until the tablet's disk has their proofs.
    fn save_receipts(&mut self, tablet: Tablet) -> Vec<ChangeId> {
        self.world.sync(tablet);
        let mut saved = Vec::new();
        for _ in 0..self.pick(&[1, 5]) {
            let [first, second] = [(); 2].map(|()| self.pick(&[None, None, Some(20_000)]));
            let writes = vec![(Target::Create(type_name(TYPE)), first), (Target::After(0), second)];
            let written = self.world.write_batch(tablet, writes).expect("a sound tablet writes");
            saved.extend(written.iter().map(|it| it.change));
        }
        self.world.sync(tablet);
        self.world.run_for(secs(5));
        saved
    }
}
