//! How the saving thread divides its time between taking inputs and the work that follows from them.

use std::time::Duration;

use instep_wire::Now;

use crate::Error;
use crate::inbox::Lane;
use crate::threads::{SLICE, slice_after};

/// What a turn is made of.
pub(crate) trait Steps {
    fn now(&self) -> Now;
    /// Takes one input, and returns whether there was any.
    fn take(&mut self, lane: Lane, now: Now) -> Result<bool, Error>;
    fn work(&mut self, now: Now);
}

/// What one turn tells the next.
#[derive(Default, Clone, Copy)]
pub(crate) struct LastTurn {
    work: Duration,
    /// When it ended, if it left inputs.
    left_inputs_at: Option<Now>,
}

/// Takes one turn, and returns whether that has left no input.
///
/// The peers' inputs get as long as the last work took. Otherwise they would pile up on a starved machine until their links
/// count as silent.
pub(crate) fn take_turn(steps: &mut impl Steps, last: &mut LastTurn) -> Result<bool, Error> {
    let held_up = last.left_inputs_at.map_or(Duration::ZERO, |at| steps.now() - at);
    let is_drained = take_inputs(steps, Lane::Peers, SLICE.max(last.work))?
        & take_inputs(steps, Lane::Devices, slice_after(held_up))?;
    let now = steps.now();
    steps.work(now);
    let ended = steps.now();
    *last = LastTurn { work: ended - now, left_inputs_at: (!is_drained).then_some(ended) };
    Ok(is_drained)
}

/// Takes a lane's inputs for a `slice` of time, and returns whether that emptied it.
fn take_inputs(steps: &mut impl Steps, lane: Lane, slice: Duration) -> Result<bool, Error> {
    let mut now = steps.now();
    let until = now + slice;
    while now < until {
        if !steps.take(lane, now)? {
            return Ok(true);
        }
        now = steps.now();
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A machine on which the work of a turn takes 20 ms, the peers' frames a third of all time, and devices never stop.
    #[derive(Default)]
    struct Starved {
        now: Now,
        next_frame_came: Now,
        longest_wait: Duration,
        with_devices: Duration,
    }

    const INPUT: Duration = Duration::from_micros(100);

    impl Steps for Starved {
        fn now(&self) -> Now {
            self.now
        }

        fn take(&mut self, lane: Lane, now: Now) -> Result<bool, Error> {
            if lane == Lane::Peers {
                let Some(waited) = now.checked_sub(self.next_frame_came) else { return Ok(false) };
                self.longest_wait = self.longest_wait.max(waited);
                self.next_frame_came += 3 * INPUT;
            } else {
                self.with_devices += INPUT;
            }
            self.now += INPUT;
            Ok(true)
        }

        fn work(&mut self, _: Now) {
            self.now += Duration::from_millis(20);
        }
    }

    #[test]
    fn devices_keep_a_share_of_the_time_between_long_visits() {
        let (mut machine, mut last) = (Starved::default(), LastTurn::default());
        for _ in 0..1000 {
            take_turn(&mut machine, &mut last).unwrap();
            machine.now += Duration::from_millis(40);
        }
        assert!(machine.with_devices > machine.now / 10, "{:?} of {:?}", machine.with_devices, machine.now);
    }

    #[test]
    fn peers_frames_do_not_pile_up_however_long_a_turn_takes() {
        let (mut machine, mut last) = (Starved::default(), LastTurn::default());
        for _ in 0..1000 {
            take_turn(&mut machine, &mut last).unwrap();
        }
        assert!(machine.longest_wait < Duration::from_millis(50), "a frame waited {:?}", machine.longest_wait);
    }
}
