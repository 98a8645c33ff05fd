//! Runs the shipped restore against the cluster.

use std::{collections::BTreeMap, time::Duration};

use instep_backup::{Heard, Link, Network, Plan, Restored, Source};
use instep_disk::SimDisk;
use instep_model::ClusterMap;
use instep_wire::{ConnId, Now, ToNode, encode};

use crate::network::{Cluster, admin};

struct Restorer<'a> {
    cluster: &'a mut Cluster,
    conns: BTreeMap<Link, ConnId>,
}

impl Network for Restorer<'_> {
    fn map(&self) -> &ClusterMap {
        &self.cluster.map
    }

    fn now(&self) -> Now {
        self.cluster.now
    }

    /// Its messages arrive whole.
    fn link_moved_at(&self, _: Link) -> Now {
        Now::ZERO
    }

    fn send_on(&mut self, link: Link, message: ToNode) {
        let conn = *self.conns.entry(link).or_insert_with(|| self.cluster.connect(link.node.into(), admin().id()));
        self.cluster.client.inboxes.entry(conn).or_default();
        self.cluster.send(conn, encode(&message));
    }

    fn close_link(&mut self, link: Link) {
        if let Some(conn) = self.conns.remove(&link) {
            self.cluster.close(conn);
        }
    }

    fn receive_on_any(&mut self, patience: Duration) -> instep_backup::Result<Option<Heard<Link>>> {
        self.cluster.within(patience, |it| self.conns.values().any(|conn| !it.client.inboxes[conn].is_empty()));
        for (link, conn) in &self.conns {
            if let Some(message) = self.cluster.client.inboxes.get_mut(conn).unwrap().pop_front() {
                return Ok(Some((*link, Ok(message))));
            } else if !self.cluster.is_open(*conn) {
                return Ok(Some((*link, Err("it has closed the connection".into()))));
            }
        }
        Ok(None)
    }
}

impl Cluster {
    /// As `cluster restore` does with nodes' folders.
    pub fn restore_from(&mut self, folders: &[SimDisk]) -> Restored {
        let open = |disk: &SimDisk| Source::open("a folder".into(), disk.snapshot().shared(), admin().id()).unwrap();
        let plan = Plan::read(folders.iter().map(open).collect(), admin().id(), &Default::default()).unwrap();
        let restored = plan.restore(&mut Restorer { cluster: self, conns: BTreeMap::new() }, &mut |_| ()).unwrap();
        self.run(Duration::from_millis(100));
        restored
    }

    /// Does as `cluster status` says: restores from the folder of each node that keeps spaces, and then empties that folder.
    #[track_caller]
    pub fn restore_kept_spaces(&mut self) {
        self.run(Duration::from_secs(1));
        let keepers = Vec::from_iter(self.live().into_iter().filter(|node| !self.status(*node).kept_spaces.is_empty()));
        assert!(!keepers.is_empty(), "no node lists the spaces that it has not passed on");
        self.restore_from(&Vec::from_iter(keepers.iter().map(|node| self.machines[*node].disk.clone())));
        for node in keepers {
            self.until_ready();
            self.wipe(node);
            self.start(node);
        }
        self.until_ready();
    }
}
