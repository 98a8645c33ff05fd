//! The order of the steps that take erased bytes out of a device's files.

use instep_disk::SimDisk;
use instep_store::device::Wiped;

use crate::world::{SPACE, device, hold, root, ty};

/// A device pauses after each round.
#[test]
fn one_round_serves_all_types_that_are_stored_again() {
    let mut store = device(&SimDisk::new(0), 1 << 20);
    for ty in (0..14).map(|number| ty(&format!("type{number}"))) {
        hold(&mut store, &root(&ty, 0), "kept").unwrap();
        store.note_strays(SPACE, &ty);
        store.wipe_strays(SPACE, &ty);
        store.commit_durably().unwrap();
    }
    let (mut copies, mut rounds) = (0, 0);
    for _ in 0..1000 {
        let wiped = store.wipe(true).unwrap();
        copies += usize::from(matches!(wiped, Wiped::Moved(..)));
        rounds += usize::from(matches!(wiped, Wiped::Round));
        if let Wiped::Zeroing(job) = wiped {
            job.run();
        }
        store.commit_durably().unwrap();
        store.run_jobs();
    }
    assert_eq!((copies, rounds, store.is_wiping()), (14, 1, false));
}
