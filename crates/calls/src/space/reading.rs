//! Reading one object.

use instep_model::{ChangeId, Heads, TreeId};
use instep_replica::{ChangeInfo, Entry, Gist, Object, Page, PayloadReader, Replica};

use super::{Space, check_limit};
use crate::{Device, Host, Result};

impl<H: Host> Space<'_, H> {
    /// An object, its value and its conflicts.
    pub async fn get(self, object: TreeId) -> Result<Object> {
        let found = self.host.lend(|lend| Replica::object_on_loan(lend, self.id, object))?;
        self.host.make_lasting(self.id, &[object]).await?;
        Ok(found)
    }

    /// An object's content in short. It costs no more than [`Space::get`].
    pub async fn gist(self, object: TreeId) -> Result<Gist> {
        let found = self.host.lend(|lend| Replica::gist(lend, self.id, object))?;
        self.host.make_lasting(self.id, &[object]).await?;
        Ok(found)
    }

    /// An object's type, state and heads.
    pub async fn entry(self, object: TreeId) -> Result<Entry> {
        let found = self.host.read(|replica| replica.entry(self.id, object))?;
        self.host.make_lasting(self.id, &[object]).await?;
        Ok(found)
    }

    /// A page of the held changes that the heads `since` do not cover, in the order they are replayed.
    pub async fn changes_since(
        self,
        object: TreeId,
        since: &Heads,
        after: Option<ChangeId>,
        limit: usize,
    ) -> Result<Page<ChangeInfo, ChangeId>> {
        self.prepare_history(object).await?;
        let step = |replica: &Replica, after, limit| replica.changes_since(self.id, object, since, after, limit);
        let found = self.fill(after, limit, step)?;
        self.host.make_lasting(self.id, &[object]).await?;
        Ok(found)
    }

    /// The payload of a held or refused change.
    pub fn payload(self, object: TreeId, change: ChangeId) -> Result<PayloadReader> {
        self.host.read(|replica| replica.payload(self.id, object, change))
    }

    /// The payload of the object's last opaque change, if it has one and is not deleted.
    pub async fn bytes(self, object: TreeId) -> Result<Option<PayloadReader>> {
        self.last_opaque(object).await?.map(|change| self.payload(object, change)).transpose()
    }

    /// That change.
    pub async fn last_opaque(self, object: TreeId) -> Result<Option<ChangeId>> {
        let last = self.host.lend(|lend| Replica::last_opaque(lend, self.id, object))?;
        self.host.make_lasting(self.id, &[object]).await?;
        Ok(last)
    }

    /// Joins the replica's short pages into a full one, letting other threads in between them.
    pub fn fill<T, Id: Copy>(
        self,
        after: Option<Id>,
        limit: usize,
        step: impl Fn(&Replica, Option<Id>, usize) -> instep_replica::Result<Page<T, Id>>,
    ) -> Result<Page<T, Id>> {
        check_limit(limit)?;
        let mut page = self.host.read(|replica| step(replica, after, limit))?;
        while page.next.is_some() && page.items.len() < limit {
            let more = self.host.read(|replica| step(replica, page.next, limit - page.items.len()))?;
            page.items.extend(more.items);
            page.next = more.next;
        }
        Ok(page)
    }

    /// Reads a long history in steps for as long as that gets anywhere, letting others in between them.
    async fn prepare_history(self, object: TreeId) -> Result<()> {
        let mut before = u64::MAX;
        loop {
            let left = self.host.read(|replica| replica.prepare_history(self.id, object))?;
            if left == 0 || left >= std::mem::replace(&mut before, left) {
                return Ok(());
            }
            self.host.give_way().await;
        }
    }
}
