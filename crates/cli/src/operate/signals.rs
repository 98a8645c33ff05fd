//! Ctrl-C and SIGTERM, as a request to stop.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

/// A command was cut short by this signal.
#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted(SignalKind);

impl Interrupted {
    /// The shell's convention for a process that a signal ended.
    pub fn exit_code(&self) -> i32 {
        128 + self.0.as_raw_value()
    }
}

/// From its making on, the signals no longer end the process.
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    pub fn catch() -> io::Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    /// Completes when one has arrived.
    pub async fn arrived(&mut self) -> Interrupted {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => Interrupted(SignalKind::interrupt()),
            _ = terminate.recv() => Interrupted(SignalKind::terminate()),
        }
    }
}
