//! The rules that every replica must apply alike.

use bytes::Bytes;
use instep_model::{
    Change, ChangeId, ClusterMap, DeviceId, Heads, InvalidChange, Json, Kind, MemberEdit, Members, NodeInfo, Payload,
    PayloadHash, Replayable, Role, Root, SecretKey, SetHash, SpaceId, TreeId, TypeName, limits, merge_patch,
    parse_patch, replay_order, space_digest, verify_changes,
};
use proptest::prelude::*;
use serde_json::json;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn root() -> Root {
    Root { space: SpaceId([1; 32]), ty: TypeName::new("photo").unwrap(), author: key(1).id(), nonce: [2; 16] }
}

fn first(author: u8, kind: Kind, payload: Payload) -> Result<Change, InvalidChange> {
    Change::sign(&key(author), root().id(), Heads::one(root().id().as_change()), 5, kind, payload)
}

fn inline(bytes: &'static [u8]) -> Payload {
    Payload::Inline(Bytes::from_static(bytes))
}

#[test]
fn ids_and_digests_are_those_of_format_1() {
    let change = first(1, Kind::Opaque, inline(b"x")).unwrap();
    let mut set = SetHash::default();
    set.insert(&change.tree(), &Heads::one(change.id()));
    let digest = space_digest([(root().ty, set.digest())]);
    assert_eq!(format!("{:?} {:?} {digest:?}", change.tree(), change.id()), "5d53aeee627e 2c0af8a3ef77 18f90118efcc");
}

#[test]
fn a_root_cannot_change_its_type_and_only_its_author_begins_the_tree() {
    let renamed = Root { ty: TypeName::new("sign_off").unwrap(), ..root() };
    assert_eq!(first(1, Kind::Opaque, inline(b"")).unwrap().check_root(&root()), Ok(()));
    assert_eq!(first(1, Kind::Opaque, inline(b"")).unwrap().check_root(&renamed), Err(InvalidChange::WrongRoot));
    assert_eq!(first(2, Kind::Opaque, inline(b"")).unwrap().check_root(&root()), Err(InvalidChange::NotFirstChange));
}

#[test]
fn ill_formed_payloads_are_refused() {
    let large = |len| Payload::Large { len, hash: PayloadHash::default() };
    assert_eq!(first(1, Kind::Tombstone, inline(b"x")), Err(InvalidChange::PayloadForm));
    assert_eq!(first(1, Kind::Opaque, large(10)), Err(InvalidChange::PayloadForm));
    assert_eq!(first(1, Kind::Patch, large(limits::PATCH_BYTES + 1)), Err(InvalidChange::TooLarge));
    assert_eq!(first(1, Kind::Opaque, large(limits::PAYLOAD_BYTES + 1)), Err(InvalidChange::TooLarge));
    assert!(first(1, Kind::Opaque, large(limits::PAYLOAD_BYTES)).is_ok());
}

#[test]
fn one_altered_change_fails_alone_and_in_a_batch() {
    let good = first(1, Kind::Opaque, inline(b"x")).unwrap();
    let mut body = good.clone().into_body();
    body.payload = inline(b"y");
    let altered = Change::new(good.tree(), body).unwrap();
    assert!(good.is_signed() && verify_changes([&good, &good]));
    assert!(!altered.is_signed() && !verify_changes([&good, &altered]));
}

#[test]
fn merge_patches_replace_remove_and_nest() {
    let merged = |patches: &[&str]| {
        let mut value = Json::Null;
        for patch in patches {
            merge_patch(&mut value, parse_patch(patch.as_bytes()).unwrap());
        }
        value
    };
    let first = r#"{"crew": {"lead": "A", "size": 3}, "parts": [1, 2], "note": "x"}"#;
    let second = r#"{"crew": {"size": null, "van": {"id": 7, "gone": null}}, "parts": [3], "note": null}"#;
    assert_eq!(merged(&[first, second]), json!({"crew": {"lead": "A", "van": {"id": 7}}, "parts": [3]}));
    assert_eq!(merged(&[first, r#" "done" "#]), json!("done"));
}

#[test]
fn json_prints_as_it_was_written() {
    let numbers =
        "[89490200001234567890,-9223372036854775809,1234567890123456.78,1.10,-0,-0.0,1E5,1e400,1e-400,0.1,-7]";
    let magic = ["RawValue", "Number"].map(|name| format!(r#"{{"k":{{"$serde_json::private::{name}":"1"}}}}"#));
    let deepest = format!("{}{}", "[".repeat(limits::JSON_DEPTH), "]".repeat(limits::JSON_DEPTH));
    for text in [numbers, &magic[0], &magic[1], &deepest, r#"{"":"\u0000\"","b":[null,true,{}]}"#] {
        let value = parse_patch(text.as_bytes()).unwrap();
        assert_eq!(value.to_string(), text);
        assert_eq!(format!("{value:#}").parse::<Json>().unwrap().to_string(), text);
    }
    assert_eq!(numbers.parse::<Json>().unwrap()[0].to::<u128>().unwrap(), 89490200001234567890);
    assert_eq!(parse_patch(br#"{"b":1,"a":2,"\u0062":3}"#).unwrap().to_string(), r#"{"a":2,"b":3}"#);
}

#[test]
fn numbers_compare_by_value() {
    let classes: [&[&str]; 9] = [
        &["1.5", "1.50", "15e-1", "0.015E+2"],
        &["-1.5", "-1.500"],
        &["100", "1e2", "100.0", "1000e-01"],
        &["10"],
        &["0", "-0", "0.00", "0e99999999999999999999999999999999999999999"],
        &["89490200001234567890", "8.949020000123456789e19"],
        &["89490200001234567891"],
        &["1e400", "10e399"],
        &["1e-400"],
    ];
    let all = || (0..).zip(classes).flat_map(|(class, texts)| texts.iter().map(move |text| (class, text)));
    for ((class, text), (other_class, other)) in all().flat_map(|one| all().map(move |other| (one, other))) {
        let [one, other] = [text, other].map(|text| format!("[{text}]").parse::<Json>().unwrap());
        assert_eq!(one == other, class == other_class, "{one} and {other}");
    }
    let value: Json = r#"{"a": [1.50, 2.0, 0.10000000000000001], "b": 9007199254740993}"#.parse().unwrap();
    assert_eq!(value, json!({"a": [1.5, 2, 0.1], "b": 9007199254740993u64}));
    assert!(value["a"][1] == 2 && value["a"][1] == 2.0 && value["a"][0] != 1 && value["a"][2] == 0.1f32);
    assert!(value["b"] != json!(9007199254740992u64) && value["a"] != json!([1.5, 2]) && value != json!({}));
}

#[test]
fn json_is_read_as_a_serde_json_value_is() {
    macro_rules! read {
        ($ty:ty) => {{
            let v: $ty = r#"{"a": "x", "b/c": [7, 1.5, true, null]}"#.parse().unwrap();
            let (name, list) = (String::from("a"), &v["b/c"]);
            assert!(v[&name] == "x" && v[name.clone()] == *"x" && v[&"a"] != name);
            assert!("x" == v["a"] && *"x" == v["a"] && name != v["a"] && json!({"a": 1})["a"] != v["a"]);
            assert!(7u8 == list[0] && list[0] == 7isize && 1.5 == list[1] && list[1] == 1.5f32 && true == list[2]);
            assert!(list.get(0).unwrap() == 7 && v.get(&name).unwrap() == "x" && list.get(4).is_none());
            assert!(v.is_object() && list.is_array() && v["a"].is_string() && list[2].is_boolean());
            assert!(list[0].is_u64() && list[0].is_i64() && !list[0].is_f64() && list[1].is_f64());
            assert!(list[3].as_null().is_some() && list[0].as_number().unwrap().as_u64() == Some(7));
            assert!(v.pointer("/b~1c/0").unwrap() == 7 && v.pointer("") == Some(&v));
            assert!(["a", "/b~1c/00", "/a/0"].iter().all(|pointer| v.pointer(pointer).is_none()));
        }};
    }
    read!(serde_json::Value);
    read!(Json);
}

#[test]
fn what_is_not_json_is_no_patch() {
    let deep = [limits::JSON_DEPTH + 1, 1_000_000].map(|depth| format!("{}{}", "[".repeat(depth), "]".repeat(depth)));
    let wrong = ["", "01", "1.", "+1", "NaN", "[Infinity]", "nul", "1 2", "{}x", r#"["\ud800"]"#, "[\"\n\"]", "\x0c1"];
    for text in wrong.into_iter().chain(deep.iter().map(String::as_str)) {
        assert!(parse_patch(text.as_bytes()).is_err(), "{text:.20}");
    }
    assert!(parse_patch(b"\"\xff\"").is_err());
}

#[test]
fn type_names_are_short_text_and_never_reserved() {
    assert!(["work_order", "Foto <b>", "../x"].iter().all(|name| TypeName::new(name).is_ok()));
    assert!(["", "$members", "a\nb", &"x".repeat(65)].iter().all(|name| TypeName::new(name).is_err()));
}

#[test]
fn a_cluster_file_survives_a_windows_editor_and_an_edit_breaks_its_signature() {
    let node = |index: u16| NodeInfo {
        index,
        id: key(index as u8).id(),
        address: format!("host:{index}"),
        zone: format!("z{}", index % 3),
    };
    let map = ClusterMap::new(&key(99), (0..9).map(node).collect()).unwrap();
    let saved = format!("\u{feff}\r\n{}", map.to_toml().replace('\n', "\r\n"));
    assert_eq!(ClusterMap::from_toml(&saved).unwrap(), map);
    assert!(map.is_signed_by(&key(99).id()));
    assert!(!ClusterMap::from_toml(&saved.replace("host:1", "other:1")).unwrap().is_signed_by(&key(99).id()));
    for space in 0..50 {
        let mut zones = map.owners(&SpaceId([space; 32])).map(|index| index % 3);
        zones.sort_unstable();
        assert_eq!(zones, [0, 1, 2]);
    }
}

fn id(number: usize) -> ChangeId {
    ChangeId([(number * 37 % 251) as u8; 32])
}

proptest! {
    #[test]
    fn replay_order_follows_parents_and_not_arrival(picks in prop::collection::vec(any::<[usize; 2]>(), 1..30), turn: usize) {
        let parents = |at: usize| picks[at].iter().filter_map(|pick| pick.checked_rem(at)).map(id).collect::<Heads>();
        let mut changes: Vec<_> = (0..picks.len()).map(|at| (id(at), parents(at))).collect();
        let order = |changes: &[(ChangeId, Heads)]| -> Vec<_> {
            let replayable = changes.iter().map(|(id, parents)| Replayable { id: *id, parents, operation: None, has_name: false });
            replay_order(replayable, &Default::default()).into_iter().map(|at| changes[at].clone()).collect()
        };
        let replayed = order(&changes);
        prop_assert_eq!(replayed.len(), changes.len());
        for (at, (_, parents)) in replayed.iter().enumerate() {
            prop_assert!(parents.iter().all(|parent| replayed[..at].iter().any(|(id, _)| id == parent)));
        }
        changes.reverse();
        changes.rotate_left(turn % picks.len());
        prop_assert_eq!(order(&changes), replayed);
    }

    #[test]
    fn a_digest_depends_on_the_set_alone(trees in prop::collection::btree_set(any::<[u8; 32]>(), 1..20)) {
        let (old, new) = (Heads::one(id(1)), Heads::one(id(2)));
        let (mut direct, mut updated) = (SetHash::default(), SetHash::default());
        trees.iter().for_each(|tree| direct.insert(&TreeId(*tree), &new));
        for tree in trees.iter().rev().map(|tree| TreeId(*tree)) {
            updated.insert(&tree, &old);
            prop_assert_ne!(updated.digest(), direct.digest());
            updated.remove(&tree, &old);
            updated.insert(&tree, &new);
        }
        prop_assert_eq!(SetHash::from_bytes(&updated.to_bytes()), direct);
    }

    #[test]
    fn membership_is_the_same_in_any_order_and_a_revoked_writer_was_once_allowed(edits in prop::collection::vec((1..4u64, 0..4usize), 0..8)) {
        let device = DeviceId([7; 32]);
        let roles = [None, Some(Role::Reader), Some(Role::Writer), Some(Role::Admin)];
        let all = edits.iter().copied().chain([(1, 2), (3, 0)]);
        let changes: Vec<_> = all
            .map(|(generation, role)| MemberEdit::Set { generation, role: roles[role], devices: vec![device] })
            .map(|edit| first(1, Kind::Opaque, edit.payload()).unwrap())
            .collect();
        let (mut forward, mut backward) = (Members::new(root().space, key(1).id()), Members::new(root().space, key(1).id()));
        changes.iter().for_each(|change| forward.apply(change));
        changes.iter().rev().for_each(|change| backward.apply(change));
        prop_assert_eq!(&forward, &backward);
        prop_assert!(!forward.may_write(&device, &root().ty) && forward.ever_allowed(&device, &root().ty));
    }
}

#[test]
fn ids_order_as_their_bytes_do() {
    let id =
        |(at, byte): (usize, u8)| instep_model::TreeId(std::array::from_fn(|place| if place == at { byte } else { 1 }));
    let ids: Vec<_> = (0..32).flat_map(|at| [(at, 0), (at, 255)]).map(id).collect();
    for a in &ids {
        for b in &ids {
            assert_eq!(a.cmp(b), a.0.cmp(&b.0));
        }
    }
}

/// Objects with few names, so that two of them overlap. No field is null.
fn row() -> impl Strategy<Value = instep_model::Json> {
    use instep_model::Json;
    let leaf = prop::sample::select(vec!["1", "1.0", "2", "[null]", "{}"]).prop_map(|text| text.parse().unwrap());
    leaf.prop_recursive(3, 16, 3, |part| prop::collection::btree_map("[abc]", part, 0..4).prop_map(Json::Object))
}

proptest! {
    #[test]
    fn the_patch_between_two_rows_makes_one_of_the_other_and_has_no_field_that_they_share(old in row(), new in row()) {
        let (patch, mut value) = (instep_model::patch_between(&old, &new), old.clone());
        prop_assert_eq!(patch.is_none(), old == new);
        if let Some(patch) = patch {
            for name in patch.as_object().into_iter().flat_map(|fields| fields.keys()) {
                prop_assert_ne!(old.get(&**name), new.get(&**name));
            }
            instep_model::merge_patch(&mut value, patch);
        }
        prop_assert_eq!(value, new);
    }
}

#[test]
fn any_writer_starts_a_named_object_but_only_with_its_name() {
    use instep_model::{InvalidChange, Mark, Unsigned};
    let named = |name: &str| Root::named(root().space, root().ty, &name.parse().unwrap());
    let sign = |root: &Root, parent, name: Option<&str>| {
        let (mark, payload) = (name.map(|name| Mark::Name(name.parse().unwrap())), Payload::Inline("{}".into()));
        Unsigned { tree: root.id(), parents: Heads::one(parent), time_ms: 0, kind: Kind::Patch, mark, payload }
            .sign(&key(1))
    };
    let starts = |root: Root, name| sign(&root, root.id().as_change(), name).unwrap().check_root(&root).is_ok();
    assert!(starts(named("a"), Some("a")));
    assert!(!starts(named("a"), Some("b")) && !starts(named("a"), None) && !starts(root(), Some("a")));
    assert_eq!(sign(&named("a"), id(1), Some("a")), Err(InvalidChange::MisplacedName));
}
