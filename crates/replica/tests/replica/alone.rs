//! What a device does with no cluster in reach.

use std::io::{Read, Seek, SeekFrom};

use bytes::Bytes;
use instep_disk::SimDisk;
use instep_model::{
    ChangeId, ClusterMap, Heads, NodeInfo, SecretKey, Selection, SetHash, SpaceId, TreeId, space_digest,
};
use instep_replica::{
    Commit, Config, Content, Edit, Error, Event, Filter, LongWrite, Now, Output, Replica, Result, State, Stored,
    Target, Written, verify,
};
use serde_json::json;

use crate::ty;

pub const SPACE: SpaceId = SpaceId([7; 32]);

pub struct Alone {
    pub disk: SimDisk,
    pub replica: Replica,
    pub now: Now,
}

pub fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

/// Opens a device of a cluster whose admin has the key 9.
pub fn open(disk: &SimDisk) -> Result<Replica> {
    Replica::open(disk.shared(), config(), disk.writes(), Now::ZERO)
}

pub fn config() -> Config {
    let node =
        |index| NodeInfo { index, id: key(index as u8).id(), address: format!("n{index}:1"), zone: String::new() };
    let map = ClusterMap::new(&key(9), (0..3).map(node).collect()).unwrap();
    Config::new(key(8), map)
}

impl Alone {
    pub fn new(seed: u64) -> Self {
        let mut alone = Self::on(SimDisk::new(seed));
        alone.select(&["note", "photo"]);
        alone
    }

    pub fn on(disk: SimDisk) -> Self {
        Self { replica: open(&disk).unwrap(), disk, now: Now::ZERO }
    }

    pub fn select(&mut self, types: &[&str]) {
        let selection: Selection = types.iter().map(|name| ty(name)).collect();
        self.replica.select(SPACE, selection, self.now).unwrap();
        self.run();
    }

    /// Lets a second pass, runs all jobs, and gives the events.
    pub fn run(&mut self) -> Vec<Event> {
        self.now += Now::from_secs(1);
        let (mut events, mut busy) = (Vec::new(), true);
        while std::mem::take(&mut busy) {
            self.replica.tick(self.now);
            while let Some(output) = self.replica.poll(self.now) {
                match output {
                    Output::Job(job) => (job.run(), busy = true).0,
                    Output::Event(event) => events.push(event),
                    _ => {}
                }
            }
        }
        events
    }

    pub fn lose_power(self) -> Self {
        self.disk.power_loss();
        drop(self.replica);
        Self::on(self.disk)
    }

    pub fn patch(&self, target: Target, value: serde_json::Value) -> Edit {
        Edit { target, content: self.replica.stager().patch(value.to_string().into()).unwrap() }
    }

    pub fn photo(&self, bytes: &[u8]) -> Edit {
        Edit { target: Target::Create(ty("photo")), content: self.replica.stager().stream(&mut &*bytes).unwrap() }
    }

    pub fn write(&mut self, edits: Vec<Edit>) -> Result<Vec<Written>> {
        self.replica.write(SPACE, edits, 1, self.now).map(|(_, written)| written)
    }

    pub fn write_patch(&mut self, target: Target, value: serde_json::Value) -> Result<Written> {
        Ok(self.write(vec![self.patch(target, value)])?.remove(0))
    }

    /// Stores `notes` new notes and a photo as an unfinished write.
    pub fn begin(&mut self, notes: usize) -> Result<LongWrite> {
        let mut edits: Vec<_> = (0..notes).map(|number| self.patch(note(), json!(number))).collect();
        let content = self.replica.stager().bytes(vec![3; 20_000].into())?;
        edits.push(Edit { target: Target::Create(ty("photo")), content });
        let mut write = self.replica.begin_write(SPACE, self.now)?;
        write.add(edits, 1)?;
        while self.replica.store_slice(&mut write, self.now)? != Stored::All {
            self.run();
        }
        Ok(write)
    }

    pub fn finish(&mut self, write: LongWrite) -> Result<Commit> {
        Ok(self.replica.finish_write(write, Vec::new(), 1, self.now)?.0)
    }

    /// How many of the store's keys start with `letter`.
    pub fn stored(&mut self, letter: &[u8]) -> usize {
        self.replica.store_mut().scan_meta(letter, letter).count()
    }

    pub fn objects(&self) -> usize {
        self.replica.list(SPACE, &Filter::default(), None, 1000).unwrap().items.len()
    }

    pub fn payload_files(&self) -> usize {
        self.disk.files().iter().filter(|(path, _)| path.starts_with("payloads/")).count()
    }
}

pub fn note() -> Target {
    Target::Create(ty("note"))
}

pub fn after(object: TreeId, parents: &[ChangeId]) -> Target {
    Target::Append { object, parents: Some(parents.iter().copied().collect::<Heads>()).filter(|p| !p.is_empty()) }
}

#[test]
fn unsaved_writes_show_in_values_histories_counts_and_the_digest() {
    let mut alone = Alone::new(0);
    let first = alone.write_patch(note(), json!({"a": 1, "b": 1})).unwrap();
    let left = alone.write_patch(after(first.object, &[]), json!({"a": 2})).unwrap();
    let right = alone.write_patch(after(first.object, &[first.change]), json!({"b": null})).unwrap();
    alone.run();
    for alone in [&alone.replica.object(SPACE, first.object).unwrap(), &{
        alone = alone.lose_power();
        alone.replica.object(SPACE, first.object).unwrap()
    }] {
        assert_eq!(alone.value, json!({"a": 2}));
        assert_eq!(alone.entry.heads, Heads::from_iter([left.change, right.change]));
        assert_eq!(alone.entry.state, State::Present);
    }

    let merge = alone.write_patch(after(first.object, &[]), json!({})).unwrap();
    assert_eq!(merge.parents.len(), 2);
    let start = alone.replica.history(SPACE, first.object, None, 2).unwrap();
    let rest = alone.replica.history(SPACE, first.object, start.next, 10).unwrap();
    assert_eq!(Vec::from_iter(start.items.iter().map(|step| step.id)), [first.object.as_change(), first.change]);
    assert_eq!((rest.items.len(), rest.items[2].id, rest.next), (3, merge.change, None));

    let mut hash = SetHash::default();
    hash.insert(&first.object, &Heads::one(merge.change));
    let status = alone.replica.status(SPACE, alone.now).unwrap();
    assert_eq!(status.digest, space_digest([(ty("note"), hash.digest())]));
    assert_eq!((status.counts.present, status.unsaved, status.in_step), (1, 4, false));

    alone.write(vec![Edit { target: after(first.object, &[]), content: Content::tombstone() }]).unwrap();
    let object = alone.replica.object(SPACE, first.object).unwrap();
    assert!(object.deleted && object.value.is_null());
}

#[test]
fn a_write_with_one_bad_edit_changes_nothing() {
    let mut alone = Alone::new(1);
    let [one, other] = [0, 1].map(|_| alone.write_patch(note(), json!({})).unwrap());
    let digest = alone.replica.digest(SPACE).unwrap();
    for (target, code) in [
        (Target::Create(ty("drawing")), "type_not_selected"),
        (Target::Create(instep_model::TypeName::members()), "invalid"),
        (Target::After(5), "invalid"),
        (after(one.object, &[other.change]), "invalid"),
        (after(one.object, &[one.object.as_change()]), "invalid"),
        (Target::Append { object: one.object, parents: Some(Heads::default()) }, "invalid"),
        // Not "not_found": this device has never had the whole index.
        (after(TreeId([1; 32]), &[]), "not_held"),
    ] {
        let good = [alone.photo(&[1; 50_000]), alone.patch(after(other.object, &[]), json!({"a": 1}))];
        let mut edits = Vec::from(good);
        edits.push(alone.patch(target, json!({})));
        alone.replica.stager().sign(SPACE, &mut edits, 1).unwrap();
        assert_eq!(alone.write(edits).unwrap_err().code(), code);
        assert_eq!((alone.replica.digest(SPACE).unwrap(), alone.payload_files()), (digest, 0));
    }
    assert!(matches!(alone.replica.stager().patch(Bytes::from_static(b"{")), Err(Error::Invalid(_))));
    alone.run();
    assert_eq!(alone.lose_power().replica.digest(SPACE).unwrap(), digest);
}

#[test]
fn edits_that_were_signed_ahead_must_keep_their_places() {
    let mut alone = Alone::new(2);
    let chain = |alone: &Alone| {
        let mut edits = vec![alone.patch(note(), json!(1)), alone.patch(note(), json!(2))];
        edits.push(alone.patch(Target::After(0), json!(3)));
        alone.replica.stager().sign(SPACE, &mut edits, 1).unwrap();
        edits
    };
    let mut swapped = chain(&alone);
    swapped.swap(0, 1);
    assert_eq!(alone.write(swapped).unwrap_err().code(), "invalid");
    let written = alone.write(chain(&alone)).unwrap();
    assert_eq!(alone.replica.object(SPACE, written[0].object).unwrap().value, json!(3));
}

#[test]
fn the_same_edit_twice_in_a_millisecond_makes_two_changes() {
    let mut alone = Alone::new(3);
    let first = alone.write_patch(note(), json!({})).unwrap();
    let once = alone.write_patch(after(first.object, &[first.change]), json!(1)).unwrap();
    let child = alone.write_patch(after(first.object, &[]), json!(2)).unwrap();
    let again = alone.write_patch(after(first.object, &[first.change]), json!(1)).unwrap();
    assert_ne!(again.change, once.change);
    let heads = Heads::from_iter([child.change, again.change]);
    assert_eq!(alone.replica.entry(SPACE, first.object).unwrap().heads, heads);
    assert_eq!(alone.replica.status(SPACE, alone.now).unwrap().unsaved, 4);
}

#[test]
fn many_writes_share_one_fsync_and_are_confirmed_only_after_it() {
    let mut alone = Alone::new(4);
    // The first write also makes the name of the second copy durable.
    alone.write_patch(note(), json!({})).unwrap();
    alone.run();
    let syncs = alone.disk.syncs();
    let write = |_| alone.replica.write(SPACE, vec![alone.patch(note(), json!({}))], 1, alone.now).unwrap().0;
    let last = (0..100).map(write).last().unwrap();
    assert!(alone.replica.durable() < last && alone.disk.syncs() == syncs);
    assert!(alone.run().contains(&Event::Durable(last)));
    assert_eq!(alone.disk.syncs(), syncs + 2, "one for each copy of the commit log");
    assert_eq!(alone.lose_power().objects(), 101);
}

#[test]
fn a_power_cut_at_any_point_keeps_all_of_a_write_or_none() {
    let mut outcomes = [0, 0];
    for (writes, seed) in (0..24).flat_map(|writes| (0..4).map(move |seed| (writes, seed))) {
        let mut alone = Alone::new(seed);
        let mut edits: Vec<_> = (0..9).map(|number| alone.patch(note(), json!(number))).collect();
        edits.push(alone.photo(&[3; 200_000]));
        alone.disk.crash_after(writes);
        let commit = alone.replica.write(SPACE, edits, 1, alone.now).map(|(commit, _)| commit);
        let events = alone.run();
        let confirmed = commit.is_ok_and(|commit| events.contains(&Event::Durable(commit)));
        let alone = alone.lose_power();
        assert!(alone.objects() == 10 || alone.objects() == 0 && !confirmed);
        outcomes[alone.objects() / 10] += 1;
        drop(alone.replica);
        assert_eq!(verify(alone.disk.shared()).unwrap().problems, [""; 0]);
    }
    assert!(outcomes[0] > 0 && outcomes[1] > 0);
}

#[test]
fn a_write_that_does_not_fit_fails_and_later_ones_work_once_there_is_room() {
    let mut alone = Alone::new(5);
    let kept = alone.write_patch(note(), json!({"a": 1})).unwrap();
    alone.run();
    let edits = vec![alone.photo(&[1; 50_000]), alone.patch(after(kept.object, &[]), json!({"a": "x".repeat(9000)}))];
    alone.disk.set_quota(0);
    assert_eq!(alone.write(edits).unwrap_err().code(), "storage_full");
    alone.run();
    assert_eq!(alone.replica.object(SPACE, kept.object).unwrap().value, json!({"a": 1}));
    assert!(alone.replica.status(SPACE, alone.now).unwrap().storage_full);
    alone.disk.set_quota(0);
    assert_eq!(alone.write_patch(note(), json!({})).unwrap_err().code(), "storage_full");

    alone.disk.set_capacity(None);
    alone.run();
    alone.write_patch(note(), json!({})).unwrap();
    alone.run();
    assert_eq!(alone.payload_files(), 0);
    assert_eq!(alone.lose_power().objects(), 2);
}

#[test]
fn a_long_write_appears_all_at_once_and_as_it_does_after_opening() {
    for earlier in [0, 500] {
        let mut alone = Alone::new(8);
        alone.write((0..earlier).map(|number| alone.patch(note(), json!(number))).collect()).unwrap();
        let write = alone.begin(299).unwrap();
        let beside = alone.write_patch(note(), json!({})).unwrap();
        alone.run();
        let status = |alone: &Alone| alone.replica.status(SPACE, alone.now).map(|s| (s.digest, s.by_type, s.unsaved));
        assert_eq!((alone.objects(), status(&alone).unwrap().2), (earlier + 1, earlier as u64 + 1));

        let edit = alone.patch(after(beside.object, &[]), json!({"a": 1}));
        alone.replica.finish_write(write, vec![edit], 1, alone.now).unwrap();
        let finished = (alone.objects(), status(&alone).unwrap());
        assert_eq!((finished.0, finished.1.2), (earlier + 301, earlier as u64 + 302));
        alone.run();
        let alone = alone.lose_power();
        assert_eq!((alone.objects(), status(&alone).unwrap()), finished);
    }
}

#[test]
fn a_power_cut_at_any_point_keeps_all_of_a_long_write_or_leaves_nothing_of_it() {
    let mut outcomes = [0, 0];
    for (writes, seed) in (0..96).flat_map(|writes| (0..3).map(move |seed| (writes, seed))) {
        let mut alone = Alone::new(seed);
        alone.disk.crash_after(writes);
        let commit = alone.begin(399).and_then(|write| alone.finish(write));
        let events = alone.run();
        let confirmed = commit.is_ok_and(|commit| events.contains(&Event::Durable(commit)));
        let Alone { disk, .. } = alone.lose_power();
        assert_eq!(verify(disk.shared()).unwrap().problems, [""; 0]);
        let mut alone = Alone::on(disk);
        let kept = alone.objects();
        assert!(kept == 400 || kept == 0 && !confirmed);
        outcomes[kept / 400] += 1;
        alone.write_patch(note(), json!({})).unwrap();
        for _ in 0..5 {
            drop(alone.run());
        }
        assert_eq!((alone.stored(b"o"), alone.stored(b"u")), (kept + 1, 0));
        assert_eq!(alone.lose_power().objects(), kept + 1);
    }
    assert!(outcomes[0] > 0 && outcomes[1] > 0);
}

#[test]
fn a_long_write_that_is_dropped_leaves_no_record_or_payload() {
    let mut alone = Alone::new(9);
    let dropped = alone.begin(1).unwrap();
    drop(dropped);
    for _ in 0..2 {
        drop(alone.run());
    }
    assert_eq!((alone.stored(b"u"), alone.stored(b"o"), alone.payload_files()), (0, 0, 0));

    let (finished, dropped) = (alone.begin(1).unwrap(), alone.begin(1).unwrap());
    alone.finish(finished).unwrap();
    drop(dropped);
    for _ in 0..2 {
        drop(alone.run());
    }
    assert_eq!((alone.stored(b"w"), alone.stored(b"o"), alone.payload_files()), (1, 2, 1));
}

#[test]
fn a_long_write_whose_fsync_fails_is_made_durable_whole_by_the_next() {
    let mut alone = Alone::new(10);
    let write = alone.begin(200).unwrap();
    let kept = alone.write_patch(note(), json!({})).unwrap();
    alone.run();
    alone.finish(write).unwrap();
    let objects = alone.objects();
    assert!(objects > 200);
    alone.disk.fail_syncs(1);
    assert!(alone.run().iter().any(|event| matches!(event, Event::StorageFailed { .. })));
    alone.run();
    let alone = alone.lose_power();
    assert!(alone.objects() == objects && alone.replica.entry(SPACE, kept.object).is_ok());
}

#[test]
fn a_long_write_fails_if_its_type_was_deselected_for_a_while() {
    let mut alone = Alone::new(11);
    alone.write(vec![alone.photo(b"small")]).unwrap();
    let write = alone.begin(1).unwrap();
    alone.select(&["note"]);
    alone.select(&["note", "photo"]);
    assert_eq!(alone.finish(write).unwrap_err().code(), "type_not_selected");
}

#[test]
fn an_unsaved_payload_can_be_read_from_any_offset_and_outlasts_narrowing() {
    let mut alone = Alone::new(6);
    let bytes: Vec<_> = (0..400_000u32).map(|at| (at % 251) as u8).collect();
    let photo = alone.write(vec![alone.photo(&bytes)]).unwrap().remove(0);
    alone.select(&[]);
    let mut alone = alone.lose_power();
    alone.run();
    assert_eq!(alone.replica.entry(SPACE, photo.object).unwrap().state, State::Skipped);
    let (mut reader, mut tail) = (alone.replica.payload(SPACE, photo.object, photo.change).unwrap(), Vec::new());
    reader.seek(SeekFrom::Start(150_000)).unwrap();
    reader.read_to_end(&mut tail).unwrap();
    assert_eq!(tail, bytes[150_000..]);
}

#[test]
fn verify_reports_a_damaged_unsaved_payload_and_leaves_a_running_device_alone() {
    let mut alone = Alone::new(7);
    alone.write(vec![alone.photo(&[1; 50_000])]).unwrap();
    alone.run();
    assert!(matches!(verify(alone.disk.shared()), Err(Error::Locked)));
    assert!(matches!(open(&alone.disk), Err(Error::Locked)));
    drop(alone.replica);
    let (path, _) = alone.disk.files().into_iter().find(|(path, _)| path.starts_with("payloads/")).unwrap();
    alone.disk.flip_byte(&path, 100);
    assert_eq!(verify(alone.disk.shared()).unwrap().problem_count, 1);
}

#[test]
fn a_long_history_reads_the_same_while_it_grows_and_branches_as_it_does_afresh() {
    let mut alone = Alone::new(8);
    let first = alone.write_patch(note(), json!({})).unwrap();
    let mut ids = vec![first.change];
    for number in 0..400usize {
        // Now and then an edit follows a much older change, which reorders what was replayed before.
        let parents = if number % 50 == 49 { vec![ids[number / 3]] } else { Vec::new() };
        let patch = json!({format!("field{}", number % 170): number, "last": number});
        ids.push(alone.write_patch(after(first.object, &parents), patch).unwrap().change);
        let read = |alone: &Alone| {
            let history = alone.replica.history(SPACE, first.object, Some(ids[1]), 1000).unwrap();
            (alone.replica.object(SPACE, first.object).unwrap(), history)
        };
        let kept = read(&alone);
        if number % 50 == 0 {
            alone.run();
            alone = alone.lose_power();
            assert_eq!(read(&alone), kept);
        }
    }
}

#[test]
fn edits_that_are_signed_ahead_are_signed_again_only_if_their_heads_have_moved() {
    let mut alone = Alone::new(0);
    let [still, moved] = [(); 2].map(|()| alone.write_patch(note(), json!({})).unwrap());
    let targets = [still.object, moved.object].map(|object| Target::Append { object, parents: None });
    let targets = targets.iter().chain([&Target::After(0), &Target::After(1)]).chain(&targets);
    let mut edits: Vec<_> = targets.map(|target| alone.patch(target.clone(), json!({"a": 1}))).collect();
    let held = [&still, &moved].map(|written| (written.object, (ty("note"), Heads::one(written.change))));
    alone.replica.stager().sign_edits(edits.iter_mut().enumerate(), held.into(), 1);
    let between = alone.write_patch(after(moved.object, &[]), json!({"b": 2})).unwrap();

    let written = alone.write(edits).unwrap();
    let parents = [still.change, between.change].into_iter().chain(written.iter().map(|it| it.change));
    assert!(written.iter().zip(parents).all(|(written, parent)| written.parents == Heads::one(parent)));
    assert_eq!(alone.replica.outbox_work(SPACE).unwrap().signings, 1 + 3);
    alone.run();
    drop(alone.replica);
    assert_eq!(verify(alone.disk.shared()).unwrap().problem_count, 0);
}
