//! What this release makes of a later one's messages, and the other way round.

use instep_golden::Golden;
use instep_model::{
    ChangeId, ClusterMap, DeviceId, Group, MapError, NodeInfo, SecretKey, Section, Selection, SpaceId, SpacePin,
    SpaceRange,
};
use instep_wire::{
    Capabilities, End, Fragmenter, Fragments, Frame, Hello, Opening, ToDevice, ToNode, Verdict, encode, extensible,
    read,
};
use serde::{Deserialize, Serialize};

#[test]
fn the_bytes_are_as_pinned() {
    let golden = Golden::default().add::<Hello>().add::<ToNode>().add::<ToDevice>();
    let golden = golden.add::<Group>().add::<SpaceRange>().add::<SpacePin>().add::<Section>();
    golden.check(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/devices.txt"));
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
struct Earlier {
    count: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
struct Later {
    count: u32,
    #[serde(with = "instep_wire::added")]
    label: String,
    #[serde(with = "instep_wire::added")]
    is_urgent: bool,
}

extensible!(Earlier);
extensible!(Later);

#[test]
fn a_field_that_is_added_inside_a_list_is_skipped_by_one_release_and_not_missed_by_the_other() {
    let later = |count, label: &str, is_urgent| Later { count, label: label.into(), is_urgent };
    let (old, new) = (vec![Earlier { count: 1 }, Earlier { count: 2 }], vec![later(1, "a", false), later(2, "", true)]);
    assert_eq!(read::<Vec<Later>>(&encode(&old)), Ok(Some(vec![later(1, "", false), later(2, "", false)])));
    assert_eq!(read::<Vec<Earlier>>(&encode(&new)), Ok(Some(old)));
    assert_eq!(read::<Vec<Later>>(&encode(&new)), Ok(Some(new)));
    // The label is said to be there, and is cut short.
    assert!(read::<Later>(&[4, 1, 1, 5, b'a']).is_err());
}

#[test]
fn a_later_subscription_and_a_later_hello_are_read_without_what_they_add() {
    let subscribe = ToNode::Subscribe {
        channel: 1,
        space: SpaceId::default(),
        selection: Selection::All,
        beat_ms: 1000,
        cursors: Vec::new(),
        opening: Box::<Opening>::default(),
    };
    assert_eq!(ToNode::read(&encode(&(&subscribe, Some("a label")))), Ok(Some(subscribe)));
    let capabilities = Capabilities::bit(3).and(Capabilities::bit(63));
    let hello: Hello = read(&encode(&(capabilities, "7.0.0", Some(5)))).unwrap().unwrap();
    assert!(hello.capabilities.has(Capabilities::bit(63)) && !hello.capabilities.has(Capabilities::bit(4)));
}

#[test]
fn a_later_message_is_skipped_and_a_broken_one_is_not() {
    let later = encode(&(1000u32, vec![7u8; 5000]));
    assert_eq!(ToNode::read(&later), Ok(None));
    let (mut fragments, mut fragmenter) = (Fragments::default(), Fragmenter::default());
    assert_eq!(fragments.read(&later), Ok(None));
    fragmenter.begin(Frame::from(later));
    while fragmenter.bytes_left() > 0 {
        assert_eq!(fragments.read(&encode(&fragmenter.next(1000))), Ok(None));
    }
    assert!(!fragments.is_midway());
    let known = encode(&ToNode::Sync { channel: 1, token: 2 });
    assert!(ToNode::read(&known[..2]).is_err());
}

#[test]
fn a_later_verdict_or_end_of_a_stream_counts_as_unavailable_and_leaves_its_neighbours_alone() {
    let (space, id) = (SpaceId::default(), ChangeId::default());
    let number_of = |message: &ToDevice| encode(message)[0];
    let verdicts = vec![(id, Verdict::Unavailable), (id, Verdict::Saved), (id, Verdict::NoRoom)];
    let expected = ToDevice::Verdicts { space, verdicts, signatures: Default::default(), backups: None };
    let (unknown, extended): (&[u8], &[u8]) = (&[99, 1, 2, 3], &[0, 1, 42]);
    let sent = (number_of(&expected), space, 3u8, (id, unknown), (id, extended), (id, Verdict::NoRoom));
    assert_eq!(read(&encode(&sent)), Ok(Some(expected)));
    let expected = ToDevice::Ended { channel: 5, why: End::Unavailable };
    assert_eq!(read(&encode(&(number_of(&expected), 5u8, unknown))), Ok(Some(expected)));
}

#[test]
fn a_map_keeps_its_later_sections_and_its_signature_in_both_forms() {
    let admin = SecretKey::from_seed([9; 32]);
    let node =
        |index| NodeInfo { index, id: DeviceId([index as u8; 32]), address: format!("n:{index}"), zone: String::new() };
    let plain = ClusterMap::new(&admin, (0..3).map(node).collect()).unwrap();
    let with = |tag| ClusterMap { sections: vec![Section { tag, bytes: vec![1, 2, 3] }], ..plain.clone() };
    assert!(!with(1001).is_signed_by(&admin.id()));
    let later = with(1001).signed(&admin).unwrap();
    let (passed_on, after): (ClusterMap, u8) = read(&encode(&(&later, 42u8))).unwrap().unwrap();
    assert!(passed_on == later && after == 42 && passed_on.is_signed_by(&admin.id()));
    assert_eq!(ClusterMap::from_toml(&later.to_toml()).unwrap(), later);
    assert_eq!(later.successor(&admin, later.nodes.clone()).unwrap().sections, later.sections);
    assert!(matches!(with(1000).check_known(), Err(MapError::UnknownSection(1000))));
}
