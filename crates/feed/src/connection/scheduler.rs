//! Which connection gets the next frame: by class in fixed shares, and within a class in turns of equal size.
//!
//! A turn is counted in bytes. So a device that needs many small frames gets them as fast as a crowd gets its large
//! ones, and they reach its socket together.

use std::collections::VecDeque;

use instep_wire::ConnId;

/// What making a frame costs besides its bytes, in bytes.
const FRAME_COST: u64 = 2048;
/// A connection keeps its turn until it has cost this much.
const TURN_BYTES: u64 = 64 << 10;

/// Kinds of work, most urgent first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// The feeds of devices that are in step, and in no ring.
    Live,
    /// Feeds of devices that are behind, and comparisons.
    CatchUp,
    /// Pages, pulls and payloads.
    Bulk,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Live, Self::CatchUp, Self::Bulk];

    /// When all three have work, they get bytes in the ratio 16 : 4 : 1.
    fn weigh(self, cost: u64) -> u64 {
        cost << (2 * self as u32)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Scheduler {
    queues: [VecDeque<ConnId>; 3],
    /// What each class has used. The one that has used least goes next.
    used: [u64; 3],
    /// What the class served last had used by then. A class that was idle saves up nothing beyond it.
    floor: u64,
    /// The connection whose turn it is, in which class, and what that has cost so far.
    turn: Option<(ConnId, Class, u64)>,
}

impl Scheduler {
    pub fn push(&mut self, class: Class, conn: ConnId) {
        let queue = &mut self.queues[class as usize];
        match self.turn {
            Some(turn) if (turn.0, turn.1) == (conn, class) => queue.push_front(conn),
            _ => queue.push_back(conn),
        }
    }

    /// The next connection among the classes that `may_go`.
    pub fn pop(&mut self, may_go: impl Fn(Class) -> bool) -> Option<(Class, ConnId)> {
        if let Some((conn, class, _)) = self.turn.filter(|(_, class, _)| may_go(*class))
            && self.queues[class as usize].pop_front_if(|first| *first == conn).is_some()
        {
            return Some((class, conn));
        }
        let waiting = Class::ALL.into_iter().filter(|class| may_go(*class) && !self.queues[*class as usize].is_empty());
        let class = waiting.min_by_key(|class| self.used[*class as usize].max(self.floor))?;
        self.floor = self.floor.max(self.used[class as usize]);
        let conn = self.queues[class as usize].pop_front()?;
        self.turn = Some((conn, class, 0));
        Some((class, conn))
    }

    pub fn len(&self, class: Class) -> usize {
        self.queues[class as usize].len()
    }

    /// Notes what the last [`Scheduler::pop`] has led to, even if that was nothing.
    pub fn charge(&mut self, class: Class, bytes: usize) {
        let cost = bytes as u64 + FRAME_COST;
        self.used[class as usize] = self.used[class as usize].max(self.floor) + class.weigh(cost);
        if let Some((conn, _, spent)) = self.turn.as_mut().filter(|turn| turn.1 == class) {
            *spent += cost;
            if *spent >= TURN_BYTES {
                let queue = &mut self.queues[class as usize];
                queue.pop_front_if(|first| first == conn).into_iter().for_each(|conn| queue.push_back(conn));
                self.turn = None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_with_small_frames_keeps_up_with_a_crowd_with_large_ones() {
        let mut scheduler = Scheduler::default();
        (0..100).for_each(|conn| scheduler.push(Class::CatchUp, ConnId(conn)));
        let mut frames = [0; 100];
        for _ in 0..10 * (99 + 16) {
            let (class, conn) = scheduler.pop(|_| true).unwrap();
            scheduler.charge(class, if conn.0 == 7 { 2048 } else { 64 << 10 });
            scheduler.push(class, conn);
            frames[conn.0 as usize] += 1;
        }
        assert_eq!((frames[0], frames[7], frames[99]), (10, 160, 10));
    }

    #[test]
    fn every_class_keeps_its_share_under_overload() {
        let mut scheduler = Scheduler::default();
        Class::ALL.into_iter().for_each(|class| scheduler.push(class, ConnId(0)));
        let mut frames = [0; 3];
        for _ in 0..2100 {
            let (class, conn) = scheduler.pop(|_| true).unwrap();
            scheduler.charge(class, 50_000);
            scheduler.push(class, conn);
            frames[class as usize] += 1;
        }
        assert_eq!(frames, [1600, 400, 100]);
    }
}
