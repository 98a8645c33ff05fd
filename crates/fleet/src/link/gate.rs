//! Cuts: whatever passes through a shut gate waits, in silence.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use tokio::sync::Notify;

/// A switch that silences whatever passes through it. Cuts nest.
#[derive(Debug, Default)]
pub struct Gate {
    /// Every piece on every link to a node reads this, so reading it must write nothing.
    cuts: AtomicU32,
    mended: Notify,
}

impl Gate {
    /// Adds one cut.
    pub fn cut(&self) {
        self.cuts.fetch_add(1, SeqCst);
    }

    /// Takes one cut away.
    pub fn mend(&self) {
        if self.cuts.fetch_update(SeqCst, SeqCst, |cuts| cuts.checked_sub(1)).is_ok() {
            self.mended.notify_waiters();
        }
    }

    /// Whether it has a cut.
    pub fn is_shut(&self) -> bool {
        self.cuts.load(SeqCst) > 0
    }
}

/// Waits until all `gates` are open at once.
pub async fn passable(gates: &[Arc<Gate>]) {
    while let Some(gate) = gates.iter().find(|gate| gate.is_shut()) {
        // This hears of any mending from now on, so one between the two looks is not missed.
        let mended = gate.mended.notified();
        if gate.is_shut() {
            mended.await;
        }
    }
}
