//! The batches of one space on their way to one of its owners.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use instep_model::{ChangeId, NodeIndex, Payload, SpaceId, TreeId};
use instep_wire::{BatchName, Now, Offered, PayloadKey, Record, Standing, ToNode, limits};

/// About the size of one offer.
pub(super) const OFFER_BYTES: usize = 512 << 10;
/// What a change takes besides its payload and parents, here and on a node. It also keeps an offer within its limit on changes.
const CHANGE_BYTES: usize = 600;
/// So many batches may be passed over in the search for one that can go.
const MOST_PASSED: usize = 1024;

pub(super) struct Batch {
    /// Its place in the order of the sources.
    pub number: u64,
    pub records: Vec<Record>,
    pub payloads: Vec<PayloadKey>,
    pub bytes: usize,
}

fn weight(Record { change, .. }: &Record) -> usize {
    let inline = if let Payload::Inline(bytes) = &change.payload { bytes.len() } else { 0 };
    CHANGE_BYTES + inline + size_of_val(&change.parents[..])
}

impl Batch {
    pub fn new(number: u64, space: SpaceId, records: &[Record]) -> Self {
        let payloads = records.iter().filter_map(|record| record.large_payload(space)).collect();
        Self { number, records: records.to_vec(), payloads, bytes: records.iter().map(weight).sum() }
    }

    fn last(&self) -> ChangeId {
        self.records.last().expect("no batch is empty").change.id()
    }

    fn trees(&self) -> impl Iterator<Item = TreeId> {
        self.records.iter().map(|record| record.change.tree())
    }

    /// How many of its payloads a node asks for at a time.
    pub fn payloads_at_once(&self) -> usize {
        self.payloads.len().min(limits::BATCH_PAYLOADS)
    }
}

#[derive(Default)]
pub(super) struct Lane {
    pub node: NodeIndex,
    /// What its offers are made under.
    pub standing: Option<Standing>,
    pub queue: VecDeque<Batch>,
    offered: HashMap<ChangeId, Batch>,
    /// The trees of the offered batches that have large payloads. A node logs those late, and would find later changes without parents.
    uploading: HashSet<TreeId>,
    /// Batches that have to go again, once all others have their verdicts.
    pub returned: Vec<Batch>,
    /// Why they had better go to another owner.
    pub complaint: Option<String>,
    pub failing_since: Option<Now>,
    pub rests_until: Now,
}

impl Lane {
    pub fn has_offers(&self) -> bool {
        !self.offered.is_empty()
    }

    /// Offers the batches that may go, for as long as `admit` lets them.
    pub fn offer(&mut self, space: SpaceId, mut admit: impl FnMut(&Batch) -> bool) -> Vec<ToNode> {
        let mut offers = Offers { space, standing: self.standing, messages: Vec::new(), records: Vec::new(), bytes: 0 };
        let (mut passed, mut passed_trees) = (Vec::new(), HashSet::default());
        while passed.len() < MOST_PASSED
            && let Some(batch) = self.queue.pop_front()
        {
            let is_blocked = |tree| self.uploading.contains(&tree) || passed_trees.contains(&tree);
            if batch.trees().any(is_blocked) || self.offered.contains_key(&batch.last()) {
                passed_trees.extend(batch.trees());
                passed.push(batch);
            } else if admit(&batch) {
                offers.add(&batch);
                if !batch.payloads.is_empty() {
                    self.uploading.extend(batch.trees());
                }
                self.offered.insert(batch.last(), batch);
            } else {
                passed.push(batch);
                break;
            }
        }
        self.put_back(passed);
        offers.end_offer();
        offers.messages
    }

    /// Takes out the batch that a verdict names.
    pub fn take(&mut self, last: ChangeId) -> Option<Batch> {
        let batch = self.offered.remove(&last)?;
        for tree in batch.trees().filter(|_| !batch.payloads.is_empty()) {
            self.uploading.remove(&tree);
        }
        Some(batch)
    }

    /// Gives up waiting for verdicts.
    pub fn recall(&mut self) {
        self.returned.extend(self.offered.drain().map(|(_, batch)| batch));
        self.uploading.clear();
    }

    /// Queues the returned batches again, parents first.
    pub fn begin_again(&mut self) {
        let mut returned = std::mem::take(&mut self.returned);
        returned.sort_unstable_by_key(|batch| batch.number);
        self.put_back(returned);
    }

    fn put_back(&mut self, batches: Vec<Batch>) {
        for batch in batches.into_iter().rev() {
            self.queue.push_front(batch);
        }
    }

    /// Frees the memory of a space that has nothing on its way, since there may be thousands.
    pub fn shrink_if_idle(&mut self) {
        if self.queue.is_empty() && self.offered.is_empty() {
            self.queue.shrink_to_fit();
            self.offered.shrink_to_fit();
        }
    }
}

struct Offers {
    space: SpaceId,
    standing: Option<Standing>,
    messages: Vec<ToNode>,
    records: Vec<u8>,
    bytes: usize,
}

impl Offers {
    fn add(&mut self, batch: &Batch) {
        if self.bytes + batch.bytes > OFFER_BYTES {
            self.end_offer();
        }
        if batch.bytes > OFFER_BYTES {
            return self.add_in_parts(batch);
        }
        self.bytes += batch.bytes;
        Offered::begin_batch(&mut self.records, batch.records.len());
        for record in &batch.records {
            record.encode(&mut self.records);
        }
    }

    fn end_offer(&mut self) {
        if std::mem::take(&mut self.bytes) > 0 {
            let records = std::mem::take(&mut self.records).into();
            self.messages.push(ToNode::Offer { space: self.space, standing: self.standing, records });
        }
    }

    fn add_in_parts(&mut self, batch: &Batch) {
        let (mut parts, mut room) = (Vec::<(u32, Vec<u8>)>::new(), 0);
        for (at, record) in (0..).zip(&batch.records) {
            if room < weight(record) {
                parts.push((at, Vec::new()));
                room = OFFER_BYTES;
            }
            room -= weight(record);
            record.encode(&mut parts.last_mut().expect("there is a part with room").1);
        }
        let bytes = parts.iter().map(|(_, records)| records.len() as u32).sum();
        let (space, batch) = (self.space, BatchName { last: batch.last(), changes: batch.records.len() as u32, bytes });
        for (after, records) in parts {
            self.messages.push(ToNode::OfferPart {
                space,
                standing: self.standing,
                batch,
                after,
                records: records.into(),
            });
        }
    }
}
