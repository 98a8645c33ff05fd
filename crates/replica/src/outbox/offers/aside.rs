//! Uploads that every owner has turned away. They wait aside, so that they hold up nothing else.
//!
//! The smallest is tried again after a growing pause. Once one of them is saved, the others follow.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::OWNERS;

use super::Seq;
use crate::{core::Core, route::Backoff};

#[derive(Debug, Default)]
pub(super) struct Aside {
    /// How many owners have turned each away, since it was last let go.
    tries: BTreeMap<Seq, usize>,
    /// The length of each one's longest payload, and whether that was the cause.
    waiting: BTreeMap<Seq, (u64, bool)>,
    by_length: BTreeSet<(u64, Seq)>,
    /// The one that is being tried again.
    probe: Option<Seq>,
    pause: Backoff,
}

impl Aside {
    pub fn holds(&self, last: Seq) -> bool {
        self.probe != Some(last) && self.waiting.contains_key(&last)
    }

    /// The length of the payload, if the smallest was turned away for want of room.
    pub fn lacks_room_for(&self) -> Option<u64> {
        let (bytes, lacks_room) = self.waiting[&self.by_length.first()?.1];
        lacks_room.then_some(bytes)
    }

    pub fn note_turned_away(&mut self, core: &mut Core, last: Seq, bytes: u64, lacks_room: bool) {
        let tries = self.tries.entry(last).or_default();
        *tries += 1;
        if *tries >= OWNERS {
            self.tries.remove(&last);
            if self.waiting.is_empty() || self.probe.take_if(|probe| *probe == last).is_some() {
                self.pause.pause(core);
            }
            self.waiting.insert(last, (bytes, lacks_room));
            self.by_length.insert((bytes, last));
        }
    }

    /// The one to offer again now.
    pub fn take_due(&mut self, core: &mut Core) -> Option<Seq> {
        let &(_, last) = self.by_length.first().filter(|_| self.probe.is_none() && core.clock.due(self.pause.until))?;
        self.probe = Some(last);
        self.probe
    }

    /// Forgets a batch that is saved or gone. If it had waited here, returns the others, which may fare better now.
    pub fn note_decided(&mut self, last: Seq) -> impl Iterator<Item = Seq> + use<> {
        self.tries.remove(&last);
        let freed = if self.waiting.remove(&last).is_some() { std::mem::take(self) } else { Self::default() };
        freed.waiting.into_keys()
    }
}
