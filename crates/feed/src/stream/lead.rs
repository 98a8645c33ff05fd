//! The digest of a beat: the space at the round's goal, but for the types that have gone beyond that.
//!
//! The sum at the goal comes from the cuts, and owes nothing to the tracks. So a type that a stream has failed to send shows as a
//! difference on the device. Only the types that have changed since the goal are looked at.

use instep_model::DigestSum;
use instep_store::Offset;
use instep_wire::End;

use super::Track;
use crate::{history::History, port::Lead, space::Space};

/// The digest with all types at the `goal`, and the leads over that of those tracks that have one.
pub(crate) fn digest_and_leads<'a>(
    space: &Space,
    goal: Offset,
    track_at: impl Fn(usize) -> Option<&'a Track>,
) -> Result<(DigestSum, Vec<Lead>), End> {
    let mut leads = Vec::new();
    for place in space.changed_since(goal) {
        if let Some(track) = track_at(place) {
            leads.extend(track.lead(place, &space.types[place], goal)?);
        }
    }
    Ok((space.sum_at(goal)?, leads))
}

impl Track {
    fn lead(&self, place: usize, history: &History, goal: Offset) -> Result<Option<Lead>, End> {
        if self.span.is_none() && !history.has_changed(goal, self.furthest()) {
            return Ok(None);
        }
        let (term, left_out) = match self.stated {
            true => (history.term_at(self.heads)?, None),
            false => (DigestSum::default(), Some(history.ty.clone())),
        };
        Ok(Some(Lead { place, difference: term - history.term_at(goal)?, left_out }))
    }
}
