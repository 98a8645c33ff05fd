//! The `[[site]]` tables of a workload: the sites that they stand for, where each device is, and which part plays what.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::event::Verb;
use super::schedule::{self, MAX_MOMENTS};
use super::workload::{TypeSet, Types, Workload, default_count, within};
use super::{DevicePlan, Plan, Stream};
use crate::link::Shape;

const MAX_SITES: usize = 1_000;
const MAX_RADIOS: usize = 1_000;
/// The link of a device that has moved away from all sites: 20 Mbit/s and 60 ms.
const MOBILE_LINK: Shape = Shape { one_way: Duration::from_millis(30), bytes_per_s: Some(2_500_000.0) };

/// A `[[site]]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct SiteTable {
    /// What groups and events call it.
    pub name: String,
    /// How many sites this table stands for.
    #[serde(default = "default_count")]
    pub count: usize,
    /// The uplink's rate towards the site.
    pub down_mbit_s: f64,
    /// Its rate towards the cluster.
    pub up_mbit_s: f64,
    /// Its round trip.
    pub rtt_ms: f64,
    /// Its drop-tail queue, each way.
    #[serde(default = "default_queue_ms")]
    pub queue_ms: f64,
    /// The share of packets that it loses besides, each way.
    #[serde(default)]
    pub loss: f64,
    /// How many radios the site's devices are dealt out to.
    #[serde(default = "default_count")]
    pub radios: usize,
    /// Each radio's rate, each way.
    pub radio_mbit_s: Option<f64>,
    /// Whether the site has a site relay.
    #[serde(default, rename = "box")]
    pub has_box: bool,
    /// The types whose content the box has when play begins, if not those that the site's groups select.
    pub box_types: Option<Types>,
}

fn default_queue_ms() -> f64 {
    30.0
}

impl SiteTable {
    fn validate(&self, workload: &Workload) -> Result<()> {
        ensure!(!self.name.is_empty(), "`name` must not be empty, since a `move` to \"\" leaves all sites");
        ensure!((1..=MAX_SITES).contains(&self.count), "`count` must be from 1 to {MAX_SITES}");
        ensure!((1..=MAX_RADIOS).contains(&self.radios), "`radios` must be from 1 to {MAX_RADIOS}");
        within("down_mbit_s", self.down_mbit_s, 0.001, 1e6)?;
        within("up_mbit_s", self.up_mbit_s, 0.001, 1e6)?;
        within("radio_mbit_s", self.radio_mbit_s.unwrap_or(1.0), 0.001, 1e6)?;
        within("rtt_ms", self.rtt_ms, 0.0, 60_000.0)?;
        within("queue_ms", self.queue_ms, 0.0, 60_000.0)?;
        within("loss", self.loss, 0.0, 1.0)?;
        if let Some(types) = &self.box_types {
            ensure!(self.has_box, "`box_types` needs `box = true`");
            workload.selection(types).context("in `box_types`")?;
        }
        Ok(())
    }

    /// The uplink's delay, and its rate towards the site.
    pub fn down(&self) -> Shape {
        Shape::of(self.rtt_ms, Some(self.down_mbit_s))
    }

    /// The same towards the cluster.
    pub fn up(&self) -> Shape {
        Shape::of(self.rtt_ms, Some(self.up_mbit_s))
    }

    /// One radio.
    pub fn radio(&self) -> Shape {
        Shape::of(0.0, self.radio_mbit_s)
    }
}

impl Workload {
    /// The index of the `[[site]]` table called `name`.
    pub fn site_table(&self, name: &str) -> Result<usize> {
        self.sites.iter().position(|s| s.name == name).with_context(|| format!("there is no site {name:?}"))
    }

    pub(super) fn validate_sites(&self) -> Result<()> {
        for site in &self.sites {
            site.validate(self).with_context(|| format!("in site {:?}", site.name))?;
        }
        ensure!(self.sites.iter().map(|s| s.count).sum::<usize>() <= MAX_SITES, "more than {MAX_SITES} sites");
        Ok(())
    }
}

/// One site.
pub struct SitePlan {
    /// Its name in the report.
    pub name: String,
    /// Its `[[site]]` table.
    pub table: usize,
    /// The number that gives its part. Sites between which a device moves have the same.
    pub lot: usize,
}

/// Where a device is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// On its group's link.
    OwnLink,
    /// On the link that a move away from all sites has given it.
    MobileLink,
    /// At a site.
    Site {
        /// Its place in [`Plan::sites`].
        site: usize,
        /// Which of its radios the device uses.
        radio: usize,
    },
}

impl Place {
    /// The site, if it is one.
    pub fn site(self) -> Option<usize> {
        match self {
            Self::Site { site, .. } => Some(site),
            Self::OwnLink | Self::MobileLink => None,
        }
    }
}

/// A device is at a place from this time of play on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stay {
    /// When it came there.
    pub since: Duration,
    /// Where that is.
    pub place: Place,
}

/// Deals devices out to sites, and each site's devices to its radios.
struct Dealer<'a> {
    plan: &'a Plan,
    /// How many devices each site has been given.
    given: Vec<usize>,
}

impl Dealer<'_> {
    /// The place of the `nth` device that is dealt out to `sites`.
    fn deal(&mut self, sites: &Range<usize>, nth: usize) -> Place {
        let site = sites.start + nth % sites.len();
        let radio = self.given[site] % self.plan.site_table(site).radios;
        self.given[site] += 1;
        Place::Site { site, radio }
    }
}

impl Plan {
    /// Spells out the sites, and where each device is when. The devices must be there already.
    pub(super) fn add_sites(&mut self) -> Result<()> {
        let mut names = BTreeSet::new();
        for (table, spec) in self.workload.sites.iter().enumerate() {
            for k in 0..spec.count {
                let name = super::member_name(&spec.name, spec.count, k);
                ensure!(names.insert(name.clone()), "two sites would be called {name:?}");
                self.sites.push(SitePlan { name, table, lot: self.sites.len() });
            }
        }
        self.stays = self.deal_out()?;
        self.keep_sites_whole();
        Ok(())
    }

    /// The stays of each device, by its number.
    fn deal_out(&self) -> Result<Vec<Vec<Stay>>> {
        let mut dealer = Dealer { plan: self, given: vec![0; self.sites.len()] };
        let mut dealt = vec![0; self.workload.groups.len()];
        let mut stays = Vec::new();
        for device in self.devices.iter().filter(|device| device.slot == 0) {
            let place = match &self.group_of(device.index).site {
                Some(name) => dealer.deal(&self.sites_of(name)?, dealt[device.group]),
                None => Place::OwnLink,
            };
            dealt[device.group] += 1;
            stays.push(vec![Stay { since: Duration::ZERO, place }]);
        }
        let mut moves = 0;
        for (index, event) in self.workload.events.iter().enumerate().filter(|(_, event)| event.verb == Verb::Move) {
            let mut rng = self.rng(Stream::Event, index as u64);
            let name = event.site.as_deref().filter(|name| !name.is_empty());
            let sites = name.map(|name| self.sites_of(name)).transpose()?;
            let mut dealt = 0;
            for at_s in event.occurrences(self.workload.duration_s) {
                for (device, at_s) in schedule::reached_devices(self, event, at_s, &mut rng)? {
                    let place = sites.as_ref().map_or(Place::MobileLink, |sites| dealer.deal(sites, dealt));
                    stays[self.devices[device].number].push(Stay { since: Duration::from_secs_f64(at_s), place });
                    dealt += 1;
                }
                ensure!(moves + dealt <= MAX_MOMENTS, "the events add up to more than {MAX_MOMENTS} moments");
            }
            moves += dealt;
        }
        for stays in &mut stays {
            stays.sort_by_key(|stay| stay.since);
        }
        Ok(stays)
    }

    /// An uplink lives in one process. So a site, its devices and all other sites that those visit fall to one part.
    fn keep_sites_whole(&mut self) {
        for stays in &self.stays {
            let lots: BTreeSet<_> = stays.iter().filter_map(|stay| Some(self.sites[stay.place.site()?].lot)).collect();
            if let Some(&first) = lots.first().filter(|_| lots.len() > 1) {
                for site in self.sites.iter_mut().filter(|site| lots.contains(&site.lot)) {
                    site.lot = first;
                }
            }
        }
        for device in &mut self.devices {
            let site = self.stays[device.number].iter().find_map(|stay| stay.place.site());
            // The others are dealt out after the sites, so that an office does not fall to its depot's machine.
            device.lot = site.map_or(self.sites.len() + device.number, |site| self.sites[site].lot);
        }
    }

    /// The sites of the `[[site]]` table called `name`.
    pub(super) fn sites_of(&self, name: &str) -> Result<Range<usize>> {
        let table = self.workload.site_table(name)?;
        let first = self.sites.partition_point(|site| site.table < table);
        Ok(first..first + self.workload.sites[table].count)
    }

    /// The table of a site.
    pub fn site_table(&self, site: usize) -> &SiteTable {
        &self.workload.sites[self.sites[site].table]
    }

    /// Whether a site has a box in this run.
    pub fn has_box(&self, site: usize) -> bool {
        self.site_table(site).has_box && !self.workload.no_boxes
    }

    /// The spaces that a site's box is admitted to: those of all devices that are ever there.
    pub fn box_spaces(&self, site: usize) -> BTreeSet<usize> {
        let visits = |device: &&DevicePlan| self.stays(device.index).iter().any(|stay| stay.place.site() == Some(site));
        self.devices.iter().filter(visits).map(|device| device.space).collect()
    }

    /// The devices that are at a site when play begins.
    pub fn devices_at(&self, site: usize) -> impl Iterator<Item = &DevicePlan> {
        self.devices.iter().filter(move |device| self.stays(device.index)[0].place.site() == Some(site))
    }

    /// The types whose content a site's box has when play begins.
    pub fn box_types(&self, site: usize) -> TypeSet {
        let named = self.site_table(site).box_types.as_ref().and_then(|types| self.workload.selection(types).ok());
        let selected = self.devices_at(site).flat_map(|device| device.types.iter(self.types.len()));
        named.unwrap_or_else(|| selected.fold(TypeSet::NONE, TypeSet::with))
    }

    /// Where a device is when play begins, and then each of its moves.
    pub fn stays(&self, device: usize) -> &[Stay] {
        &self.stays[self.devices[device].number]
    }

    /// Where a device is at a time of play.
    pub fn place_at(&self, device: usize, at: Duration) -> Place {
        let stays = self.stays(device);
        stays[stays.partition_point(|stay| stay.since <= at) - 1].place
    }

    /// Whether a device has its group's link, and nothing else, for the whole run.
    pub fn keeps_own_link(&self, device: usize) -> bool {
        self.stays(device).iter().all(|stay| stay.place == Place::OwnLink)
    }

    /// The link that a device has to itself at `place`. At a site it leads to the radio.
    pub fn own_shape(&self, device: usize, place: Place) -> Shape {
        let group = self.group_of(device);
        if place == Place::MobileLink { MOBILE_LINK } else { Shape::of(group.rtt_ms, group.mbit_s) }
    }

    /// That and its radio, which is its way from a box.
    pub fn near_shape(&self, device: usize, place: Place) -> Shape {
        let own = self.own_shape(device, place);
        place.site().map_or(own, |site| self.site_table(site).radio().then(own))
    }

    /// The whole way from the cluster to a device at `place`, as it is if nobody else uses it.
    pub fn whole_shape(&self, device: usize, place: Place) -> Shape {
        let near = self.near_shape(device, place);
        place.site().map_or(near, |site| self.site_table(site).down().then(near))
    }

    /// The same for where it is at a time of play.
    pub fn shape_at(&self, device: usize, at: Duration) -> Shape {
        self.whole_shape(device, self.place_at(device, at))
    }

    /// The least time that a message takes between the cluster and a device, wherever that is.
    pub fn least_one_way(&self, device: usize) -> Duration {
        self.stays(device).iter().map(|stay| self.whole_shape(device, stay.place).one_way).min().unwrap_or_default()
    }
}
