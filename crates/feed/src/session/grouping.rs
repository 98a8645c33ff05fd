//! Setting aside the types that a device with very many has just as this node does.

use std::{collections::BTreeSet, sync::Arc};

use instep_model::TypeName;
use instep_wire::{Differing, Groups};

use crate::{
    history::History,
    permit::Flow,
    space::{MEMBERS, Mark, Space},
    stream::Track,
};

/// The types whose digests a device has shown to be those at a cut. They need no frame until they change.
#[derive(Debug)]
pub(super) struct Agreed {
    at: Arc<Mark>,
    types: BTreeSet<TypeName>,
    /// Whether the device has yet to send the cursors of the others.
    pub awaits_cursors: bool,
}

impl Agreed {
    /// Sets a device's `groups` against the space `at` a cut.
    pub fn find(space: &Space, at: Arc<Mark>, groups: &Groups) -> (Self, Differing) {
        let states = space.types.iter().skip(MEMBERS + 1).filter_map(|it| Some((&it.ty, it.state_at(at.offset)?)));
        let digests = Vec::from_iter(states.filter(|(_, it)| it.trees > 0).map(|(ty, it)| (ty.clone(), it.digest)));
        let differing = groups.differing(digests.clone());
        let types = digests.into_iter().map(|(ty, _)| ty).filter(|ty| !differing.has(ty)).collect();
        (Self { at, types, awaits_cursors: differing.is_any() }, differing)
    }

    pub fn has(&self, ty: &TypeName) -> bool {
        self.types.contains(ty)
    }

    /// Where a type goes on, if it is one of these.
    pub fn track(&self, history: &History, flow: Flow) -> Option<Track> {
        self.has(&history.ty).then(|| Track::at(history.changed.min(self.at.offset), &self.at.cut, flow))
    }
}
