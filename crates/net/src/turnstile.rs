//! Keeps long writes from crowding short ones out of a runtime's queue.

use std::sync::Arc;

use tokio::sync::Semaphore;

/// Anything shorter is a verdict, a beat or a few changes, and takes a few microseconds to send.
const LONG_WRITE_BYTES: usize = 8 << 10;

/// Shared by the links of one runtime. When its threads are all busy encrypting, links with much to send wait here, in
/// order, and not in the runtime's queue, where a link with little to say would have to wait behind them all.
#[derive(Debug, Clone)]
pub struct Turnstile(Arc<Semaphore>);

impl Turnstile {
    /// A turnstile for a runtime with this many threads.
    pub fn new(threads: usize) -> Self {
        Self(Arc::new(Semaphore::new(2 * threads.max(1))))
    }

    /// Waits for the turn to write `bytes`. No place is held during the write, so a stalled link blocks nobody.
    pub async fn pass(&self, bytes: usize) {
        if bytes >= LONG_WRITE_BYTES {
            let _place = self.0.acquire().await;
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_short_write_overtakes_a_crowd_of_long_ones_which_all_get_their_turn() {
        let turnstile = Turnstile::new(1);
        let (passed, mut order) = tokio::sync::mpsc::unbounded_channel();
        for bytes in [100_000; 500].into_iter().chain([100]) {
            let (turnstile, passed) = (turnstile.clone(), passed.clone());
            tokio::spawn(async move {
                turnstile.pass(bytes).await;
                passed.send(bytes)
            });
        }
        drop(passed);
        let mut sizes = Vec::new();
        while order.recv_many(&mut sizes, 501).await > 0 {}
        assert_eq!(sizes.len(), 501);
        assert!(sizes[..50].contains(&100));
    }
}
