//! The time of day by a cluster's nodes. A command that deletes by age goes by it, so that one wrong clock deletes nothing.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use instep_net::{Client, clock_ms};
use instep_node::{AdminReply, AdminRequest};
use tokio::time::Instant;

use crate::ask;

/// How far this machine's clock may be from the nodes'.
const TOLERANCE_MS: u64 = 60_000;
/// Once most nodes are this close to this machine's clock, so is their median, and the others are not waited for.
const CLOSE_MS: u64 = 1000;

/// Whatever is dated by the later clock of a tie may be kept so much too long.
const LONGEST_TIE_MS: u64 = 24 * 3_600_000;

/// Why the time is not known.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ClockError {
    /// Fewer than two nodes have told it.
    #[error("cannot check this machine's clock: fewer than two nodes answer")]
    Untold,
    /// This machine's clock is so much later than the nodes'.
    #[error("this machine's clock is {} s ahead of that of half of the nodes or more; set the clocks right", .0.as_secs())]
    Ahead(Duration),
    /// It is so much earlier.
    #[error("this machine's clock is {} s behind that of half of the nodes or more; set the clocks right", .0.as_secs())]
    Behind(Duration),
}

/// The median of the nodes' clocks. It keeps running, whatever this machine's clock is set to afterwards.
#[derive(Debug, Clone, Copy)]
pub struct ClusterClock {
    start: Instant,
    start_ms: u64,
}

impl ClusterClock {
    /// Asks the nodes, with any key. It fails unless two answer, and this machine's clock is within a minute of their median.
    pub async fn read(client: &Client) -> Result<Self, ClockError> {
        let (own, starts_ms) = Self::ask_nodes(client).await;
        Ok(Self { start_ms: checked_median(starts_ms, own.start_ms)?, ..own })
    }

    /// [`ClusterClock::read`] for work that may go on while half of the nodes dispute this machine's clock. It then gives the
    /// later of the two times, with the dispute. Nothing may be deleted by that.
    pub async fn read_latest(client: &Client) -> Result<(Self, Option<ClockError>), ClockError> {
        let (own, starts_ms) = Self::ask_nodes(client).await;
        Ok(match checked_median(starts_ms.clone(), own.start_ms) {
            Ok(start_ms) => (Self { start_ms, ..own }, None),
            Err(dispute) => {
                (Self { start_ms: later_of_a_tie(starts_ms, own.start_ms).ok_or(dispute)?, ..own }, Some(dispute))
            }
        })
    }

    /// The nodes' time whatever this machine's clock shows, for dating what is done anyway. Without two answers it is that clock's.
    pub async fn read_unchecked(client: &Client) -> Self {
        let (own, mut starts_ms) = Self::ask_nodes(client).await;
        // It breaks a tie.
        if starts_ms.len().is_multiple_of(2) {
            starts_ms.push(own.start_ms);
        }
        starts_ms.sort_unstable();
        if starts_ms.len() > 1 { Self { start_ms: starts_ms[starts_ms.len() / 2], ..own } } else { own }
    }

    /// This machine's clock, and the time by each node's when that was read.
    async fn ask_nodes(client: &Client) -> (Self, Vec<u64>) {
        let map = client.map();
        let own = Self { start: Instant::now(), start_ms: clock_ms() };
        let questions = map.nodes.iter().map(|node| ask(client, node, &AdminRequest::Clock));
        let mut replies = FuturesUnordered::from_iter(questions);
        let mut starts_ms = Vec::new();
        while let Some(reply) = replies.next().await {
            let Ok(AdminReply::Clock(time_ms)) = reply else { continue };
            starts_ms.push(time_ms.saturating_sub(own.elapsed_ms()));
            let close = starts_ms.iter().filter(|start_ms| start_ms.abs_diff(own.start_ms) <= CLOSE_MS);
            if 2 * close.count() > map.nodes.len() {
                break;
            }
        }
        (own, starts_ms)
    }

    /// The time, in milliseconds since 1970.
    pub fn now_ms(&self) -> u64 {
        self.start_ms + self.elapsed_ms()
    }

    fn elapsed_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }
}

/// Of two clocks in the middle, either may be the wrong one. So `own_ms` has to be near both, and the earlier counts.
fn checked_median(mut times_ms: Vec<u64>, own_ms: u64) -> Result<u64, ClockError> {
    if times_ms.len() < 2 {
        return Err(ClockError::Untold);
    }
    times_ms.sort_unstable();
    let earlier_ms = times_ms[(times_ms.len() - 1) / 2];
    let later_ms = times_ms[times_ms.len() / 2];
    if own_ms.saturating_sub(earlier_ms) > TOLERANCE_MS {
        Err(ClockError::Ahead(Duration::from_millis(own_ms - earlier_ms)))
    } else if later_ms.saturating_sub(own_ms) > TOLERANCE_MS {
        Err(ClockError::Behind(Duration::from_millis(later_ms - own_ms)))
    } else {
        Ok(earlier_ms)
    }
}

/// The later of the two clocks in the middle, if `own_ms` is near either.
fn later_of_a_tie(mut times_ms: Vec<u64>, own_ms: u64) -> Option<u64> {
    times_ms.sort_unstable();
    let middle = times_ms.len() / 2;
    let (earlier_ms, later_ms) = (times_ms[middle.checked_sub(1)?], times_ms[middle]);
    let is_tie =
        times_ms.len().is_multiple_of(2) && own_ms.abs_diff(earlier_ms).min(own_ms.abs_diff(later_ms)) <= TOLERANCE_MS;
    (is_tie && later_ms - earlier_ms <= LONGEST_TIE_MS).then_some(later_ms)
}

#[test]
fn a_tie_goes_to_the_later_clock_unless_this_machine_is_near_neither_or_they_are_days_apart() {
    let [right, fast, far] = [3_600_000, 7_200_000, 900_000_000];
    assert_eq!(later_of_a_tie(vec![fast, right], right), Some(fast));
    assert_eq!(later_of_a_tie(vec![fast, right], fast), Some(fast));
    for (times_ms, own_ms) in
        [(vec![fast, right], far), (vec![far, right], right), (vec![right, fast, fast], right), (vec![right], right)]
    {
        assert_eq!(later_of_a_tie(times_ms, own_ms), None);
    }
}

#[test]
fn no_one_machine_decides_the_time_even_if_it_runs_a_node_too() {
    const HOUR: Duration = Duration::from_secs(3600);
    let [slow, right, fast] = [3_600_000, 7_200_000, 10_800_000];
    assert_eq!(checked_median(vec![fast, right, right], right + 50_000), Ok(right));
    assert_eq!(checked_median(vec![right, slow, right], right), Ok(right));
    assert_eq!(checked_median(vec![right + 9, right], right + 9), Ok(right));
    assert_eq!(checked_median(vec![fast, right, right], fast), Err(ClockError::Ahead(HOUR)));
    assert_eq!(checked_median(vec![fast, right], fast), Err(ClockError::Ahead(HOUR)));
    assert_eq!(checked_median(vec![slow, right], slow), Err(ClockError::Behind(HOUR)));
    assert_eq!(checked_median(vec![fast], fast), Err(ClockError::Untold));
}
