//! One space of a device, and what it keeps.

mod futures;
mod inquiry;
mod keeping_up;
mod named;
mod reading;
mod sharing;
mod writing;

use std::{fmt, time::Duration};

use instep_model::{Selection, SpaceId, TreeId, TypeName};

pub use self::{inquiry::Inquiry, keeping_up::Synced};
use crate::{
    Object, Result,
    driver::{Driver, block_on},
    hosting::Handle,
};

/// The most objects listed under one hold of the lock.
const LIST_STEP: usize = 1024;

/// The selection of these types, whose backlogs come in this order. With none, a device keeps heads alone; [`Selection::All`] keeps everything.
pub fn types(names: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Selection> {
    names.into_iter().map(|name| Ok(TypeName::new(name.as_ref())?)).collect()
}

/// A space that a device has joined. Cheap to clone.
#[derive(Clone)]
pub struct Space {
    pub(crate) driver: Handle,
    id: SpaceId,
}

impl fmt::Debug for Space {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Space({:?})", self.id)
    }
}

/// # Choosing what to keep
impl Space {
    pub(crate) fn new(driver: Handle, id: SpaceId) -> Self {
        Self { driver, id }
    }

    /// The same space, with its calls as futures.
    fn calls(&self) -> instep_calls::Space<'_, Driver> {
        instep_calls::Space::new(&self.driver, self.id)
    }

    /// The space's id.
    pub fn id(&self) -> SpaceId {
        self.id
    }

    /// Changes the selection. Durable on return; works offline. No type is on demand afterwards.
    pub fn select(&self, types: Selection) -> Result<()> {
        self.driver.set(Some(self.id), |replica, now| replica.select(self.id, types, now))
    }

    /// [`Space::select`], with further types that are selected object by object. The device can create objects of those. It
    /// holds, and may change, the ones that are pinned or whose writes are still on their way. The rest are skipped.
    pub fn select_with_on_demand(&self, types: Selection, on_demand: &[impl AsRef<str>]) -> Result<()> {
        let on_demand = on_demand.iter().map(|name| TypeName::new(name.as_ref())).collect::<Result<_, _>>()?;
        self.driver.set(Some(self.id), |replica, now| replica.select_with_on_demand(self.id, types, on_demand, now))
    }

    /// Forgets the space, and frees its disk. Durable on return; works offline. The device stays a member, and can join
    /// again. Fails with [`Error::UnsavedWrites`](crate::Error::UnsavedWrites) while there are unsaved or refused changes.
    pub fn leave(&self) -> Result<()> {
        block_on(self.calls().leave(|| {
            if let Err(error) = self.driver.derivations.remove(self.id) {
                tracing::warn!(%error, "the tables of a space that was left stay until the next opening");
            }
        }))
    }

    /// Keeps one object of a skipped type, and keeps it current. It is read-only unless its type is on demand.
    ///
    /// If the device does not know the object, it first asks a node, for up to 10 s. So [`Error::NotFound`](crate::Error::NotFound) means that it
    /// was not saved before the call, and [`Error::NotHeld`](crate::Error::NotHeld) that no node could be asked.
    pub fn pin(&self, object: TreeId) -> Result<()> {
        block_on(self.calls().pin(object))
    }

    /// Stops keeping a pinned object.
    pub fn unpin(&self, object: TreeId) -> Result<()> {
        self.driver.set(Some(self.id), |replica, now| replica.pin(self.id, object, false, now))
    }

    /// Gets an object ahead of all other content, and waits until it has all that was saved before the call. One that keeps
    /// changing can come as pending.
    /// One of a skipped type is pinned, also after a time-out.
    ///
    /// If no node can be reached, an object that is present comes as it is held, with [`Object::unchecked`] set. One that
    /// the device does not know is then [`Error::NotHeld`](crate::Error::NotHeld).
    pub fn fetch(&self, object: TreeId, timeout: Duration) -> Result<Object> {
        block_on(self.calls().fetch(object, timeout))
    }
}
