//! Stopping the spaces that take most of a disk before it is full, so that their neighbours go on.

use foldhash::HashMap;
use instep_disk::Room;
use instep_model::SpaceId;
use instep_store::Usage;

/// A space is large if it takes this many times the mean of the others.
const LARGE: u64 = 4;
/// Only so many of the largest are stopped. Co-owners are told of each, with every `Pong`.
const STOPPED: usize = 16;

/// What each space takes of the disk.
#[derive(Default)]
pub(crate) struct Shares {
    /// By the last census, with what has been logged since.
    bytes: HashMap<SpaceId, u64>,
    /// The large spaces, each with its part of all.
    large: Vec<(SpaceId, f64)>,
    /// Those of them that get no more room.
    pub stopped: Vec<SpaceId>,
}

impl Shares {
    pub fn note_census(&mut self, usage: &Usage) {
        self.bytes = usage.iter().map(|(space, types)| (*space, types.values().sum())).collect();
    }

    pub fn note_logged(&mut self, space: SpaceId, bytes: u64) {
        *self.bytes.entry(space).or_default() += bytes;
    }

    /// Finds the large spaces, if the disk is near to where that matters. It goes through all.
    pub fn weigh(&mut self, room: Room) {
        self.large.clear();
        // On a tiny disk the headroom is a larger part, and they would be stopped when it is half empty.
        let is_tiny = room.headroom_bytes() > room.total_bytes / 10;
        if room.free_bytes / 4 < room.headroom_bytes() && self.bytes.len() > 1 && !is_tiny {
            let (total, others) = (self.bytes.values().sum::<u64>(), self.bytes.len() as u64 - 1);
            // Where other programs have filled the disk, no space is to blame.
            let is_large = |bytes: u64| bytes > room.headroom_bytes() && bytes / LARGE > (total - bytes) / others;
            let large = self.bytes.iter().filter(|(_, bytes)| is_large(**bytes));
            self.large.extend(large.map(|(space, bytes)| (*space, *bytes as f64 / total as f64)));
            self.large.sort_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
            self.large.truncate(STOPPED);
        }
    }

    /// A space that takes all stops at twice the headroom, and a smaller one later. So others still have room for large payloads.
    pub fn judge(&mut self, room: Room) {
        let is_stopped = |part: f64| (room.free_bytes as f64) < room.headroom_bytes() as f64 * (1.0 + part);
        self.stopped.clear();
        self.stopped.extend(self.large.iter().filter(|(_, part)| is_stopped(*part)).map(|(space, _)| *space));
    }
}

#[test]
fn the_largest_stop_first_and_equals_never() {
    let stopped = |megabytes: &[u64], free: u64| {
        let (mut shares, room) = (Shares::default(), Room { free_bytes: free << 20, total_bytes: 1000 << 20 });
        for (number, megabytes) in (0..).zip(megabytes) {
            shares.note_logged(SpaceId([number; 32]), megabytes << 20);
        }
        shares.weigh(room);
        shares.judge(room);
        Vec::from_iter(shares.stopped.iter().map(|space| space.0[0]))
    };
    let uneven = [[600, 200].as_slice(), &[1; 20]].concat();
    assert_eq!([200, 150, 110, 0].map(|free| stopped(&uneven, free)), [vec![], vec![0], vec![0, 1], vec![0, 1]]);
    assert_eq!([stopped(&[300, 300, 300], 60), stopped(&[900], 60), stopped(&[50, 1], 60)], [[0; 0]; 3]);
}
