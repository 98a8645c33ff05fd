//! What callers may use before the node knows them for members.
//!
//! Any key may connect, and only a frame tells in which space to look for it. So all unknown keys together have a fixed
//! share of memory for frames that are arriving, and of threads for checking signatures. One that turns out to be a
//! member's while it waits for either goes on at once.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use instep_node::Memory;
use instep_wire::Backoff;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A frame up to this long needs no share. TLS already takes that much for each connection.
const FREE_FRAME_BYTES: usize = 16 << 10;
const ARRIVING_BYTES: usize = 128 << 20;
/// The pause before a waiting key is looked up again.
const PAUSES: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_secs(1));

/// A share that is held, or `None` if none is needed.
pub(crate) type Share = Option<OwnedSemaphorePermit>;

pub(crate) struct Strangers {
    arriving: Arc<Semaphore>,
    /// For short frames and for long ones, so that a `Subscribe` does not wait behind offers.
    checkers: [Arc<Semaphore>; 2],
}

impl Strangers {
    pub(crate) fn new(threads: NonZeroUsize, memory: Memory) -> Self {
        let checkers = || Semaphore::new(threads.get().div_ceil(4)).into();
        let arriving_bytes = memory.part(ARRIVING_BYTES).max(instep_wire::limits::DEVICE_FRAME_BYTES);
        Self { arriving: Semaphore::new(arriving_bytes).into(), checkers: [checkers(), checkers()] }
    }

    /// Waits until a frame of this length may be read.
    pub(crate) async fn room_for(&self, bytes: usize, is_known: impl Fn() -> bool) -> Share {
        if bytes <= FREE_FRAME_BYTES { None } else { share(&self.arriving, bytes as u32, is_known).await }
    }

    /// Waits until a frame may be parsed and checked.
    pub(crate) async fn checker(&self, is_long: bool, is_known: impl Fn() -> bool) -> Share {
        share(&self.checkers[usize::from(is_long)], 1, is_known).await
    }
}

async fn share(budget: &Arc<Semaphore>, amount: u32, is_known: impl Fn() -> bool) -> Share {
    let known = async move {
        let mut pause = PAUSES.first;
        while !is_known() {
            tokio::time::sleep(pause).await;
            pause = PAUSES.following(pause);
        }
    };
    // The lookup comes first, so that a member takes nothing of the share.
    tokio::select! {
        biased;
        () = known => None,
        permit = budget.clone().acquire_many_owned(amount) => permit.ok(),
    }
}

#[tokio::test(start_paused = true)]
async fn strangers_wait_once_their_share_is_taken_and_members_never_do() {
    let (strangers, frame) =
        (Strangers::new(NonZeroUsize::MIN, Memory::default()), instep_wire::limits::DEVICE_FRAME_BYTES);
    let (hour, began) = (Duration::from_secs(3600), tokio::time::Instant::now());
    let mut held = vec![strangers.checker(true, || false).await];
    while let Ok(share) = tokio::time::timeout(hour, strangers.room_for(frame, || false)).await {
        held.push(share);
        assert!((held.len() - 1) * frame <= ARRIVING_BYTES);
    }
    assert!(tokio::time::timeout(hour, strangers.checker(true, || false)).await.is_err());
    // A short frame passes, and gets its key known while a long one waits.
    assert!(strangers.room_for(100, || false).await.is_none() && strangers.checker(false, || false).await.is_some());
    assert!(strangers.room_for(frame, || began.elapsed() > 3 * hour).await.is_none());
}
