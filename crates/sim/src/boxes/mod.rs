//! The boxes of sites: making them, and what can be seen of them. `docs/internals/site-relay.md` has the rules S1 to S6.
//!
//! | rule | checked by |
//! |---|---|
//! | S1, S2, S3 | the checks of every tablet, which take nothing that it shows on trust. [`liar`] tries to fool it, and has them made after each lie |
//! | S4 | the checks of progress and of the end of a run |
//! | S5, S6 | [`promises`] |

mod liar;
mod process;
mod promises;

use std::{collections::BTreeMap, time::Duration};

use instep_model::{ChangeId, DeviceId, Extension, Role, Selection, SpaceId};
use instep_replica::Replica;
use instep_site::SpaceStatus;

pub use self::liar::Lie;
pub(crate) use self::process::{BoxProcess, TAKEN};
use crate::{Host, Link, Site, Tablet, World, app::type_name, machine::Kind, process::Process};

#[derive(Default)]
pub(crate) struct Boxes {
    /// Each with the types that it is told to hold from its start.
    all: BTreeMap<Host, Vec<(SpaceId, Selection)>>,
    liars: BTreeMap<Host, liar::Liar>,
    sources: BTreeMap<Tablet, Source>,
}

/// Where a tablet has subscribed.
struct Source {
    /// The last machine.
    host: Host,
    /// How many changes were saved when it last left an owner.
    saved_at_owner: usize,
    /// The last second in which it subscribed at a box, and how often.
    attempts: (u64, u32),
}

impl World {
    /// Starts a box at a site, and runs until it is admitted to the `spaces`. It holds nothing before a tablet asks.
    pub fn add_box(&mut self, site: Site, spaces: &[SpaceId]) -> Host {
        let name = format!("box{}", self.boxes.all.len());
        let host = self.add_machine(name, Kind::Box { first_map: self.maps.len() - 1 }, Link::LAN);
        self.boxes.all.insert(host, Vec::new());
        self.move_to(host, Some(site));
        for &space in spaces {
            let admission = self.admit_box(host, space);
            self.wait_saved(admission);
        }
        self.start(host);
        host
    }

    /// Starts to make a box a reader of a space, and to list its address there. Returns the last edit.
    pub fn admit_box(&mut self, host: Host, space: SpaceId) -> ChangeId {
        self.grant(&[Tablet { host, space }], Some(Role::Reader));
        let addresses = vec![format!("{}:1", self.name(host))];
        self.extend(space, &Extension::Site(instep_model::Site { device: self.id_of(host), addresses }))
    }

    /// Starts to revoke it in a space.
    pub fn revoke_box(&mut self, host: Host, space: SpaceId) -> ChangeId {
        self.grant(&[Tablet { host, space }], None)
    }

    /// Has a box hold these types of a space, now and after each start, whether or not a tablet asks.
    pub fn keep_on_box(&mut self, host: Host, space: SpaceId, types: &[&str]) {
        let types: Selection = types.iter().map(|name| type_name(name)).collect();
        self.boxes.all.entry(host).and_modify(|kept| kept.push((space, types.clone())));
        if let Some(Process::Box(running)) = &mut self.machines[host.0].process {
            running.site.keep(space, types);
            self.wake_soon(host);
        }
    }

    /// Every box.
    pub fn boxes(&self) -> Vec<Host> {
        self.boxes.all.keys().copied().collect()
    }

    pub(crate) fn is_box(&self, host: Host) -> bool {
        self.boxes.all.contains_key(&host)
    }

    pub(crate) fn box_with_key(&self, id: DeviceId) -> Host {
        *self.boxes.all.keys().find(|host| self.id_of(**host) == id).expect("a device dials only a box that exists")
    }

    fn try_box(&self, host: Host) -> Option<&BoxProcess> {
        if let Some(Process::Box(running)) = &self.machines[host.0].process { Some(running) } else { None }
    }

    /// That of a running device or box.
    pub(crate) fn any_replica(&self, host: Host) -> Option<&Replica> {
        self.try_replica(host).or(self.try_box(host).map(|running| &running.replica))
    }

    /// What a running box says of a space that it follows.
    pub fn box_status(&self, host: Host, space: SpaceId) -> Option<SpaceStatus> {
        self.try_box(host)?.site.status(self.clock(host)).spaces.into_iter().find(|status| status.id == space)
    }

    /// The node or box at which a tablet has last subscribed.
    pub fn source_of(&self, tablet: Tablet) -> Option<Host> {
        self.boxes.sources.get(&tablet).map(|source| source.host)
    }

    /// If a tablet is at a box, how many changes were saved when it came there from an owner.
    pub(crate) fn saved_before_box(&self, tablet: Tablet) -> Option<usize> {
        self.boxes.sources.get(&tablet).filter(|it| self.is_box(it.host)).map(|it| it.saved_at_owner)
    }

    /// Whether a tablet is in step, and follows its space at a box.
    pub fn is_in_step_at_a_box(&self, tablet: Tablet) -> bool {
        self.is_up(tablet) && self.source_of(tablet).is_some_and(|it| self.is_box(it)) && self.is_in_step(tablet)
    }

    pub(crate) fn open_box(&self, host: Host, replica: Replica, seed: u64) -> Process {
        let (machine, mut config) = (&self.machines[host.0], self.options.site.clone());
        config.overlay_bytes = self.options.overlay_bytes.unwrap_or(config.overlay_bytes);
        let time = Duration::from_millis(self.time_ms(host));
        let mut process = BoxProcess::open(replica, machine.disk.clone(), config, seed, time);
        for (space, types) in self.boxes.all[&host].clone() {
            process.site.keep(space, types);
        }
        Process::Box(Box::new(process))
    }

    /// A box's state, for a person who is looking into a failure.
    pub(crate) fn describe_box(&self, host: Host) -> String {
        let Some(running) = self.try_box(host) else { return String::new() };
        let describe = |status: SpaceStatus| {
            let upstream = running.replica.status(status.id, self.clock(host)).ok();
            let upstream = upstream.map(|it| (it.digest, it.link, it.in_step, it.counts, it.problem));
            format!("\n  {status:?}\n    upstream {upstream:?}")
        };
        running.site.status(self.clock(host)).spaces.into_iter().map(describe).collect()
    }
}
