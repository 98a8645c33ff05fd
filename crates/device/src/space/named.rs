//! Objects whose ids follow from their names, and those that are made again from an export.

use std::fmt::Display;

use instep_calls::Host;
use instep_model::{Origin, TreeId, TypeName};
use instep_replica::Staged;

use crate::{Content, Edits, Identity, PutRow, Result, Space, Written, driver::block_on};

/// # Named objects
impl Space {
    /// The id of the object with this type and name. It is the same on every device, whether or not the object exists.
    pub fn named_id(&self, ty: &str, name: &str) -> Result<TreeId> {
        self.calls().named_id(ty, name)
    }

    /// Starts or updates the object with this type and name. `row` is a JSON object.
    ///
    /// It writes only the fields that differ from the earlier puts that this device holds, and removes those that the row
    /// has lost. So putting a row again undoes no edit, and writes nothing: it gives the last put. A row that has changed
    /// fails with [`Error::Deleted`](crate::Error::Deleted) if its object is deleted, and any row with [`Error::Erased`](crate::Error::Erased) if that is erased.
    ///
    /// If the device had missed a put that has changed a field, and the row has the earlier value, that shows as a conflict.
    ///
    /// A device that reaches a node, at a live pace, waits up to 5 s for a pending object. If that stays pending, the put fails with
    /// [`Error::NotHeld`](crate::Error::NotHeld). An offline device cannot fetch, so it takes a row that differs from the puts that it holds.
    ///
    /// [`Space::put_row`] also tells which fields of the row edits have overridden, and can overwrite them.
    pub fn put_named(&self, ty: &str, name: &str, row: &(impl Display + ?Sized)) -> Result<Written> {
        Ok(self.put_row(ty, name, row, Edits::Keep)?.written)
    }

    /// [`Space::put_named`], with a choice about `edits`. Its result names the fields in which the object is not as the row.
    pub fn put_row(&self, ty: &str, name: &str, row: &(impl Display + ?Sized), edits: Edits) -> Result<PutRow> {
        block_on(self.calls().put_row(ty, name, row, edits))
    }

    /// [`Space::put_named`] for each name and row, as one [batch](Space::batch). Of rows with one name, the last counts.
    /// A deleted or erased object does not fail the others. All rows are saved once each one's `written` is.
    pub fn put_all_named(&self, ty: &str, rows: &[(impl AsRef<str>, impl Display)]) -> Result<Vec<PutRow>> {
        self.put_rows(ty, rows, Edits::Keep)
    }

    /// [`Space::put_all_named`], with a choice about `edits`.
    pub fn put_rows(&self, ty: &str, rows: &[(impl AsRef<str>, impl Display)], edits: Edits) -> Result<Vec<PutRow>> {
        block_on(self.calls().put_rows(ty, rows, edits, usize::MAX))
    }

    /// [`Space::put_rows`], which fails with [`Error::TooLarge`](crate::Error::TooLarge) if the puts may have more bytes than are saved whole.
    /// Short rows can, since a put names each field that it removes.
    #[doc(hidden)]
    pub fn put_rows_whole(
        &self,
        ty: &str,
        rows: &[(impl AsRef<str>, impl Display)],
        edits: Edits,
    ) -> Result<Vec<PutRow>> {
        block_on(self.calls().put_rows(ty, rows, edits, Staged::BATCH_BYTES))
    }

    /// What an erased object stood for, if it had been brought back. See [`Origin::in_nonce`].
    #[doc(hidden)]
    pub fn origin_of_erased(&self, object: TreeId) -> Result<Option<Origin>> {
        let root = self.driver.read(|replica| replica.root(self.id(), object))?;
        Ok(root.map(|root| Origin::in_nonce(&root.nonce)))
    }

    /// Starts an object with all its `contents`, as one batch. It fails if the device holds an object of that name.
    #[doc(hidden)]
    pub fn bring_back(&self, ty: TypeName, identity: Identity, contents: Vec<Content<'_>>) -> Result<Written> {
        block_on(self.calls().bring_back(ty, identity, contents))
    }
}
