//! An application's key for a write, and all that follows from it.
//!
//! A folder that is restored from a copy lacks the records of later keys, and cannot know that it is a copy. So a keyed write
//! gets the same ids whenever it is made: its objects' nonces and its changes' [operation ids](OperationId) are hashes of the
//! device's secret, the key and the whole write. Replay then takes the second set of changes for repeats.
//!
//! The last write's nonce starts with a *tag*, by which the device knows the object once its root has come back. Only
//! this device can make a tag.
//!
//! Under retention an object's id also depends on its period. A key can end with a time, which then chooses that in place of
//! the clock.

use std::num::NonZeroU64;

use instep_model::{Kind, Mark, Nonce, OperationId, Payload, PayloadHash, Root, SpaceId, TreeId, parse_patch};

use super::salt::secret_operation;
use crate::{Content, Error, Result, Stager, Target};

const KEY_BYTES: usize = 256;
/// The length of the time in a key: milliseconds since 1970, from 2001 to 2286.
const TIME_DIGITS: usize = 13;

/// The time that a key ends with, after an `@`.
pub(crate) fn time_in(key: &str) -> Option<u64> {
    let (_, digits) = key.rsplit_once('@')?;
    (digits.len() == TIME_DIGITS && digits.bytes().all(|digit| digit.is_ascii_digit())).then(|| digits.parse().ok())?
}

/// The start of every tag, which tells nearly all other nonces apart.
const TAG_START: u8 = 0x6b;
/// So much of a tag stands for the key and the last write, whatever came before that in its batch.
pub(crate) const LAST_WRITE_BYTES: usize = 9;

pub(crate) type Tag = [u8; 12];

/// The tag in a nonce, if it seems to have one.
pub(crate) fn tag_of(nonce: &Nonce) -> Option<&Tag> {
    nonce.first_chunk().filter(|tag| tag[0] == TAG_START)
}

/// A hash of the writes before a batch's last.
pub(crate) type Earlier = [u8; 32];
pub(crate) const NONE_EARLIER: Earlier = [0; 32];

/// A write: changes in a row to one object, whose content is checked, and on the disk if it is large.
#[derive(Debug)]
pub struct Staged {
    /// Where the first goes.
    pub target: Target,
    /// What each carries.
    pub contents: Vec<Content>,
}

impl Staged {
    /// Writes whose records take no more than this are not split for their length.
    pub const BATCH_BYTES: usize = instep_wire::limits::BATCH_BYTES;

    /// No less than its records will take, if it starts an object or names its parents.
    pub fn most_record_bytes(&self) -> usize {
        /// A record's ids, type, name and signature.
        const FIXED_BYTES: usize = 768;
        /// A parent's id, and its share of the joins that very many need.
        const PARENT_BYTES: usize = 40;
        let parents = if let Target::Append { parents: Some(parents), .. } = &self.target { parents.len() } else { 0 };
        let record_bytes = |content: &Content| match &content.payload {
            Payload::Inline(bytes) => FIXED_BYTES + bytes.len(),
            Payload::Large { .. } => FIXED_BYTES,
        };
        PARENT_BYTES * parents + self.contents.iter().map(record_bytes).sum::<usize>()
    }
}

/// An object's own write counts its changes from 1, which is short. The ids of later writes have this bit as their highest.
pub(super) const OF_AN_EDIT: NonZeroU64 = NonZeroU64::new(1 << 62).unwrap();

/// What the change of a keyed write or of a put has, whenever it is made.
#[derive(Debug, Clone)]
pub(crate) struct Derived {
    pub mark: Mark,
    /// For the root, if the change starts an object.
    pub nonce: Nonce,
    /// What chooses that object's period, if not the clock.
    pub time_ms: Option<u64>,
}

/// A key, and what is written under it. See [`Stager::key_writes`].
#[derive(Debug)]
pub struct WriteKey {
    pub(crate) text: String,
    /// With patches taken as values.
    pub(crate) by_value: Fingerprint,
    /// With patches taken as bytes, as in the records and tags of releases up to 0.8.0.
    pub(crate) by_bytes: Fingerprint,
    /// When the same batch was made before, if [`crate::Replica::look_for_twin`] has found a change of it.
    pub(crate) twin_ms: Option<u64>,
}

impl WriteKey {
    /// The time that it ends with.
    pub(crate) fn time_ms(&self) -> Option<u64> {
        time_in(&self.text)
    }
}

/// Hashes of a batch.
#[derive(Debug)]
pub(crate) struct Fingerprint {
    pub last: PayloadHash,
    pub earlier: Earlier,
    pub tag: Tag,
}

impl Stager {
    /// Ties `writes` to a key. The last starts an object, with one change. Call it before [`Stager::sign`].
    pub fn key_writes(&self, key: &str, writes: &mut [Staged]) -> Result<WriteKey> {
        if !(1..=KEY_BYTES).contains(&key.len()) {
            return Err(Error::Invalid(format!("a key has 1 to {KEY_BYTES} bytes")));
        }
        for content in writes.iter_mut().flat_map(|write| &mut write.contents) {
            if let (Kind::Patch, Payload::Inline(bytes)) = (content.kind, &content.payload) {
                content.value_hash = Some(parse_patch(bytes)?.value_hash());
            }
        }
        let no_new_object = || Error::Invalid("only a new object takes a key".into());
        let (Staged { target, contents }, earlier) = writes.split_last().ok_or_else(no_new_object)?;
        let (Target::Create(_), [last]) = (target, &contents[..]) else { return Err(no_new_object()) };

        let as_bytes: HashOf = |content| content.payload.hash();
        let earlier_bytes = hash_earlier(earlier, as_bytes, Parents::Count);
        let (tag, _) = self.hash_batch(key, last, as_bytes, &earlier_bytes);
        let by_bytes = Fingerprint { last: as_bytes(last), earlier: earlier_bytes, tag };

        let as_value: HashOf = |content| content.value_hash.unwrap_or_else(|| content.payload.hash());
        // An application may name the changes that its earlier repeats have given it, and those have new ids.
        let (tag, whole) = self.hash_batch(key, last, as_value, &hash_earlier(earlier, as_value, Parents::Ignore));
        let by_value =
            Fingerprint { last: as_value(last), earlier: hash_earlier(earlier, as_value, Parents::Count), tag };

        derive(writes, &whole, &tag, time_in(key));
        Ok(WriteKey { text: key.into(), by_value, by_bytes, twin_ms: None })
    }

    /// If the last object of keyed `writes` can expire, and their key with it: the other objects, each with the operation
    /// that its write begins with.
    pub(crate) fn outlasting(
        &self,
        space: SpaceId,
        writes: &[Staged],
        time_ms: u64,
    ) -> Result<Vec<(TreeId, OperationId)>> {
        let earlier = match writes.split_last() {
            Some((Staged { target: Target::Create(ty), .. }, earlier)) if self.periods.has_periods(space, ty) => {
                earlier
            }
            _ => &[],
        };
        let mut outlasting = Vec::new();
        for Staged { target, contents } in earlier {
            let derived = contents.first().and_then(|content| content.derived.as_ref());
            let Some(&Derived { mark: Mark::Operation(operation), nonce, .. }) = derived else { continue };
            let object = match target {
                Target::Append { object, .. } => *object,
                Target::Create(ty) => {
                    let ty = self.periods.choose(space, ty.clone(), derived, time_ms)?;
                    Root { space, ty, author: self.key.id(), nonce }.id()
                }
                Target::After(_) => continue,
            };
            outlasting.push((object, operation));
        }
        Ok(outlasting)
    }

    /// A batch's tag, and a secret hash of all of it.
    fn hash_batch(&self, key: &str, last: &Content, hash_of: HashOf, earlier: &Earlier) -> (Tag, blake3::Hash) {
        let mut hasher = blake3::Hasher::new_derive_key("instep: the tag of a keyed write");
        add_content(hasher.update(self.key.seed()), last, hash_of);
        let of_last = hasher.update(key.as_bytes()).finalize();
        let of_batch = blake3::keyed_hash(of_last.as_bytes(), earlier);
        let mut tag: Tag = [TAG_START; _];
        tag[1..LAST_WRITE_BYTES].copy_from_slice(&of_last.as_bytes()[1..LAST_WRITE_BYTES]);
        tag[LAST_WRITE_BYTES..].copy_from_slice(&of_batch.as_bytes()[LAST_WRITE_BYTES..size_of::<Tag>()]);
        (tag, of_batch)
    }
}

type HashOf = fn(&Content) -> PayloadHash;

/// What becomes of the parents that the application has chosen. Default ones never count, since the first write moves them.
#[derive(Clone, Copy, PartialEq)]
enum Parents {
    Count,
    Ignore,
}

fn hash_earlier(writes: &[Staged], hash_of: HashOf, chosen: Parents) -> Earlier {
    let mut earlier = NONE_EARLIER;
    for Staged { target, contents } in writes {
        let target = match target {
            Target::Create(ty) => instep_wire::encode(&(0u8, ty.as_str())),
            Target::Append { object, parents } => {
                instep_wire::encode(&(1u8, object, parents.as_ref().filter(|_| chosen == Parents::Count)))
            }
            Target::After(index) => instep_wire::encode(&(2u8, index)),
        };
        let mut hasher = blake3::Hasher::new_keyed(&earlier);
        hasher.update(&target);
        for content in contents {
            add_content(&mut hasher, content, hash_of);
        }
        earlier = hasher.finalize().into();
    }
    earlier
}

fn add_content(hasher: &mut blake3::Hasher, content: &Content, hash_of: HashOf) {
    let kind = match content.kind {
        Kind::Patch => 0,
        Kind::Opaque => 1,
        Kind::Tombstone => 2,
        Kind::Extension => 3,
    };
    hasher.update(&[kind]).update(&hash_of(content).0);
}

/// Gives each change of a batch its ids, from the hash of the `whole`.
fn derive(writes: &mut [Staged], whole: &blake3::Hash, tag: &Tag, time_ms: Option<u64>) {
    let mut hasher = blake3::Hasher::new_keyed(whole.as_bytes());
    // A key is another in each type, so equal batches that end in objects of two types have nothing in common.
    if let Some(Staged { target: Target::Create(ty), .. }) = writes.last() {
        hasher.update(ty.as_str().as_bytes());
    }
    let mut stream = hasher.finalize_xof();
    let last = writes.len() - 1;
    for (at, Staged { target, contents }) in writes.iter_mut().enumerate() {
        for (step, content) in (0..).zip(contents) {
            let mut nonce = Nonce::default();
            stream.fill(&mut nonce);
            let mark = match target {
                // Every member sees a root's nonce.
                Target::Create(ty) if ty.is_private() => {
                    secret_operation(&blake3::keyed_hash(whole.as_bytes(), &nonce))
                }
                Target::Create(_) => Mark::Operation(OperationId(NonZeroU64::MIN.saturating_add(step))),
                _ => Mark::Operation(OperationId(OF_AN_EDIT | u128::from_le_bytes(nonce) as u64 >> 2)),
            };
            if at == last {
                nonce[..tag.len()].copy_from_slice(tag);
            }
            content.derived = Some(Derived { mark, nonce, time_ms });
        }
    }
}

/// Restored folders and later releases must come to the same ids.
#[test]
fn ids_are_as_pinned_and_so_are_the_hashes_that_0_8_0_has_stored() {
    let stager = Stager {
        files: instep_payload::Files::open(instep_disk::SimDisk::new(0).shared()).unwrap(),
        key: instep_model::SecretKey::from_seed([7; 32]),
        nonces: std::sync::Arc::new(<rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(0).into()),
        periods: Default::default(),
    };
    let targets =
        [Target::Append { object: Default::default(), parents: None }, Target::Create("note".parse().unwrap())];
    let mut writes =
        targets.map(|target| Staged { target, contents: vec![stager.patch(r#"{"b": 1, "a": 2}"#.into()).unwrap()] });
    let key = stager.key_writes("form", &mut writes).unwrap();
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let [edit, create] = writes.map(|write| write.contents[0].derived.clone().unwrap());
    let [Mark::Operation(of_edit), Mark::Operation(of_create)] = [edit.mark, create.mark] else { panic!("no ids") };
    let stored = [hex(&key.by_bytes.tag), hex(&key.by_bytes.earlier[..8]), hex(&key.by_value.earlier[..8])];
    assert_eq!(
        [stored.join(" "), format!("{of_edit} {of_create} {}", hex(&create.nonce))],
        [
            "6b9c4b805e09352250229497 f55f15cd900f3b51 1ee197d90bd04ba9",
            "7a313c843a491a8f 1 6b974cdc639a66088b5258c960dc02bb"
        ]
    );
}
