//! What is written is read back, and nothing else is taken for it.

use bytes::Bytes;
use instep_model::{
    Change, ChangeId, Heads, Kind, Payload, PayloadHash, Prefix, Root, SecretKey, SpaceId, TypeName, codec::Reader,
};
use instep_wire::{BatchReader, BatchWriter, BootId, Cut, Fetch, Position, Record, ToNode, TreeRef, decode, encode};
use proptest::prelude::*;

const SPACE: SpaceId = SpaceId([1; 32]);

fn ty() -> TypeName {
    TypeName::new("work_order").unwrap()
}

/// A root and four changes: a first, its child, a concurrent one with a large payload, and their merge.
fn tree(nonce: u8) -> (Root, Vec<Change>) {
    let keys = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
    let root = Root { space: SPACE, ty: ty(), author: keys[0].id(), nonce: [nonce; 16] };
    let sign = |author: usize, parents: &[ChangeId], payload| {
        Change::sign(&keys[author], root.id(), parents.iter().copied().collect(), 1 << 40, Kind::Opaque, payload)
            .unwrap()
    };
    let small = || Payload::Inline(Bytes::from_static(b"payload"));
    let first = sign(0, &[root.id().as_change()], small());
    let child = sign(1, &[first.id()], small());
    let large = sign(0, &[first.id()], Payload::Large { len: 1 << 30, hash: PayloadHash([3; 32]) });
    let merge = sign(1, &[child.id(), large.id()], small());
    (root, vec![first, child, large, merge])
}

type Opened = (Option<Root>, Option<Change>, Option<Heads>);

fn sample() -> (Bytes, Vec<Opened>) {
    let ((root, changes), (other, others)) = (tree(1), tree(2));
    let (two, last): (Heads, _) =
        ([changes[1].id(), changes[2].id()].into_iter().collect(), Heads::one(changes[3].id()));
    let mut batch = BatchWriter::default();
    batch.heads(TreeRef::Prefix(root.id().prefix()), &last);
    batch.first_change(&root.nonce, &changes[0], &[]);
    batch.change(&changes[1], false, &[]);
    batch.change(&changes[2], false, &two);
    batch.change(&changes[3], false, &last);
    batch.change(&others[1], false, &last);
    batch.change(&others[3], true, &[]);
    batch.root(&other.author, &other.nonce, &two);
    batch.heads(TreeRef::Id(root.id()), &last);
    let expected = vec![
        (Some(root), Some(changes[0].clone()), None),
        (None, Some(changes[1].clone()), None),
        (None, Some(changes[2].clone()), Some(two.clone())),
        (None, Some(changes[3].clone()), Some(last.clone())),
        (None, Some(others[1].clone()), Some(last.clone())),
        (None, Some(others[3].clone()), None),
        (Some(other), None, Some(two)),
        (None, None, Some(last.clone())),
        (None, None, Some(last)),
    ];
    (batch.finish(), expected)
}

fn read(batch: &Bytes, ty: &TypeName) -> Option<Vec<Opened>> {
    let known = [tree(1).0.id(), tree(2).0.id()];
    let open = |item: instep_wire::Item| {
        let tree = match item.tree {
            TreeRef::Id(tree) => tree,
            TreeRef::Prefix(prefix) => known.into_iter().find(|tree| tree.prefix() == prefix)?,
        };
        let root = item.root.clone();
        item.open(tree).ok().map(|(change, heads)| (root, change, heads))
    };
    BatchReader::new(batch, SPACE, ty).ok()?.map(|item| open(item.ok()?)).collect()
}

#[test]
fn a_batch_gives_back_every_kind_of_item() {
    let (batch, expected) = sample();
    assert_eq!(read(&batch, &ty()), Some(expected));
    assert_eq!(read(&BatchWriter::default().finish(), &ty()), Some(Vec::new()));
}

#[test]
fn a_stub_takes_40_bytes_and_a_root_with_its_head_50() {
    let root = tree(1).0;
    let (mut stubs, mut roots) = (BatchWriter::default(), BatchWriter::default());
    for _ in 0..1000 {
        stubs.heads(TreeRef::Prefix(Prefix(7)), &[ChangeId::default()]);
        roots.root(&root.author, &root.nonce, &[ChangeId::default()]);
    }
    assert_eq!((stubs.finish().len() / 1000, roots.finish().len() / 1000), (40, 50));
}

#[test]
fn a_root_sent_under_another_type_is_another_tree_and_its_change_is_not_signed() {
    let items = read(&sample().0, &TypeName::new("photo").unwrap()).unwrap();
    assert_ne!(items[0].0.as_ref().unwrap().id(), tree(1).0.id());
    assert!(!items[0].1.as_ref().unwrap().is_signed());
}

#[test]
fn records_follow_each_other() {
    let (root, changes) = tree(1);
    let records: Vec<_> = changes
        .into_iter()
        .map(|change| Record { ty: ty(), nonce: change.is_first().then_some(root.nonce), change })
        .collect();
    let mut bytes = Vec::new();
    records.iter().for_each(|record| record.encode(&mut bytes));
    let input = &mut Reader::new(&bytes);
    records.iter().for_each(|record| assert_eq!(Record::decode(input, SPACE).as_ref(), Ok(record)));
    assert!(input.is_empty());
    assert_eq!(records[0].root(SPACE), Some(root));
}

#[test]
fn a_cursor_never_goes_back_within_a_boot_and_keeps_nodes_that_are_not_mentioned() {
    let at = |node, boot, offset| Position { node, boot: BootId(boot), offset };
    let mut cursor = Cut(vec![at(0, 1, 500), at(1, 1, 500), at(2, 1, 500)]);
    cursor.advance(&Cut(vec![at(1, 2, 100), at(0, 1, 400)]));
    assert_eq!(cursor, Cut(vec![at(1, 2, 100), at(0, 1, 500), at(2, 1, 500)]));
}

#[test]
fn a_message_with_bytes_left_over_is_refused() {
    let message = ToNode::Sync { channel: 1, token: 2 };
    assert_eq!(decode(&encode(&message)), Ok(message.clone()));
    assert!(decode::<ToNode>(&[&encode(&message)[..], &[0]].concat()).is_err());
}

proptest! {
    #[test]
    fn a_damaged_batch_never_yields_a_signed_change_that_was_not_written(at: usize, flip in 1..=255u8, cut in 0..3usize) {
        let mut bytes = sample().0.to_vec();
        let at = at % bytes.len();
        bytes[at] ^= flip;
        bytes.truncate(bytes.len() - cut);
        let written = [tree(1).1, tree(2).1].concat();
        for change in read(&bytes.clone().into(), &ty()).into_iter().flatten().filter_map(|item| item.1) {
            prop_assert_eq!(change.is_signed(), written.contains(&change));
        }
    }

    #[test]
    fn standard_pages_tile_the_prefixes(prefix: u64, trees in 0..50_000_000u64) {
        let (first, last) = Fetch::page(Prefix(prefix), trees);
        prop_assert!(first.0 <= prefix && prefix <= last.0);
        prop_assert_eq!(Fetch::page(last, trees), (first, last));
        prop_assert_eq!(Fetch::page(Prefix(last.0.wrapping_add(1)), trees).0, Prefix(last.0.wrapping_add(1)));
    }
}
