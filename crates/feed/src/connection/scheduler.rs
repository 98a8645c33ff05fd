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

/// Each class has one queue for the devices that widen, and one for the others. A crowd that widens leaves its rings at once
/// and falls behind together, and would otherwise be ahead of every other device in both of those classes.
const QUEUES: usize = 2 * Class::ALL.len();
const WIDENING_BULK: usize = 2 * Class::Bulk as usize + 1;

fn class_of(queue: usize) -> Class {
    Class::ALL[queue / 2]
}

#[derive(Debug, Default)]
pub(crate) struct Scheduler {
    queues: [VecDeque<ConnId>; QUEUES],
    /// What each queue has used. The one that has used least goes next.
    used: [u64; QUEUES],
    /// What the queue served last had used by then. One that was idle saves up nothing beyond it.
    floor: u64,
    last_queue: usize,
    /// The connection whose turn it is in that queue, and what that has cost so far.
    turn: Option<(ConnId, u64)>,
    is_widening_at_rest: bool,
}

impl Scheduler {
    pub fn push(&mut self, class: Class, conn: ConnId, is_widening: bool) {
        let queue = 2 * class as usize + usize::from(is_widening);
        match self.turn {
            Some((current, _)) if (current, self.last_queue) == (conn, queue) => self.queues[queue].push_front(conn),
            _ => self.queues[queue].push_back(conn),
        }
    }

    /// Gives the bulk of devices that widen no turn while it `rests`.
    pub fn rest_widening(&mut self, rests: bool) {
        self.is_widening_at_rest = rests;
    }

    fn is_at_rest(&self, queue: usize) -> bool {
        self.is_widening_at_rest && queue == WIDENING_BULK
    }

    /// The next connection among the classes that `may_go`.
    pub fn pop(&mut self, may_go: impl Fn(Class) -> bool) -> Option<(Class, ConnId)> {
        let is_open: [bool; QUEUES] = std::array::from_fn(|queue| may_go(class_of(queue)) && !self.is_at_rest(queue));
        if let Some((conn, _)) = self.turn.filter(|_| is_open[self.last_queue])
            && self.queues[self.last_queue].pop_front_if(|first| *first == conn).is_some()
        {
            return Some((class_of(self.last_queue), conn));
        }
        let waiting = (0..QUEUES).filter(|queue| is_open[*queue] && !self.queues[*queue].is_empty());
        let queue = waiting.min_by_key(|queue| self.used[*queue].max(self.floor))?;
        self.floor = self.floor.max(self.used[queue]);
        let conn = self.queues[queue].pop_front()?;
        self.last_queue = queue;
        self.turn = Some((conn, 0));
        Some((class_of(queue), conn))
    }

    /// How many connections of a class could have a turn.
    pub fn len(&self, class: Class) -> usize {
        let queues = (0..QUEUES).filter(|queue| class_of(*queue) == class && !self.is_at_rest(*queue));
        queues.map(|queue| self.queues[queue].len()).sum()
    }

    /// How many connections that widen wait for a turn of bulk, at rest or not.
    pub fn waiting_widenings(&self) -> usize {
        self.queues[WIDENING_BULK].len()
    }

    /// Notes what the last [`Scheduler::pop`] has led to, even if that was nothing.
    pub fn charge(&mut self, class: Class, bytes: usize) {
        let (cost, used) = (bytes as u64 + FRAME_COST, &mut self.used[self.last_queue]);
        *used = self.floor.max(*used) + class.weigh(cost);
        if let Some((conn, spent)) = &mut self.turn {
            *spent += cost;
            if *spent >= TURN_BYTES {
                let queue = &mut self.queues[self.last_queue];
                if let Some(conn) = queue.pop_front_if(|first| first == conn) {
                    queue.push_back(conn);
                }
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
        for conn in 0..100 {
            scheduler.push(Class::CatchUp, ConnId(conn), false);
        }
        let mut frames = [0; 100];
        for _ in 0..10 * (99 + 16) {
            let (class, conn) = scheduler.pop(|_| true).unwrap();
            scheduler.charge(class, if conn.0 == 7 { 2048 } else { 64 << 10 });
            scheduler.push(class, conn, false);
            frames[conn.0 as usize] += 1;
        }
        assert_eq!((frames[0], frames[7], frames[99]), (10, 160, 10));
    }

    #[test]
    fn a_crowd_that_widens_is_ahead_of_no_other_device_in_any_class() {
        for class in Class::ALL {
            let mut scheduler = Scheduler::default();
            for conn in 1..1000 {
                scheduler.push(class, ConnId(conn), true);
            }
            scheduler.push(class, ConnId(0), false);
            let mut own_turns = 0;
            for _ in 0..100 {
                let (_, conn) = scheduler.pop(|_| true).unwrap();
                scheduler.push(class, conn, conn.0 > 0);
                scheduler.charge(class, 64 << 10);
                own_turns += u32::from(conn.0 == 0);
            }
            assert_eq!(own_turns, 50);
        }
    }

    #[test]
    fn every_class_keeps_its_share_under_overload() {
        let mut scheduler = Scheduler::default();
        for class in Class::ALL {
            scheduler.push(class, ConnId(0), false);
        }
        let mut frames = [0; 3];
        for _ in 0..2100 {
            let (class, conn) = scheduler.pop(|_| true).unwrap();
            scheduler.charge(class, 50_000);
            scheduler.push(class, conn, false);
            frames[class as usize] += 1;
        }
        assert_eq!(frames, [1600, 400, 100]);
    }
}
