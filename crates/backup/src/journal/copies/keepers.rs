//! Handing a folder's journal to the nodes that keep copies, and fetching those copies into a backup.

use std::{collections::BTreeMap, time::Duration};

use instep_model::NodeIndex;
use instep_node::{
    AdminReply, AdminRequest, Kept, Shelf,
    journal_protocol::{FolderId, Issuer, JournalReply, JournalRequest, Label, Piece, keepers, take_message},
};
use instep_wire::{ToDevice, ToNode};

use super::signing::{OwnCopy, Signer};
use crate::{
    Network, Place, Result,
    journal::files::FOLDER,
    network::{TICK, ask},
};

/// A keeper that has moved no bytes for this long is left out. The last of three gets only a [`TICK`] more than the others.
const PATIENCE: Duration = Duration::from_secs(5);
/// How the refusal of a node of 0.10.0 ends.
const TOO_OLD: &str = "which is too old for that";

/// What has come of handing over.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Handed {
    /// So many keepers have the journal on their disks, and that is at least one.
    To(usize),
    /// There is no journal, or the keepers' release has no copies.
    Needless,
    /// No keeper has taken it, for this reason.
    Failed(String),
}

/// The keepers, as one exchange finds them. One that fails a request is asked no more.
struct Keepers<'a> {
    network: &'a mut dyn Network,
    /// What each has listed, less any label that the admin key has not signed.
    lists: BTreeMap<NodeIndex, Vec<Label>>,
    failures: BTreeMap<NodeIndex, String>,
}

impl<'a> Keepers<'a> {
    fn list(network: &'a mut dyn Network) -> Result<Self> {
        let mut this = Self { network, lists: BTreeMap::new(), failures: BTreeMap::new() };
        // The cluster file may be of an earlier map, with other keepers.
        loop {
            let mut unasked = Vec::from(keepers(this.network.map()));
            unasked.retain(|node| !this.lists.contains_key(node) && !this.failures.contains_key(node));
            if unasked.is_empty() {
                break;
            }
            for node in &unasked {
                this.network.send(*node, ToNode::WantMap);
            }
            for (node, reply) in this.ask(unasked.into_iter().map(|node| (node, JournalRequest::List)).collect())? {
                let mut labels = if let JournalReply::Newest(labels) = reply { labels } else { Vec::new() };
                labels.retain(|label| Issuer::of(this.network.map()).has_signed(label));
                this.lists.insert(node, labels);
            }
        }
        let present = keepers(this.network.map());
        this.lists.retain(|node, _| present.contains(node));
        Ok(this)
    }

    fn ask(&mut self, requests: BTreeMap<NodeIndex, JournalRequest>) -> Result<BTreeMap<NodeIndex, JournalReply>> {
        let mut awaited = Vec::from_iter(requests.keys().copied());
        for (node, request) in requests {
            ask(self.network, node, &AdminRequest::Journal(request));
        }
        let (mut replies, mut answers) = (BTreeMap::new(), 0);
        let mut heard_at = self.network.now();
        while !awaited.is_empty() {
            match self.network.receive(TICK)? {
                Some((node, Ok(ToDevice::Admin(reply)))) if awaited.contains(&node) => {
                    awaited.retain(|other| *other != node);
                    answers += 1;
                    heard_at = self.network.now();
                    match AdminReply::read(&reply) {
                        Ok(AdminReply::Journal(reply)) => _ = replies.insert(node, reply),
                        Ok(AdminReply::Refused(why)) => self.leave(node, why),
                        _ => self.leave(node, "its answer cannot be read".into()),
                    }
                }
                Some((node, Err(why))) => {
                    awaited.retain(|other| *other != node);
                    self.leave(node, why);
                }
                Some(_) | None => {}
            }
            let (patience, now) =
                (if answers >= 2 && !replies.is_empty() { TICK } else { PATIENCE }, self.network.now());
            let is_silent = |node: &mut NodeIndex| now >= heard_at.max(self.network.moved_at(*node)) + patience;
            for node in Vec::from_iter(awaited.extract_if(.., is_silent)) {
                self.leave(node, "it does not answer".into());
            }
        }
        Ok(replies)
    }

    fn leave(&mut self, node: NodeIndex, why: String) {
        self.network.close(node);
        self.lists.remove(&node);
        self.failures.insert(node, why);
    }

    /// Why no keeper has done what was asked. `None` if that is only because of their release.
    fn failure(&self) -> Option<String> {
        let is_too_old = self.failures.values().any(|why| why.ends_with(TOO_OLD));
        self.failures.iter().next().filter(|_| !is_too_old).map(|(node, why)| format!("node {node}: {why}"))
    }

    /// The pieces of a folder's copy that each keeper lacks.
    fn lacking(&self, shelf: &Shelf, folder: FolderId) -> Result<BTreeMap<NodeIndex, Vec<Piece>>> {
        let mut lacking = BTreeMap::new();
        for (node, labels) in &self.lists {
            lacking.insert(*node, shelf.pieces_after(folder, number_of(folder, labels))?);
        }
        Ok(lacking)
    }

    /// Says whether the pieces go on from what each keeper has.
    fn send(&mut self, mut lacking: BTreeMap<NodeIndex, Vec<Piece>>) -> Result<Kept> {
        loop {
            lacking.retain(|node, pieces| !pieces.is_empty() && self.lists.contains_key(node));
            if lacking.is_empty() {
                return Ok(Kept::All);
            }
            let requests = lacking.iter_mut().map(|(node, pieces)| (*node, JournalRequest::Keep(take_message(pieces))));
            for (node, reply) in self.ask(requests.collect())? {
                let JournalReply::Newest(labels) = reply else { return Ok(Kept::Diverged) };
                self.lists.insert(node, labels);
            }
        }
    }

    /// The rest of a folder's newest copy on one keeper. It is empty unless all of that has come.
    fn fetch(&mut self, node: NodeIndex, folder: FolderId, mut after: u64) -> Result<Vec<Piece>> {
        let (issuer, mut pieces) = (Issuer::of(self.network.map()), Vec::new());
        while self.lists.contains_key(&node) {
            let mut replies = self.ask([(node, JournalRequest::Fetch { folder, after })].into())?;
            let Some(JournalReply::Pieces(more)) = replies.remove(&node) else { break };
            let is_sound = |it: &Piece| it.label.terms.folder == folder && issuer.has_made(it);
            let Some(last) = more.last().map(|it| it.label.terms.clone()) else { break };
            if last.number <= after || !more.iter().all(is_sound) {
                break;
            }
            after = last.number;
            pieces.extend(more);
            if last.is_last {
                return Ok(pieces);
            }
        }
        Ok(Vec::new())
    }
}

fn number_of(folder: FolderId, labels: &[Label]) -> u64 {
    labels.iter().find(|label| label.terms.folder == folder).map_or(0, |label| label.terms.number)
}

/// Signs what has changed in a folder's journal, and gives each keeper what it lacks.
pub fn hand_over(network: &mut dyn Network, signer: Signer<'_>) -> Result<Handed> {
    if !signer.folder.join(FOLDER).try_exists()? {
        return Ok(Handed::Needless);
    }
    let issuer = Issuer::of(network.map());
    let mut keepers = Keepers::list(network)?;
    if keepers.lists.is_empty() {
        return Ok(keepers.failure().map_or(Handed::Needless, Handed::Failed));
    }
    let seen = Vec::from_iter(keepers.lists.values().flatten().cloned());
    let own = OwnCopy::open(signer.folder, issuer)?;
    let Some(mut last) = own.update(signer, &seen)? else { return Ok(Handed::Needless) };
    let lacking = keepers.lacking(&own.shelf, last.terms.folder)?;
    // Other commands need not wait for the network.
    drop(own);
    if keepers.send(lacking)? == Kept::Diverged {
        let own = OwnCopy::open(signer.folder, issuer)?;
        last = own.begin_again(signer)?.unwrap_or(last);
        let lacking = keepers.lacking(&own.shelf, last.terms.folder)?;
        drop(own);
        keepers.send(lacking)?;
    }
    let has_it = |labels: &&Vec<Label>| number_of(last.terms.folder, labels) >= last.terms.number;
    Ok(match keepers.lists.values().filter(has_it).count() {
        0 => Handed::Failed(keepers.failure().unwrap_or_else(|| "no node has kept it".into())),
        count => Handed::To(count),
    })
}

/// Keeps the copies of the journal in a backup as new as those on the nodes.
pub struct JournalFetcher {
    place: Place,
    /// Whether the backup's copies have been read through once.
    is_checked: bool,
}

impl JournalFetcher {
    /// For the backup at this place, which must be that of the same cluster.
    pub fn new(place: impl Into<Place>) -> Self {
        Self { place: place.into(), is_checked: false }
    }

    /// Fetches what is new, durably. Returns why not, if no keeper has answered.
    pub fn fetch(&mut self, network: &mut dyn Network) -> Result<Option<String>> {
        let shelf = Shelf::among(self.place.0.clone(), Issuer::of(network.map()));
        if !self.is_checked {
            // That removes what is damaged, so it is fetched again.
            for folder in shelf.folders()? {
                shelf.pieces_after(folder, 0)?;
            }
            self.is_checked = true;
        }
        let mut keepers = Keepers::list(network)?;
        let mut held = shelf.newest()?;
        for (node, labels) in keepers.lists.clone() {
            for Label { terms, .. } in labels {
                let (folder, had) = (terms.folder, number_of(terms.folder, &held));
                let is_too_old = held.get(Shelf::FOLDERS - 1).is_some_and(|it| it.terms.time_ms >= terms.time_ms);
                if terms.number <= had || had == 0 && is_too_old {
                    continue;
                }
                if shelf.keep(&keepers.fetch(node, folder, had)?)? == Kept::Diverged {
                    let whole = keepers.fetch(node, folder, 0)?;
                    if whole.last().is_some_and(|piece| piece.label.terms.number > had) {
                        shelf.forget(folder)?;
                        shelf.keep(&whole)?;
                    }
                }
                held = shelf.newest()?;
            }
        }
        Ok(keepers.failure().filter(|_| keepers.lists.is_empty()))
    }
}
