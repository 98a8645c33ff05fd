//! Hearing of a later stage from another node.

use std::collections::BTreeSet;

use instep_model::{DeviceId, NodeIndex};

use crate::{
    ledger::Ledger,
    map::{Layout, QUORUM},
    protocol::View,
};

/// What the other nodes' views have shown at this stage.
#[derive(Default)]
pub(crate) struct Views {
    /// Those that have the same guess at the layout, and nothing better.
    guessing: BTreeSet<NodeIndex>,
    /// Those seen at a stage without this node.
    departure_known_to: BTreeSet<NodeIndex>,
}

/// What one view has shown.
pub(crate) enum Compared {
    Nothing,
    /// It may be later, and this node lacks one of its maps.
    Unknown,
    Enter(Box<Layout>),
    /// Every node has lost all that it had, so their guess stands.
    AllLost,
}

impl Views {
    pub fn compare(&mut self, ledger: &Ledger, sender: DeviceId, theirs: &View) -> Compared {
        let known = ledger.layout.index_of(&sender);
        if !theirs.confirmed {
            // Only a map after the first is guessed at, so the cluster has run.
            let is_all_lost = !ledger.confirmed && known.is_some_and(|node| self.all_guess_alike(ledger, node, theirs));
            return if is_all_lost { Compared::AllLost } else { Compared::Nothing };
        } else if ledger.confirmed && theirs.outline.stage <= ledger.layout.stage() {
            return Compared::Nothing;
        }
        let Some(layout) = theirs.layout(ledger) else { return Compared::Unknown };
        let is_in_it = layout.index_of(&ledger.id).is_some();
        // The file may have a map that is only proposed, or that a restore has undone.
        let is_later = ledger.confirmed || is_in_it || layout.target().version >= ledger.layout.map.version;
        let is_of_a_node = known.is_some() || layout.index_of(&sender).is_some();
        if !is_later || !is_of_a_node || !layout.is_signed_by(&ledger.layout.map.admin) {
            return Compared::Nothing;
        }
        // One that has slept through several maps may have only one peer left.
        let witnesses = ledger.peers().filter(|peer| layout.target().node(*peer).is_some()).count();
        if is_in_it || witnesses < QUORUM || self.may_depart(known) {
            Compared::Enter(layout.into())
        } else {
            Compared::Nothing
        }
    }

    /// Notes a node's guess at the layout. Returns whether every node has nothing but the same guess, as after the
    /// loss of all disks, which makes it true.
    fn all_guess_alike(&mut self, ledger: &Ledger, node: NodeIndex, theirs: &View) -> bool {
        if theirs.outline.map_in_force() == ledger.topology().outline.map_in_force() {
            self.guessing.insert(node);
        }
        ledger.other_nodes().all(|node| self.guessing.contains(&node))
    }

    /// Notes a `peer` at a stage without this node. A node that has departed tells nobody and may be switched off, so it
    /// waits for two: if the only one lost its disk, the rest would go on waiting for this node.
    fn may_depart(&mut self, peer: Option<NodeIndex>) -> bool {
        self.departure_known_to.extend(peer);
        self.departure_known_to.len() >= QUORUM
    }
}
