//! What a device is told of its changes once it has been revoked.

use instep_model::Change;
use instep_wire::{Offered, Record, Refusal, ShortName, ToNode, Verdict, encode};

use crate::{
    client::writer,
    network::{Cluster, admin, seconds},
};

#[test]
fn only_a_member_is_told_which_changes_are_heads() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let note = cluster.write(0, space, 1, 10).remove(0);
    let recall = |cluster: &mut Cluster| {
        let changes = vec![(note.ty.clone(), vec![ShortName::of(note.change.tree(), note.change.id())])];
        let conn = cluster.connect(0, writer().id());
        cluster.send(conn, encode(&ToNode::Recall { space, request: 1, changes }));
        cluster.run(seconds(1));
        cluster.verdict(conn, &note)
    };
    assert_eq!(recall(&mut cluster), Some(Verdict::Saved));
    let revocation = cluster.client.set_role(space, &writer(), None);
    cluster.save(0, space, &[revocation]);
    assert_eq!(recall(&mut cluster), None);
}

#[test]
fn a_batch_with_a_dead_change_is_called_saved_only_if_it_has_live_ones_and_all_those_are() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let [kept, erased] = cluster.write(0, space, 2, 100_000).try_into().unwrap();
    let purge = Change::purge(&admin(), &erased.root(space).unwrap()).unwrap();
    let revocation = cluster.client.set_role(space, &writer(), None);
    cluster.save(0, space, &[Record { ty: erased.ty.clone(), nonce: None, change: purge }, revocation]);
    let (unsaved, late) = (cluster.client.edit(&kept, 10), cluster.client.edit(&erased, 10));
    let refused = Verdict::Refused(Refusal::NotPermitted);
    for (batch, verdict) in
        [([&kept, &erased], Verdict::Saved), ([&unsaved, &erased], refused), ([&erased, &late], refused)]
    {
        let mut records = Vec::new();
        Offered::begin_batch(&mut records, batch.len());
        for record in batch {
            record.encode(&mut records);
        }
        let conn = cluster.connect(0, writer().id());
        cluster.send(conn, encode(&ToNode::Offer { space, standing: None, records: records.into() }));
        cluster.until("the verdict", seconds(5), |it| it.verdict(conn, batch[1]).is_some());
        assert_eq!(cluster.verdict(conn, batch[1]), Some(verdict));
    }
}

#[test]
fn a_purge_does_not_overtake_a_revocation_on_its_way_to_a_full_node() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let erased = cluster.write(0, space, 1, 10).remove(0);
    let disk = cluster.machines[2].disk.clone();
    instep_disk::Disk::replace(&disk, "filler", &vec![0; 20_000_000]).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + 1_000_000));
    cluster.run(seconds(3));
    cluster.write(0, space, 10, 15_000);
    let revocation = cluster.client.set_role(space, &writer(), None);
    cluster.save(0, space, std::slice::from_ref(&revocation));
    cluster.run(seconds(1));
    assert!(!cluster.shows(2, space, &revocation), "it is behind changes that do not fit");
    let purge = Change::purge(&admin(), &erased.root(space).unwrap()).unwrap();
    cluster.save(0, space, &[Record { ty: erased.ty, nonce: None, change: purge }]);
    cluster.until("the purge is there", seconds(5), |it| it.node(2).store().has_purge(space, erased.change.tree()));
    assert!(cluster.shows(2, space, &revocation), "the purge has overtaken the revocation");
}
