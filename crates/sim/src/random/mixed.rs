//! A family of seeds in which everything is played at once: retention, erasure, create-only names, changes of role and backups.
//!
//! The other seeds play those one after another, from rest to rest. Bugs lie between them.

use instep_disk::SimDisk;
use instep_model::Role;

use super::{Fault, Outcome, Run, names::SIGN_OFF, options_of};
use crate::{Tablet, World, secs};

/// The weight of [`Fault::LoneRecord`], which every seed has.
const LONE_RECORD_WEIGHT: u32 = 6;

/// Like [`run_seed`](super::run_seed), with the same faults.
pub fn run_mixed_seed(seed: u64, trace: bool) -> Outcome {
    play_mixed(Run::new(World::new(options_of(seed, [3, 3, 3, 4, 5], trace))), seed)
}

pub(super) fn play_mixed(mut run: Run, seed: u64) -> Outcome {
    // That fault's grants are of all types.
    run.faults.retain(|(fault, _)| *fault != Fault::RoleChange);
    run.faults.push((Fault::LoneRecord, LONE_RECORD_WEIGHT));
    run.is_mixed = true;
    run.begin_retention();
    for tablet in run.tablets.clone() {
        let grant = run.world.grant_types(tablet, &run.types(), &[SIGN_OFF]);
        run.world.wait_until("the grant is saved", secs(60), |world| world.is_saved(grant));
    }
    let (backup, fault_percent) = (SimDisk::new(seed), run.pick(&[5, 10, 25]));
    let (steps, changes_roles) = (run.pick(&[40, 80, 160]), run.chance(50));
    let deletes_at = run.chance(15).then(|| steps - run.pick(&[1, 10, 30]));
    for step in 0..steps {
        let tablet = run.pick(&run.tablets.clone());
        if deletes_at == Some(step) {
            run.count(format_args!("DeletedSpace"));
            run.world.delete_space(tablet.space);
        }
        if run.world.record.deletions.is_empty() {
            run.tend_retention(step);
            match run.pick(&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]) {
                0 => run.erase_any(tablet),
                1 | 2 => run.put_rivals(tablet.space),
                3 if changes_roles => run.switch_role(tablet),
                _ => {}
            }
        }
        if step % 20 == 19 {
            run.try_backup(&backup);
        }
        run.take_turn(fault_percent);
        run.pass_time();
    }
    run.world.end_snooping();
    run.outlast_the_liars();
    let converged_in = run.rest();
    run.check_boxes_are_used();
    run.check_names_are_taken_once();
    run.world.check_content_is_served();
    run.world.wait_until_expired_are_freed();
    if run.chance(40) {
        run.lose_the_cluster_and_restore(&backup);
    } else if run.chance(30) {
        run.world.verify_disks();
    }
    run.outcome(converged_in)
}

impl Run {
    fn switch_role(&mut self, tablet: Tablet) {
        self.count(Fault::RoleChange);
        if self.world.record.role(tablet) != Some(Role::Writer) {
            self.world.grant_types(tablet, &self.types(), &[SIGN_OFF]);
        } else if self.chance(50) {
            let role = self.pick(&[None, Some(Role::Reader)]);
            self.world.grant(&[tablet], role);
        }
    }
}
