//! Bringing a type's feed and the answers of its comparison to the same instant.
//!
//! That is the present, if the feed gets there soon. On a link that is slower than the type it never does. The index is then kept
//! as it is at one cut, and once the type has reached that, the stream stands still while the device's asks are answered.

use std::{sync::Arc, time::Duration};

use instep_compare::Snapshot;
use instep_model::TypeName;
use instep_store::Offset;
use instep_wire::{Now, ToDevice};

use super::following::Following;
use crate::{
    failure::Failure,
    space::{MEMBERS, Mark, Space},
    stream::{Aim, Turn},
};

/// How long the feed makes for the present.
const CHASE: Duration = Duration::from_secs(1);
/// The longest that a stream stands still for the next ask.
const NEXT_ASK: Duration = Duration::from_secs(10);

/// The instant that an answer is to describe.
pub(crate) enum Instant {
    Present,
    Kept(Arc<Snapshot>),
}

/// A type that an answer has had to wait for.
#[derive(Debug)]
pub(super) struct Compared {
    pub place: usize,
    since: Now,
    kept: Option<(Arc<Mark>, Arc<Snapshot>)>,
    standstill: Option<Standstill>,
}

#[derive(Debug)]
struct Standstill {
    until: Now,
    /// It serves further asks for as long as it took to reach, so that the feed and the comparison share the time.
    limit: Now,
}

impl Following {
    /// The next frame that takes a type to the instant of an answer. Also gives that instant, if the type is there with that frame.
    pub fn frame_before_answer(
        &mut self,
        turn: &mut Turn<'_, '_>,
        ty: &TypeName,
    ) -> Result<(Option<ToDevice>, Option<Instant>), Failure> {
        let now = turn.now;
        let Some(place) = turn.space.place(ty).filter(|place| self.lacks(turn.space, *place, Offset::MAX)) else {
            self.compared = None;
            return Ok((None, Some(Instant::Present)));
        };
        let origin = turn.visit.origin(self.space)?;
        self.compared.take_if(|compared| compared.place != place);
        let compared = self.compared.get_or_insert(Compared { place, since: now, kept: None, standstill: None });
        if let Compared { kept: Some((_, index)), standstill: Some(standstill), .. } = compared {
            let instant = Instant::Kept(index.clone());
            standstill.until = standstill.limit.min(now + NEXT_ASK);
            self.end_standstill_by(now);
            return Ok((None, Some(instant)));
        }
        let goal = origin.take_cut(turn.space, now)?;
        if compared.kept.is_none() && now >= compared.since + CHASE && place != MEMBERS {
            compared.kept = Some((goal.clone(), Arc::new(origin.snapshot(ty)?)));
        }
        drop(origin);
        let frame = self.frame(turn, (place, &goal, Aim::Heads), turn.config.frame_bytes)?;
        let is_there = !self.lacks(turn.space, place, Offset::MAX);
        self.compared.take_if(|_| is_there);
        Ok((frame, is_there.then_some(Instant::Present)))
    }

    fn lacks(&self, space: &Space, place: usize, goal: Offset) -> bool {
        self.tracks[place].has_news(&space.types[place], goal, Aim::Heads)
    }

    /// The cut that the type at this place must not pass, whatever it is making for.
    pub(super) fn kept_cut(&self, place: usize) -> Option<Arc<Mark>> {
        let (cut, _) = self.compared.as_ref().filter(|compared| compared.place == place)?.kept.as_ref()?;
        Some(cut.clone())
    }

    /// Follows a frame of the type at this place.
    pub(super) fn stand_still_at_kept_cut(&mut self, space: &Space, place: usize, now: Now) {
        let is_there = self.kept_cut(place).is_some_and(|cut| !self.lacks(space, place, cut.offset));
        if let Some(compared) = self.compared.as_mut().filter(|_| is_there) {
            let limit = now + now.saturating_sub(compared.since);
            compared.standstill = Some(Standstill { until: now + NEXT_ASK, limit });
        }
    }

    pub(super) fn stands_still(&self) -> bool {
        self.compared.as_ref().is_some_and(|compared| compared.standstill.is_some())
    }

    pub(super) fn end_standstill_by(&mut self, now: Now) {
        self.compared.take_if(|compared| compared.standstill.as_ref().is_some_and(|it| now >= it.until));
    }
}
