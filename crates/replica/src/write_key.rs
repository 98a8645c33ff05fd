//! An application's key for a write, and the tag by which the device knows that write's object without a record of it.
//!
//! A folder that is restored from a copy lacks the records of later keys. The objects come back with their roots, so a
//! keyed object's nonce starts with a tag: a hash of the key and the last write, and then one of the batch's earlier
//! writes too. Only this device can make them.

use instep_model::{Kind, Nonce};

use crate::{Content, Error, Result, Stager, Target};

const KEY_BYTES: usize = 256;

/// The start of every tag, which tells nearly all other nonces apart.
const TAG_START: u8 = 0x6b;
/// So much of a tag stands for the key and the last write, whatever came before that in its batch.
pub(crate) const LAST_WRITE_BYTES: usize = 9;

/// It leaves four random bytes of the nonce. A repeat that cannot know of the first write thus makes another object,
/// and not a second first change, which could win over later edits.
pub(crate) type Tag = [u8; 12];

/// The tag in a nonce, if it seems to have one.
pub(crate) fn tag_of(nonce: &Nonce) -> Option<&Tag> {
    nonce.first_chunk().filter(|tag| tag[0] == TAG_START)
}

/// A hash of the writes before a batch's last.
pub(crate) type Earlier = [u8; 32];
pub(crate) const NONE_EARLIER: Earlier = [0; 32];

/// A key, with the writes of its batch that come before the last. The last starts an object.
#[derive(Debug)]
pub struct WriteKey {
    pub(crate) text: String,
    pub(crate) earlier: Earlier,
}

impl WriteKey {
    /// A key with no earlier writes.
    pub fn new(text: &str) -> Result<Self> {
        if !(1..=KEY_BYTES).contains(&text.len()) {
            return Err(Error::Invalid(format!("a key has 1 to {KEY_BYTES} bytes")));
        }
        Ok(Self { text: text.into(), earlier: NONE_EARLIER })
    }

    /// Adds an earlier write. Default parents do not count, since the first write moves them.
    pub fn add_earlier(&mut self, target: &Target, contents: &[Content]) {
        let target = match target {
            Target::Create(ty) => instep_wire::encode(&(0u8, ty.as_str())),
            Target::Append { object, parents } => instep_wire::encode(&(1u8, object, parents)),
            Target::After(index) => instep_wire::encode(&(2u8, index)),
        };
        let mut hasher = blake3::Hasher::new_keyed(&self.earlier);
        hasher.update(&target);
        contents.iter().for_each(|content| content.add_to(&mut hasher));
        self.earlier = hasher.finalize().into();
    }
}

impl Content {
    fn add_to(&self, hasher: &mut blake3::Hasher) {
        let kind = match self.kind {
            Kind::Patch => 0,
            Kind::Opaque => 1,
            Kind::Tombstone => 2,
            Kind::Extension => 3,
        };
        hasher.update(&[kind]).update(&self.payload.hash().0);
    }
}

impl Stager {
    /// Ties the `last` write's content to its key. Call it before [`Stager::sign`].
    pub fn tag(&self, key: &WriteKey, last: &mut Content) {
        let mut hasher = blake3::Hasher::new_derive_key("instep: the tag of a keyed write");
        last.add_to(hasher.update(self.key.seed()));
        let of_last = hasher.update(key.text.as_bytes()).finalize();
        let of_batch = blake3::keyed_hash(of_last.as_bytes(), &key.earlier);
        let mut tag: Tag = [TAG_START; _];
        tag[1..LAST_WRITE_BYTES].copy_from_slice(&of_last.as_bytes()[1..LAST_WRITE_BYTES]);
        tag[LAST_WRITE_BYTES..].copy_from_slice(&of_batch.as_bytes()[LAST_WRITE_BYTES..size_of::<Tag>()]);
        last.tag = Some(tag);
    }
}
