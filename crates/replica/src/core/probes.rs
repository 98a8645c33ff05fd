//! Finding out whether the disk hangs while the application only writes large payloads.
//!
//! Their fsyncs are not timed, since one of gigabytes takes long on a sound disk. So beside a write that lasts, the store
//! makes a small commit now and then, whose fsync is watched like any other.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use instep_wire::Backoff;

use super::Core;
use crate::Now;

/// The pauses grow, since a write can also last because its bytes come slowly.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(32));
/// No record has this key.
const PROBE_KEY: &[u8] = b"?";

/// Has the disk probed for as long as it lives. See [`crate::Replica::begin_large_write`].
#[derive(Debug)]
pub struct LargeWrite(#[expect(dead_code, reason = "held to be dropped")] Arc<()>);

#[derive(Debug, Default)]
pub(crate) struct Probes(Vec<Watched>);

#[derive(Debug)]
struct Watched {
    write: Weak<()>,
    pause: Duration,
    probe_at: Now,
}

impl Core {
    pub fn watch_large_write(&mut self) -> LargeWrite {
        let (write, pause) = (Arc::new(()), PAUSES.following(Duration::ZERO));
        let probe_at = self.clock.now + pause;
        self.probes.0.push(Watched { write: Arc::downgrade(&write), pause, probe_at });
        self.clock.wake(probe_at);
        LargeWrite(write)
    }

    /// Makes a commit if a large write has lasted for its pause, unless another is waiting for its fsync.
    pub fn probe_disk(&mut self) {
        self.probes.0.retain(|watched| watched.write.strong_count() > 0);
        let mut is_due = false;
        for watched in &mut self.probes.0 {
            if self.clock.due(watched.probe_at) {
                is_due = true;
                watched.pause = PAUSES.following(watched.pause);
                watched.probe_at = self.clock.now + watched.pause;
                self.clock.wake(watched.probe_at);
            }
        }
        if is_due && self.store.synced() == self.store.committed() {
            // A disk that refuses it has answered.
            self.transact(|core| Ok(core.store.remove_meta(PROBE_KEY)?)).ok();
        }
    }
}
