//! Connections to a site relay. They cross another link than those to nodes, and the relay is not trusted, so they are
//! measured apart.

use instep_wire::Estimator;

use super::Links;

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
    /// [`Estimator::has_right_of_way`].
    pub fn set_right_of_way(&mut self, has_it: bool) {
        self.estimators.nodes.has_right_of_way = has_it;
    }

    /// That of the link over which feed and content come.
    pub(super) fn feeding(&self) -> &Estimator {
        self.estimators.of(self.open.values().any(|link| link.up && link.is_site))
    }
}
