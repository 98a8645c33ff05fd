//! Fetching from a node without a store: comparisons, pages, pulls and large payloads, a few requests at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use instep_compare::{AskId, Comparison, Index};
use instep_model::{Heads, Prefix, Since, SpaceId, TreeId, TypeName, chunk_count};
use instep_payload::{Flight, Window};
use instep_wire::{Channel, Fetch, Item, PayloadKey, PayloadMessage, PayloadPart, RequestId, ToDevice, ToNode};
use tokio::time::Instant;

/// The most requests for content in flight.
const WINDOW: usize = 8;
/// A pull is sized for an answer of about this length.
pub const PULL_BYTES: usize = 96 << 10;
/// The most asks of comparisons in flight, over all types, as on a real device.
const ASKS: usize = 48;
/// How long to wait before asking again for a part that the node lacks.
const MISSING_PAUSE: Duration = Duration::from_millis(200);

enum Want {
    /// The standard pages from `next` on.
    Pages {
        ty: TypeName,
        trees: u64,
        next: Prefix,
    },
    Page(TypeName, Prefix, Prefix),
    Pull(TypeName, Vec<(TreeId, Since)>),
    Part(PayloadKey, PayloadPart),
    /// A step of the comparison with this number.
    Ask(u64, AskId),
}

/// An answer.
pub enum Got {
    /// Roots and heads.
    Listed(TypeName, Vec<Item>),
    /// A page's batch, and the prefixes that it covers.
    Page { ty: TypeName, range: RangeInclusive<Prefix>, batch: Bytes },
    /// A pull's batch, with so many whole `trees`. One that was `cut` short has to be pulled again by its new heads.
    Pulled { ty: TypeName, batch: Bytes, trees: usize, cut: Option<TreeId> },
    /// A chunk of a large payload.
    Chunk(PayloadKey, u32, Bytes),
}

/// What is still to be fetched about one space. It outlives connections.
pub struct Downloads<I = Nothing> {
    /// In the order in which they take their turns.
    comparisons: BTreeMap<u64, (I, Comparison)>,
    last_comparison: u64,
    wanted: VecDeque<Want>,
    asked: BTreeMap<RequestId, Want>,
    last_request: RequestId,
    /// A real device's window. A pull is long, so more of them would use up the nodes' room for requests, and be sent again.
    pull_window: Window,
    pull_flights: BTreeMap<RequestId, Flight>,
    /// The zero of that window's times.
    epoch: Instant,
    /// Nothing is asked before this, because the node said to come back later.
    pub paused_until: Option<Instant>,
}

impl<I: Index> Downloads<I> {
    /// Its requests are numbered from `last_request` on.
    pub fn new(last_request: RequestId) -> Self {
        Self {
            comparisons: BTreeMap::new(),
            last_comparison: 0,
            wanted: VecDeque::new(),
            asked: BTreeMap::new(),
            last_request,
            pull_window: Window::new((WINDOW * PULL_BYTES) as u64),
            pull_flights: BTreeMap::new(),
            epoch: Instant::now(),
            paused_until: None,
        }
    }

    /// Wants the roots and heads in which the node's type of `trees` trees differs from `index`. Urgent ones go first.
    pub fn compare(&mut self, index: I, trees: u64, is_urgent: bool) {
        self.last_comparison += 1;
        let number = u64::from(!is_urgent) << 63 | self.last_comparison;
        self.comparisons.insert(number, (index, Comparison::new(trees, 0, rand::random())));
    }

    pub fn is_comparing(&self, ty: &TypeName) -> bool {
        self.comparisons.values().any(|(index, _)| index.ty() == ty)
    }

    /// Wants all the content of a type.
    pub fn pages(&mut self, ty: &TypeName, trees: u64) {
        self.wanted.push_back(Want::Pages { ty: ty.clone(), trees, next: Prefix::MIN });
    }

    /// Wants the content of the trees from `first` to `last`.
    pub fn page(&mut self, ty: &TypeName, first: Prefix, last: Prefix) {
        self.wanted.push_back(Want::Page(ty.clone(), first, last));
    }

    /// Wants the changes of some trees, beyond what is held of each.
    pub fn pull(&mut self, ty: &TypeName, trees: Vec<(TreeId, Since)>) {
        self.wanted.push_back(Want::Pull(ty.clone(), trees));
    }

    /// Whether further content would be asked for at once.
    pub fn has_room(&self) -> bool {
        self.wanted.is_empty() && self.asked.len() - self.asks() < WINDOW
    }

    /// Whether a page is wanted, or on its way.
    pub fn awaits_pages(&self) -> bool {
        self.wanted.iter().chain(self.asked.values()).any(|want| matches!(want, Want::Page(..)))
    }

    fn asks(&self) -> usize {
        self.asked.values().filter(|want| matches!(want, Want::Ask(..))).count()
    }

    /// Wants a large payload, ahead of further pages.
    pub fn payload(&mut self, key: &PayloadKey) {
        let chunks = (0..chunk_count(key.len) as u32).map(PayloadPart::Chunk);
        for part in [PayloadPart::Hashes].into_iter().chain(chunks).rev() {
            self.wanted.push_front(Want::Part(key.clone(), part));
        }
    }

    /// Stops wanting the content of the types that `keep` turns down.
    pub fn narrow(&mut self, keep: impl Fn(&TypeName) -> bool) {
        let keep = |want: &Want| match want {
            Want::Pages { ty, .. } | Want::Page(ty, ..) | Want::Pull(ty, ..) | Want::Part(PayloadKey { ty, .. }, _) => {
                keep(ty)
            }
            Want::Ask(..) => true,
        };
        self.wanted.retain(keep);
        self.asked.retain(|_, want| keep(want));
        self.end_lost_flights();
    }

    fn end_lost_flights(&mut self) {
        for (_, flight) in self.pull_flights.extract_if(.., |request, _| !self.asked.contains_key(request)) {
            self.pull_window.lost(flight);
        }
    }

    pub fn is_done(&self) -> bool {
        self.comparisons.is_empty() && self.wanted.is_empty() && self.asked.is_empty()
    }

    /// The connection is gone, and with it all answers.
    pub fn lost(&mut self) {
        while let Some((_, want)) = self.asked.pop_last() {
            self.put_back(want);
        }
        self.end_lost_flights();
    }

    fn put_back(&mut self, want: Want) {
        let Want::Ask(number, ask) = want else { return self.wanted.push_front(want) };
        if let Some((_, comparison)) = self.comparisons.get_mut(&number) {
            comparison.retry(ask);
        }
    }

    /// The next request to send, if the window has room.
    pub fn next_request(&mut self, channel: Channel) -> Result<Option<ToNode>> {
        self.paused_until.take_if(|until| *until <= Instant::now());
        if self.paused_until.is_some() {
            return Ok(None);
        }
        let (request, asks) = (self.last_request + 1, self.asks());
        let fetch = |ty: &TypeName, what| ToNode::Fetch { channel, request, ty: ty.clone(), what };
        let mut next = None;
        for (&number, (index, comparison)) in self.comparisons.iter_mut().take_while(|_| asks < ASKS) {
            if let Some((ask, bytes)) = comparison.next_ask(index)? {
                next = Some((Want::Ask(number, ask), fetch(index.ty(), Fetch::Compare(bytes))));
                break;
            }
        }
        if next.is_none()
            && self.asked.len() - asks < WINDOW
            && let Some(want) = self.next_want()
        {
            let message = match &want {
                Want::Page(ty, first, last) => fetch(ty, Fetch::Page { first: *first, last: *last }),
                Want::Pull(ty, trees) => fetch(ty, Fetch::Pull { trees: trees.clone(), urgent: false }),
                Want::Part(key, part) => {
                    ToNode::Payload(PayloadMessage::Want { request, key: key.clone(), part: *part })
                }
                Want::Pages { .. } | Want::Ask(..) => unreachable!("neither is handed out"),
            };
            next = Some((want, message));
        }
        let Some((want, message)) = next else { return Ok(None) };
        self.last_request = request;
        if matches!(want, Want::Pull(..)) {
            self.pull_flights.insert(request, self.pull_window.sent(PULL_BYTES as u64, self.epoch.elapsed()));
        }
        self.asked.insert(request, want);
        Ok(Some(message))
    }

    fn next_want(&mut self) -> Option<Want> {
        let want = self.wanted.pop_front_if(|want| !matches!(want, Want::Pull(..)) || self.pull_window.has_room())?;
        let Want::Pages { ty, trees, next } = want else { return Some(want) };
        let (first, last) = Fetch::page(next, trees);
        if let Some(next) = last.0.checked_add(1) {
            self.wanted.push_front(Want::Pages { ty: ty.clone(), trees, next: Prefix(next) });
        }
        Some(Want::Page(ty, first, last))
    }

    /// Takes in a message, if it answers a request.
    pub fn answered(&mut self, message: ToDevice) -> Result<Option<Got>> {
        let Some(want) = request_of(&message).and_then(|request| self.asked.remove(&request)) else { return Ok(None) };
        if let ToDevice::Pulled { request, batch, .. } = &message
            && let Some(flight) = self.pull_flights.remove(request)
        {
            self.pull_window.answered(flight, batch.len() as u64, self.epoch.elapsed());
        }
        self.end_lost_flights();
        Ok(match (want, message) {
            (Want::Ask(number, ask), ToDevice::Compared { answer, .. }) => {
                let Some((index, comparison)) = self.comparisons.get_mut(&number) else { return Ok(None) };
                let items = comparison.answered(index, ask, &answer)?.items;
                let ty = index.ty().clone();
                if comparison.is_done() {
                    self.comparisons.remove(&number);
                }
                Some(Got::Listed(ty, items))
            }
            (Want::Page(ty, first, last), ToDevice::Page { batch, rest, .. }) => {
                if let Some(rest) = rest {
                    self.wanted.push_front(Want::Page(ty.clone(), rest, last));
                }
                let covered = rest.map_or(last, |rest| Prefix(rest.0.saturating_sub(1)));
                Some(Got::Page { ty, range: first..=covered, batch })
            }
            (Want::Pull(ty, mut trees), ToDevice::Pulled { batch, answered, rest, .. }) => {
                let mut left = trees.split_off(trees.len().min(answered as usize));
                let mut cut = None;
                if !left.is_empty() && (trees.is_empty() || rest.is_some()) {
                    let (tree, _) = left.remove(0);
                    match rest {
                        Some(rest) => self.wanted.push_front(Want::Pull(ty.clone(), vec![(tree, rest)])),
                        None => cut = Some(tree),
                    }
                }
                if !left.is_empty() {
                    self.wanted.push_front(Want::Pull(ty.clone(), left));
                }
                Some(Got::Pulled { ty, batch, trees: trees.len(), cut })
            }
            (Want::Part(key, part), ToDevice::Payload(PayloadMessage::Part { bytes, .. })) => match part {
                PayloadPart::Chunk(number) => Some(Got::Chunk(key, number, bytes)),
                _ => None,
            },
            (want, message) => {
                let pause = match message {
                    ToDevice::Later { after_ms, .. } => Duration::from_millis(after_ms.into()),
                    _ => MISSING_PAUSE,
                };
                self.paused_until = Some(Instant::now() + pause);
                self.put_back(want);
                None
            }
        })
    }
}

/// The request that a message answers.
pub fn request_of(message: &ToDevice) -> Option<RequestId> {
    match message {
        ToDevice::Compared { request, .. }
        | ToDevice::Page { request, .. }
        | ToDevice::Pulled { request, .. }
        | ToDevice::Later { request, .. }
        | ToDevice::Payload(PayloadMessage::Part { request, .. } | PayloadMessage::Missing { request }) => {
            Some(*request)
        }
        _ => None,
    }
}

/// An index with no trees. Comparing it with a node's lists the node's.
pub struct Nothing {
    pub space: SpaceId,
    pub ty: TypeName,
}

impl Index for Nothing {
    fn space(&self) -> SpaceId {
        self.space
    }

    fn ty(&self) -> &TypeName {
        &self.ty
    }

    fn trees(&self) -> u64 {
        0
    }

    fn scan(&self, _: Prefix, _: impl FnMut(&TreeId, &Heads) -> ControlFlow<()>) -> instep_store::Result<()> {
        Ok(())
    }
}

/// The name of an item's payload, if it is large.
pub fn large_payload(item: &Item, space: SpaceId, ty: &TypeName) -> Option<PayloadKey> {
    match (item.tree, &item.body()?.payload) {
        (instep_wire::TreeRef::Id(tree), &instep_model::Payload::Large { len, hash }) => {
            Some(PayloadKey { space, ty: ty.clone(), tree, hash, len })
        }
        _ => None,
    }
}

/// Waits until `time`, or for ever.
pub async fn until(time: Option<Instant>) {
    match time {
        Some(time) => tokio::time::sleep_until(time).await,
        None => std::future::pending().await,
    }
}
