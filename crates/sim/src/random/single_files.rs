//! One file of a node goes back in time, or is lost, while the rest of its folder stays as it was.

use instep_disk::{Disk, SimDisk};
use instep_model::Prefix;
use instep_node::Node;
use instep_store::Stub;

use super::Run;
use crate::{Crash, Host, ms};

/// The files that may be harmed, by how their paths begin. Each may also be harmed as a whole.
const KINDS: [&str; 3] = ["ledger-", "store/index-", "store/log/"];

impl Run {
    /// The node is excused nothing: it has to find the loss before it answers.
    pub(super) fn take_file_back(&mut self, node: Host) {
        let mut backups = Vec::from_iter(self.backups.get(&node).map(|copy| copy.disk.snapshot()));
        backups.push(self.world.disk(node).snapshot());
        // A copy brings files that the others have to agree with.
        if self.chance(70) {
            self.world.wipe(node);
            self.world.start(node);
            backups.push(self.world.disk(node).snapshot());
            self.world.run_until(ms(3000), |world| world.try_node(node).is_some_and(|node| node.status().ready));
        }
        for _ in 0..self.pick(&[0, 4]) {
            self.work();
        }
        let pause = self.up_to(&[0, 2000]);
        self.world.run_for(pause);
        if !self.world.may_lose_data(node) || self.world.machines[node.0].retired {
            return;
        }
        self.world.crash(node, Crash::Kill);
        let (disk, kind) = (self.world.disk(node).snapshot(), self.pick(&[KINDS[0], KINDS[1], KINDS[1], KINDS[2]]));
        let files =
            |disk: &SimDisk, part: &str| Vec::from_iter(disk.files().into_iter().filter(|it| it.0.starts_with(part)));
        let parts: Vec<_> = files(&disk, kind).into_iter().map(|(path, _)| path).chain([kind.into()]).collect();
        let part = &parts[self.pick(&Vec::from_iter(0..parts.len()))];
        let age = self.pick(&Vec::from_iter(0..backups.len() + 2));
        self.world.trace(node, format_args!("FILES {part} GO BACK, in way {age} of {}", backups.len() + 2));
        for (path, len) in files(&disk, part) {
            match age == backups.len() {
                true => disk.open(&path).and_then(|file| file.truncate(self.pick(&[0, len / 2]))),
                false => disk.remove(&path),
            }
            .expect("a snapshot has no faults");
        }
        for backup in backups.get(age).into_iter() {
            for (path, _) in files(backup, part) {
                let bytes = backup.read(&path).ok().flatten().unwrap_or_default();
                disk.replace(&path, &bytes).expect("a snapshot has no faults");
            }
        }
        // A log that has lost its middle is set apart.
        self.world.machines[node.0].has_bad_sectors |= kind == KINDS[2];
        self.world.restore(node, &disk, false);
        if let Some(oldest) = self.backups.get(&node).filter(|_| age == 0) {
            self.world.inherit_corruption(node, oldest);
        }
        self.world.start(node);
        // The node had been wiped, and not started since. It must refuse a log without a format, and is wiped again.
        let has_format = disk.files().iter().any(|(path, _)| path.ends_with("format"));
        if !has_format && !files(&disk, KINDS[2]).is_empty() {
            assert!(!self.world.is_up(node), "{} has taken a lone log for a new store", self.world.name(node));
            self.world.wipe(node);
            self.world.start(node);
        }
        self.check_index_agrees_with_itself(node);
        // Blocks that the start has mended from parity are left for the system to write back, which this disk never does.
        for (path, _) in files(self.world.disk(node), KINDS[2]).into_iter().filter(|_| kind == KINDS[2]) {
            drop(self.world.disk(node).open(&path).and_then(|file| file.sync()));
        }
    }

    /// The scrub would mend a wrong index within seconds, and mostly before any device has been misled by it.
    fn check_index_agrees_with_itself(&self, node: Host) {
        let started = self.world.try_node(node).filter(|_| !self.world.machines[node.0].is_corrupted());
        let Some(store) = started.map(Node::store) else { return };
        for (space, (ty, summary)) in store.spaces().flat_map(|space| store.types(space).map(move |it| (space, it))) {
            let has_root = |stub: &Stub| matches!(store.root(space, ty, stub.id), Ok(Some(_)));
            let stubs: Vec<_> = store.scan(space, ty, Prefix::MIN).flatten().collect();
            let is_right = stubs.len() as u64 == summary.trees && stubs.iter().all(has_root);
            assert!(is_right, "{} has started with a wrong index of {ty:?}", self.world.name(node));
        }
    }
}
