//! Which edits of a former admin's a restored cluster may take back.
//!
//! A device that holds such an edit cannot be believed that it was once saved: a revoked admin could sign a new one, and
//! have any writer pass it on. But a present admin's edit names its parents by their hashes, and so proves that they, and
//! all before them, were in the membership that it saw. Devices offer edits newest first to show that.

use std::collections::BTreeMap;

use instep_model::{ChangeId, DeviceId, Members, SpaceId};
use instep_wire::Record;

/// How many edits are remembered. A device whose proof is forgotten gives it again on its next connection.
const EDITS: usize = 1 << 16;

/// Edits, each with the admin whose edit descends from it.
#[derive(Default)]
pub(super) struct Vouched(BTreeMap<(SpaceId, ChangeId), DeviceId>);

impl Vouched {
    /// Takes note of the edits in an offer, whose signatures have been checked.
    pub fn note(&mut self, space: SpaceId, members: &Members, records: &[Record]) {
        for record in records.iter().rev().filter(|record| record.ty.is_members()) {
            let author = Some(record.change.author).filter(|author| members.may_write(author, &record.ty));
            let Some(admin) = author.or_else(|| self.voucher(space, members, record)) else { continue };
            for parent in record.change.parents.iter() {
                if self.0.len() >= EDITS {
                    self.0.clear();
                }
                let known = self.0.entry((space, *parent)).or_insert(admin);
                if !members.may_write(known, &record.ty) {
                    *known = admin;
                }
            }
        }
    }

    /// The admin who vouches for an edit, and still is one.
    pub fn voucher(&self, space: SpaceId, members: &Members, Record { ty, change, .. }: &Record) -> Option<DeviceId> {
        self.0.get(&(space, change.id())).copied().filter(|admin| ty.is_members() && members.may_write(admin, ty))
    }
}
