//! Finding the box of the site at which the device is, by dialling the addresses that the members list.
//!
//! Most devices are at no site, so an address is tried less and less often until the network changes.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{DeviceId, NodeIndex, NodeInfo, Site};
use instep_wire::{Approach, Backoff, ConnId, Now};

use super::Net;
use crate::clock::Clock;

/// The number that a box has in place of a node's.
pub const SITE_NODE: NodeIndex = NodeIndex::MAX;
/// The most addresses that are dialled at a time, and that are remembered.
const DIALS: usize = 8;
const DOORS: usize = 4096;
/// The pauses between the dials of one address: of any, of the site at which the device last was, and of a box that is restarting.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(3600));
const LAST_SITE_PAUSES: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(10));
const RESTART_PAUSE: Duration = Duration::from_millis(400);
/// No owner is subscribed at during this much of a dial to the last site. A box on the same network answers well within it.
const HEAD_START: Duration = Duration::from_millis(500);
/// Nor for this long if that dial has been refused. Elsewhere nothing would answer, so the box is probably restarting.
const REFUSED_WAIT: Duration = Duration::from_secs(4);
/// A search for an owner has the other sites tried again at most this often.
const SEARCH_EVERY: Duration = Duration::from_secs(10);

/// One address of one box.
#[derive(Debug, Default)]
struct Door {
    conn: Option<ConnId>,
    /// When it was last dialled, and how often since it last answered or the network changed.
    dialled_at: Now,
    tries: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Sites {
    doors: BTreeMap<DeviceId, BTreeMap<String, Door>>,
    /// The box that was last in reach, and whether the network has changed since.
    last: Option<DeviceId>,
    may_have_moved: bool,
    /// When its dial was first refused since then.
    refused_at: Option<Now>,
    searched_at: Now,
    /// The last box, as the store has it.
    stored: Option<DeviceId>,
}

/// A box that has answered.
#[derive(Debug, Clone)]
pub(crate) struct ReachedBox {
    pub device: DeviceId,
    pub address: String,
    pub conn: ConnId,
}

/// What has come of looking for a box.
#[derive(Debug)]
pub(crate) enum Sighting {
    Reached(ReachedBox),
    /// The last one has only just been dialled, or seems to be restarting.
    Likely,
    Nothing,
}

impl Sites {
    /// The box of the site at which the device believes that it is.
    pub fn last(&self) -> Option<DeviceId> {
        self.last
    }

    /// Takes in the last box from before the device was opened.
    pub fn recall(&mut self, stored: Option<DeviceId>) {
        *self = Self { last: stored, stored, may_have_moved: stored.is_some(), ..Self::default() };
    }

    /// Whether the last box has changed since this was last asked.
    pub fn take_change(&mut self) -> bool {
        std::mem::replace(&mut self.stored, self.last) != self.last
    }

    /// Takes in that the network has changed.
    pub fn wake(&mut self) {
        self.may_have_moved = true;
        self.refused_at = None;
        self.doors.values_mut().flat_map(BTreeMap::values_mut).for_each(|door| door.tries = 0);
    }

    /// Takes in that a space is about to dial a node. The network may have changed unannounced.
    pub fn note_search(&mut self, clock: &mut Clock) {
        let now = clock.now;
        let is_due = now >= self.searched_at + SEARCH_EVERY;
        if is_due {
            self.searched_at = now;
        }
        for (_, doors) in self.doors.iter_mut().filter(|(device, _)| is_due || Some(**device) == self.last) {
            for door in doors.values_mut().filter(|door| now >= door.dialled_at + RESTART_PAUSE) {
                door.tries = 0;
                clock.again();
            }
        }
    }

    /// Takes in that a dial has met another `key`. If that is of a box with the same address, the device is at its site.
    pub fn note_other_key(&mut self, conn: ConnId, key: DeviceId, now: Now) {
        let mut doors = self.doors.values_mut().flat_map(BTreeMap::iter_mut);
        let Some((address, door)) = doors.find(|(_, door)| door.conn == Some(conn)) else { return };
        // That was no refusal.
        door.conn = None;
        let address = address.clone();
        if let Some(door) = self.doors.get_mut(&key).and_then(|doors| doors.get_mut(&address)) {
            if now >= door.dialled_at + RESTART_PAUSE {
                door.tries = 0;
            }
            self.last = Some(key);
        }
    }

    /// Takes in that a node has brought a space into step.
    pub fn note_served_by_node(&mut self) {
        self.last.take_if(|_| self.may_have_moved);
    }
}

impl Net<'_> {
    /// Gives one of these `sites` whose box is connected, or else dials those that are due. One `is_restarting` if it has just been lost.
    pub fn look_for_box<'s>(&mut self, sites: impl Iterator<Item = &'s Site>, is_restarting: bool) -> Sighting {
        let (now, last) = (self.clock.now, self.links.sites.last);
        let is_refusing = |since: Option<Now>| since.is_some_and(|at| now < at + REFUSED_WAIT);
        let mut sites = Vec::from_iter(sites);
        sites.sort_by_key(|site| Some(site.device) != last);
        let (mut due, mut dialling, mut sighting) = (Vec::new(), Vec::new(), Sighting::Nothing);
        if self.links.sites.doors.len() > DOORS {
            self.links.sites.doors.clear();
        }
        for site in sites {
            let (doors, is_last) = (self.links.sites.doors.entry(site.device).or_default(), Some(site.device) == last);
            doors.retain(|address, _| site.addresses.contains(address));
            for address in &site.addresses {
                if !doors.contains_key(address) {
                    doors.insert(address.clone(), Door::default());
                }
            }
            for (address, door) in doors {
                match door.conn.and_then(|conn| Some((conn, self.links.open.get(&conn)?))) {
                    Some((conn, link)) if link.up => {
                        door.tries = 0;
                        let reached = ReachedBox { device: site.device, address: address.clone(), conn };
                        self.links.sites.last = Some(site.device);
                        self.links.sites.may_have_moved = false;
                        self.links.sites.refused_at = None;
                        return Sighting::Reached(reached);
                    }
                    Some(_) => {
                        dialling.push(address.clone());
                        if is_last && door.tries == 1 && !self.clock.due(door.dialled_at + HEAD_START) {
                            sighting = Sighting::Likely;
                        }
                    }
                    None => {
                        if door.conn.take().is_some()
                            && is_last
                            && door.tries == 1
                            && now < door.dialled_at + HEAD_START
                        {
                            self.links.sites.refused_at.get_or_insert(now);
                        }
                        let pause = match door.tries.checked_sub(1) {
                            None => Duration::ZERO,
                            Some(_) if is_last && (is_restarting || is_refusing(self.links.sites.refused_at)) => {
                                RESTART_PAUSE
                            }
                            Some(pauses) => if is_last { LAST_SITE_PAUSES } else { PAUSES }.after(pauses),
                        };
                        if self.clock.due(door.dialled_at + pause) {
                            due.push((!is_last, door.tries, site.device, address.clone()));
                        }
                    }
                }
            }
        }
        // Vans may all have one address, at which only one key is right.
        due.sort_by_key(|(is_other, tries, ..)| (*is_other, *tries));
        for (is_other, tries, device, address) in due {
            if dialling.len() < DIALS && !dialling.contains(&address) {
                let info = NodeInfo { index: SITE_NODE, id: device, address: address.clone(), zone: String::new() };
                let conn = self.begin_dial(info, Approach::Usual, true);
                let door = Door { conn, dialled_at: now, tries: tries.saturating_add(1) };
                self.links.sites.doors.entry(device).or_default().insert(address.clone(), door);
                dialling.push(address);
                if !is_other && tries == 0 {
                    self.clock.wake(now + HEAD_START);
                    sighting = Sighting::Likely;
                }
            }
        }
        match self.links.sites.refused_at {
            Some(at) if !self.clock.due(at + REFUSED_WAIT) => Sighting::Likely,
            _ => sighting,
        }
    }
}
