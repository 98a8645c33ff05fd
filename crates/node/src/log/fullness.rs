//! Keeping the last of a disk's room for what an operator needs in order to free it.

use instep_disk::Room;
use instep_rules::intake::is_essential;
use instep_store::{Error, Result};
use instep_wire::Record;

/// How full the disk is. Large payloads stop first, at its [headroom](Room::headroom_bytes).
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fullness {
    #[default]
    Roomy,
    /// Half of the headroom is left. Devices get only essential changes logged.
    Full,
    /// A quarter is left, and the same goes for peers. They stop later than devices, since a deletion is saved only once a
    /// co-owner has all that was logged before it.
    Brimful,
}

impl Fullness {
    pub fn of(room: Room) -> Self {
        match room.free_bytes {
            free if free < room.headroom_bytes() / 4 => Self::Brimful,
            free if free < room.headroom_bytes() / 2 => Self::Full,
            _ => Self::Roomy,
        }
    }
}

impl super::Log {
    /// Fails if the disk is too full for a batch.
    pub(super) fn take_room<'a>(
        &mut self,
        batch: impl IntoIterator<Item = &'a Record>,
        is_from_peer: bool,
    ) -> Result<()> {
        let mut batch = batch.into_iter().peekable();
        let is_essential = batch.peek().map(|first| is_essential(first));
        self.freeing.is_asked_for |= is_essential == Some(true);
        if self.fullness == Fullness::Brimful && is_essential == Some(false) {
            let left = self.overdraft_bytes.checked_sub(batch.map(|record| record.bulk() as u64).sum());
            self.overdraft_bytes = left.filter(|_| is_from_peer).ok_or(Error::Full)?;
        }
        Ok(())
    }
}
