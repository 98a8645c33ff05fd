//! Bounding the dials that are under way.
//!
//! The node asks for a dial every second while a peer is missing, and one that gets no answer lasts for half a minute.
//! Left to pile up, they take all open files, and on a busy machine each slows the others until none succeeds.
//! So each link has two at most: the oldest, which a slow peer may yet answer, and a fresh one, which finds the end of
//! an outage sooner than the system's own retries do.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use instep_node::DialId;
use tokio::sync::oneshot;

/// How long a dial that has reached the other machine is given for its handshake before another joins or replaces it.
const HANDSHAKE_LEAD: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Dials(Vec<Attempt>);

struct Attempt {
    purpose: DialId,
    began: Instant,
    is_answered: Arc<AtomicBool>,
    /// Dropping it ends the dial.
    wanted: oneshot::Sender<()>,
}

/// The dial's own end. Drop it when the dial is over.
pub(crate) struct Dial {
    pub(crate) is_answered: Arc<AtomicBool>,
    pub(crate) replaced: oneshot::Receiver<()>,
}

impl Dials {
    /// `None` if those that are under way will do.
    pub(crate) fn begin(&mut self, purpose: DialId, now: Instant) -> Option<Dial> {
        self.0.retain(|attempt| !attempt.wanted.is_closed());
        let mut alike = self.0.iter().enumerate().filter(|(_, attempt)| attempt.purpose == purpose);
        let (oldest, second) = (alike.next(), alike.next());
        let (_, newest) = second.or(oldest).unzip();
        if newest.is_some_and(|it| it.is_answered.load(Relaxed) && now < it.began + HANDSHAKE_LEAD) {
            return None;
        }
        if let Some((at, _)) = second {
            self.0.remove(at);
        }
        let ((wanted, replaced), is_answered) = (oneshot::channel(), Arc::<AtomicBool>::default());
        self.0.push(Attempt { purpose, began: now, is_answered: is_answered.clone(), wanted });
        Some(Dial { is_answered, replaced })
    }
}

#[test]
fn a_silent_peer_has_its_oldest_dial_and_its_newest_and_a_handshake_is_left_in_peace() {
    let (mut dials, start) = (Dials::default(), Instant::now());
    let mut begin = |purpose, second| dials.begin(DialId(purpose), start + Duration::from_secs(second));
    let is_wanted = |dial: &mut Dial| dial.replaced.try_recv() == Err(oneshot::error::TryRecvError::Empty);
    let mut all: Vec<_> = (0..5).map(|second| begin(1, second).unwrap()).collect();
    assert_eq!(all.iter_mut().map(is_wanted).collect::<Vec<_>>(), [true, false, false, false, true]);
    all[4].is_answered.store(true, Relaxed);
    assert!(begin(1, 6).is_none() && begin(2, 6).is_some() && begin(1, 7).is_some());
}
