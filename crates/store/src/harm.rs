//! Damage on purpose, so that tests can show it being healed.

use instep_model::{SpaceId, TreeId, TypeName};

use crate::{Error, Result, Side, StoreOf, index::TableId};

/// One half of a tree's entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Half {
    /// The heads.
    Stub,
    /// The root.
    SkipRecord,
}

/// What [`StoreOf::harm`] does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Harm {
    /// Takes it away.
    Remove,
    /// Replaces it with wrong bytes.
    Garble,
}

impl<S: Side> StoreOf<S> {
    /// For tests: harms one half of these trees' entries behind the summary's back, as a bad disk would, and commits.
    pub fn harm(&mut self, space: SpaceId, ty: &TypeName, trees: &[TreeId], half: Half, harm: Harm) -> Result<()> {
        let number = self.index.catalog.number(space, ty).ok_or(Error::Invalid("there is no such type"))?;
        let table = if half == Half::Stub { TableId::Stubs } else { TableId::Roots };
        for &id in trees {
            // A stub's key is the last that a skip record can have. A shorter one may be another tree's.
            for key in self.index.root_keys(number, id).rev() {
                let Some(mut bytes) = self.index.table(table).get(&key, <[u8]>::to_vec)? else { continue };
                // In a stub this is part of the first head, and in a skip record part of the author or the nonce.
                for byte in bytes.iter_mut().skip(12).take(1) {
                    *byte ^= 0x55;
                }
                self.index.put(table, &key, (harm == Harm::Garble).then_some(&bytes));
                break;
            }
        }
        self.index.forget_recent();
        // Otherwise opening would count these writes into the summary.
        self.index.settle_next();
        self.commit()
    }
}
