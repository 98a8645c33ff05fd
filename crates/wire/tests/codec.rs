//! What is written is read back, and nothing else is taken for it.

use bytes::Bytes;
use instep_model::{
    Change, ChangeId, Heads, Kind, Payload, PayloadHash, Prefix, Root, SecretKey, SpaceId, TypeName, codec::Reader,
};
use instep_wire::{
    BatchReader, BatchWriter, BootId, Cut, Difference, Effort, Fetch, HeadSum, Hint, Parents, Position, Record, ToNode,
    Told, TreeRef, decode, encode,
};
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

type Opened = (Option<Root>, Option<Change>, Told);

fn sample() -> (Bytes, Vec<Opened>) {
    let ((root, changes), (other, others)) = (tree(1), tree(2));
    let (two, last): (Heads, _) =
        ([changes[1].id(), changes[2].id()].into_iter().collect(), Heads::one(changes[3].id()));
    let among = Told::Among(HeadSum::of(&two));
    let difference = Difference { removed: two.clone(), added: last.clone(), sum: HeadSum::of(&last) };
    let difference = Told::Difference(Box::new(difference));
    let mut batch = BatchWriter::default();
    batch.heads(TreeRef::Prefix(root.id().prefix()), &last);
    batch.first_change(&root.nonce, &changes[0]);
    batch.change(&changes[1], false);
    batch.fed(&changes[2], Parents::Listed, false, &among);
    batch.fed(&changes[3], Parents::Hinted, false, &Told::Alone);
    batch.fed(&others[1], Parents::Hinted, false, &Told::Alone);
    batch.change(&others[3], true);
    batch.root(&other.author, &other.nonce, &two);
    batch.heads(TreeRef::Id(root.id()), &last);
    batch.told(TreeRef::Id(root.id()), &difference);
    let expected = vec![
        (Some(root), Some(changes[0].clone()), Told::Nothing),
        (None, Some(changes[1].clone()), Told::Nothing),
        (None, Some(changes[2].clone()), among),
        (None, Some(changes[3].clone()), Told::Alone),
        (None, Some(others[1].clone()), Told::Alone),
        (None, Some(others[3].clone()), Told::Nothing),
        (Some(other), None, Told::Heads(two)),
        (None, None, Told::Heads(last.clone())),
        (None, None, difference),
        (None, None, Told::Heads(last)),
    ];
    (batch.finish(), expected)
}

fn read(batch: &Bytes, ty: &TypeName) -> Option<Vec<Opened>> {
    let known = [tree(1).0.id(), tree(2).0.id()];
    let ids: Vec<_> = [tree(1).1, tree(2).1].concat().iter().map(Change::id).collect();
    let open = |mut item: instep_wire::Item| {
        if !item.hints().is_empty() {
            item.set_parents(ids.iter().copied().filter(|id| item.hints().contains(&Hint::of(id))).collect());
        }
        let tree = match item.tree {
            TreeRef::Id(tree) => tree,
            TreeRef::Prefix(prefix) => known.into_iter().find(|tree| tree.prefix() == prefix)?,
        };
        let (root, told) = (item.root.clone(), item.told.clone());
        item.open(tree).ok().map(|(change, _)| (root, change, told))
    };
    BatchReader::new(batch, SPACE, ty).ok()?.map(|item| open(item.ok()?)).collect()
}

#[test]
fn a_batch_gives_back_every_kind_of_item() {
    let (batch, expected) = sample();
    assert_eq!(read(&batch, &ty()), Some(expected));
    assert_eq!(read(&BatchWriter::default().finish(), &ty()), Some(Vec::new()));
}

/// The prefixes of so many trees, in order, and a batch with a head for every tenth.
fn tenth_of(trees: u64, mut batch: BatchWriter) -> (Vec<Prefix>, Bytes) {
    let mut prefixes: Vec<_> = (0..trees).map(|at| Prefix(xxhash_rust::xxh3::xxh3_64(&at.to_le_bytes()))).collect();
    for prefix in prefixes.iter().step_by(10) {
        batch.heads(TreeRef::Prefix(*prefix), &Heads::one(head_of(*prefix)));
    }
    prefixes.sort_unstable();
    (prefixes, batch.finish())
}

fn head_of(prefix: Prefix) -> ChangeId {
    ChangeId(std::array::from_fn(|at| prefix.0.to_le_bytes()[at % 8]))
}

#[test]
fn a_stub_takes_under_39_bytes_and_with_a_brief_name_about_33_and_a_root_with_its_head_under_49() {
    let (root, mut roots) = (tree(1).0, BatchWriter::default());
    for _ in 0..1000 {
        roots.root(&root.author, &root.nonce, &Heads::one(ChangeId::default()));
    }
    let stubs = [BatchWriter::default(), BatchWriter::with_brief_names(10_000)].map(|batch| tenth_of(10_000, batch).1);
    assert_eq!([stubs[0].len(), stubs[1].len(), roots.finish().len()].map(|bytes| bytes / 100), [389, 330, 480]);
}

#[test]
fn a_brief_name_finds_its_own_tree_or_none() {
    let (all, batch) = tenth_of(50_000, BatchWriter::with_brief_names(50_000));
    let brief = BatchReader::new(&batch, SPACE, &ty()).unwrap().brief.unwrap();
    let resolve = |own: &[Prefix]| {
        let ranges: Vec<_> = brief.ranges().collect();
        let range_at = |prefix| ranges.get(ranges.partition_point(|range| range.end() < prefix));
        let own: Vec<_> =
            own.iter().filter(|it| range_at(it).is_some_and(|range| range.contains(it))).copied().collect();
        let resolved = brief.resolve(&own);
        assert!(resolved.iter().all(|(place, head)| *head == head_of(own[*place])));
        (own.len(), resolved.len())
    };
    let (fitting, resolved) = resolve(&all);
    assert!(fitting > 5800 && resolved == 5000, "{fitting} trees fit, and {resolved} were found");
    // A second tree with the very prefix of one that is meant leaves open which it is.
    let meant = *all.iter().find(|prefix| prefix.0 == xxhash_rust::xxh3::xxh3_64(&0u64.to_le_bytes())).unwrap();
    let mut twinned = [&all[..], &[meant]].concat();
    twinned.sort_unstable();
    assert_eq!(resolve(&twinned).1, 5000 - 192);
    // After a restore, the reader has a tree that the node lacks, and lacks one whose name that fits.
    let mut restored = all.clone();
    let place = all.partition_point(|prefix| *prefix < meant);
    restored[place] = Prefix(all[place].0 ^ 1);
    assert_eq!(resolve(&restored).1, 5000 - 192);
}

#[test]
fn payloads_that_are_alike_are_compressed_together() {
    let (root, key) = (tree(1).0, SecretKey::from_seed([1; 32]));
    let patch = |at: u64| format!(r#"{{"status":"open","assignee":"crew {at}","note":"check the brake blocks"}}"#);
    let (mut batch, mut head) = (BatchWriter::default(), root.id().as_change());
    for at in 0..200 {
        let payload = Payload::Inline(patch(at).into());
        let change = Change::sign(&key, root.id(), Heads::one(head), 1 << 40 | at, Kind::Patch, payload).unwrap();
        head = change.id();
        batch.fed(&change, if at == 0 { Parents::Root(&root.nonce) } else { Parents::Hinted }, false, &Told::Alone);
    }
    let batch = batch.finish_with(Effort::Thorough);
    assert!(batch.len() < 200 * (64 + 6), "{}", batch.len());
    assert!(read(&batch, &ty()).unwrap().iter().all(|(_, change, _)| change.as_ref().unwrap().is_signed()));
}

#[test]
fn a_change_that_comes_again_or_out_of_order_does_not_move_the_heads() {
    let [first, child, sibling, merge] = &tree(1).1[..] else { unreachable!() };
    let advance = |told: Told, known: &[&Change], change: &Change| {
        told.advance(&known.iter().map(|head| head.id()).collect(), &change.parents, change.id())
    };
    let both = Heads::from_iter([child.id(), sibling.id()]);
    let among = Told::Among(HeadSum::of(&both));
    assert_eq!(advance(Told::Alone, &[first], child), Some(Heads::one(child.id())));
    assert_eq!(advance(among.clone(), &[child], sibling), Some(both));
    assert_eq!(advance(among.clone(), &[first], sibling), None);
    for told in [Told::Nothing, Told::Alone, among] {
        assert_eq!(advance(told, &[merge], child), None);
    }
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
    for record in &records {
        record.encode(&mut bytes);
    }
    let input = &mut Reader::new(&bytes);
    for record in &records {
        assert_eq!(Record::decode(input, SPACE).as_ref(), Ok(record));
    }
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
fn a_stored_value_with_bytes_left_over_is_refused() {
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

#[test]
fn a_batch_takes_more_heads_of_one_tree_than_a_frame_does() {
    let (root, count) = (tree(1).0, instep_wire::limits::FRAME_BYTES as u32 / 32 + 1);
    let head = |number: u32| instep_model::ChangeId(std::array::from_fn(|at| number.to_be_bytes()[at % 4]));
    let (heads, mut batch) = (Heads::from_iter((0..count).map(head)), BatchWriter::default());
    batch.root(&root.author, &root.nonce, &heads);
    let item = BatchReader::new(&batch.finish(), root.space, &root.ty).unwrap().next().unwrap().unwrap();
    assert!(item.told == Told::Heads(heads));
}

#[test]
fn a_purge_travels_like_any_change_but_only_under_its_own_space_and_type() {
    let (root, changes) = tree(1);
    let purge = Change::purge(&SecretKey::from_seed([9; 32]), &root).unwrap();
    for follows_its_tree in [false, true] {
        let mut batch = BatchWriter::default();
        if follows_its_tree {
            batch.first_change(&root.nonce, &changes[0]);
        }
        batch.fed(&purge, Parents::Hinted, false, &Told::Alone);
        let item = BatchReader::new(&batch.finish(), SPACE, &ty()).unwrap().last().unwrap().unwrap();
        assert_eq!(item.tree, TreeRef::Id(root.id()));
        assert_eq!(item.open(root.id()), Ok((Some(purge.clone()), None)));
    }

    let decode = |ty: TypeName, space| {
        let mut bytes = Vec::new();
        Record { ty, nonce: None, change: purge.clone() }.encode(&mut bytes);
        Record::decode(&mut Reader::new(&bytes), space).map(|record| record.change)
    };
    assert_eq!(decode(ty(), SPACE), Ok(purge.clone()));
    assert!(decode(ty().in_period(1), SPACE).is_err() && decode(ty(), SpaceId([2; 32])).is_err());
}
