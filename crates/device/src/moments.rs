//! Reads that take many calls, such as an export, and must show each of the device's own batches whole.
//!
//! Writes cannot wait for so long. So the reader names a *moment*, the device notes its own changes from then on, and the
//! reader leaves those out.

use std::{collections::HashMap, sync::Mutex, time::Duration};

use instep_model::{ChangeId, TreeId};
use web_time::Instant;

use crate::{Space, driver::locked};

/// A moment that nobody has named for this long is forgotten.
const UNUSED: Duration = Duration::from_secs(300);
/// All are, once there are so many, or so many changes since the oldest.
const MOST_MOMENTS: usize = 1024;
const MOST_CHANGES: usize = 1 << 19;

/// The instant at which a long read began.
#[doc(hidden)]
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u64);

#[derive(Default)]
pub(crate) struct Moments(Mutex<State>);

#[derive(Default)]
struct State {
    latest: Moment,
    /// Each with when it was last named.
    by_name: HashMap<u64, (Moment, Instant)>,
    /// The device's changes and the roots of their objects, each with the last moment before the write.
    changes: HashMap<ChangeId, Moment>,
}

impl Moments {
    /// Notes a batch. Call it under the same hold of the replica's lock that commits that.
    pub(crate) fn note_written(&self, batch: impl Iterator<Item = (TreeId, ChangeId)>) {
        let State { latest, by_name, changes } = &mut *locked(&self.0);
        let count = by_name.len();
        by_name.retain(|_, (_, named_at)| named_at.elapsed() < UNUSED && changes.len() < MOST_CHANGES);
        let Some(oldest) = by_name.values().map(|(moment, _)| *moment).min() else {
            *changes = HashMap::new();
            return;
        };
        if by_name.len() < count {
            changes.retain(|_, before| *before >= oldest);
        }
        changes.extend(batch.flat_map(|(object, change)| [object.as_change(), change]).map(|id| (id, *latest)));
    }
}

impl Space {
    /// The moment at which this `name` was first given. One that has been forgotten is now.
    #[doc(hidden)]
    pub fn moment(&self, name: u64) -> Moment {
        let State { latest, by_name, .. } = &mut *locked(&self.driver.moments.0);
        if by_name.len() > MOST_MOMENTS {
            by_name.clear();
        }
        latest.0 += 1;
        let (moment, named_at) = by_name.entry(name).or_insert((*latest, Instant::now()));
        *named_at = Instant::now();
        *moment
    }

    /// Whether this device has written to an object since that moment.
    #[doc(hidden)]
    pub fn has_written_to(&self, moment: Moment, object: TreeId) -> bool {
        self.has_written_since(moment, object.as_change())
    }

    /// Whether this device has written a change since that moment.
    #[doc(hidden)]
    pub fn has_written_since(&self, moment: Moment, change: ChangeId) -> bool {
        locked(&self.driver.moments.0).changes.get(&change).is_some_and(|before| *before >= moment)
    }
}
