//! Keyed writes, which an app repeats, and the check that a repeat does no harm.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ChangeId, Json, TreeId, parse_patch};
use instep_replica::{Edit, Error, Keyed, Object, Replica, Result, Staged, Target};

use crate::{Tablet, World, app::Body};

/// A batch under a key, which can be made any number of times.
#[derive(Debug, Clone)]
pub struct KeyedWrite {
    key: String,
    writes: Vec<(Target, Body)>,
}

/// Where a change stands in a keyed write. Twins have the same.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot {
    author: Tablet,
    key: String,
    index: usize,
}

impl KeyedWrite {
    /// The same, under a key that ends with this time.
    pub fn at(self, time_ms: u64) -> Self {
        Self { key: format!("{}@{time_ms}", self.key), ..self }
    }
}

impl World {
    /// Makes up a batch with a new key. Each change has so many opaque bytes, or else a little JSON. A [`Target::After`]
    /// names the change just before it, and the last change starts an object.
    pub fn plan_keyed(&mut self, writes: Vec<(Target, Option<usize>)>) -> KeyedWrite {
        self.record.keys += 1;
        let writes = writes.into_iter().map(|(target, bytes)| (target, self.invent(bytes))).collect();
        KeyedWrite { key: format!("form {}", self.record.keys), writes }
    }

    /// Makes a keyed write, for the first time or again, and checks that it has the same objects as before.
    pub fn write_keyed(&mut self, tablet: Tablet, write: &KeyedWrite) -> Result<Keyed> {
        let (edits, contents) = self.stage(tablet, write.writes.clone())?;
        let mut staged = Vec::<Staged>::new();
        for Edit { target, content } in edits {
            match (target, staged.last_mut()) {
                (Target::After(_), Some(last)) => last.contents.push(content),
                (target, _) => staged.push(Staged { target, contents: vec![content] }),
            }
        }
        let (replica, time_ms) = (self.replica(tablet), self.time_ms(tablet));
        let mut key = replica.stager().key_writes(&write.key, &mut staged)?;
        Replica::look_for_twin(|read| read(replica), tablet.space, &mut key, &staged, time_ms)?;
        let targets = write.writes.iter().map(|(target, _)| target.clone());
        let edits = targets.zip(staged.into_iter().flat_map(|write| write.contents));
        let edits = edits.map(|(target, content)| Edit { target, content }).collect();
        let (commit, keyed) =
            self.call(tablet, |replica, now| replica.write_keyed(tablet.space, &key, (None, edits), time_ms, now))?;
        let slot = |index| Slot { author: tablet, key: write.key.clone(), index };
        match &keyed {
            Keyed::Repeated(last) => self.check_same_object(slot(write.writes.len() - 1), last.object),
            Keyed::New(written) => {
                self.note_batch(tablet, commit, written.clone(), contents)?;
                for (index, written) in written.iter().enumerate() {
                    self.check_same_object(slot(index), written.object);
                    self.record.slots.insert(written.change, slot(index));
                }
            }
        }
        Ok(keyed)
    }

    /// Repeats a write of one change in a folder that has forgotten it, and that now chooses another period. Nodes must refuse that.
    pub(crate) fn start_second_object(&mut self, tablet: Tablet, write: &KeyedWrite) -> ChangeId {
        let original = self.record.keyed_objects.remove(&Slot { author: tablet, key: write.key.clone(), index: 0 });
        let Ok(Keyed::New(written)) = self.write_keyed(tablet, write) else { panic!("the folder knows the key") };
        assert_ne!(Some(written[0].object), original, "the repeat is in the period of its original");
        self.record.second_objects.insert(written[0].change);
        self.record.changes.entry(written[0].change).and_modify(|change| change.required = false);
        written[0].change
    }

    fn check_same_object(&mut self, slot: Slot, object: TreeId) {
        let first = *self.record.keyed_objects.entry(slot.clone()).or_insert(object);
        assert!(first == object || self.has_expired(first), "a repeat of {slot:?} has made a second object");
    }

    /// Checks an object's value, bytes and conflicts against their definitions. Its patches must be flat, and differ unless
    /// they are twins. Gives the number of repeats in its history.
    ///
    /// Of twins, the first that was made writes, and whatever follows any of them follows that write. The writes of a field that
    /// no other follows are its *last*. If the author's clock `went_back`, this only checks that no edit without a key is undone.
    pub fn check_twins(&self, tablet: Tablet, object: TreeId, went_back: bool) -> usize {
        let Object { entry, value, conflicts, .. } = match self.replica(tablet).object(tablet.space, object) {
            Err(Error::NotFound(_) | Error::NotHeld(_)) => return 0,
            read => read.expect("the object can be read"),
        };
        let held = self.record.history(object, &entry.held_heads);
        let (mut originals, mut follows) = (BTreeMap::new(), BTreeMap::<ChangeId, BTreeSet<ChangeId>>::new());
        // By field, where the empty name stands for the bytes.
        let mut last_writes = BTreeMap::<String, BTreeMap<ChangeId, Json>>::new();
        let mut repeats = 0;
        for id in self.record.trees[&object].changes.iter().filter(|id| held.contains(id)) {
            let (change, slot) = (&self.record.changes[id], self.record.slots.get(id));
            let original = slot.map_or(*id, |slot| *originals.entry(slot).or_insert(*id));
            let parents = change.parents.iter().filter_map(|parent| follows.get(parent));
            let seen = BTreeSet::from_iter(parents.flatten().copied().chain([original]));
            let fields = match parse_patch(change.payload.as_deref().unwrap_or_default()) {
                _ if original != *id => BTreeMap::new(),
                Ok(Json::Object(fields)) => fields,
                _ => BTreeMap::from([(String::new(), Json::Null)]),
            };
            for (field, part) in fields {
                let writes = last_writes.entry(field).or_default();
                if !went_back || slot.is_none() {
                    writes.retain(|earlier, _| !seen.contains(earlier));
                }
                writes.insert(*id, part);
            }
            repeats += usize::from(original != *id);
            follows.insert(*id, seen);
        }

        let name = self.name(tablet);
        let last_bytes = last_writes.remove("").unwrap_or_default();
        let opaque = Replica::last_opaque(&|read| read(self.replica(tablet)), tablet.space, object).unwrap_or_default();
        let slot = opaque.and_then(|id| self.record.slots.get(&id));
        let shown = slot.map(|slot| originals[slot]).or(opaque);
        assert!(
            shown.map_or(last_bytes.is_empty(), |id| last_bytes.contains_key(&id)),
            "{name} shows the bytes of {shown:?}"
        );
        for (field, writes) in &last_writes {
            let shown = &value[&**field];
            assert!(writes.values().any(|it| it == shown), "{name} has undone {writes:?} in {entry:?} with {shown}");
        }
        for conflict in &conflicts {
            let winner = conflict.values.last().map(|side| &side.value);
            assert_eq!(winner, value.pointer(&conflict.path), "{name} names the wrong winner in {entry:?}");
        }
        if !went_back {
            let sides = |sides: &[instep_replica::Side]| sides.iter().map(|it| (it.change, it.value.clone())).collect();
            let shown = BTreeMap::from_iter(conflicts.iter().map(|it| (it.path[1..].to_owned(), sides(&it.values))));
            last_writes.retain(|_, writes| writes.len() > 1);
            assert_eq!(shown, last_writes, "{name} has other conflicts in {entry:?}");
        }
        repeats
    }
}
