//! Telling an owner which of the large payloads that the cluster has lost are here. It then asks for them.

use instep_model::{NodeIndex, SpaceId};
use instep_wire::{ConnId, ToNode};

use super::Net;

impl Net<'_> {
    /// Answers one page of an owner's list, with whether each is `held` here. The last one `ends` with the list's name.
    pub fn answer_appeal(&mut self, conn: ConnId, space: SpaceId, held: Vec<bool>, ends: Option<u64>) {
        let Some(link) = self.links.open.get_mut(&conn) else { return };
        link.brings_back |= held.contains(&true);
        // One that has any keeps coming back, since the link may end before they have gone up.
        self.links.lacked_lists.extend(ends.filter(|_| !link.brings_back).map(|list| (space, list)));
        self.send(conn, &ToNode::Found { space, held });
    }

    /// Takes a relay's word that an owner has such a list. An owner asks only the devices that are connected to it.
    pub fn meet_seeker(&mut self, space: SpaceId, owner: NodeIndex, list: u64) {
        if self.links.lacked_lists.get(&space) != Some(&list)
            && let Some(conn) = self.dial(owner)
        {
            self.using(conn);
        }
    }
}
