//! A running node finds that its index is damaged, and builds it again.

use instep_model::SpaceId;

use crate::{
    client::writer,
    network::{Cluster, seconds},
};

/// More than a rebuild reads at a time.
const OBJECTS: u64 = 9000;

fn loaded() -> (Cluster, SpaceId) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    for _ in 0..3 {
        cluster.write(0, space, OBJECTS as usize / 3, 10);
    }
    cluster.run(seconds(5));
    (cluster, space)
}

/// Damages the index of node 0, and returns once that has begun a new one.
fn begin_rebuild(cluster: &mut Cluster) {
    let disk = cluster.machines[0].disk.clone();
    for (path, len) in disk.files().into_iter().filter(|(path, _)| path.starts_with("store/index-1/stubs")) {
        for at in (0..len).step_by(500) {
            disk.flip_byte(&path, at);
        }
    }
    let has_begun = |_: &Cluster| disk.files().iter().any(|(path, _)| path.starts_with("store/index-2"));
    cluster.until("the damage is found", seconds(55), has_begun);
}

fn has_a_part(cluster: &Cluster, space: SpaceId) -> bool {
    cluster.node(0).space(space).is_some_and(|it| (1..OBJECTS).contains(&it.objects))
}

#[test]
fn nobody_is_served_from_a_part_of_the_index() {
    let (mut cluster, space) = loaded();
    let session = cluster.subscribe(0, space);
    cluster.until("it is served", seconds(1), |it| it.client.streams.get(&session) == Some(&Ok(OBJECTS)));
    begin_rebuild(&mut cluster);
    assert!(!cluster.is_open(session));

    cluster.until("a part is indexed", seconds(1), |it| has_a_part(it, space));
    let (status, of_space) = (cluster.status(0), cluster.node(0).space(space).unwrap());
    assert!(status.recovering && !status.ready && !of_space.serving && !of_space.can_save && of_space.lack.is_some());
    let early = cluster.subscribe(0, space);
    cluster.until("all is indexed", seconds(1), |it| !it.status(0).recovering);
    assert!(!cluster.is_open(early) && !cluster.client.streams.contains_key(&early));

    let next = cluster.subscribe(0, space);
    cluster.until("the next is served", seconds(2), |it| it.client.streams.get(&next) == Some(&Ok(OBJECTS)));
}

#[test]
fn a_rebuild_beside_a_dead_owner_ends_with_the_other_two_saving() {
    let (mut cluster, space) = loaded();
    begin_rebuild(&mut cluster);
    cluster.stop(2);
    cluster.until("it is ready", seconds(5), |it| it.status(0).ready);
    cluster.write(0, space, 1, 10);
    assert_eq!(cluster.agree(space), OBJECTS + 1);
}

#[test]
fn a_disk_that_hangs_during_a_rebuild_is_noticed() {
    let (mut cluster, space) = loaded();
    cluster.machines[0].held_label = Some("flush");
    begin_rebuild(&mut cluster);
    cluster.machines[0].disk_hangs = true;
    cluster.until("it is noticed", seconds(15), |it| it.node(0).report().is_disk_hung());
    assert!(cluster.status(0).recovering);

    cluster.machines[0].held_label = None;
    cluster.machines[0].disk_hangs = false;
    cluster.until_ready();
    assert_eq!(cluster.agree(space), OBJECTS);
}

#[test]
fn a_stop_during_a_rebuild_does_not_make_an_unsaved_change_count_as_saved() {
    let (mut cluster, space) = loaded();
    for peer in [1, 2] {
        cluster.machines[peer].held_label = Some("sync log");
    }
    let unsaved = cluster.client.create(&writer(), space, 10);
    cluster.offer(0, space, std::slice::from_ref(&unsaved));
    cluster.until("it is logged", seconds(1), |it| it.status(0).unsaved == 1);
    cluster.isolate(0);
    begin_rebuild(&mut cluster);
    cluster.until("a part is indexed", seconds(1), |it| has_a_part(it, space));

    cluster.machines[0].node.as_mut().unwrap().finish().unwrap();
    cluster.stop(0);
    cluster.start(0);
    assert_eq!(cluster.node(0).space(space).unwrap().objects, OBJECTS);
    assert_eq!(cluster.status(0).unsaved, 1);
}
