//! What "saved" means, who may write, and what a reader is shown.

use std::time::Duration;

use instep_model::{Change, Extension, Heads, Kind, Members, Payload, Role, Root, SpaceId, TypeName};
use instep_wire::{ConnId, End, Record, Refusal, Standing, ToNode, Verdict, encode};

use crate::{
    client::{first, writer},
    network::{Cluster, admin, key, seconds},
};

const NOT_PERMITTED: Verdict = Verdict::Refused(Refusal::NotPermitted);

#[test]
fn a_change_reaches_every_owner_and_repeats_are_answered_anywhere() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let created = cluster.write(0, space, 1, 100).remove(0);
    let edits = [cluster.client.edit(&created, 10), cluster.client.edit(&created, 20)];
    cluster.save(1, space, &edits[..1]);
    cluster.save(2, space, &edits[1..]);
    assert_eq!(cluster.agree(space), 1);
    let logged = cluster.status(0).log_bytes;
    for node in 0..3 {
        cluster.save(node, space, &[created.clone(), edits[0].clone(), edits[1].clone()]);
        assert!(edits.iter().all(|edit| cluster.shows(node, space, edit)));
    }
    assert_eq!(cluster.status(0).log_bytes, logged);
    assert_eq!(cluster.node(0).space(space).unwrap().name.as_deref(), Some("depot"));
}

#[test]
fn nothing_is_saved_or_shown_before_two_fsyncs() {
    for hanging in [[0, 0], [1, 2]] {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        cluster.agree(space);
        for node in &hanging {
            cluster.machines[*node].disk_hangs = true;
        }
        let record = cluster.client.create(&writer(), space, 10);
        let conn = cluster.offer(0, space, std::slice::from_ref(&record));
        cluster.run(seconds(2));
        assert_eq!(cluster.verdict(conn, &record), None);
        assert!(!cluster.shows(0, space, &record));
        cluster.machines[hanging[0]].disk_hangs = false;
        cluster.until("saved", seconds(1), |it| it.verdict(conn, &record) == Some(Verdict::Saved));
    }
}

#[test]
fn saving_does_not_pause_when_a_peer_dies_or_goes_silent() {
    for fault in [Cluster::stop, Cluster::isolate] {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        fault(&mut cluster, 1);
        for _ in 0..50 {
            let before = cluster.now;
            cluster.write(0, space, 1, 10);
            assert!(cluster.now - before < Duration::from_millis(20));
            cluster.run(Duration::from_millis(100));
        }
    }
}

#[test]
fn a_node_that_is_cut_off_turns_writers_and_readers_away() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let stream = cluster.subscribe(0, space);
    cluster.run(seconds(20));
    assert_eq!(cluster.client.streams[&stream], Ok(0));
    cluster.isolate(0);
    let (record, before) = (cluster.client.create(&writer(), space, 10), cluster.now);
    assert_eq!(cluster.decide(0, space, &[record]), [Verdict::Unavailable]);
    assert!(cluster.now - before < Duration::from_millis(1500));
    assert_eq!(cluster.status(0).unsaved, 0, "nothing is logged on one owner's say");
    assert_eq!(cluster.read(0, space), Err(End::Unavailable));
    cluster.until("the device is shed", seconds(5), |it| it.client.streams[&stream] == Err(End::Unavailable));
    assert!(!cluster.status(0).ready);
}

#[test]
fn an_owner_that_missed_a_grant_a_revocation_or_a_change_still_answers_rightly() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let early = cluster.write(0, space, 1, 10);
    cluster.agree(space);
    cluster.isolate(2);
    let edits = [
        cluster.client.set_role(space, &key(7), Some(Role::Writer)),
        cluster.client.set_role(space, &writer(), Some(Role::Reader)),
    ];
    cluster.save(0, space, &edits);
    let missed = cluster.client.create(&key(7), space, 10);
    cluster.save(0, space, &[missed]);

    let offered = [cluster.client.create(&key(7), space, 10), cluster.client.create(&writer(), space, 10)];
    let (conn, stream) = (cluster.offer(2, space, &offered), cluster.subscribe(2, space));
    cluster.run(Duration::from_millis(100));
    cluster.blocked.retain(|(from, to)| *from == 0 || *to == 0);
    cluster.run(Duration::from_millis(100));
    assert_eq!(offered.map(|record| cluster.verdict(conn, &record)), [Some(Verdict::Saved), Some(NOT_PERMITTED)]);
    assert!(cluster.client.streams[&stream].as_ref().is_ok_and(|objects| *objects >= 2));
    cluster.save(2, space, &early);
}

#[test]
fn no_writer_passes_on_a_change_that_its_author_has_signed_after_its_revocation() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let edits = [Some(Role::Writer), None].map(|role| cluster.client.set_role(space, &key(9), role));
    cluster.save(0, space, &edits);
    let late = cluster.client.create(&key(9), space, 10);
    let conn = cluster.offer_as(&writer(), 0, space, std::slice::from_ref(&late));
    cluster.run(seconds(1));
    assert_eq!(cluster.verdict(conn, &late), Some(Verdict::Refused(Refusal::NotPermitted)));
}

#[test]
fn bad_offers_get_their_verdicts_and_change_nothing() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let unsent = cluster.client.create(&writer(), space, 10);
    let mut body = cluster.client.create(&writer(), space, 10);
    let mut forged = body.change.clone().into_body();
    forged.signature.0[3] ^= 1;
    body.change = Change::new(body.change.tree(), forged).unwrap();
    let rival = Root { nonce: [1; 16], ..Root::members(space, admin().id()) };
    let saved = cluster.write(0, space, 1, 10).remove(0);
    let logged = cluster.status(0).log_bytes;
    let cases = [
        (cluster.client.edit(&unsent, 10), Verdict::ParentMissing),
        (Record { ty: TypeName::new("other").unwrap(), ..cluster.client.edit(&saved, 10) }, Verdict::ParentMissing),
        (cluster.client.create(&key(9), space, 1 << 20), NOT_PERMITTED),
        (body, Verdict::Refused(Refusal::Invalid)),
        (first(&admin(), &rival, Payload::Inline("".into())), Verdict::Refused(Refusal::Invalid)),
    ];
    let (records, verdicts): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    assert_eq!(cluster.decide(0, space, &records), verdicts);

    let nowhere = SpaceId::named(&admin().id(), "never created");
    let stray = cluster.client.create(&admin(), nowhere, 10);
    assert_eq!(cluster.decide(0, nowhere, &[stray]), [NOT_PERMITTED]);
    assert_eq!(cluster.read(0, nowhere), Err(End::NotAMember));
    assert_eq!(cluster.status(0).log_bytes, logged);
}

/// Devices do not act on deletions, and would offer back what those cover.
#[test]
fn cutoffs_in_the_future_unknown_extensions_and_a_deletion_by_a_spaces_own_admin_are_refused() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let saved = cluster.write(0, space, 1, 10).remove(0);
    let grant = cluster.client.set_role(space, &key(9), Some(Role::Admin));
    cluster.save(0, space, std::slice::from_ref(&grant));
    let logged = cluster.status(0).log_bytes;
    let extend = |parent: &Record, payload| {
        let (tree, parents) = (parent.change.tree(), Heads::one(parent.change.id()));
        let signer = if payload == Extension::DeleteSpace.payload() { key(9) } else { admin() };
        let change = Change::sign(&signer, tree, parents, 0, Kind::Extension, payload).unwrap();
        Record { ty: parent.ty.clone(), nonce: None, change }
    };
    let root = saved.root(space).unwrap();
    let records = [
        extend(&grant, Extension::DeleteSpace.payload()),
        extend(&grant, Extension::Expire { ty: root.ty.clone(), now_ms: 2, cutoff_ms: Some(2) }.payload()),
        extend(&saved, Payload::Inline("\x01\x40".into())),
        extend(&saved, Extension::Expire { ty: root.ty.clone(), now_ms: 2, cutoff_ms: Some(1) }.payload()),
    ];
    assert_eq!(cluster.decide(0, space, &records), [Verdict::Refused(Refusal::Invalid); 4]);
    assert_eq!(cluster.status(0).log_bytes, logged);
}

#[test]
fn only_an_admin_of_the_space_erases() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let root = cluster.write(0, space, 1, 10)[0].root(space).unwrap();
    for (device, role, verdict) in
        [(8, Role::Writer, Verdict::Refused(Refusal::NotPermitted)), (9, Role::Admin, Verdict::Saved)]
    {
        let grant = cluster.client.set_role(space, &key(device), Some(role));
        cluster.save(0, space, &[grant]);
        let purge = Record { ty: root.ty.clone(), nonce: None, change: Change::purge(&key(device), &root).unwrap() };
        assert_eq!(cluster.decide(0, space, &[purge]), [verdict]);
    }
}

#[test]
fn a_space_has_a_limit_on_types() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let of_type = |number: usize| {
        let root = Root { space, ty: format!("t{number}").parse().unwrap(), author: writer().id(), nonce: [0; 16] };
        first(&writer(), &root, Payload::Inline("".into()))
    };
    let records: Vec<_> = (0..=instep_model::limits::TYPES_PER_SPACE).map(of_type).collect();
    let mut verdicts = cluster.decide(0, space, &records);
    assert_eq!(verdicts.pop(), Some(Verdict::Refused(Refusal::TooManyTypes)));
    assert!(verdicts.iter().all(|verdict| *verdict == Verdict::Saved));

    // What a restore has taken comes back all the same, if its sender says that it was saved.
    let (last, mut bytes) = (&records[records.len() - 1], Vec::new());
    last.encode(&mut bytes);
    let mut offer = |standing| {
        let conn = cluster.connect(0, writer().id());
        cluster.send(conn, encode(&ToNode::Offer { space, standing: Some(standing), records: bytes.clone().into() }));
        cluster.until("the verdict", seconds(5), |it| it.verdict(conn, last).is_some());
        cluster.verdict(conn, last).unwrap()
    };
    let strangers = Standing::of(&Members::new(space, admin().id()), &writer().id());
    let Verdict::Outdated(standing) = offer(strangers) else { panic!("the writer has a standing") };
    assert_eq!(offer(standing), Verdict::Refused(Refusal::TooManyTypes));
    assert_eq!(offer(standing.bringing_back(true)), Verdict::Saved);
}

#[test]
fn writers_at_different_owners_do_not_pass_the_limit_on_types_together() {
    for counts in [[3000; 3], [4000, 100, 100]] {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        cluster.run(seconds(1));
        let of_type = |name: String| {
            let root = Root { space, ty: name.parse().unwrap(), author: writer().id(), nonce: [0; 16] };
            first(&writer(), &root, Payload::Inline("".into()))
        };
        let mut left =
            [0, 1, 2].map(|node| Vec::from_iter((0..counts[node]).map(|number| of_type(format!("t{node}-{number}")))));
        for _ in 0..30 {
            let conns = [0, 1, 2].map(|node| cluster.offer(node, space, &left[node]));
            cluster.run(seconds(2));
            for (records, conn) in left.iter_mut().zip(conns) {
                records.retain(|it| cluster.verdict(conn, it) == Some(Verdict::Contested));
            }
        }
        assert!(left.iter().all(Vec::is_empty));
        assert_eq!(cluster.agree(space), instep_model::limits::TYPES_PER_SPACE as u64);
    }
}

/// Owners that miss one admit types side by side, so a space can pass its limit, and a device has a cursor for each type.
#[test]
fn a_device_with_cursors_for_more_types_than_the_limit_is_served() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    for types in [3 * instep_model::limits::TYPES_PER_SPACE, 100_000] {
        let cursors = (0..types).map(|number| (format!("t{number}").parse().unwrap(), Default::default())).collect();
        let conn = cluster.subscribe_from(0, space, cursors);
        cluster.until("the stream starts", seconds(7), |it| it.client.streams.get(&conn).is_some_and(Result::is_ok));
    }
}

#[test]
fn a_large_payload_is_on_two_owners_first_and_holds_up_nothing() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.stop(2);
    let records = [cluster.client.create(&writer(), space, 20 << 20), cluster.client.create(&writer(), space, 10)];
    let conn = cluster.offer(0, space, &records);
    cluster.until("the small one", seconds(1), |it| it.verdict(conn, &records[1]).is_some());
    assert_eq!((cluster.read(1, space), cluster.verdict(conn, &records[0])), (Ok(1), None));
    let logged = cluster.status(0).log_bytes;
    cluster.until("logged", seconds(10), |it| it.status(0).log_bytes > logged);
    assert!((0..2).all(|node| cluster.payload_file(node, &records[0]).is_some()));

    // The third owner gets the change, and is stopped before it has the payload.
    cluster.start(2);
    cluster.until("the change", seconds(3), |it| it.shows(2, space, &records[0]));
    cluster.isolate(2);
    cluster.run(seconds(3));
    assert_eq!(cluster.payload_file(2, &records[0]), None);
    cluster.stop(2);
    cluster.blocked.clear();
    cluster.start(2);
    cluster.until("the third copy", seconds(10), |it| it.payload_file(2, &records[0]).is_some());
}

#[test]
fn spaces_share_fsyncs_and_idle_ones_cost_no_traffic() {
    let mut cluster = Cluster::new(5);
    let idle_bytes = |cluster: &mut Cluster| {
        cluster.run(seconds(3));
        let disk = cluster.machines[0].disk.clone();
        let before = (cluster.node_bytes, disk.writes() - disk.syncs(), disk.syncs());
        cluster.run(seconds(10));
        assert_eq!(disk.writes() - disk.syncs(), before.1, "an idle node writes nothing");
        assert!(disk.syncs() - before.2 <= 5, "it only probes its disk");
        cluster.node_bytes - before.0
    };
    let with_none = idle_bytes(&mut cluster);
    let spaces: Vec<_> = (0..300).map(|number| cluster.create_space(&format!("s{number}"))).collect();
    assert!(idle_bytes(&mut cluster) < with_none * 3 / 2);

    let syncs = cluster.status(0).counters.log_syncs;
    for space in &spaces {
        let record = cluster.client.create(&writer(), *space, 10);
        cluster.offer(cluster.owners(*space)[0], *space, &[record]);
    }
    cluster.run(Duration::from_millis(20));
    assert!(cluster.status(0).counters.log_syncs - syncs <= 3);
    for space in spaces {
        let holders = (0..5).filter(|node| cluster.node(*node).space(space).is_some_and(|it| it.objects == 1));
        assert_eq!(holders.count(), 3);
    }
}

#[test]
fn a_node_that_does_not_own_a_space_says_who_does() {
    let mut cluster = Cluster::new(4);
    let space = cluster.create_space("depot");
    let other = (0..4).find(|node| !cluster.owners(space).contains(node)).unwrap();
    let record = cluster.client.create(&writer(), space, 10);
    assert_eq!(cluster.decide(other, space, &[record]), [Verdict::Unavailable]);
    assert_eq!(cluster.client.maps, [cluster.map.clone()]);
    assert_eq!(cluster.read(other, space), Err(End::Redirect(cluster.map.owners(&space).to_vec())));
}

#[test]
fn devices_beyond_the_limit_are_closed_and_peers_still_get_in() {
    let mut cluster = Cluster::cold(3, 0);
    cluster.machines[0].config.max_devices = 1;
    cluster.start(0);
    let conns = [cluster.connect(0, key(50).id()), cluster.connect(0, key(51).id())];
    for node in 1..3 {
        cluster.start(node);
    }
    cluster.until_ready();
    assert_eq!(conns.map(|conn| cluster.is_open(conn)), [true, false]);
}

#[test]
fn a_full_node_lets_a_device_in_for_one_that_is_no_member_and_not_for_a_member() {
    let mut cluster = Cluster::cold(3, 0);
    cluster.machines[0].config.max_devices = 2;
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until_ready();
    let space = cluster.create_space("depot");
    let member = cluster.subscribe(0, space);
    let stranger = cluster.subscribe_as(0, key(50).id(), space, Vec::new());
    cluster.until("both are answered", seconds(7), |it| {
        [member, stranger].iter().all(|conn| it.client.streams.contains_key(conn))
    });
    assert_eq!(cluster.client.streams[&stranger], Err(End::NotAMember));
    let [first, second] = [51, 52].map(|seed| cluster.connect(0, key(seed).id()));
    cluster.run(seconds(1));
    assert_eq!([member, stranger, first, second].map(|conn| cluster.is_open(conn)), [true, false, true, false]);
    // A key that never asks for a space is refused nothing, and gives way all the same.
    let mut idle = first;
    for seed in [53, 54] {
        cluster.run(seconds(5));
        let newcomer = cluster.connect(0, key(seed).id());
        cluster.run(seconds(1));
        assert_eq!([member, idle, newcomer].map(|conn| cluster.is_open(conn)), [true, false, true]);
        idle = newcomer;
    }
}

#[test]
fn overlapping_offers_share_rounds_and_a_lone_writer_waits_for_none() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let time_write = |cluster: &mut Cluster| {
        let before = cluster.now;
        cluster.write(0, space, 1, 10);
        cluster.now - before
    };
    cluster.run(seconds(1));
    let alone = time_write(&mut cluster);
    for _ in 0..20 {
        assert!(time_write(&mut cluster) <= alone);
    }

    let (syncs, mut offered) = (cluster.status(0).counters.log_syncs, Vec::new());
    for at in 0..600 {
        let record = cluster.client.create(&writer(), space, 10);
        offered.push((cluster.offer(at % 3, space, std::slice::from_ref(&record)), record));
        cluster.run(Duration::from_millis(1));
    }
    cluster.run(alone + Duration::from_millis(4));
    assert!(offered.iter().all(|(conn, record)| cluster.verdict(*conn, record) == Some(Verdict::Saved)));
    let syncs = cluster.status(0).counters.log_syncs - syncs;
    assert!(syncs < 400, "{syncs} fsyncs for 600 offers");
}

#[test]
fn an_owner_cut_off_from_the_writers_node_soon_has_the_change_from_the_third() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.cut(0, 2);
    for _ in 0..20 {
        let record = cluster.write(0, space, 1, 10).remove(0);
        cluster.until("it is forwarded", Duration::from_millis(30), |it| it.shows(2, space, &record));
    }
}

#[test]
fn an_input_that_causes_no_turn_does_not_cancel_a_timer_that_has_just_run_out() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(Duration::from_millis(30));
    cluster.write(0, space, 1, 10);
    let (now, node) = (cluster.now, cluster.machines[1].node.as_mut().unwrap());
    let due = node.next_wake();
    assert!(now < due && due <= now + Duration::from_millis(10), "the change is waiting to be passed on");
    node.sent(ConnId(0), 0, due);
    assert_eq!(node.next_wake(), due);
}

/// Both histories leave the nodes with the same knowledge. So they cannot drop the write in one and keep it in the other.
#[test]
fn an_old_folder_brings_back_a_refused_write_since_that_may_have_been_saved() {
    for was_saved in [true, false] {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        cluster.run(seconds(2));
        let write = [cluster.client.create(&writer(), space, 10)];
        let conn = cluster.offer(0, space, &write);
        cluster.until("it is logged", seconds(1), |it| it.status(0).unsaved == 1);
        cluster.isolate(2);
        let before = cluster.machines[1].disk.snapshot();
        if !was_saved {
            cluster.stop(1);
        }
        cluster.run(Duration::from_millis(20));
        assert_eq!(cluster.verdict(conn, &write[0]), was_saved.then_some(Verdict::Saved));
        cluster.rewind(1, &before);
        cluster.stop(0);
        let folder = cluster.machines[0].disk.snapshot();
        cluster.wipe(0);
        // Nothing that was on its way arrives.
        cluster.freeze(2);
        cluster.thaw(2);
        cluster.blocked.clear();
        for node in 0..2 {
            cluster.start(node);
        }
        assert!(!cluster.status(1).recovering);
        cluster.until_ready();
        assert!((0..3).all(|node| cluster.status(node).closure.is_empty()));

        let revocation = cluster.client.set_role(space, &writer(), None);
        cluster.save(1, space, &[revocation]);
        assert_eq!(cluster.decide(1, space, &write), [NOT_PERMITTED]);
        cluster.rewind(0, &folder);
        cluster.start(0);
        cluster.until("all have it", seconds(10), |it| (0..3).all(|node| it.shows(node, space, &write[0])));
    }
}
