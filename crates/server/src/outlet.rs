//! The serving thread's end of a link, which knows whether the feed is waiting for the socket to take more.
//!
//! Waking a thread costs more than most of the things that it is woken for. News that a socket has taken some frames
//! matters at once only where the node has filled that link's window.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use instep_net::Link;
use instep_wire::Frame;
use parking_lot::Mutex;

/// Either thread may send on a link that another has opened, until it is known who has. It closes when both have let go.
pub(crate) type SharedLink = Arc<Mutex<Link>>;

pub(crate) struct Outlet {
    link: SharedLink,
    window_bytes: usize,
    /// Sent, and not yet known to the node as taken by the socket.
    unreported_bytes: usize,
    is_full: Arc<AtomicBool>,
}

/// What the link's task sees of its [`Outlet`].
#[derive(Clone, Default)]
pub(crate) struct Pressure(Weak<AtomicBool>);

impl Pressure {
    /// Whether the node may be holding frames back until it hears that the socket has taken earlier ones. `None` if
    /// the feed has nothing to do with the link.
    pub(crate) fn is_high(&self) -> Option<bool> {
        Some(self.0.upgrade()?.load(Relaxed))
    }
}

impl Outlet {
    /// `window_bytes` is the least that the node sends before it waits.
    pub(crate) fn new(link: SharedLink, window_bytes: usize) -> (Self, Pressure) {
        let is_full = Arc::default();
        let pressure = Pressure(Arc::downgrade(&is_full));
        (Self { link, window_bytes, unreported_bytes: 0, is_full }, pressure)
    }

    pub(crate) fn send(&mut self, frame: Frame) {
        // The pressure rises first, so that the report of this very frame is sure to wake the thread.
        self.set_unreported(self.unreported_bytes + frame.len());
        self.link.lock().send(frame);
    }

    /// The node has been told that the socket took this much.
    pub(crate) fn reported(&mut self, bytes: usize) {
        self.set_unreported(self.unreported_bytes.saturating_sub(bytes));
    }

    fn set_unreported(&mut self, bytes: usize) {
        self.unreported_bytes = bytes;
        self.is_full.store(bytes >= self.window_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn the_pressure_is_high_exactly_while_the_window_is_full() {
        let (link, _outgoing) = Link::new();
        let (mut outlet, pressure) = Outlet::new(Arc::new(link.into()), 100);
        outlet.send(Bytes::from(vec![0; 99]).into());
        assert_eq!(pressure.is_high(), Some(false));
        outlet.send(Bytes::from(vec![0; 2]).into());
        outlet.reported(1);
        assert_eq!(pressure.is_high(), Some(true));
        outlet.reported(1);
        assert_eq!(pressure.is_high(), Some(false));
    }
}
