//! Giving up third copies, so that a starting node has room for the payloads that it may not go on without.
//!
//! A node learns what it needs a little at a time, so its disk can be full of payloads that both co-owners have before it
//! comes to one that only one of them has. It then asks both which of its payloads they keep, and gives up those.
//!
//! Two owners must not each give up a payload on the other's word. So a node says that it keeps nothing from its own first
//! question until it has acted on the answers. And a co-owner that has lost a payload since its answer may be told that
//! this node has it, so any payload that a peer asks about stays.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_model::SpaceId;
use instep_rules::Finding;
use instep_store::Offset;
use instep_wire::{ConnId, Now, PayloadKey};

use super::{Payloads, lacks::holders, recollection::forget_lost_payloads};
use crate::{ledger::Ledger, log::Log, protocol::Message, ready::Ready, replication::Replication};

/// How many payloads one question names, and how many are given up at a time.
const PAGE: usize = 512;
const MOST: usize = 1 << 16;
/// The least pause between passes. It differs from node to node, so that two do not deny each other for ever.
const PAUSE: Duration = Duration::from_secs(2);
const PAUSE_STEP: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct ThirdCopies {
    pass: Option<Pass>,
    begin_at: Now,
}

/// Going through the roll once, or until there is enough to give up.
#[derive(Default)]
struct Pass {
    next: Option<Offset>,
    /// The payloads of the question that is out, each with its record and the links that have yet to say yes.
    asked: BTreeMap<PayloadKey, (Offset, BTreeSet<ConnId>)>,
    question: Now,
    unanswered: BTreeSet<ConnId>,
    /// Those that both co-owners keep.
    spare: BTreeMap<PayloadKey, Offset>,
    /// Every link that has been asked. The pass ends with any of them.
    links: BTreeSet<ConnId>,
}

impl ThirdCopies {
    /// Takes a payload that a peer may come to count on.
    pub fn keep(&mut self, key: &PayloadKey) {
        if let Some(pass) = &mut self.pass {
            pass.asked.remove(key);
            pass.spare.remove(key);
        }
    }

    pub fn closed(&mut self, conn: ConnId) {
        self.pass.take_if(|pass| pass.links.contains(&conn));
    }
}

/// Whether a payload that is not here has two copies on the co-owners, by this `finding`.
pub(super) fn is_third_copy(ledger: &Ledger, space: SpaceId, finding: Finding) -> bool {
    let place = ledger.place(space);
    let co_owners = holders(&place, |node| node != ledger.me() && place.is_owner(node));
    matches!(finding, Finding::Elsewhere(_)) && finding.excuses(co_owners)
}

impl Payloads {
    /// Answers a co-owner's question with those of the `keys` that this node holds, and is not about to give up.
    pub fn kept(&self, mut keys: Vec<PayloadKey>) -> Vec<PayloadKey> {
        keys.retain(|key| self.third_copies.pass.is_none() && self.files.holds(key) == Some(true));
        keys
    }

    /// Takes such an answer.
    pub fn hear_of_kept(&mut self, link: ConnId, question: Now, kept: &[PayloadKey]) {
        let Some(pass) = self.third_copies.pass.as_mut().filter(|pass| pass.question == question) else { return };
        pass.unanswered.remove(&link);
        for key in kept {
            if let Some((start, links)) = pass.asked.get_mut(key)
                && links.remove(&link)
                && links.is_empty()
            {
                pass.spare.insert(key.clone(), *start);
            }
        }
    }

    /// Takes the next step, on a beat. Returns whether third copies have to leave the room to others.
    pub(super) fn make_room(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        replication: &Replication,
        now: Now,
    ) -> bool {
        let needed = self.needed_lengths(ledger, replication);
        let Some(&least_bytes) = needed.iter().min() else {
            self.third_copies.pass = None;
            return false;
        };
        if self.third_copies.pass.is_none() && now >= self.third_copies.begin_at {
            self.third_copies.pass = Some(Pass { next: Some(0), ..Pass::default() });
        }
        let Some(mut pass) = self.third_copies.pass.take_if(|pass| pass.unanswered.is_empty()) else { return true };
        let spare_bytes: u64 = pass.spare.keys().map(|key| key.len).sum();
        if pass.next.is_some() && spare_bytes < needed.iter().sum() && pass.spare.len() < MOST {
            self.ask_what_is_kept(log, ledger, ready, replication, &mut pass, now);
            self.third_copies.pass = Some(pass);
            return true;
        }
        if spare_bytes.saturating_add(self.files.spare_bytes()) >= least_bytes {
            for (key, start) in &pass.spare {
                forget_lost_payloads(ledger, ready, key.space, [start]);
            }
            // No file goes while the ledger on the disk may still say that its payload is lost.
            if ready.is_held() {
                self.third_copies.pass = Some(pass);
                return true;
            }
            self.give_up(ledger, pass.spare);
        }
        self.third_copies.begin_at = now + PAUSE + PAUSE_STEP * (u32::from(ledger.me()) % 8);
        true
    }

    /// The lengths of the payloads that hold up a start, and for which the disk has no room.
    fn needed_lengths(&self, ledger: &Ledger, replication: &Replication) -> Vec<u64> {
        if replication.groups().is_all_whole() || ledger.layout.extra_lane().is_some() {
            return Vec::new();
        }
        let is_needed = |space, finding| {
            matches!(finding, Finding::Elsewhere(_))
                && !is_third_copy(ledger, space, finding)
                && ledger.place(space).co_owners(ledger.me()).all(|peer| replication.links().link_to(peer).is_some())
        };
        let waiting = self.missing.iter().filter(|(key, _)| self.fetcher.lacks_room_for(key));
        let needed = waiting.filter(|(key, it)| self.findings(key, it).any(|finding| is_needed(key.space, finding)));
        needed.map(|(key, _)| key.len).collect()
    }

    fn ask_what_is_kept(
        &self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        pass: &mut Pass,
        now: Now,
    ) {
        let Some(from) = pass.next else { return };
        let page = self.roll.page(log, ledger, from, PAGE).unwrap_or_default();
        let links_of = |key: &PayloadKey| {
            let place = ledger.place(key.space);
            let links: Option<BTreeSet<_>> =
                place.co_owners(ledger.me()).map(|peer| replication.links().link_to(peer)).collect();
            links.filter(|_| place.is_owner(ledger.me()))
        };
        let held = page.entries.into_iter().filter(|(key, start)| self.lacks.finding(key.space, *start).is_none());
        pass.asked = held.filter_map(|(key, start)| links_of(&key).map(|links| (key, (start, links)))).collect();
        pass.unanswered = pass.asked.values().flat_map(|(_, links)| links.iter().copied()).collect();
        pass.links.extend(&pass.unanswered);
        pass.next = page.next;
        pass.question = now;
        for link in &pass.unanswered {
            let keys = pass.asked.iter().filter(|(_, (_, links))| links.contains(link)).map(|(key, _)| key.clone());
            ready.send(*link, &Message::WhetherKept { question: pass.question, keys: keys.collect() });
        }
    }

    /// Their files become remains, which go once their room is of use. The node asks for them again when it is whole.
    fn give_up(&mut self, ledger: &Ledger, spare: BTreeMap<PayloadKey, Offset>) {
        if !spare.is_empty() {
            tracing::warn!(
                count = spare.len(),
                "giving up third copies of large payloads, to make room for second ones"
            );
        }
        for (key, start) in spare {
            self.fetcher.disown(&key);
            if self.files.lacks(&key) {
                let co_owners = holders(&ledger.place(key.space), |node| node != ledger.me());
                self.lacks.set(key.space, start, Finding::Elsewhere(co_owners));
                self.excused.push_back((key.space, start));
            }
        }
    }
}
