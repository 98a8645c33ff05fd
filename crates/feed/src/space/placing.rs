//! Finding a cursor for a device that has trees and no cursor that is of use here, as after all its owners were replaced.
//!
//! The index says where each tree last changed. The latest of the sampled trees whose heads the device has show about how
//! far it had got, and it catches up from a little before there like any other. If that was wrong, it compares.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{Prefix, SpaceId, TypeName};
use instep_store::{Offset, StubRange};
use instep_wire::{Channel, ConnId, Now, Sample};

use crate::{
    jobs::{Awaited, Ended, Jobs, Work},
    seam::Source,
};

/// The cursor lies this many matching trees back. The device's last node had the latest changes in another order.
const MARGIN_TREES: usize = 4;

pub(crate) struct Placing;

impl Work for Placing {
    type Key = (SpaceId, ConnId, Channel);
    type Waiter = Vec<Sample>;
    type Outcome = Vec<(TypeName, Offset)>;

    const LABEL: &'static str = "place a device by its samples";
    const JOBS: usize = 2;
    const PATIENCE: Duration = Duration::from_secs(6);
}

fn place(sample: &Sample, stubs: &StubRange) -> Option<Offset> {
    let marks: BTreeSet<_> = sample.marks.as_chunks::<4>().0.iter().collect();
    let stubs = stubs.scan(sample.from).take(4 * Sample::TREES).map_while(Result::ok);
    let held = stubs.filter(|stub| marks.contains(&Sample::mark(stub.known.iter())));
    let mut changed: Vec<_> = held.map(|stub| stub.changed).collect();
    changed.sort_unstable();
    changed.into_iter().nth_back(MARGIN_TREES)
}

impl Jobs<Placing> {
    /// Gives the places that jobs have found for sessions, and begins the next jobs.
    pub fn tend(&mut self, source: &impl Source, now: Now) -> Vec<Awaited<Vec<(TypeName, Offset)>>> {
        let mut awaited = Vec::new();
        while let Some(Ended { key: (_, conn, channel), waiters, outcome }) = self.take_ended(now) {
            awaited.push(Awaited { conn, channel, outcome: outcome.filter(|_| !waiters.is_empty()) });
        }
        while let Some((key @ (space, conn, channel), waiters)) = self.next_in_line() {
            let Ok(store) = source.store(space) else {
                awaited.push(Awaited { conn, channel, outcome: None });
                continue;
            };
            let (mut places, mut sought) = (Vec::new(), Vec::new());
            for sample in waiters.into_iter().flatten() {
                if sample.digest == store.digest(space, &sample.ty) {
                    places.push((sample.ty.clone(), store.summary(space, &sample.ty).changed));
                } else {
                    sought.push((store.stub_range(space, &sample.ty, (sample.from, Prefix::MAX)), sample));
                }
            }
            self.start((key, vec![Vec::new()]), now, move || {
                places.extend(sought.iter().filter_map(|(stubs, it)| Some((it.ty.clone(), place(it, stubs)?))));
                places
            });
        }
        awaited
    }
}
