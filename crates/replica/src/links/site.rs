//! Connections to a site relay. They cross another link than those to nodes, and the relay is not trusted, so they are
//! measured apart.

use instep_model::NodeInfo;
use instep_wire::{Approach, ConnId, Estimator};

use super::{Links, Net};

#[derive(Debug, Default)]
pub(super) struct Estimators {
    pub nodes: Estimator,
    site: Estimator,
}

impl Estimators {
    pub fn of(&self, is_site: bool) -> &Estimator {
        if is_site { &self.site } else { &self.nodes }
    }

    pub fn of_mut(&mut self, is_site: bool) -> &mut Estimator {
        if is_site { &mut self.site } else { &mut self.nodes }
    }
}

impl Links {
    /// That of the link over which feed and content come.
    pub(super) fn feeding(&self) -> &Estimator {
        self.estimators.of(self.open.values().any(|link| link.up && link.is_site))
    }
}

impl Net<'_> {
    /// The connection to a site relay, which may still be dialling. No node of the map may have its index.
    #[allow(dead_code, reason = "no stream turns to a site relay yet")]
    pub fn dial_site(&mut self, relay: NodeInfo) -> Option<ConnId> {
        let open = self.links.to(relay.index).map(|(conn, _)| conn);
        open.or_else(|| self.begin_dial(relay, Approach::Usual, true))
    }
}
