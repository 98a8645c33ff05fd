//! Real owners that differ although their streams have nothing more to bring.

mod changes;

use std::{fs, path::Path};

use instep_model::SpaceId;
use instep_server::testing::{TestCluster, block_on, wait_for};
use instep_wire::{Record, ToDevice, ToNode, Verdict};

use crate::changes::chain;

fn copy_folder(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.file_type().unwrap().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), to.join(entry.file_name())).unwrap()),
        }
    }
}

/// Copies the data of all nodes, which it stops for that.
fn copy_all(cluster: &mut TestCluster, from: &str, to: &str) {
    for node in 0..3 {
        cluster.stop(node);
    }
    let data = |node| cluster.data(node);
    for node in 0..3 {
        copy_folder(&data(node).with_extension(from), &data(node).with_extension(to));
    }
    for node in 0..3 {
        cluster.restart(node);
    }
    cluster.wait_ready();
}

/// Offers a change to node 2 itself, so that the size of its record there depends on nothing else.
fn save(cluster: &TestCluster, space: SpaceId, record: &Record) {
    let mut records = Vec::new();
    record.encode(&mut records);
    let offer = ToNode::Offer { space, standing: None, records: records.into() };
    let verdict = || async {
        let mut session = cluster.client().session(&cluster.map().nodes[2]);
        session.send(&offer);
        loop {
            if let ToDevice::Verdicts { verdicts, .. } = session.receive().await.unwrap() {
                return verdicts[0].1;
            }
        }
    };
    wait_for("the change to be saved", || (block_on(verdict()) == Verdict::Saved).then_some(()));
    cluster.agreed_digest(space);
}

/// Saves the changes, each once every ledger has been written again. So the stored cursors are well past the first.
fn save_slowly(cluster: &TestCluster, space: SpaceId, records: impl Iterator<Item = Record>) {
    let ledger = |node| ["ledger-0", "ledger-1"].map(|name| fs::read(cluster.data(node).join(name)).unwrap());
    for record in records {
        let before = [0, 1, 2].map(ledger);
        save(cluster, space, &record);
        wait_for("the ledgers to be written", || (0..3).all(|node| ledger(node) != before[node]).then_some(()));
    }
}

/// The cluster goes on twice from one backup, with one object different. Node 2 then gets the log of the first time
/// and keeps the ledger of the second. The two logs are equally long, so every cursor fits. Only the index could show
/// the mix-up at the start, and that is gone too.
#[test]
fn owners_fetch_what_only_a_mixed_up_store_has_and_what_it_lacks() {
    let mut cluster = TestCluster::start(3);
    let space = cluster.create_space("north");
    cluster.agreed_digest(space);
    let [first, second] = [(); 2].map(|()| chain(cluster.admin(), space, 1));
    let later = chain(cluster.admin(), space, 3);
    copy_all(&mut cluster, "", "backup");
    save_slowly(&cluster, space, first.into_iter().chain(later.clone()));
    let (store, kept) = (cluster.data(2).join("store"), cluster.data(2).with_extension("store"));
    cluster.stop(2);
    copy_folder(&store, &kept);
    copy_all(&mut cluster, "backup", "");
    save_slowly(&cluster, space, second.into_iter().chain(later));
    cluster.stop(2);
    copy_folder(&kept, &store);
    fs::remove_dir_all(store.join("index-1")).unwrap();
    cluster.restart(2);

    let objects = |node| cluster.space(node, space).map(|space| space.objects);
    wait_for("all three objects everywhere", || ([0, 1, 2].map(objects) == [Some(3); 3]).then_some(()));
    cluster.agreed_digest(space);
    let [first, second, mixed] = [0, 1, 2].map(|node| cluster.server(node).inspect(|node| node.short_trees()).unwrap());
    assert!(mixed == 1 && first + second >= 1, "the comparisons fetched {first}, {second} and {mixed} trees");
}
