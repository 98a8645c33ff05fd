//! A failure in the very commit that ends a sync, which no fault of a disk can be aimed at from outside.

use instep_disk::SimDisk;
use instep_model::{ClusterMap, NodeInfo, SecretKey, Selection, SpaceId};
use instep_store::device::Store;
use instep_wire::Now;
use rand::{SeedableRng, rngs::StdRng};

use super::Space;
use crate::{Config, Error, Event, core::Core, meta::Joined};

#[test]
fn a_sync_whose_end_is_in_a_failed_commit_ends_in_a_later_one() {
    let (id, key) = (SpaceId([7; 32]), |number: u8| SecretKey::from_seed([number; 32]));
    let node =
        |index| NodeInfo { index, id: key(index as u8).id(), address: format!("n{index}:1"), zone: String::new() };
    let config = Config::new(key(8), ClusterMap::new(&key(9), (0..3).map(node).collect()).unwrap());
    let disk = SimDisk::new(0).shared();
    let store = Store::open(disk.clone(), instep_store::Config::device(0)).unwrap();
    let core =
        &mut Core::open(crate::core::Reserve::open(disk), store, config, (0, StdRng::seed_from_u64(0)), Now::ZERO)
            .unwrap();
    let mut space = Space::new(
        core,
        id,
        Joined { selection: Selection::from_iter([]), index_complete: false, on_demand: [].into() },
    );
    let token = space.sync(core).unwrap();
    space.syncs.note_subscribed(1, Now::ZERO);
    space.syncs.deny();
    let is_end = |event: &Event| matches!(event, Event::SyncDenied { token: ended, .. } if *ended == token);

    space.guarded(core, |space, core| {
        space.advance_syncs(core)?;
        assert!(!space.syncs.are_waiting());
        Err(Error::StorageFull)
    });
    assert!(!core.is_telling(is_end));
    space.guarded(core, |space, core| space.advance_syncs(core));
    assert!(core.is_telling(is_end), "the sync never ends");

    space.reload(core);
    assert!(!space.syncs.are_waiting(), "the sync would end twice");
}
