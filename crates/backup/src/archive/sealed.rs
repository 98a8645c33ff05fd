//! Small files that end in a checksum.

use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result, Storage};

pub(super) fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::from(instep_wire::encode(value));
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// The bytes before the checksum, if that is right.
pub(super) fn unseal(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then_some(body)
}

/// `None` if there is no such file.
pub(super) fn load<T: DeserializeOwned>(storage: &dyn Storage, path: &str) -> Result<Option<T>> {
    let Some(bytes) = storage.read(path)? else { return Ok(None) };
    let value = unseal(&bytes).and_then(|body| instep_wire::decode(body).ok());
    value.map(Some).ok_or_else(|| Error::Damaged(path.into()))
}
