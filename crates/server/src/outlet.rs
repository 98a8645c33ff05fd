//! The core's end of a link, which knows whether the node is waiting for the socket to take more.
//!
//! Waking the core costs more than most of the things that it is woken for. News that a socket has taken some frames
//! matters at once only where the node has filled that link's window.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use instep_net::Link;
use instep_wire::Frame;

pub(crate) struct Outlet {
    link: Link,
    window_bytes: usize,
    /// Sent, and not yet known to the node as taken by the socket.
    unreported_bytes: usize,
    pressure: Pressure,
}

/// What the link's task sees of its [`Outlet`].
#[derive(Clone, Default)]
pub(crate) struct Pressure(Arc<AtomicBool>);

impl Pressure {
    /// Whether the node may be holding frames back until it hears that the socket has taken earlier ones.
    pub(crate) fn is_high(&self) -> bool {
        self.0.load(Relaxed)
    }
}

impl Outlet {
    /// `window_bytes` is the least that the node sends before it waits.
    pub(crate) fn new(link: Link, window_bytes: usize) -> (Self, Pressure) {
        let pressure = Pressure::default();
        (Self { link, window_bytes, unreported_bytes: 0, pressure: pressure.clone() }, pressure)
    }

    pub(crate) fn send(&mut self, frame: Frame) {
        // The pressure rises first, so that the report of this very frame is sure to wake the core.
        self.set_unreported(self.unreported_bytes + frame.len());
        self.link.send(frame);
    }

    /// The node has been told that the socket took this much.
    pub(crate) fn reported(&mut self, bytes: usize) {
        self.set_unreported(self.unreported_bytes.saturating_sub(bytes));
    }

    fn set_unreported(&mut self, bytes: usize) {
        self.unreported_bytes = bytes;
        self.pressure.0.store(bytes >= self.window_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn the_pressure_is_high_exactly_while_the_window_is_full() {
        let (link, _outgoing) = Link::new();
        let (mut outlet, pressure) = Outlet::new(link, 100);
        outlet.send(Bytes::from(vec![0; 99]).into());
        assert!(!pressure.is_high());
        outlet.send(Bytes::from(vec![0; 2]).into());
        outlet.reported(1);
        assert!(pressure.is_high());
        outlet.reported(1);
        assert!(!pressure.is_high());
    }
}
