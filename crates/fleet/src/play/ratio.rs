//! Measures how far the payloads that a run writes would shrink, for the types that its devices select.

use std::sync::Mutex;

use super::Stage;
use crate::plan::Plan;
use crate::plan::json::{BLOCK_BYTES, MOST_BYTES, shrunk_bytes};
use crate::plan::workload::TypeSet;
use crate::record::{Entry, Recorder};

/// How many preloaded objects may be looked at to fill a type's last block.
const MOST_OBJECTS: u64 = 5_000;

/// The latest payloads of each selected type, which do not yet make a block.
pub struct Blocks(Vec<Option<Mutex<Vec<u8>>>>);

impl Blocks {
    /// A type counts if a list names it, or else if no list names any.
    pub fn new(plan: &Plan) -> Self {
        let workload = &plan.workload;
        let lists = workload.groups.iter().map(|group| &group.types);
        let lists = lists.chain(workload.events.iter().filter_map(|event| event.types.as_ref()));
        let lists = lists.filter_map(|types| workload.selection(types).ok());
        let lists: Vec<_> = lists.filter(|types| ![TypeSet::ALL, TypeSet::NONE].contains(types)).collect();
        let counts = |kind| lists.is_empty() || lists.iter().any(|types| types.has(kind));
        Self((0..plan.types.len()).map(|kind| counts(kind).then(Mutex::default)).collect())
    }

    /// Takes in a payload, and says whether that completed a block.
    pub fn add(&self, kind: usize, payload: &[u8], recorder: &Recorder) -> bool {
        let Some(latest) = self.0[kind].as_ref().filter(|_| payload.len() as u64 <= MOST_BYTES) else { return false };
        let block = {
            let mut latest = latest.lock().expect("no panic while appending");
            latest.extend_from_slice(payload);
            if latest.len() < BLOCK_BYTES {
                return false;
            }
            let rest = latest.split_off(BLOCK_BYTES);
            std::mem::replace(&mut *latest, rest)
        };
        recorder.note(&Entry::Shrunk { bytes: shrunk_bytes(&block) as u64 });
        true
    }

    /// Fills each type's last block with preloaded payloads, so that a run with few writes has a ratio too.
    pub fn finish(&self, stage: &Stage) {
        let plan = &stage.plan;
        let small = |kind: &usize| self.0[*kind].is_some() && plan.workload.types[*kind].bytes[0] <= MOST_BYTES;
        for kind in (0..plan.types.len()).filter(small) {
            let spaces = plan.spaces.iter().enumerate();
            let objects = spaces.flat_map(|(space, spec)| (0..spec.objects[kind]).map(move |index| (space, index)));
            let changes = objects.take(MOST_OBJECTS as usize);
            let mut changes = changes.flat_map(|(space, index)| plan.object(space, kind, index, false).changes);
            changes.any(|(_, payload)| self.add(kind, &payload, &stage.recorder));
        }
    }
}
