use instep_model::{Digest, NodeInfo, TypeName};

use super::*;
use crate::{BootId, Cut, Position, TypeState};

const SPACE: SpaceId = SpaceId([9; 32]);

fn key(node: NodeIndex) -> SecretKey {
    SecretKey::from_seed([node as u8; 32])
}

fn map_of(nodes: [NodeIndex; 3]) -> ClusterMap {
    let info = |index| NodeInfo { index, id: key(index).id(), address: format!("node{index}:1"), zone: String::new() };
    ClusterMap::new(&key(99), nodes.map(info).into()).unwrap()
}

fn at(node: NodeIndex, boot: u64, offset: u64) -> Position {
    Position { node, boot: BootId(boot), offset }
}

fn signed(cut: &[Position], earlier: Vec<Position>, types: &[(&str, u8)]) -> SignedCut {
    let state = |number| TypeState { digest: Digest([number; 32]), trees: number.into() };
    let types = types.iter().map(|(ty, number)| (ty.parse::<TypeName>().unwrap(), state(*number)));
    let node = cut[0].node;
    SignedCut::sign(Signer { key: &key(node), node, era: 0 }, SPACE, (Cut(cut.into()), earlier), 5, types)
}

#[test]
fn an_update_has_only_what_differs_and_opens_to_the_same_cut() {
    let map = map_of([1, 2, 3]);
    let first = signed(&[at(1, 1, 10)], Vec::new(), &[("a", 1), ("b", 2), ("c", 3), ("empty", 0)]);
    let second = signed(&[at(1, 1, 20)], Vec::new(), &[("a", 1), ("b", 4), ("d", 5)]);
    assert_eq!(first.update_from(None).types.len(), 3);
    assert_eq!(first.update_from(None).open(Some(&second), SPACE, &map).as_ref(), Ok(&first));
    let update = second.update_from(Some(&first));
    assert_eq!(Vec::from_iter(update.types.iter().map(|(ty, _)| ty.as_str())), ["b", "d", "c"]);
    assert_eq!(update.clone().open(Some(&first), SPACE, &map), Ok(second));
    assert_eq!(update.open(None, SPACE, &map), Err(Unproven::Forged));
}

#[test]
fn no_part_of_a_cut_can_be_changed() {
    let (map, cut) = (map_of([1, 2, 3]), signed(&[at(1, 1, 10)], Vec::new(), &[("a", 1), ("b", 2)]));
    let edits: [fn(&mut CutUpdate); 8] = [
        |it| it.cut.0[0].offset += 1,
        |it| it.cut.0.push(at(2, 1, 1)),
        |it| it.earlier.push(at(2, 1, 1)),
        |it| it.time_ms += 1,
        |it| it.word.node = 2,
        |it| it.types.truncate(1),
        |it| it.types[0].1 = it.types[1].1,
        |it| it.types[0].1.as_mut().unwrap().trees += 1,
    ];
    for edit in edits {
        let mut update = cut.update_from(None);
        edit(&mut update);
        assert_eq!(update.open(None, SPACE, &map), Err(Unproven::Forged));
    }
    assert_eq!(cut.seal().check(SpaceId([8; 32]), &map), Err(Unproven::Forged));
}

#[test]
fn a_removed_node_and_an_earlier_epoch_count_no_more() {
    let (map, cut) = (map_of([1, 2, 3]), signed(&[at(1, 1, 10)], Vec::new(), &[("a", 1)]));
    assert_eq!(cut.seal().check(SPACE, &map_of([2, 3, 4])), Err(Unproven::UnknownNode));
    let restored = map.begin_era(&key(99), 1, 1).unwrap();
    assert_eq!(cut.seal().check(SPACE, &restored), Err(Unproven::OtherEra));
    let relabelled = Seal { word: Word { era: restored.era(), ..cut.seal().word }, ..cut.seal().clone() };
    assert_eq!(relabelled.check(SPACE, &restored), Err(Unproven::Forged));
}

#[test]
fn cuts_stay_in_order_across_a_restart_and_a_change_of_owner() {
    let first = signed(&[at(1, 1, 100), at(2, 1, 50)], Vec::new(), &[]);
    // Node 1 has died, and node 2 had not read all of its log.
    let cut = [at(2, 1, 70), at(1, 1, 90)];
    assert!(!signed(&cut, Vec::new(), &[]).seal().reaches(&first.seal().cut));
    let second = signed(&cut, first.seal().handed_on_to(&Cut(cut.into())), &[]);
    let cut = [at(2, 1, 80), at(1, 2, 95)];
    let third = signed(&cut, second.seal().handed_on_to(&Cut(cut.into())), &[]);
    assert_eq!(third.seal().earlier, [at(1, 1, 100)]);
    let cuts = [first, second, third];
    for (later, one) in cuts.iter().enumerate() {
        for (earlier, other) in cuts.iter().enumerate() {
            assert_eq!(one.seal().reaches(&other.seal().cut), later >= earlier);
        }
    }
    assert!(!cuts[2].seal().includes(&at(1, 1, 101)));
}

#[test]
fn an_answer_holds_for_every_challenge_in_its_tree_and_for_no_other() {
    let (map, key, place) = (map_of([1, 2, 3]), key(2), at(2, 1, 7));
    assert!(ChallengeTree::new(Vec::new()).is_none());
    for count in 1..=9 {
        let leaves = Vec::from_iter((0..count).map(|number| Challenge([number; 32])));
        let tree = ChallengeTree::new(leaves.clone()).unwrap();
        let answer = Answer::sign(Signer { key: &key, node: 2, era: 0 }, SPACE, tree.root(), place);
        for (number, leaf) in leaves.into_iter().enumerate() {
            let path = tree.path(number);
            assert_eq!(answer.check(leaf, &path, SPACE, &map), Ok(place));
            assert_eq!(answer.check(Challenge([77; 32]), &path, SPACE, &map), Err(Unproven::Forged));
            let older = Answer { place: at(2, 1, 6), ..answer };
            assert_eq!(older.check(leaf, &path, SPACE, &map), Err(Unproven::Forged));
        }
    }
}
