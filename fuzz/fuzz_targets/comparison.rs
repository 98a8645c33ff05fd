//! Any bytes as an ask to a node, and as a run of answers to a device.
#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use instep_compare::{Comparison, Question, StoredType};
use instep_disk::SimDisk;
use instep_model::{ChangeId, DeviceId, Heads, Root, SpaceId, TypeName};
use instep_store::{Config, Store};

static STORE: LazyLock<Store> = LazyLock::new(|| {
    let mut store = Store::open(SimDisk::new(0).shared(), Config::node(0)).unwrap();
    for number in 0..200 {
        let root = Root {
            space: SpaceId::default(),
            ty: TypeName::members(),
            author: DeviceId::default(),
            nonce: [number; 16],
        };
        store.insert(&root, Heads::one(ChangeId([number; 32]))).unwrap();
    }
    store.commit().unwrap();
    store
});

libfuzzer_sys::fuzz_target!(|input: (Vec<u8>, u64, u8, Vec<Vec<u8>>)| {
    let (ask, node_trees, pass, answers) = input;
    let index = StoredType { store: &STORE, space: SpaceId::default(), ty: &TypeName::members() };
    let answer = |ask: Bytes| Question::new(index, ask).ok()?.answer().ok();
    assert!(answer(ask.into()).is_none_or(|answer| answer.len() <= 1 << 18));
    let mut comparison = Comparison::new(node_trees, u32::from(pass % 5), 7);
    for bytes in answers {
        let Some((id, ask)) = comparison.next_ask(&index).unwrap() else { break };
        assert!(answer(ask).is_some(), "no answer makes a device ask what a node refuses");
        let _ = comparison.answered(&index, id, &Bytes::from(bytes));
    }
});
