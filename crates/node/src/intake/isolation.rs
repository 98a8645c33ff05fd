//! When a node that has lost touch with its co-owners sends unfinished uploads on to another.
//!
//! It cannot tell whether the others are any better off. If all links blink, the device loses its time going round the
//! owners, and the bytes that only this node has. So the node waits a little, and longer if it was out of touch just before.

use std::{collections::BTreeMap, time::Duration};

use instep_model::SpaceId;
use instep_wire::Now;

use crate::{peers::Peers, shared::Shared};

const LEAST_PATIENCE: Duration = Duration::from_secs(1);
const MOST_PATIENCE: Duration = Duration::from_secs(30);
/// How long the node goes by its last time out of touch.
const MEMORY: Duration = Duration::from_secs(60);

struct Spell {
    /// When it began, unless it is over.
    since: Option<Now>,
    patience: Duration,
    /// When it last held up an upload.
    felt_at: Now,
}

#[derive(Default)]
pub(super) struct Isolation(BTreeMap<SpaceId, Spell>);

impl Isolation {
    /// Whether the node has been alone for too long to keep an upload of the space.
    pub fn is_lasting(&mut self, shared: &Shared, peers: &Peers, space: SpaceId) -> bool {
        let now = shared.now;
        is_alone(shared, peers, space) && {
            let spell = self.0.entry(space).or_insert(Spell { since: None, patience: LEAST_PATIENCE, felt_at: now });
            spell.felt_at = now;
            now >= *spell.since.get_or_insert(now) + spell.patience
        }
    }

    pub fn keep_time(&mut self, shared: &Shared, peers: &Peers) {
        self.0.retain(|space, spell| {
            if let Some(since) = spell.since.take_if(|_| !is_alone(shared, peers, *space)) {
                spell.patience = (2 * shared.now.saturating_sub(since)).clamp(spell.patience, MOST_PATIENCE);
            }
            shared.now < spell.felt_at + MEMORY
        });
    }
}

/// Whether no co-owner is heard, or none hears this node.
pub(super) fn is_alone(shared: &Shared, peers: &Peers, space: SpaceId) -> bool {
    let place = shared.peek_place(space);
    peers.is_cut_off(shared, &place) || !peers.has_sink(shared, &place)
}
