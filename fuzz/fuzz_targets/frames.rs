//! Any bytes as a frame in any direction, as a batch and as records. What is accepted must encode to the same again.
#![no_main]

use bytes::Bytes;
use instep_model::{MemberEdit, SpaceId, TreeId, TypeName, codec::Reader};
use instep_wire::{BatchReader, Record, ToDevice, ToNode, TreeRef, decode, encode};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (bytes, space, ty) = (Bytes::copy_from_slice(data), SpaceId::default(), TypeName::members());
    let _ = instep_node::decode(bytes.clone());
    if let Ok(message) = decode::<ToNode>(data) {
        assert_eq!(decode(&encode(&message)), Ok(message));
    }
    if let Ok(message) = decode::<ToDevice>(data) {
        assert_eq!(decode(&encode(&message)), Ok(message));
    }
    for item in BatchReader::new(&bytes, space, &ty).into_iter().flatten().flatten() {
        let tree = if let TreeRef::Id(tree) = item.tree { tree } else { TreeId::default() };
        let root = item.root.clone();
        if let Ok((Some(change), _)) = item.open(tree) {
            assert_eq!(change.is_first(), root.is_some_and(|root| change.check_root(&root).is_ok()));
        }
    }
    if let Ok(record) = Record::decode(&mut Reader::new(data), space) {
        MemberEdit::of(&record.change);
        let mut again = Vec::new();
        record.encode(&mut again);
        assert_eq!(Record::decode(&mut Reader::new(&again), space), Ok(record));
    }
});
