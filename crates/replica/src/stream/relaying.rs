//! What the stream of a site's box does besides: it takes signed cuts, and stands still at one while the box copies it.

use std::{sync::Arc, time::Duration};

use instep_model::SpaceId;
use instep_wire::{Answer, CutUpdate, Now, RequestId, Seal, SignedCut, Signing, Unproven};

use crate::core::Core;

/// An owner that is not connected is dialled this often.
const REDIAL: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
enum Hold {
    /// The box is busy with the last cut.
    #[default]
    Unwanted,
    Wanted,
    At(Arc<SignedCut>),
}

#[derive(Debug, Default)]
pub(crate) struct Relay {
    /// The last on the subscription's channel.
    signed: Option<Arc<SignedCut>>,
    /// Whether the box has yet to be given that, since the last beat.
    is_new: bool,
    hold: Hold,
    redial_at: Now,
    /// That of the last cut that the box has been given.
    pub seal: Option<Seal>,
    pub answer: Option<(RequestId, Answer)>,
}

impl Relay {
    /// What a new subscription asks for.
    pub(super) fn begin(&mut self) -> Signing {
        self.signed = None;
        Signing { after: self.seal.clone() }
    }

    pub(super) fn take_update(&mut self, core: &Core, space: SpaceId, update: CutUpdate) -> Result<(), Unproven> {
        self.signed = Some(Arc::new(update.open(self.signed.as_deref(), space, &core.config.map)?));
        self.is_new = true;
        Ok(())
    }

    /// Stays connected to all owners. They tell by its address which new devices are at its site, and a failover needs no dial.
    pub(super) fn keep_owners(&mut self, core: &mut Core, space: SpaceId) {
        let may_dial = core.clock.now >= self.redial_at;
        if may_dial {
            self.redial_at = core.clock.now + REDIAL;
        }
        for owner in core.config.map.owners(&space) {
            let conn = if may_dial { core.dial(owner) } else { core.links.to(owner).map(|(conn, _)| conn) };
            if let Some(conn) = conn {
                core.using(conn);
            }
        }
    }

    /// A beat shows that the last cut is still the latest, and content may have come since.
    pub fn note_beat(&mut self) {
        self.is_new = true;
    }

    /// Stands still if the box wants a cut, and the index is at a new one. Call it after a commit.
    pub fn look(&mut self, core: &mut Core, space: SpaceId) {
        let Some(cut) = self.signed.as_ref().filter(|_| self.is_new && matches!(self.hold, Hold::Wanted)) else {
            return;
        };
        let held = core.store.types(space).filter(|(_, summary)| summary.trees > 0);
        if held.count() == cut.types().len()
            && cut.types().iter().all(|(ty, state)| core.store.digest(space, ty) == state.digest)
        {
            self.is_new = false;
            self.seal = Some(cut.seal().clone());
            self.hold = Hold::At(cut.clone());
            core.has_news_for_box = true;
        }
    }

    pub fn want(&mut self) {
        if matches!(self.hold, Hold::Unwanted) {
            self.hold = Hold::Wanted;
        }
    }

    pub fn held(&self) -> Option<&Arc<SignedCut>> {
        if let Hold::At(cut) = &self.hold { Some(cut) } else { None }
    }

    pub fn release(&mut self) {
        self.hold = Hold::Unwanted;
    }
}
