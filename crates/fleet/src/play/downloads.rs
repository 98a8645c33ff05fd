//! Fetching from a node without a store: listings, pages, pulls and large payloads, a few requests at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use instep_compare::{AskId, Comparison, Index};
use instep_model::{Heads, Prefix, Since, SpaceId, TreeId, TypeName, chunk_count};
use instep_wire::{Channel, Fetch, Item, PayloadKey, PayloadMessage, PayloadPart, RequestId, ToDevice, ToNode};
use tokio::time::Instant;

/// The most requests in flight.
const WINDOW: usize = 8;
/// How long to wait before asking again for a part that the node lacks.
const MISSING_PAUSE: Duration = Duration::from_millis(200);

enum Want {
    /// The standard pages from `next` on, at most `pages` of them.
    Pages {
        ty: TypeName,
        trees: u64,
        next: Prefix,
        pages: u64,
    },
    Page(TypeName, Prefix, Prefix),
    Pull(TypeName, TreeId, Since),
    Part(PayloadKey, PayloadPart),
    Listing(AskId),
}

/// An answer.
pub enum Got {
    /// Roots and heads.
    Listed(Vec<Item>),
    /// A page's batch.
    Page(TypeName, Bytes),
    /// A pull's batch, and whether the tree has to be pulled again for more.
    Pulled { tree: TreeId, batch: Bytes, is_cut: bool },
    /// A chunk of a large payload.
    Chunk(PayloadKey, u32, Bytes),
}

/// What is still to be fetched about one space. It outlives connections.
pub struct Downloads {
    space: SpaceId,
    listings: VecDeque<(Nothing, Comparison)>,
    wanted: VecDeque<Want>,
    asked: BTreeMap<RequestId, Want>,
    requests: RequestId,
    /// Nothing is asked before this, because the node said to come back later.
    pub paused_until: Option<Instant>,
}

impl Downloads {
    pub fn new(space: SpaceId) -> Self {
        Self {
            space,
            listings: VecDeque::new(),
            wanted: VecDeque::new(),
            asked: BTreeMap::new(),
            requests: 0,
            paused_until: None,
        }
    }

    /// Wants the roots and heads of a type of `trees` trees.
    pub fn list(&mut self, ty: &TypeName, trees: u64) {
        self.listings.push_back((Nothing { space: self.space, ty: ty.clone() }, Comparison::new(trees, 0, 0)));
    }

    /// Wants the content of a type, or only its first `pages` pages.
    pub fn page(&mut self, ty: &TypeName, trees: u64, pages: Option<u64>) {
        self.wanted.push_back(Want::Pages {
            ty: ty.clone(),
            trees,
            next: Prefix::MIN,
            pages: pages.unwrap_or(u64::MAX),
        });
    }

    /// Wants the changes of a tree beyond `held`.
    pub fn pull(&mut self, ty: &TypeName, tree: TreeId, held: Heads) {
        self.wanted.push_back(Want::Pull(ty.clone(), tree, Since::Heads(held)));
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
            Want::Listing(_) => true,
        };
        self.wanted.retain(keep);
        self.asked.retain(|_, want| keep(want));
    }

    pub fn is_done(&self) -> bool {
        self.listings.is_empty() && self.wanted.is_empty() && self.asked.is_empty()
    }

    /// The connection is gone, and with it all answers.
    pub fn lost(&mut self) {
        while let Some((_, want)) = self.asked.pop_last() {
            self.put_back(want);
        }
    }

    fn put_back(&mut self, want: Want) {
        match (want, self.listings.front_mut()) {
            (Want::Listing(ask), Some((_, listing))) => listing.retry(ask),
            (want, _) => self.wanted.push_front(want),
        }
    }

    /// The next request to send, if the window has room.
    pub fn next_request(&mut self, channel: Channel) -> Result<Option<ToNode>> {
        self.paused_until.take_if(|until| *until <= Instant::now());
        if self.asked.len() >= WINDOW || self.paused_until.is_some() {
            return Ok(None);
        }
        let request = self.requests + 1;
        let fetch = |ty: &TypeName, what| ToNode::Fetch { channel, request, ty: ty.clone(), what };
        let (want, message) = if let Some((index, listing)) = self.listings.front_mut() {
            let Some((ask, bytes)) = listing.next_ask(index)? else { return Ok(None) };
            (Want::Listing(ask), fetch(&index.ty, Fetch::Compare(bytes)))
        } else {
            let Some(want) = self.next_want() else { return Ok(None) };
            let message = match &want {
                Want::Page(ty, first, last) => fetch(ty, Fetch::Page { first: *first, last: *last }),
                Want::Pull(ty, tree, held) => {
                    fetch(ty, Fetch::Pull { trees: vec![(*tree, held.clone())], urgent: false })
                }
                Want::Part(key, part) => {
                    ToNode::Payload(PayloadMessage::Want { request, key: key.clone(), part: *part })
                }
                Want::Pages { .. } | Want::Listing(_) => unreachable!("neither is handed out"),
            };
            (want, message)
        };
        self.requests = request;
        self.asked.insert(request, want);
        Ok(Some(message))
    }

    fn next_want(&mut self) -> Option<Want> {
        let want = self.wanted.pop_front()?;
        let Want::Pages { ty, trees, next, pages } = want else { return Some(want) };
        let (first, last) = Fetch::page(next, trees);
        if let Some(next) = last.0.checked_add(1).filter(|_| pages > 1) {
            self.wanted.push_front(Want::Pages { ty: ty.clone(), trees, next: Prefix(next), pages: pages - 1 });
        }
        Some(Want::Page(ty, first, last))
    }

    /// Takes in a message, if it answers a request.
    pub fn answered(&mut self, message: ToDevice) -> Result<Option<Got>> {
        let (ToDevice::Compared { request, .. }
        | ToDevice::Page { request, .. }
        | ToDevice::Pulled { request, .. }
        | ToDevice::Later { request, .. }
        | ToDevice::Payload(PayloadMessage::Part { request, .. } | PayloadMessage::Missing { request })) = &message
        else {
            return Ok(None);
        };
        let Some(want) = self.asked.remove(request) else { return Ok(None) };
        Ok(match (want, message) {
            (Want::Listing(ask), ToDevice::Compared { answer, .. }) => {
                let Some((index, listing)) = self.listings.front_mut() else { return Ok(None) };
                let items = listing.answered(index, ask, &answer)?.items;
                if listing.is_done() {
                    self.listings.pop_front();
                }
                Some(Got::Listed(items))
            }
            (Want::Page(ty, _, last), ToDevice::Page { batch, rest, .. }) => {
                rest.inspect(|&rest| self.wanted.push_front(Want::Page(ty.clone(), rest, last)));
                Some(Got::Page(ty, batch))
            }
            (Want::Pull(ty, tree, _), ToDevice::Pulled { batch, answered, rest, .. }) => {
                let is_cut = answered == 0 && rest.is_none();
                rest.into_iter().for_each(|rest| self.wanted.push_front(Want::Pull(ty.clone(), tree, rest)));
                Some(Got::Pulled { tree, batch, is_cut })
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

/// An index with no trees. Comparing it with a node's lists the node's.
struct Nothing {
    space: SpaceId,
    ty: TypeName,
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
