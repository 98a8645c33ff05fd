//! Telling the application of every object of a type, when all of them have changed at once.
//!
//! A type can have millions, so that goes a slice at a time.

use std::collections::BTreeMap;

use instep_model::{TreeId, TypeName};

use crate::{Error, Event, Result, core::Core, space::Space};

const SLICE_OBJECTS: usize = 1024;

/// The types that are yet to be told of, each with the last object that has been.
#[derive(Debug, Default)]
pub(crate) struct Untold(BTreeMap<TypeName, Option<TreeId>>);

impl Untold {
    pub fn add(&mut self, ty: &TypeName) {
        self.0.insert(ty.clone(), None);
    }
}

impl Space {
    /// Tells of one slice. If the disk fails, a later turn tries again.
    pub fn tell_untold(&mut self, core: &mut Core) {
        let Some((ty, after)) = self.untold.0.first_key_value().filter(|_| !self.must_reload) else { return };
        // An entry that is damaged is told of when it comes again.
        let entries =
            self.entries(core, ty, *after).take(SLICE_OBJECTS).filter(|it| !matches!(it, Err(Error::Damaged)));
        let Ok(objects) = entries.map(|entry| Ok(entry?.id)).collect::<Result<Vec<_>>>() else { return };
        let ty = ty.clone();
        core.clock.again();
        if let Some(last) = objects.last() {
            self.untold.0.insert(ty.clone(), Some(*last));
            core.tell_durably(Event::Changed { space: self.id, ty, objects });
        } else {
            self.untold.0.remove(&ty);
        }
    }
}
