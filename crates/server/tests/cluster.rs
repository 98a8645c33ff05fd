//! Three real nodes, driven by the raw client.

mod changes;

use std::{collections::HashMap, time::Duration};

use bytes::Bytes;
use instep_model::limits::CHUNK_BYTES;
use instep_model::{DeviceId, Payload, Role, SpaceId, chunk_hash, large_payload_hash};
use instep_net::{Client, ClientError, Endpoint, LinkError, TcpDialer, generate_key};
use instep_server::testing::{TestCluster, block_on, wait_for};
use instep_wire::{Record, Refusal, ToDevice, ToNode, Verdict, limits::DEVICE_FRAME_BYTES};
use tokio::io::AsyncWriteExt;

use crate::changes::{chain, first_change};

#[test]
fn long_chains_keep_their_order_through_parallel_signature_checks() {
    let cluster = TestCluster::start(3);
    let space = cluster.create_space("north");
    let mut unsaved: Vec<_> = (0..4).flat_map(|_| chain(cluster.admin(), space, 2500)).collect();
    // A node whose disk is held up turns offers away, and what follows those rightly lacks its parent.
    let mut nodes = cluster.map().nodes.iter().cycle();
    wait_for("all to be saved", || {
        let (node, mut verdicts) = (nodes.next()?, HashMap::new());
        block_on(async {
            let mut session = cluster.client().session(node);
            for offer in unsaved.chunks(700) {
                let mut records = Vec::new();
                offer.iter().for_each(|record| record.encode(&mut records));
                session.send(&ToNode::Offer { space, standing: None, records: records.into() });
            }
            while verdicts.len() < unsaved.len()
                && let Ok(message) = session.receive_within(Duration::from_secs(8)).await
            {
                if let ToDevice::Verdicts { verdicts: more, .. } = message {
                    verdicts.extend(more);
                }
            }
        });
        let verdict = |record: &Record| verdicts.get(&record.change.id());
        for pair in unsaved.windows(2).filter(|pair| pair[1].change.parents.contains(&pair[0].change.id())) {
            let is_overtaken =
                [verdict(&pair[0]), verdict(&pair[1])] == [Some(&Verdict::Saved), Some(&Verdict::ParentMissing)];
            assert!(!is_overtaken, "a change came ahead of its parent");
        }
        unsaved.retain(|record| verdict(record) != Some(&Verdict::Saved));
        unsaved.is_empty().then_some(())
    });
    cluster.agreed_digest(space);
    let counters = [0, 1, 2].map(|node| cluster.status(node).counters);
    assert_eq!(counters.map(|counters| counters.visible), [10_001; 3]);
    assert_eq!(cluster.space(0, space).unwrap().objects, 4);
}

#[test]
fn saves_go_on_without_any_one_node_and_a_wiped_one_is_refilled() {
    let mut cluster = TestCluster::start(3);
    let space = cluster.create_space("north");
    for node in 0..3 {
        cluster.wipe(node);
        block_on(cluster.client().offer(space, &chain(cluster.admin(), space, 10))).unwrap();
        cluster.restart(node);
        cluster.wait_ready();
        cluster.agreed_digest(space);
        assert_eq!(cluster.space(node, space).unwrap().objects, node as u64 + 1);
    }
}

#[test]
fn one_node_alone_saves_nothing_and_the_error_names_each_node() {
    let mut cluster = TestCluster::start(3);
    cluster.stop(1);
    cluster.stop(2);
    let mut client = cluster.client();
    client.patience = Duration::from_secs(1);
    let error = block_on(client.create_space("north")).unwrap_err().to_string();
    assert!(error.contains("node 0 at 127.0.0.1") && error.contains("it is not ready"), "{error}");
    assert!(cluster.space(0, SpaceId::named(&cluster.admin().id(), "north")).is_none());
}

#[test]
fn a_large_payload_is_served_to_the_node_that_asks() {
    let cluster = TestCluster::start(3);
    let space = cluster.create_space("north");
    let bytes: Bytes = (0..1_000_000u32).map(|at| (at % 251) as u8).collect();
    let (len, chunks) = (bytes.len() as u64, bytes.chunks(CHUNK_BYTES).map(chunk_hash).collect::<Vec<_>>());
    let record = first_change(cluster.admin(), space, Payload::Large { len, hash: large_payload_hash(len, &chunks) });
    block_on(cluster.client().offer_with_payloads(space, &[record], |_| Some(bytes.clone()))).unwrap();
    cluster.agreed_digest(space);
    wait_for("every copy", || (0..3).all(|node| cluster.status(node).missing_payloads == 0).then_some(()));
    assert_eq!(cluster.space(2, space).unwrap().objects, 1);
}

#[test]
fn a_grant_takes_few_bytes_however_many_members_there_are() {
    let cluster = TestCluster::start(3);
    let space = cluster.create_space("north");
    let crowd: Vec<_> = (0..10_000).map(|_| DeviceId(instep_net::fresh_random())).collect();
    cluster.grant(space, &crowd, Role::Reader);
    let client = cluster.client();
    assert_eq!(block_on(client.members_among(space, &crowd)).unwrap(), block_on(client.members(space)).unwrap());
    let client = cluster.client();
    let before = block_on(client.set_role(space, &crowd[7..8], None)).unwrap().before;
    assert_eq!(before.role(&crowd[7]), Some(Role::Reader));
    assert!(client.traffic().bytes_received() < 20_000, "{}", client.traffic().bytes_received());
    assert_eq!(block_on(client.members(space)).unwrap().iter().count(), crowd.len() - 1);
}

#[test]
fn roles_decide_who_may_write_and_grant() {
    let cluster = TestCluster::start(3);
    let space = cluster.create_space("north");
    assert_eq!(cluster.create_space("north"), space);
    let (key, guest) = (generate_key(), generate_key().id());
    let client = Client::new(key.clone(), cluster.map().clone());
    let refused = |outcome| matches!(outcome, Err(ClientError::Refused(_, Refusal::NotPermitted)));
    let write = || block_on(client.offer(space, &chain(&key, space, 1)));
    let grant = || block_on(client.set_role(space, &[guest], Some(Role::Reader))).map(drop);

    assert!(refused(write()));
    assert!(matches!(grant(), Err(ClientError::NoSuchSpace)));
    cluster.grant(space, &[key.id()], Role::Writer);
    write().unwrap();
    assert!(refused(grant()));
    cluster.grant(space, &[key.id()], Role::Admin);
    grant().unwrap();
    cluster.revoke(space, &[key.id()]);
    assert!(refused(write()));
    let members = block_on(cluster.client().members(space)).unwrap();
    assert_eq!(members.iter().collect::<Vec<_>>(), [(guest, Role::Reader)]);
    assert!(matches!(block_on(cluster.client().members(SpaceId([7; 32]))), Err(ClientError::NoSuchSpace)));
}

#[test]
fn forty_thousand_members_are_granted_and_read_back() {
    let cluster = TestCluster::start(3);
    let space = cluster.create_space("north");
    let mut devices: Vec<_> = (0..40_000).map(|_| DeviceId(rand::random())).collect();
    devices.sort();
    cluster.grant(space, &devices, Role::Writer);
    cluster.revoke(space, &devices[..1000]);
    let members = block_on(cluster.client().members(space)).unwrap();
    assert!(members.iter().map(|(device, _)| device).eq(devices[1000..].iter().copied()));
}

#[test]
fn a_bad_or_oversized_frame_ends_only_its_own_connection() {
    let cluster = TestCluster::start(3);
    let node = &cluster.map().nodes[0];
    for frame in [vec![0xff; 10], vec![0xff; 100_000], vec![0; 5 << 20]] {
        let cause = block_on(async {
            let mut connection = Endpoint::new(&generate_key()).connect(&TcpDialer, &node.address, node.id).await?;
            connection.send(&[frame.into()]).await?;
            while connection.receive().await?.is_empty() {
                connection.send(&[Bytes::new()]).await?;
            }
            Ok(())
        });
        assert!(matches!(cause, Err(LinkError::ClosedByPeer | LinkError::Broken(_))), "{cause:?}");
    }
    wait_for("the node to forget them", || (cluster.status(0).devices == 0).then_some(()));
    assert!(cluster.status(0).ready);
}

#[test]
fn a_node_whose_fsyncs_fail_shows_nothing_until_they_work_again() {
    let mut cluster = TestCluster::start(3);
    let disk = instep_disk::SimDisk::new(1);
    cluster.restart_with(0, |options| options.disk = disk.shared());
    cluster.wait_ready();
    disk.fail_syncs(u32::MAX);
    let space = cluster.create_space("north");
    wait_for("the node to report its disk", || cluster.status(0).storage_full.then_some(()));
    assert!(cluster.space(0, space).is_none());
    disk.fail_syncs(0);
    cluster.agreed_digest(space);
}

/// The command prints an error and then each of its sources.
#[test]
fn an_error_that_tells_its_cause_does_not_give_it_as_a_source_too() {
    let cause = || std::io::Error::other("the cause");
    let errors: [Box<dyn std::error::Error>; 6] = [
        instep_server::Error::from(cause()).into(),
        instep_server::Error::from(instep_node::Error::Ledger(cause())).into(),
        instep_server::Error::from(instep_node::Error::Store(cause().into())).into(),
        ClientError::from(instep_wire::Malformed("the cause")).into(),
        instep_model::parse_patch(b"{").unwrap_err().into(),
        instep_model::ClusterMap::from_toml("=").unwrap_err().into(),
    ];
    for error in &errors {
        assert!(error.source().is_none(), "{error}");
    }
}

#[test]
fn a_node_whose_folder_is_removed_is_no_second_copy() {
    let mut cluster = TestCluster::start(3);
    let space = cluster.create_space("north");
    cluster.stop(2);
    std::fs::remove_dir_all(cluster.data(1)).unwrap();
    let mut client = cluster.client();
    client.patience = Duration::from_secs(2);
    assert!(block_on(client.offer(space, &chain(cluster.admin(), space, 1))).is_err());
    assert!(cluster.failure(1).contains("was removed, moved or replaced"));
    assert!(!cluster.data(1).exists());
}

#[test]
fn an_idle_node_finds_out_that_its_store_is_gone_and_recovers_at_its_next_start() {
    let mut cluster = TestCluster::start(3);
    let space = cluster.create_space("north");
    let digest = cluster.agreed_digest(space);
    std::fs::rename(cluster.data(0), cluster.data(0).with_extension("old")).unwrap();
    assert!(cluster.failure(0).contains("was removed, moved or replaced"));
    cluster.restart(0);
    cluster.wait_ready();
    assert_eq!(cluster.agreed_digest(space), digest);
}

#[test]
fn a_members_long_offer_passes_strangers_whose_frames_never_end_and_another_strangers_does_not() {
    let cluster = TestCluster::start(3);
    let (space, node, writer) = (cluster.create_space("north"), &cluster.map().nodes[0], generate_key());
    cluster.grant(space, &[writer.id()], Role::Writer);
    cluster.wait_ready();
    block_on(async {
        let mut session = Client::new(writer.clone(), cluster.map().clone()).session(node);
        let mut save = async |count| {
            let mut records = Vec::new();
            for record in &chain(&writer, space, count) {
                record.encode(&mut records);
            }
            session.send(&ToNode::Offer { space, standing: None, records: records.into() });
            while !matches!(session.receive().await.unwrap(), ToDevice::Verdicts { verdicts, .. } if verdicts[0].1 == Verdict::Saved)
            {
            }
        };
        save(1).await;
        let mut strangers = Vec::new();
        for _ in 0..40 {
            let stranger = Endpoint::new(&generate_key()).connect(&TcpDialer, &node.address, node.id).await.unwrap();
            let mut stream = stranger.share();
            stream.write_u32_le(DEVICE_FRAME_BYTES as u32).await.unwrap();
            stream.flush().await.unwrap();
            strangers.push(stream);
        }
        // They keep sending, or the node would drop them as silent.
        let dribble = async {
            loop {
                for stream in &mut strangers {
                    _ = (stream.write_u8(0).await, stream.flush().await);
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let (other, mut records) = (generate_key(), Vec::new());
        for record in &chain(&other, space, 500) {
            record.encode(&mut records);
        }
        let mut others = Client::new(other, cluster.map().clone()).session(node);
        let mut is_answered = async |patience| {
            others.send(&ToNode::Offer { space, standing: None, records: records.clone().into() });
            let verdicts = async { while !matches!(others.receive().await.unwrap(), ToDevice::Verdicts { .. }) {} };
            tokio::time::timeout(patience, verdicts).await.is_ok()
        };
        let both = async {
            save(500).await;
            assert!(!is_answered(Duration::from_secs(2)).await, "a stranger's frame was read beyond their share");
        };
        tokio::select! {
            () = both => {}
            () = dribble => {}
        }
        drop(strangers);
        assert!(is_answered(Duration::from_secs(60)).await);
    });
}
