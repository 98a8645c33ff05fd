//! Any bytes as a frame in any direction, as a batch, as a bundle and as records. What is accepted must encode to the same again.
#![no_main]

use bytes::Bytes;
use instep_model::{Heads, MemberEdit, Prefix, SpaceId, TreeId, TypeName, codec::Reader};
use instep_wire::{BatchReader, Fragments, Record, ToDevice, ToNode, TreeRef, bundle, decode, encode, read};

fn read_batch(batch: &Bytes, space: SpaceId, ty: &TypeName) {
    let Ok(mut items) = BatchReader::new(batch, space, ty) else { return };
    if let Some(brief) = items.brief.take() {
        let mut own: Vec<_> = brief.names().flat_map(|name| [name, Prefix(name.0 | 1)]).collect();
        own.sort_unstable();
        own.dedup();
        assert!(brief.resolve(&own).iter().all(|(place, _)| brief.ranges().any(|range| range.contains(&own[*place]))));
    }
    for mut item in items.flatten() {
        let tree = if let TreeRef::Id(tree) = item.tree { tree } else { TreeId::default() };
        let root = item.root.clone();
        if !item.hints().is_empty() {
            item.set_parents(Heads::one(tree.as_change()));
        }
        if let Ok((Some(change), _)) = item.open(tree) {
            assert_eq!(change.is_first(), root.is_some_and(|root| change.check_root(&root).is_ok()));
        }
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (bytes, space, ty) = (Bytes::copy_from_slice(data), SpaceId::default(), TypeName::members());
    let _ = instep_node::decode(bytes.clone());
    if let Ok(message) = decode::<ToNode>(data) {
        assert_eq!(decode(&encode(&message)), Ok(message));
    }
    if let Ok(message) = decode::<ToDevice>(data) {
        assert_eq!(decode(&encode(&message)), Ok(message));
    }
    if !matches!(read(data), Ok(Some(ToDevice::Fragment { .. }))) {
        let shared = Fragments::default().read(&bytes).ok().flatten().map(|(message, _)| message);
        assert_eq!(shared, read(data).ok().flatten());
    }
    // Few inputs are batches. Most of those that stand in for one's sections or stubs get further.
    for start in [&[][..], &[0, 0, 0], &[0], &[0, 2, 0]] {
        read_batch(&[start, data].concat().into(), space, &ty);
    }
    // Few inputs would be signed, or begin as a bundle does.
    let key = instep_model::SecretKey::from_seed([1; 32]);
    let signed = [&space.0, data].concat();
    let statement = [&(signed.len() as u32).to_le_bytes()[..], &signed, &key.sign_bundle(&signed).0].concat();
    let start = bundle::join(space, &[]);
    for input in [[&start[..start.len() - 1], data].concat(), bundle::join(space, &[statement, data.to_vec()])] {
        for (statement, _) in bundle::split(&input, space).unwrap_or_default() {
            assert!(statement.changes().all(|(record, _)| !record.change.is_signed()));
        }
    }
    if let Ok(record) = Record::decode(&mut Reader::new(data), space) {
        MemberEdit::of(&record.change);
        let mut again = Vec::new();
        record.encode(&mut again);
        assert_eq!(Record::decode(&mut Reader::new(&again), space), Ok(record));
    }
});
