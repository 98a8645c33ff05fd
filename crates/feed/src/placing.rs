//! Finding a cursor for a device that has trees and no cursor that is of use here, as after all its owners were replaced.
//!
//! The index says where each tree last changed. The latest of the sampled trees whose heads the device has show about how
//! far it had got, and it catches up from a little before there like any other. If that was wrong, it compares.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{Prefix, SpaceId, TypeName};
use instep_store::{Offset, StubRange};
use instep_wire::{Channel, ConnId, End, Sample};

use crate::{
    Feed, Source,
    jobs::{Ended, Work},
    origin::Origin,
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

impl Feed {
    /// Gives sessions the cursors that jobs have found, and begins the next jobs.
    pub(crate) fn tend_samples(&mut self, source: &mut impl Source) {
        while let Some(Ended { key: (space, conn, channel), waiters, outcome }) =
            self.shared.placing.take_ended(self.now)
        {
            let session = self.connections.get_mut(&conn).and_then(|it| it.sessions.get_mut(&channel));
            match (session, outcome) {
                (Some(session), Some(places)) if !waiters.is_empty() => {
                    let origin = Origin { node: source, relays: &mut self.relays };
                    let known = self.shared.spaces.get(space).map(|known| &*known);
                    let cut = |offset| {
                        known.map_or_else(|| origin.node.cut(space, offset), |it| origin.cut_between(it, offset))
                    };
                    places.into_iter().for_each(|(ty, offset)| session.place(&ty, cut(offset)));
                    self.wake(conn, channel);
                }
                _ => self.end_session(conn, channel, End::Unavailable),
            }
        }
        while let Some((key @ (space, ..), waiters)) = self.shared.placing.next_in_line() {
            let Ok(store) = source.store(space) else {
                self.end_session(key.1, key.2, End::Unavailable);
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
            self.shared.placing.start((key, vec![Vec::new()]), self.now, move || {
                places.extend(sought.iter().filter_map(|(stubs, it)| Some((it.ty.clone(), place(it, stubs)?))));
                places
            });
        }
    }
}
