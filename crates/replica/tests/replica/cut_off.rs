//! Creating by key and leaving, with the disk failing at every point.

use instep_model::TreeId;
use instep_payload::Files;
use instep_replica::{Edit, Error, Event, Keyed, Result, Staged, Written, verify};
use serde_json::json;

use crate::{
    alone::{Alone, SPACE, note},
    ty,
};

fn create(alone: &mut Alone) -> Result<Written> {
    let edit = alone.patch(note(), json!({"a": "x".repeat(9000)}));
    crate::create_keyed(&mut alone.replica, SPACE, edit, alone.now)
}

#[test]
fn a_keyed_write_that_is_repeated_after_a_power_cut_makes_one_object() {
    let mut outcomes = [0, 0];
    for (writes, seed) in (0..6).flat_map(|writes| (0..4).map(move |seed| (writes, seed))) {
        let mut alone = Alone::new(seed);
        alone.disk.crash_after(writes);
        let first = create(&mut alone).ok();
        alone.run();
        let mut alone = alone.lose_power();
        let kept = alone.replica.unsaved(SPACE, None, 9).unwrap().items.len();
        outcomes[kept] += 1;
        let again = create(&mut alone).unwrap();
        assert!(kept == 0 || first == Some(again));
        assert_eq!(alone.replica.unsaved(SPACE, None, 9).unwrap().items.len(), 1);
    }
    assert!(outcomes[0] > 0 && outcomes[1] > 0);
}

#[test]
fn the_repeat_of_a_write_whose_fsync_failed_is_that_write() {
    for restarts in [false, true] {
        let mut alone = Alone::new(5);
        alone.disk.fail_syncs(1);
        let failed = create(&mut alone).unwrap();
        assert!(alone.run().iter().any(|event| matches!(event, Event::StorageFailed { .. })));
        for _ in 0..3 {
            drop(alone.run());
        }
        let mut alone = if restarts { alone.lose_power() } else { alone };
        assert!(alone.replica.entry(SPACE, failed.object).is_ok());
        let made = create(&mut alone).unwrap();
        assert!(made == failed && alone.replica.entry(SPACE, made.object).is_ok());
    }
}

#[test]
fn a_power_cut_during_a_leave_keeps_all_of_the_space_or_nothing() {
    let (mut outcomes, mut confirmations) = ([0, 0], 0);
    for (writes, seed) in (0..12).flat_map(|writes| (0..3).map(move |seed| (writes, seed))) {
        let mut alone = Alone::new(seed);
        let files = Files::open(alone.disk.shared()).unwrap();
        let mut writer = files.writer().unwrap();
        std::io::copy(&mut &[3; 200_000][..], &mut writer).unwrap();
        let payload = writer.finish().unwrap().keep(SPACE, &ty("photo"), TreeId([1; 32])).unwrap();
        alone.disk.crash_after(writes);
        let commit = alone.replica.leave(SPACE, alone.now);
        let events = alone.run();
        let confirmed = commit.is_ok_and(|commit| events.contains(&Event::Durable(commit)));
        let alone = alone.lose_power();
        let is_left = matches!(alone.replica.digest(SPACE), Err(Error::NotJoined(_)));
        let files = Files::open(alone.disk.shared()).unwrap();
        assert!(is_left == files.lacks(&payload) && (is_left || !confirmed), "{writes} writes, seed {seed}");
        outcomes[usize::from(is_left)] += 1;
        confirmations += usize::from(confirmed);
        drop(alone.replica);
        assert_eq!(verify(alone.disk.shared()).unwrap().problems, [""; 0]);
    }
    assert!(outcomes[0] > 0 && outcomes[1] > 0 && confirmations > 0, "{outcomes:?}, {confirmations} confirmed");
}

#[test]
fn a_batch_under_a_key_of_0_7_0_is_not_taken_for_a_repeat_by_its_last_write() {
    let mut alone = Alone::new(6);
    let write = |alone: &mut Alone, values: &[u8]| {
        let edits = values.iter().map(|value| alone.patch(note(), json!(value)));
        let mut writes = Vec::from_iter(edits.map(|it| Staged { target: it.target, contents: vec![it.content] }));
        let key = alone.replica.stager().key_writes("sheet", &mut writes)?;
        let edits = writes.into_iter().map(|mut it| Edit { target: it.target, content: it.contents.remove(0) });
        alone.replica.write_keyed(SPACE, &key, (None, edits.collect()), 1, alone.now).map(|(_, keyed)| keyed)
    };
    write(&mut alone, &[1, 9]).unwrap();
    let store = alone.replica.store_mut();
    let (name, record) = store.scan_meta(b"i", b"i").next().unwrap().unwrap();
    store.put_meta(&name, &record[..record.len() - 32]).and_then(|()| store.commit_durably()).unwrap();
    assert!(matches!(write(&mut alone, &[2, 9]), Err(Error::KeyReused(_))));
    assert!(matches!(write(&mut alone, &[9]), Ok(Keyed::Repeated(_))));
}
