//! The replica's records in the store's metadata. A key is one letter, then mostly a space id, then a name in that space.

use std::collections::BTreeSet;

use instep_model::{DeviceId, Selection, SpaceId, TypeName};
use instep_store::device::Store;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Error, Result};

/// The version of these records. Those of earlier versions are among them.
const FORMAT: u32 = 3;
pub(crate) const FORMAT_KEY: &[u8] = b"f";
/// The id of the device whose store this is.
pub(crate) const OWNER_KEY: &[u8] = b"k";
/// The newest cluster map learnt from a node.
pub(crate) const MAP_KEY: &[u8] = b"m";
/// The [`Pace`](crate::Pace), once the application has set one.
pub(crate) const PACE_KEY: &[u8] = b"P";
/// The key of the box of the site at which the device believes that it is. It is only a hint.
pub(crate) const SITE_KEY: &[u8] = b"O";

/// A family of keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Table {
    /// No name; a [`Joined`].
    Spaces = b's',
    /// A type's name; its `Cut`.
    Cursors = b'c',
    /// No name; the types that have gone beyond their cursors, each with how far if that is known. Without it, any may have.
    BeyondCursors = b'M',
    /// A tree id; its type.
    Pins = b'p',
    /// A skipped type's name; that again, and what unpinned trees have left in its content.
    Remains = b'q',
    /// A big-endian sequence number; an encoded `Record`, after its tag if it is of a long write.
    Outbox = b'o',
    /// The big-endian number at which the outbox records of an unfinished write begin; whether they are tagged, and in doubt.
    Marks = b'u',
    /// The big-endian tag of a finished long write; the range of its sequence numbers.
    Receipts = b'w',
    /// The big-endian number of the last change of a batch; its numbers and its size.
    Batches = b'b',
    /// The same again. The outbox lies between the two, so a damaged range that takes both takes the changes too.
    BatchCopies = b'x',
    /// The big-endian number of a queued change that is saved; its id.
    Verdicts = b'v',
    /// A tree id; a hash of its known heads, and queued changes that those cover without naming them.
    Buried = b'a',
    /// A change id; the reason, the change's number and its batch's, that batch's length, then an encoded `Record`.
    Refused = b'r',
    /// The id of a refused change that the application has discarded; its number.
    Discarded = b'd',
    /// Only 0.8.0 wrote these, and nothing reads them: the id of such a change, and no value.
    DiscardedApart = b'e',
    /// The id of a change that the cluster has lost, and that a refused one follows; its tree.
    LostParents = b'z',
    /// A tree id and a hash; the key of that large payload, whose change was discarded, until it is removed.
    Dropped = b'g',
    /// A type's name, a zero byte and an application's key; what was created with that key.
    /// Or a zero byte, a nonce's tag and a type's name; the own object that has come back with that tag.
    Keys = b'i',
    /// No name, and the extent of the log of changed objects; or a big-endian number, and that note of it.
    Changed = b'j',
    /// The same for the log of all spaces, under the id zero.
    AllChanged = b'J',
    /// The name of a type that a note in those logs stands for whole, and no value. They get its objects when it expires.
    /// With no name, the epoch and end of the device's log when the space was joined.
    NotedTypes = b'N',
    /// No name and no value. The device has left the space, whose large payloads may still be on the disk.
    Left = b'l',
    /// No value. The index has not matched a node's since damage took entries of the type that is the name or, with no name,
    /// since damage may have set it back.
    Outdated = b'h',
    /// No name; the cluster's era when all digests last matched, or 0 until they have. A folder of 0.7.0 has none.
    ProvenEra = b't',
    /// No name; the space's own. It shows that the space has been reached, whatever damage takes from the index.
    Names = b'n',
    /// No name; the encoded body of the change that has deleted the space.
    Deletion = b'D',
    /// The name of a period that has been dropped, and no value, until the log of changed objects has all its objects.
    /// Or no name and no value, until the keys of all dropped periods are removed.
    Expired = b'X',
    /// An erased tree; its type, until its large payloads are removed.
    Erased = b'E',
    /// No name; a number that each erasure raises.
    LastErasure = b'L',
    /// No name, and the extent of the proofs that changes were saved; or a big-endian number, and that `SaveProof`.
    SaveProofs = b'S',
    /// No name; the last restore epoch in which the device has offered the work that no comparison finds to be lost.
    OfferedEra = b'B',
    /// No name; the last news of the backups. The record shows that the space's cluster is backed up.
    BackedUp = b'K',
    /// A big-endian number; a saved write to an on-demand type that no backup is known to have.
    Backstop = b'~',
    /// A named object; the heads and the time of this device's last put of it, if that has written nothing.
    LastPuts = b'T',
    /// Such an object, and no value. It has got an older put since, which has yet to be reviewed.
    UncheckedPuts = b'U',
    /// Only 0.10.0 wrote these, and nothing reads them: the id of a first change that was refused as expired, and a time.
    Alibis = b'A',
    /// An object that a restore has lost, and that was only a stub here; its type.
    LostObjects = b'H',
    /// A tree and a head of it that was replaced after a restore; its type, and whether the cluster is known to lack that head.
    OldHeads = b'I',
    /// No name; the members as they were after the first so many held edits. It only saves replaying those.
    MembersSnapshot = b'R',
    /// No name. Only 0.8.0 has written it, and it is only ever removed.
    Born = b'y',
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Joined {
    pub selection: Selection,
    pub index_complete: bool,
    /// The types that are selected object by object. None of them is in the selection.
    pub on_demand: BTreeSet<TypeName>,
}

impl Joined {
    pub fn is_on_demand(&self, ty: &TypeName) -> bool {
        !self.on_demand.is_empty() && self.on_demand.contains(&ty.plain())
    }
}

impl Table {
    /// All that a joined space has records in.
    pub const OF_A_SPACE: [Self; 38] = [
        Self::Spaces,
        Self::Cursors,
        Self::BeyondCursors,
        Self::Pins,
        Self::Remains,
        Self::Outbox,
        Self::Marks,
        Self::Receipts,
        Self::Batches,
        Self::BatchCopies,
        Self::Verdicts,
        Self::Buried,
        Self::Refused,
        Self::Discarded,
        Self::DiscardedApart,
        Self::LostParents,
        Self::Dropped,
        Self::Keys,
        Self::Changed,
        Self::NotedTypes,
        Self::Outdated,
        Self::ProvenEra,
        Self::Names,
        Self::Deletion,
        Self::Expired,
        Self::Erased,
        Self::LastErasure,
        Self::SaveProofs,
        Self::OfferedEra,
        Self::BackedUp,
        Self::Backstop,
        Self::LastPuts,
        Self::UncheckedPuts,
        Self::Alibis,
        Self::LostObjects,
        Self::OldHeads,
        Self::MembersSnapshot,
        Self::Born,
    ];

    pub fn key(self, space: SpaceId, name: &[u8]) -> Vec<u8> {
        [&[self as u8][..], &space.0, name].concat()
    }

    pub fn space_of(key: &[u8]) -> Option<SpaceId> {
        key.get(1..)?.first_chunk().copied().map(SpaceId)
    }

    pub fn put(self, store: &mut Store, space: SpaceId, name: &[u8], value: &impl Serialize) -> Result<()> {
        Ok(store.put_meta(&self.key(space, name), &instep_wire::encode(value))?)
    }

    pub fn remove(self, store: &mut Store, space: SpaceId, name: &[u8]) -> Result<()> {
        Ok(store.remove_meta(&self.key(space, name))?)
    }

    /// The spaces that have any record, at one look for each.
    pub fn spaces(self, store: &Store) -> Result<Vec<SpaceId>> {
        let (mut spaces, mut from) = (Vec::new(), Vec::new());
        while let Some((key, _)) = store.scan_meta(&[self as u8], &from).next().transpose()?
            && let Some(space) = Self::space_of(&key)
        {
            spaces.push(space);
            from = self.key(space, &[u8::MAX; 1 << 10]);
        }
        Ok(spaces)
    }

    /// Removes all of a space's records.
    pub fn clear(self, store: &mut Store, space: SpaceId) -> Result<()> {
        let names = self.scan(store, space).map(|record| Ok(record?.0)).collect::<Result<Vec<_>>>()?;
        names.iter().try_for_each(|name| self.remove(store, space, name))
    }

    /// The value of a key that is known to be there.
    pub fn get(self, store: &Store, space: SpaceId, name: &[u8]) -> Result<Vec<u8>> {
        store.meta(&self.key(space, name))?.ok_or(Error::Damaged)
    }

    /// A space's names and values, in order. Damaged entries, which the store reports by itself, are left out.
    pub fn scan(self, store: &Store, space: SpaceId) -> impl Iterator<Item = Result<(Vec<u8>, Vec<u8>)>> {
        self.scan_from(store, space, &[])
    }

    /// [`Table::scan`], from the name `from` on.
    pub fn scan_from<'a>(
        self,
        store: &'a Store,
        space: SpaceId,
        from: &[u8],
    ) -> impl Iterator<Item = Result<(Vec<u8>, Vec<u8>)>> + use<'a> {
        let prefix = self.key(space, &[]);
        let entries = store.scan_meta(&prefix, &self.key(space, from)).filter_map(|entry| undamaged(entry).transpose());
        entries.map(move |entry| entry.map(|(mut key, value)| (key.split_off(prefix.len()), value)))
    }
}

/// Notes whose store this is, and in which format.
pub(crate) fn put_identity(store: &mut Store, device: DeviceId) -> Result<()> {
    store.put_meta(OWNER_KEY, &device.0)?;
    put_format(store)
}

pub(crate) fn put_format(store: &mut Store) -> Result<()> {
    Ok(store.put_meta(FORMAT_KEY, &instep_wire::encode(&FORMAT))?)
}

/// Fails if the store is another device's. Says whether it is in use and names no owner, as up to 0.6.0.
pub(crate) fn check_owner(store: &Store, device: DeviceId) -> Result<bool> {
    match undamaged(store.meta(OWNER_KEY))?.flatten().and_then(|id| id.try_into().ok()).map(DeviceId) {
        Some(owner) if owner == device => Ok(false),
        Some(owner) => Err(Error::Invalid(format!(
            "this folder belongs to the device {owner}, but has the key of {device}: put its own device.key back, \
             or make a new folder"
        ))),
        None => Ok(undamaged(store.meta(FORMAT_KEY))?.is_none_or(|format| format.is_some())),
    }
}

pub(crate) fn is_known_format(stored: &[u8]) -> bool {
    matches!(decode(stored), Ok(1..=FORMAT))
}

pub(crate) fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T> {
    instep_wire::decode(value).map_err(|_| Error::Damaged)
}

/// The result of a read, or `None` if it met damage. The store has then noted it, and healing follows.
pub(crate) fn undamaged<T>(result: Result<T, impl Into<Error>>) -> Result<Option<T>> {
    match result.map_err(Into::into) {
        Err(Error::Damaged) => Ok(None),
        other => other.map(Some),
    }
}
