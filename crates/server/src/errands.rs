//! Which frames the core writes to their sockets itself.
//!
//! Waking a link's thread for a short frame costs more than writing it. So a core with time to spare writes the few short
//! frames of a step itself. A busy one, or one with many or long frames, leaves them to the links' threads.

use std::time::Duration;

use instep_wire::{ConnId, Frame};

/// The most that the core writes after one step.
const FRAMES: usize = 8;
const BYTES: usize = 8 << 10;
/// The most sleep that counts towards later work, and the most work that later sleep has to make up for.
const MEMORY: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub(crate) struct Errands {
    /// The time worked less the time slept, from nothing to twice [`MEMORY`].
    strain: Duration,
    frames: Vec<(ConnId, Frame)>,
    /// This step's frames and bytes, kept here or not.
    count: usize,
    bytes: usize,
}

impl Errands {
    /// Notes the length of a turn, and of the sleep after it.
    pub(crate) fn turned(&mut self, worked: Duration, slept: Duration) {
        self.strain = (self.strain + worked).saturating_sub(slept).min(2 * MEMORY);
    }

    /// Takes a frame. Yields those that the links' threads are to write, in order.
    pub(crate) fn add(&mut self, conn: ConnId, frame: Frame) -> impl Iterator<Item = (ConnId, Frame)> {
        (self.count, self.bytes) = (self.count + 1, self.bytes + frame.len());
        self.frames.push((conn, frame));
        let is_light = self.strain < MEMORY && self.count <= FRAMES && self.bytes <= BYTES;
        self.frames.drain(..if is_light { 0 } else { self.frames.len() })
    }

    /// Ends a step. Yields the frames that the core is to write, by connection.
    pub(crate) fn take(&mut self) -> impl Iterator<Item = (ConnId, Vec<Frame>)> {
        (self.count, self.bytes) = (0, 0);
        std::iter::from_fn(|| {
            let conn = self.frames.first()?.0;
            Some((conn, self.frames.extract_if(.., |(to, _)| *to == conn).map(|(_, frame)| frame).collect()))
        })
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    /// The lengths of the frames of one step that are handed on, and of those that the core writes.
    fn step(errands: &mut Errands, frames: &[(u64, usize)]) -> (Vec<usize>, Vec<Vec<usize>>) {
        let mut handed = Vec::new();
        for &(conn, bytes) in frames {
            handed.extend(errands.add(ConnId(conn), Bytes::from(vec![0; bytes]).into()).map(|(_, frame)| frame.len()));
        }
        (handed, errands.take().map(|(_, frames)| frames.iter().map(Frame::len).collect()).collect())
    }

    #[test]
    fn a_few_short_frames_stay_and_none_overtakes_another() {
        let errands = &mut Errands::default();
        assert_eq!(step(errands, &[(1, 1), (1, BYTES), (1, 2)]), (vec![1, BYTES, 2], vec![]));
        assert_eq!(step(errands, &[(1, 5); FRAMES + 1]), (vec![5; FRAMES + 1], vec![]));
        assert_eq!(step(errands, &[(1, 1), (2, 2), (1, 3)]), (vec![], vec![vec![1, 3], vec![2]]));
    }

    #[test]
    fn a_core_that_works_more_than_it_sleeps_writes_nothing() {
        let errands = &mut Errands::default();
        for (worked_us, slept_us, writes) in [(400, 600, 1), (600, 400, 0), (400, 600, 1)] {
            (0..300).for_each(|_| errands.turned(Duration::from_micros(worked_us), Duration::from_micros(slept_us)));
            assert_eq!(step(errands, &[(1, 1)]).1.len(), writes);
        }
    }
}
