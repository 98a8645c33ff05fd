//! The caller's own ordered keys and values, committed together with the entries.
//!
//! On a device, the keys that begin with `o` or `r` are a queue's, and have their values in files of their own.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use crate::{
    Error, Result, Side, StoreOf,
    index::{Section, TableId, is_outbox_key},
};

const KEY_BYTES: usize = 1 << 10;
const VALUE_BYTES: usize = 16 << 20;

fn stored_key(key: &[u8]) -> SmallVec<[u8; 128]> {
    let mut stored = SmallVec::from_slice(&[Section::Caller as u8]);
    stored.extend_from_slice(key);
    stored
}

impl<S: Side> StoreOf<S> {
    /// The value of a metadata key.
    pub fn meta(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let key = stored_key(key);
        let stored = self.index.table(TableId::Meta).get(&key, <[u8]>::to_vec)?;
        stored.map_or(Ok(None), |stored| self.value_of(&key, stored))
    }

    fn value_of(&self, key: &[u8], stored: Vec<u8>) -> Result<Option<Vec<u8>>> {
        if !S::IS_NODE && is_outbox_key(key) { self.index.outbox_record(key, stored) } else { Ok(Some(stored)) }
    }

    /// Whether a key that has been read may have been removed or set again in a block that is lost. The next merge of
    /// the metadata takes the trace of that, so act on it before [`crate::Damage::Metadata`] counts as dealt with.
    pub fn may_meta_be_outdated(&self, key: &[u8]) -> Result<bool> {
        self.index.table(TableId::Meta).may_be_outdated(&stored_key(key))
    }

    /// The keys that a power cut could still take back to earlier values. It reads all commits since the last fsync.
    pub fn unsynced_meta_keys(&self) -> Result<BTreeSet<Vec<u8>>> {
        let stored = self.index.unsynced_meta_keys()?;
        Ok(stored.iter().filter_map(|key| key.strip_prefix(&[Section::Caller as u8])).map(<[u8]>::to_vec).collect())
    }

    /// Sets a metadata key of at most 1 KiB to a value of at most 16 MiB.
    pub fn put_meta(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        self.write_meta(key, Some(value))
    }

    /// [`Self::put_meta`], which takes next to no room if the value ends like that of `source`, and both keys are a queue's.
    pub fn put_meta_like(&mut self, key: &[u8], value: &[u8], source: &[u8]) -> Result<()> {
        let (stored, source) = (stored_key(key), stored_key(source));
        if S::IS_NODE || !is_outbox_key(&stored) || !is_outbox_key(&source) {
            return self.put_meta(key, value);
        }
        self.check_meta(key, Some(value))?;
        self.index.share_outbox_record(&stored, value, &source)
    }

    /// Removes a metadata key.
    pub fn remove_meta(&mut self, key: &[u8]) -> Result<()> {
        self.write_meta(key, None)
    }

    /// Lets merges drop the keys that begin with `prefix`, or ends that. It takes no room, unlike removing them. But they may
    /// stay or go at any time, and the next opening knows nothing of it.
    pub fn set_meta_unwanted(&mut self, prefix: &[u8], is_unwanted: bool) {
        let (prefixes, prefix) = (self.index.unwanted_meta(), stored_key(prefix).to_vec());
        prefixes.retain(|other| *other != prefix);
        prefixes.extend(is_unwanted.then_some(prefix));
    }

    fn check_meta(&self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        if key.len() > KEY_BYTES || value.is_some_and(|value| value.len() > VALUE_BYTES) {
            return Err(Error::Invalid("a metadata key is limited to 1 KiB, and a value to 16 MiB"));
        }
        self.index.check_room()
    }

    fn write_meta(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.check_meta(key, value)?;
        let key = stored_key(key);
        if !S::IS_NODE && is_outbox_key(&key) {
            return self.index.put_outbox_record(&key, value);
        }
        self.index.put(TableId::Meta, &key, value);
        Ok(())
    }

    /// The keys that start with `prefix` and are not less than `from`, in order, with their values.
    pub fn scan_meta<'a>(
        &'a self,
        prefix: &[u8],
        from: &[u8],
    ) -> impl Iterator<Item = Result<(Vec<u8>, Vec<u8>)>> + use<'a, S> {
        let entries = self.index.table(TableId::Meta).scan(&stored_key(prefix), &stored_key(from));
        let read = |key: &[u8], stored: &[u8]| {
            let (name, value) = (key.get(1..)?.to_vec(), self.value_of(key, stored.to_vec()).transpose()?);
            Some(value.map(|value| (name, value)))
        };
        entries.map(read).map(Result::flatten)
    }
}
