//! A sound disk that gives wrong bytes for a moment, whoever reads it.

use instep_disk::Misread;
use instep_model::SpaceId;
use instep_wire::Record;

use crate::{
    damage::has_set_apart,
    holes::reading_from_disk,
    network::{Cluster, seconds},
};

const SPELLS: [(u32, u32); 4] = [(1, 100), (4, 100), (20, 100), (40, 50)];

fn misread(cluster: &Cluster, (times, percent): (u32, u32), after: u32) {
    let disk = &cluster.machines[0].disk;
    let (path, len) = disk.files().into_iter().find(|(path, _)| path.starts_with("store/log/")).unwrap();
    disk.misread(&path, 0..len, Misread { after, times, percent });
}

fn fill(cluster: &mut Cluster, space: SpaceId) -> Vec<Record> {
    let records = cluster.write(0, space, 399, 300);
    // A node keeps its last write in memory.
    cluster.write(0, space, 1, 300);
    cluster.run(seconds(5));
    records
}

#[track_caller]
fn assert_keeps_its_log(cluster: &mut Cluster, space: SpaceId) {
    assert_eq!(cluster.within(seconds(40), |it| has_set_apart(it, 0)), None);
    cluster.until_ready();
    assert!(!cluster.status(0).recovering);
    assert_eq!(cluster.agree(space), 400);
}

#[test]
fn the_scrub_looks_again() {
    for (spell, parity_after) in SPELLS.into_iter().zip([None, Some(seconds(1))].into_iter().cycle()) {
        let mut cluster = Cluster::cold(3, 0);
        cluster.machines[0].config.parity_after = parity_after;
        for node in 0..3 {
            cluster.start(node);
        }
        cluster.until_ready();
        let space = cluster.create_space("depot");
        fill(&mut cluster, space);
        misread(&cluster, spell, 0);
        assert_keeps_its_log(&mut cluster, space);
    }
}

#[test]
fn a_stream_looks_again() {
    for spell in SPELLS {
        let (mut cluster, space) = reading_from_disk();
        cluster.freeze(2);
        fill(&mut cluster, space);
        misread(&cluster, spell, 0);
        cluster.cut(1, 2);
        cluster.thaw(2);
        cluster.until("node 2 has caught up", seconds(10), |it| it.status(2).counters.visible > 400);
        cluster.blocked.clear();
        assert_keeps_its_log(&mut cluster, space);
    }
}

#[test]
fn a_read_of_a_history_looks_again() {
    for spell in SPELLS {
        let (mut cluster, space) = reading_from_disk();
        let records = fill(&mut cluster, space);
        misread(&cluster, spell, 0);
        let failed = records.iter().take(2).filter(|record| !cluster.shows(0, space, record)).count();
        assert!(failed > 0 || spell != (20, 100));
        assert_keeps_its_log(&mut cluster, space);
    }
}

#[test]
fn a_start_looks_again() {
    for (spell, after) in SPELLS.into_iter().flat_map(|spell| (0..4).map(move |after| (spell, after))) {
        let (mut cluster, space) = reading_from_disk();
        fill(&mut cluster, space);
        cluster.stop(0);
        let disk = cluster.machines[0].disk.shared();
        let index = cluster.machines[0].disk.files().into_iter().filter(|(path, _)| path.starts_with("store/index"));
        for (path, _) in index {
            disk.remove(&path).unwrap();
        }
        misread(&cluster, spell, after);
        cluster.start(0);
        assert_keeps_its_log(&mut cluster, space);
    }
}
