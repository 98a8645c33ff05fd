//! Large payloads that lag behind their records, find no room, or are lost.

mod deposits;
mod files;
mod lacking;
mod lost;
mod uploads;
mod verdicts;

use instep_disk::SimDisk;
use instep_model::ChangeId;
use instep_replica::SaveState;
use instep_sim::{Crash, Host, Tablet, World, secs};

const READING: Option<&str> = Some("read payloads");
const MB: usize = 1 << 20;

fn photo(world: &mut World, camera: Tablet, bytes: usize) -> ChangeId {
    world.try_create(camera, "photo", Some(bytes)).unwrap().change
}

fn saved_photo(world: &mut World, camera: Tablet, bytes: usize) -> ChangeId {
    let change = photo(world, camera, bytes);
    world.wait_until("the camera is told", secs(60), |world| is_told(world, camera, change));
    change
}

/// Has `taker` log a photo of which `second` has the second copy, and cuts it off from that one before the record is there.
fn strand(world: &mut World, camera: Tablet, [taker, second]: [Host; 2]) -> ChangeId {
    world.reach_only(camera, taker);
    let change = photo(world, camera, 100_000);
    assert!(world.run_until_logged(taker));
    world.separate(taker, &[second]);
    world.drop_connections(taker, Some(second));
    change
}

fn is_told(world: &World, camera: Tablet, change: ChangeId) -> bool {
    matches!(world.replica(camera).save_state(camera.space, change), Ok(SaveState::Saved))
}

fn copies(world: &World, change: ChangeId, nodes: &[Host]) -> usize {
    nodes.iter().filter(|node| world.is_durable_on(change, **node)).count()
}

#[track_caller]
fn wait_ready(world: &mut World, nodes: &[Host]) {
    world.wait_until("they are ready", secs(20), |world| nodes.iter().all(|node| world.node(*node).status().ready));
}

fn restart(world: &mut World, node: Host) {
    world.crash(node, Crash::Kill);
    world.start(node);
}

fn payload_files(disk: &SimDisk) -> Vec<String> {
    disk.files().into_iter().map(|(path, _)| path).filter(|path| path.starts_with("payloads/")).collect()
}
