//! The core's inbox: two lanes, so that what a save is waiting for never queues behind a crowd of devices.
//!
//! The lanes themselves have no bound. Frames are bounded by the [`Room`] that each one holds; everything else comes
//! once for each connection, job, write or HTTP request, and those are bounded where they are made.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst, fence};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::{self, Thread};
use std::time::Duration;

use instep_model::DeviceId;
use instep_node::{DialId, Incoming, Node};
use instep_wire::ConnId;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::outlet::Outlet;

/// A frame's share of its connection's budget and of its lane's, given back when the core has taken the frame.
pub(crate) type Room = [OwnedSemaphorePermit; 2];

/// All inputs of one connection take the same lane, which keeps them in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Other nodes, and finished jobs.
    Peers,
    /// Devices and operators.
    Devices,
}

pub(crate) enum Input {
    Connected {
        conn: ConnId,
        peer: DeviceId,
        dial: Option<DialId>,
        outlet: Outlet,
    },
    DialFailed(DialId),
    Received(ConnId, Incoming, Room),
    Sent(ConnId, usize),
    Closed(ConnId),
    JobDone,
    /// A job panicked, and the node would wait for it for ever.
    Panicked,
    Inspect(Box<dyn FnOnce(&Node) + Send>),
    /// The size of the node's folder, in bytes.
    DiskUsed(u64),
    Stop,
}

/// The sending end.
#[derive(Clone)]
pub(crate) struct Inbox {
    lanes: [mpsc::Sender<Input>; 2],
    core: Arc<Sleeper>,
}

/// The core's end.
pub(crate) struct Inputs {
    lanes: [mpsc::Receiver<Input>; 2],
    core: Arc<Sleeper>,
}

#[derive(Default)]
struct Sleeper {
    thread: OnceLock<Thread>,
    /// It will wake by itself in time for any offer.
    is_gathering_offers: AtomicBool,
}

pub(crate) fn new() -> (Inbox, Inputs) {
    let ((to_peers, peers), (to_devices, devices)) = (mpsc::channel(), mpsc::channel());
    let core = Arc::<Sleeper>::default();
    (Inbox { lanes: [to_peers, to_devices], core: core.clone() }, Inputs { lanes: [peers, devices], core })
}

impl Inbox {
    /// Once the core has stopped, the input is dropped.
    pub(crate) fn post(&self, lane: Lane, input: Input) {
        let is_offer = matches!(&input, Input::Received(_, incoming, _) if incoming.is_offer());
        self.leave(lane, input);
        // With the fence in `wait`: if the core is seen to be gathering, it will see the offer when it wakes.
        fence(SeqCst);
        let can_wait = is_offer && self.core.is_gathering_offers.load(SeqCst);
        if let Some(core) = self.core.thread.get().filter(|_| !can_wait) {
            core.unpark();
        }
    }

    /// [`Inbox::post`], for what can wait until the core wakes for another reason.
    pub(crate) fn leave(&self, lane: Lane, input: Input) {
        let _ = self.lanes[lane as usize].send(input);
    }

    /// Looks at the node from its own thread. `None` if it has stopped.
    pub(crate) async fn inspect<T: Send + 'static>(&self, look: impl FnOnce(&Node) -> T + Send + 'static) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.post(Lane::Devices, Input::Inspect(Box::new(move |node| drop(answer.send(look(node))))));
        answered.await.ok()
    }
}

impl Inputs {
    pub(crate) fn take(&self, lane: Lane) -> Option<Input> {
        self.lanes[lane as usize].try_recv().ok()
    }

    /// Sleeps until something is posted, for `timeout` at most. It may return early. Offers do not end the sleep of a node
    /// that `is_gathering_offers`.
    pub(crate) fn wait(&self, timeout: Duration, is_gathering_offers: bool) {
        // What was posted before this thread was known woke nobody, so the first call only names the thread.
        if self.core.thread.get().is_some() {
            self.core.is_gathering_offers.store(is_gathering_offers, SeqCst);
            thread::park_timeout(timeout);
            self.core.is_gathering_offers.store(false, SeqCst);
            fence(SeqCst);
        } else {
            self.core.thread.get_or_init(thread::current);
        }
    }
}
