//! Building the older part of a history again from the index, for a device whose cursor it does not reach.

use instep_model::{Heads, Prefix};
use instep_store::{Offset, Result, Store, Stub};

use super::{ENTRY_BYTES, Entry, History, Shape};

/// The most trees whose changes are read from the log in one rebuild, which holds up the node.
const MOST_REREAD: usize = 100_000;

impl History {
    /// Extends the history back to `cursor`, with its `content` if that is wanted and not too much to read. Nothing
    /// changes if it would grow by more than `room_bytes`.
    pub fn extend_back(&mut self, store: &Store, cursor: Offset, content: bool, room_bytes: usize) -> Result<()> {
        let content = content && cursor >= self.too_much_content_before;
        if self.is_copy
            || cursor >= if content { self.content_from } else { self.from }
            || cursor < self.too_much_before
        {
            return Ok(());
        }
        let most = self.entries.len() + room_bytes / ENTRY_BYTES;
        // A crowd's cursors are close together, so go back further than this one needs.
        let generous = cursor.saturating_sub((self.changed - cursor) / 2);
        for from in [generous, cursor] {
            let Some(stubs) = self.changed_after(store, from.min(self.from), most)? else { continue };
            let mut content_from = self.content_from;
            if content && stubs.iter().filter(|(stub, _)| stub.changed > from).count() <= MOST_REREAD {
                content_from = from;
            } else if content {
                self.too_much_content_before = content_from;
            }
            return self.rebuild(store, &stubs, from.min(self.from), content_from);
        }
        self.too_much_before = cursor + (self.changed - cursor) / 8 + 1;
        Ok(())
    }

    /// The trees changed after `from`, each with whether its prefix is ambiguous, unless there are more than `most`.
    fn changed_after(&self, store: &Store, from: Offset, most: usize) -> Result<Option<Vec<(Stub, bool)>>> {
        let mut stubs: Vec<(Stub, bool)> = Vec::new();
        let mut previous = None;
        for stub in store.scan(self.space, &self.ty, Prefix::MIN) {
            let stub = stub?;
            let prefix = stub.id.prefix();
            let ambiguous = previous.replace(prefix) == Some(prefix);
            if let Some(twin) = stubs.last_mut().filter(|(other, _)| other.id.prefix() == prefix) {
                twin.1 = true;
            }
            if stub.changed > from {
                if stubs.len() == most {
                    return Ok(None);
                }
                stubs.push((stub, ambiguous));
            }
        }
        Ok(Some(stubs))
    }

    fn rebuild(&mut self, store: &Store, stubs: &[(Stub, bool)], from: Offset, content_from: Offset) -> Result<()> {
        // The entries after this are complete, and stay as they are.
        let kept_from = self.content_from;
        let mut older = Vec::new();
        for (stub, ambiguous) in stubs {
            let mut places = Vec::new();
            if content_from < kept_from && stub.changed > content_from {
                // A damaged change, and all before it, are left for a pull.
                let changes = store.history(self.space, &self.ty, stub.id, &stub.held).map_while(Result::ok);
                places.extend(
                    changes
                        .take_while(|stored| stored.end > content_from)
                        .map(|stored| (Some(stored.offset), stored.end)),
                );
            }
            for end in [stub.changed, stub.created] {
                if places.iter().all(|place| place.1 != end) {
                    places.push((None, end));
                }
            }
            for place in places.into_iter().filter(|(_, end)| from < *end && *end <= kept_from) {
                let first = place.1 == stub.created;
                let root = if first { store.root(self.space, &self.ty, stub.id)? } else { None };
                let heads = if first || place.1 == stub.changed { stub.known.clone() } else { Heads::default() };
                let shape = Shape { root: root.map(|root| (root.author, root.nonce)), heads };
                older.push(shape.fit(Entry::new(stub.id, place, *ambiguous)));
            }
        }
        older.sort_unstable_by_key(|(_, entry)| entry.end);
        self.drop_oldest(self.after(kept_from));
        for (slot, entry) in older.into_iter().rev() {
            self.slots.push_front(slot);
            self.entries.push_front(entry);
        }
        (self.from, self.content_from) = (from, content_from);
        self.mark_all();
        Ok(())
    }
}
