//! A second family of seeds, in which one node's log is damaged where streams and replays will meet it.
//!
//! A seed is up to three episodes. In each, one owner falls behind, another's log is harmed, and then a random series of
//! moves follows. Only that one node loses data until the episode has ended and it is whole again.

mod damage;
mod episode;
mod tally;

use std::time::Duration;

pub(crate) use damage::read_log;

use crate::{
    Options, Outcome, World,
    random::{Fault, Run, pledge_after, segment_bytes},
};
use episode::{Episode, MOVES};
pub use tally::Holes;
pub(crate) use tally::Tally;

/// The faults of the first family that lose no data, and let no write fail.
const BACKGROUND: [Fault; 9] = [
    Fault::Reset,
    Fault::OneWayCut,
    Fault::Partition,
    Fault::Isolation,
    Fault::Pause,
    Fault::StalledDisk,
    Fault::Crash,
    Fault::CrashAtWrite,
    Fault::ClusterPowerLoss,
];

/// Runs one seed of this family to its end, and panics if a promise is broken. With `trace` it prints all that happens.
pub fn run_log_seed(seed: u64, trace: bool) -> Outcome {
    let nodes = [3, 3, 3, 3, 4][(seed % 5) as usize];
    let options = Options {
        nodes,
        overlay_bytes: [Some(512), Some(8192), None][(seed % 3) as usize],
        shipment_bytes: [Some(0), Some(0), Some(0), Some(0), Some(2000), Some(2000), None][(seed % 7) as usize],
        always_streams: seed / 13 % 2 == 1,
        recent_bytes: [Some(0), Some(0), Some(1000), None][(seed % 4) as usize],
        scrub_trees_per_s: [Some(0), Some(0), Some(4), None][(seed / 4 % 4) as usize],
        pledge_after: pledge_after(seed),
        has_parity: seed / 16 % 4 == 3,
        segment_bytes: segment_bytes(seed),
        trace,
        ..Options::small(seed)
    };
    let mut run = Run::new(World::new(options));
    run.world.tally = Some(Tally::new());
    run.faults = BACKGROUND.into_iter().filter(|_| run.chance(60)).map(|fault| (fault, 1)).collect();
    let moves = MOVES.into_iter().filter(|(_, percent, _)| run.chance(*percent));
    let moves: Vec<_> = moves.map(|(next, _, weight)| (next, weight)).collect();
    // Half the seeds have lasting damage alone.
    let passing_percent = run.pick(&[0, 0, 40, 100]);
    let mut converged_in = Duration::ZERO;
    for _ in 0..run.pick(&[1, 1, 2, 3]) {
        converged_in = converged_in.max(Episode::new(&mut run, passing_percent).play(&moves));
    }
    run.world.check_content_is_served();
    run.outcome(converged_in)
}
