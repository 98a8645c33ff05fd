//! Telling the application of every object of a type, when all of them have changed at once.
//!
//! A type can have millions, so that goes a slice at a time.

use std::collections::BTreeMap;

use instep_model::{TreeId, TypeName};

use crate::{Error, Event, Result, core::Core, outbox::Local};

const SLICE_OBJECTS: usize = 1024;

/// The types that are yet to be told of, each with the last object that has been.
#[derive(Debug, Default)]
pub(super) struct Untold(BTreeMap<TypeName, Option<TreeId>>);

impl Untold {
    pub fn add(&mut self, ty: &TypeName) {
        self.0.insert(ty.clone(), None);
    }

    /// Tells of one slice. If the disk fails, a later turn tries again.
    pub fn tell_slice(&mut self, core: &mut Core, local: &Local) {
        let Some((ty, after)) = self.0.first_key_value().filter(|_| !local.must_reload()) else { return };
        // An entry that is damaged is told of when it comes again.
        let entries = local.scan(core, ty, *after).take(SLICE_OBJECTS).filter(|it| !matches!(it, Err(Error::Damaged)));
        let Ok(objects) = entries.map(|entry| Ok(entry?.0)).collect::<Result<Vec<_>>>() else { return };
        let ty = ty.clone();
        core.clock.again();
        if let Some(last) = objects.last() {
            self.0.insert(ty.clone(), Some(*last));
            core.tell_durably(Event::Changed { space: local.id(), ty, objects });
        } else {
            self.0.remove(&ty);
        }
    }
}
