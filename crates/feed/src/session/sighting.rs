//! What a session shows of its device, for the operator's list.

use std::{sync::Arc, time::Duration};

use instep_model::{DeviceId, Selection, SpaceId, TypeName};
use instep_wire::{DeviceReport, Now};

use super::{
    following::Following,
    state::{Phase, Session},
};
use crate::port::Port;

/// A session that goes on is told of again after this long. So that is how much a node's end can take from the time last seen.
const AGAIN_AFTER: Duration = Duration::from_secs(60);
/// The most types that are told of a selection.
const TYPES: usize = 64;

/// A device that follows a space, or has tried to since it was revoked.
#[derive(Debug, Clone)]
pub struct Sighting {
    /// The device.
    pub device: DeviceId,
    /// The space.
    pub space: SpaceId,
    /// When it was last heard.
    pub at: Now,
    /// It has been sent all that was saved by this time.
    pub in_step_at: Option<Now>,
    /// The first of the types that it selects, or `None` for all.
    pub types: Option<Vec<TypeName>>,
    /// The release that it says it runs.
    pub release: Option<Arc<str>>,
    /// Whether it has said that it leaves the space.
    pub has_left: bool,
    /// What it has last said of itself. A device of 0.10.0 says nothing.
    pub report: Option<DeviceReport>,
}

/// When a session was last told of, and whether it had been in step.
#[derive(Debug, Clone, Copy)]
pub(super) struct Sighted(Now, bool);

impl Following {
    /// Takes in how far a seat has brought it.
    pub fn note_in_step(&mut self, at: Option<Now>) {
        self.in_step_at = self.in_step_at.max(at);
    }
}

impl Session {
    pub fn is_sighting_due(&self, now: Now) -> bool {
        let is_in_step = self.in_step_at().is_some();
        self.sighted.is_none_or(|Sighted(at, was_in_step)| now >= at + AGAIN_AFTER || was_in_step != is_in_step)
    }

    fn in_step_at(&self) -> Option<Now> {
        self.following()?.in_step_at
    }

    pub fn take_report(&mut self, report: DeviceReport) {
        self.report = Some(report);
        self.sighted = None;
    }

    /// `None` unless its device is or was a member, so that strangers leave no trace. One that `is_fetching` lacks changes,
    /// however current its stream is.
    pub fn sighting(
        &mut self,
        port: &Port,
        is_fetching: bool,
        release: &Option<Arc<str>>,
        now: Now,
    ) -> Option<Sighting> {
        if matches!(&self.phase, Phase::Starting(starting) if !starting.is_revoked()) {
            return None;
        }
        self.sighted = Some(Sighted(now, self.in_step_at().is_some()));
        let types = match self.selection() {
            Selection::All => None,
            Selection::Only(types) => Some(types.iter().take(TYPES).cloned().collect()),
        };
        // A ring makes the rounds of those that it seats.
        if let Some(seated) = self.following_mut().filter(|following| following.ring.is_some()) {
            seated.note_in_step(port.in_step_at(seated.channel));
        }
        let at = port.seen_at();
        let in_step_at = self.in_step_at().filter(|_| !is_fetching).min(Some(at));
        Some(Sighting {
            device: self.device(),
            space: self.space(),
            at,
            in_step_at,
            types,
            release: release.clone(),
            has_left: false,
            report: self.report,
        })
    }
}
