//! Soundings cost a node far more bytes than it takes to ask for them.

use instep_model::{SecretKey, SpaceId};
use instep_wire::{ToDevice, ToNode, encode};

use crate::{
    client::writer,
    network::{Cluster, key, seconds},
};

fn is_answered(cluster: &mut Cluster, space: SpaceId, asker: &SecretKey) -> bool {
    let conn = cluster.connect(0, asker.id());
    cluster.client.inboxes.entry(conn).or_default();
    cluster.send(conn, encode(&ToNode::Sound { space, bytes: 1000 }));
    cluster.run(seconds(2));
    cluster.client.inboxes[&conn].iter().any(|message| matches!(message, ToDevice::Sounding(_)))
}

#[test]
fn only_a_member_is_sent_one() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    assert!(is_answered(&mut cluster, space, &writer()));
    assert!(!is_answered(&mut cluster, space, &key(101)));

    let revocation = cluster.client.set_role(space, &writer(), None);
    cluster.save(0, space, &[revocation]);
    assert!(!is_answered(&mut cluster, space, &writer()));
}
