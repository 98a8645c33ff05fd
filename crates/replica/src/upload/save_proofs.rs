//! Showing the proofs that came with verdicts, when a restored cluster refuses what was saved before.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::ChangeId;
use instep_wire::{ConnId, Now, ToNode, encode};

use super::{Io, Uploader};
use crate::{
    Result,
    outbox::{Outbox, Seq},
};

/// It is empty until a change that was saved is refused.
#[derive(Debug, Default)]
pub(super) struct Proving {
    /// The place of each change's latest proof, among those before `read_to`.
    places: foldhash::HashMap<ChangeId, u64>,
    read_to: u64,
    /// When each has been shown on a connection.
    shown: BTreeMap<(ConnId, u64), Now>,
}

impl Uploader {
    /// Shows the proofs of a batch that a node has refused, and says whether its offer went out without any of them.
    pub(super) fn show_proofs(&mut self, io: &mut impl Io, outbox: &Outbox, conn: ConnId, last: Seq) -> Result<bool> {
        let Some(sent) = self.offers.sent_on(last, conn).filter(|_| outbox.was_saved(last)) else { return Ok(false) };
        let Proving { places, read_to, shown } = &mut self.proving;
        for stored in io.proofs(*read_to) {
            let (at, proof) = stored?;
            places.extend(proof.changes.into_iter().map(|change| (change, at)));
            *read_to = at + 1;
        }
        let needed = outbox.members(last).filter_map(|seq| places.get(&outbox.changes.get(&seq)?.id));
        let mut was_unproven = false;
        for &at in BTreeSet::from_iter(needed) {
            if !shown.contains_key(&(conn, at)) {
                let Some((_, proof)) = io.proofs(at).next().transpose()? else { continue };
                io.send(conn, encode(&ToNode::Proof { space: io.space(), proof: proof.into() }));
            }
            was_unproven |= *shown.entry((conn, at)).or_insert(io.now()) >= sent.at;
        }
        Ok(was_unproven)
    }
}
