//! Signed changes to offer.

use instep_model::{Change, Heads, Kind, Payload, Root, SecretKey, SpaceId};
use instep_wire::Record;

/// The start of a new tree.
pub fn first_change(key: &SecretKey, space: SpaceId, payload: Payload) -> Record {
    let root = Root { space, ty: "note".parse().unwrap(), author: key.id(), nonce: rand::random() };
    let change = Change::sign(key, root.id(), Heads::one(root.id().as_change()), 0, Kind::Opaque, payload).unwrap();
    Record { ty: root.ty, nonce: Some(root.nonce), change }
}

/// A new tree with `len` changes in a row, each of 200 bytes.
pub fn chain(key: &SecretKey, space: SpaceId, len: usize) -> Vec<Record> {
    let payload = || Payload::Inline(vec![7; 200].into());
    let next = |Record { ty, change, .. }: &Record| {
        let change = Change::sign(key, change.tree(), Heads::one(change.id()), 0, Kind::Opaque, payload()).unwrap();
        Some(Record { ty: ty.clone(), nonce: None, change })
    };
    std::iter::successors(Some(first_change(key, space, payload())), next).take(len).collect()
}
