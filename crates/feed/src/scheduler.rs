//! Which connection gets the next frame: by class in fixed shares, and within a class in turn.

use std::collections::VecDeque;

use instep_wire::ConnId;

/// What making a frame costs besides its bytes, in bytes.
const FRAME_COST: u64 = 2048;

/// Kinds of work, most urgent first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// Verdicts, and the feeds of devices that are in step.
    Live,
    /// Feeds of devices that are behind, and comparisons.
    CatchUp,
    /// Pages, pulls and payloads.
    Bulk,
}

impl Class {
    const ALL: [Self; 3] = [Self::Live, Self::CatchUp, Self::Bulk];

    /// When all three have work, they get bytes in the ratio 16 : 4 : 1.
    fn cost(self, bytes: usize) -> u64 {
        (bytes as u64 + FRAME_COST) << (2 * self as u32)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Scheduler {
    queues: [VecDeque<ConnId>; 3],
    /// What each class has used. The one that has used least goes next.
    used: [u64; 3],
    /// What the class served last had used by then. A class that was idle saves up nothing beyond it.
    floor: u64,
}

impl Scheduler {
    pub fn push(&mut self, class: Class, conn: ConnId) {
        self.queues[class as usize].push_back(conn);
    }

    /// The next connection among the classes up to `lowest`.
    pub fn pop(&mut self, lowest: Class) -> Option<(Class, ConnId)> {
        let waiting =
            Class::ALL.into_iter().filter(|class| *class <= lowest && !self.queues[*class as usize].is_empty());
        let class = waiting.min_by_key(|class| self.used[*class as usize].max(self.floor))?;
        self.floor = self.floor.max(self.used[class as usize]);
        Some((class, self.queues[class as usize].pop_front()?))
    }

    pub fn charge(&mut self, class: Class, bytes: usize) {
        self.used[class as usize] = self.floor + class.cost(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_class_keeps_its_share_under_overload() {
        let mut scheduler = Scheduler::default();
        Class::ALL.into_iter().for_each(|class| scheduler.push(class, ConnId(0)));
        let mut frames = [0; 3];
        for _ in 0..2100 {
            let (class, conn) = scheduler.pop(Class::Bulk).unwrap();
            scheduler.charge(class, 50_000);
            scheduler.push(class, conn);
            frames[class as usize] += 1;
        }
        assert_eq!(frames, [1600, 400, 100]);
    }
}
