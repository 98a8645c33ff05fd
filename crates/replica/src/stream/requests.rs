//! The fetches that a session has open, and how many more it may have.

use std::{collections::BTreeMap, time::Duration};

use instep_compare::AskId;
use instep_model::{Prefix, TreeId, TypeName};
use instep_payload::{Flight, Window};
use instep_wire::{Channel, Fetch, Now, RequestId, ToNode};

use super::Line;
use crate::{clock::Clock, core::Core};

/// The most content that is asked for at once.
const WINDOW_BYTES: u64 = 4 << 20;

/// The subscription that a request was made on.
pub(crate) fn channel_of(request: RequestId) -> Channel {
    (request >> 32) as Channel
}

#[derive(Debug)]
pub(super) enum Asked {
    Compare(AskId),
    Page { first: Prefix, last: Prefix },
    Pull(Vec<TreeId>),
}

#[derive(Debug)]
pub(super) struct Request {
    pub ty: TypeName,
    pub asked: Asked,
    /// Its place in the window, until the answer arrives.
    flight: Option<Flight>,
}

/// A request stays here until its answer is applied. An answer to one that is forgotten is not applied, or no further.
#[derive(Debug)]
pub(super) struct Requests {
    open: BTreeMap<RequestId, Request>,
    window: Window,
    /// The node has asked for no comparison, and no fetch of content, before these times.
    compare_at: Now,
    fill_at: Now,
    /// The end of the pause after a page was put off.
    queued_until: Now,
    /// How many fetches of content have been answered during that pause and not replaced. The node has room for those.
    freed: usize,
}

impl Default for Requests {
    fn default() -> Self {
        let window = Window::new(WINDOW_BYTES);
        Self {
            open: BTreeMap::new(),
            window,
            compare_at: Now::ZERO,
            fill_at: Now::ZERO,
            queued_until: Now::ZERO,
            freed: 0,
        }
    }
}

impl Requests {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn get(&self, request: RequestId) -> Option<&Request> {
        self.open.get(&request)
    }

    pub fn comparisons(&self) -> usize {
        self.open.values().filter(|request| matches!(request.asked, Asked::Compare(_))).count()
    }

    /// Whether a fetch of content has yet to be answered.
    pub fn await_content(&self) -> bool {
        self.open.values().any(|request| request.flight.is_some())
    }

    /// Whether the node has the device wait for its turn to widen. At another node it would only queue again.
    pub fn is_queued(&self, now: Now) -> bool {
        now < self.queued_until
    }

    /// How much content is on its way.
    pub fn expected_bytes(&self) -> u64 {
        self.window.expected_bytes()
    }

    /// Whether the link has room for more.
    pub fn have_room(&self, core: &Core) -> bool {
        self.window.has_room() && core.links.most_asked_bytes().is_none_or(|most| self.expected_bytes() < most as u64)
    }

    /// Whether the node takes a comparison now. If not, the replica wakes once it does.
    pub fn may_compare(&self, clock: &mut Clock) -> bool {
        clock.due(self.compare_at)
    }

    /// The same for a fetch of content.
    pub fn may_fill(&self, clock: &mut Clock) -> bool {
        clock.due(self.fill_at) || self.freed > 0
    }

    pub fn compare(&mut self, core: &mut Core, line: &mut Line, ty: &TypeName, ask: AskId, what: Fetch) {
        self.send(core, line, Request { ty: ty.clone(), asked: Asked::Compare(ask), flight: None }, what);
    }

    pub fn fetch(
        &mut self,
        core: &mut Core,
        line: &mut Line,
        ty: &TypeName,
        (asked, what): (Asked, Fetch),
        expected_bytes: usize,
    ) {
        self.freed = self.freed.saturating_sub(1);
        if let Some(rate) = core.links.bytes_per_s_down().filter(|_| matches!(asked, Asked::Page { .. })) {
            self.window.assume(rate, core.links.round_trip(), core.clock.now);
        }
        let flight = Some(self.window.sent(expected_bytes as u64, core.clock.now));
        self.send(core, line, Request { ty: ty.clone(), asked, flight }, what);
    }

    fn send(&mut self, core: &mut Core, line: &mut Line, request: Request, what: Fetch) {
        let id = line.next_request();
        line.send(core, &ToNode::Fetch { channel: line.channel, request: id, ty: request.ty.clone(), what });
        self.open.insert(id, request);
    }

    /// Takes in that a fetch of content has its answer, of so many `bytes`. Gives its type, unless it is forgotten.
    pub fn note_arrived(&mut self, request: RequestId, bytes: usize, now: Now) -> Option<&TypeName> {
        let request = self.open.get_mut(&request)?;
        if let Some(flight) = request.flight.take() {
            self.window.answered(flight, bytes as u64, now);
        }
        Some(&request.ty)
    }

    /// Takes out a comparison whose answer has been applied.
    pub fn take_compared(&mut self, request: RequestId) -> Option<Request> {
        self.open.remove(&request)
    }

    /// The same for a fetch of content.
    pub fn take_fetched(&mut self, request: RequestId, now: Now) -> Option<Request> {
        self.freed = if now < self.fill_at { self.freed + 1 } else { 0 };
        self.open.remove(&request)
    }

    /// Takes out a request that the node has put off, and holds back those of its kind.
    pub fn take_put_off(&mut self, request: RequestId, after_ms: u32, now: Now) -> Option<Request> {
        let mut request = self.open.remove(&request)?;
        if let Some(flight) = request.flight.take() {
            self.window.lost(flight);
        }
        let at = now + Duration::from_millis(after_ms.clamp(10, 30_000).into());
        match request.asked {
            Asked::Compare(_) => self.compare_at = at,
            Asked::Pull(_) => self.fill_at = at,
            Asked::Page { .. } => {
                self.fill_at = at;
                self.queued_until = at;
            }
        }
        Some(request)
    }

    /// Takes out those whose channel has been closed.
    pub fn take_lost(&mut self, core: &Core) -> Vec<Request> {
        let mut lost =
            Vec::from_iter(self.open.extract_if(.., |id, _| core.space_of(channel_of(*id)).is_none()).map(|it| it.1));
        for flight in lost.iter_mut().filter_map(|request| request.flight.take()) {
            self.window.lost(flight);
        }
        lost
    }

    pub fn forget_comparisons(&mut self, ty: &TypeName) {
        self.open.retain(|_, request| request.ty != *ty || !matches!(request.asked, Asked::Compare(_)));
    }

    /// Forgets the pulls of `tree` alone.
    pub fn forget_parts(&mut self, tree: TreeId) {
        self.forget(|it| matches!(&it.asked, Asked::Pull(of) if *of == [tree]));
    }

    pub fn forget(&mut self, is_chosen: impl Fn(&Request) -> bool) {
        for flight in self.open.extract_if(.., |_, it| is_chosen(it)).filter_map(|(_, request)| request.flight) {
            self.window.lost(flight);
        }
    }
}
