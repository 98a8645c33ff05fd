//! Damage to the files that hold a stopped device's unsaved writes.
//!
//! Each has a second copy. So damage to one earns the device no excuse: every promise still has to hold, of writes and
//! heads from before the restart too.

use instep_disk::PAGE_BYTES;
use rand::{Rng, seq::IndexedRandom};

use super::{Fault, Run};
use crate::{Crash, Host, World};

/// The path of a file's second copy, if it is of a kind that has one.
fn spare_of(path: &str) -> Option<String> {
    let at = ["/commits/", "/outbox/", "/meta-", "/checkpoint", "/format"].iter().find_map(|name| path.find(name))? + 1;
    (!path.ends_with(".new")).then(|| format!("{}spare-{}", &path[..at], &path[at..]))
}

impl World {
    /// Corrupts a byte of a device's file, and the same byte of its second copy.
    pub fn flip_both_copies(&mut self, host: Host, path: &str, offset: u64) {
        self.note_corruption(host);
        self.disk(host).flip_byte(path, offset);
        self.disk(host).flip_byte(&spare_of(path).expect("the file is kept twice"), offset);
    }
}

impl Run {
    /// Stops a device, and harms one such file, or now and then one byte of both its copies. False if it cannot now.
    pub(super) fn damage_device_file(&mut self, host: Host) -> bool {
        // A disk that is full, or fails its fsyncs, may leave a second copy unwritten.
        let is_unfit = self.faults.iter().any(|(fault, _)| matches!(fault, Fault::FullDisk | Fault::FailedFsync));
        if is_unfit || !self.world.is_up(host) || self.world.disk(host).has_crashed() {
            return false;
        }
        // Like a power cut, damage may take back what was received since the last fsync. A planned crash can come
        // between that fsync and the second copy, which the flush does not report.
        if self.world.call(host, |replica, _| replica.flush()).is_err() || self.world.disk(host).has_crashed() {
            return false;
        }
        self.world.crash(host, Crash::Kill);
        let (files, disk) = (self.world.disk(host).files(), self.world.disk(host).shared());
        // The system writes all back while the device is down.
        self.world.disk(host).rewind(&self.world.disk(host).snapshot());
        // A kill can come between a file and its spare.
        let twins = files.iter().filter_map(|(path, len)| Some((path, spare_of(path)?, *len)));
        let twins = Vec::from_iter(twins.filter(|(_, spare, len)| *len > 0 && disk.open(spare).is_ok()));
        // The commit log has the most history to lose.
        let weight = |(path, ..): &(&String, String, u64)| if path.contains("/commits/") { 4 } else { 1 };
        let Ok((path, spare, len)) = twins.choose_weighted(&mut self.world.random, weight) else { return true };
        let at = self.world.random.random_range(0..*len);
        let harm = self.pick(&["FLIP", "FLIP", "CUT", "REMOVE", "UNREADABLE", "FLIP TWICE"]);
        self.world.trace(host, format_args!("{harm} at {at} of {len} in {path}"));
        self.world.machines[host.0].has_harmed_copy = true;
        let page = at - at % PAGE_BYTES;
        match harm {
            "CUT" => disk.open(path).and_then(|file| file.truncate(at)).expect("a sound disk"),
            "REMOVE" => disk.remove(path).expect("a sound disk"),
            "UNREADABLE" if disk.open(spare).and_then(|file| file.len()).is_ok_and(|spare| spare > page) => {
                self.world.disk(host).fail_reads(path, page..(page + PAGE_BYTES).min(*len));
            }
            "FLIP TWICE" if disk.open(spare).and_then(|file| file.len()).is_ok_and(|spare| spare > at) => {
                self.world.flip_both_copies(host, path, at);
            }
            _ => self.world.disk(host).flip_byte(path, at),
        }
        true
    }
}
