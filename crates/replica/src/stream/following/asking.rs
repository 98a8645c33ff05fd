//! What a stream asks for beside its feed: comparisons, and then content.

use instep_model::TypeName;

use super::Following;
use crate::{
    Result,
    core::Core,
    stream::{
        compare::Comparing,
        fill::{self, Asking, Guesses},
        phase::Subscription,
        requests::Request,
    },
    trees::{Demand, Trees},
};

impl Following {
    pub(in crate::stream) fn tell_selection(&mut self, core: &mut Core, trees: &Trees) {
        self.subscription.follow(core, trees, false);
    }

    pub(in crate::stream) fn fetch(&mut self, core: &mut Core, trees: &Trees, guesses: &mut Guesses) -> Result<()> {
        // Heads never wait for content, so content takes none of the room that a comparison is waiting for.
        if !self.requests.may_compare(&mut core.clock) {
            return Ok(());
        }
        self.compare(core, trees)?;
        if self.requests.may_fill(&mut core.clock) {
            let Subscription { line, inbox, site, .. } = &mut self.subscription;
            let site = site.as_deref_mut();
            let mut asking =
                Asking { trees, line, site, requests: &mut self.requests, guesses, inbox_bytes: inbox.bytes() };
            fill::fill(core, &mut self.types, &mut asking)?;
        }
        Ok(())
    }

    /// Sends asks for the types whose digests differ, selected types first.
    fn compare(&mut self, core: &mut Core, trees: &Trees) -> Result<()> {
        // A type that the node lacks altogether is offered back as lost, unless the members say that it has expired.
        let knows_cutoffs = self.knows_cutoffs(core);
        let is_due = |ty: &TypeName, comparing: &Comparing| {
            comparing.differs() && (knows_cutoffs || ty.is_members() || !comparing.is_lacked())
        };
        let mut differing = Vec::from_iter(self.types.iter_mut().filter(|(ty, it)| is_due(ty, &it.comparing)));
        differing.sort_by_key(|(ty, _)| !trees.selects(ty));
        for (ty, followed) in differing {
            followed.comparing.ask(core, (self.space, ty), &mut self.subscription.line, &mut self.requests)?;
        }
        Ok(())
    }

    /// Has the pulls asked again that went to an owner on a channel which has ended.
    pub(in crate::stream) fn put_back_lost_requests(&mut self, core: &Core) {
        for Request { ty, asked, .. } in self.requests.take_lost(core) {
            self.types.entry(ty).or_default().filler.put_back(asked, &mut self.requests);
        }
    }

    pub(in crate::stream) fn heed(&mut self, demand: Demand) {
        let followed = match &demand {
            Demand::Pending { ty, .. } => Some(self.types.entry(ty.clone()).or_default()),
            other => self.types.get_mut(other.ty()),
        };
        if let Some(followed) = followed {
            followed.filler.heed(demand, &mut self.requests);
        }
    }

    pub(in crate::stream) fn forget_expired(&mut self, trees: &Trees) {
        self.types.retain(|ty, _| !trees.has_expired(ty));
        self.requests.forget(|request| trees.has_expired(&request.ty));
    }

    pub(in crate::stream) fn distrust(&mut self, ty: &TypeName) {
        self.requests.forget_comparisons(ty);
        if let Some(followed) = self.types.get_mut(ty) {
            followed.comparing.distrust();
        }
    }
}
