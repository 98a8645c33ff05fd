//! The members of all spaces, each with the last time that any node has served it.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use instep_model::{DeviceId, NodeInfo, OWNERS, Role, SpaceId, TypeName};
use instep_net::Client;
use instep_node::device_protocol::{Enrolment, LastSeen};
use instep_node::{AdminReply, AdminRequest};
use instep_wire::DeviceReport;
use serde::{Serialize, Serializer};

use crate::sightings::{Sightings, UNKNOWN_MS, is_recent};
use crate::{Survey, ask};

/// How many spaces one request names.
const SPACES_ASKED: usize = 16;

/// The present members of a cluster's spaces, and the former ones that still hold writes.
#[derive(Debug, Default)]
pub struct Devices {
    /// In the order of their ids.
    pub devices: Vec<DeviceSummary>,
    /// What the list may lack, in words.
    pub gaps: Vec<String>,
    /// Whether each space's members are from a current copy. If so, only the times can be out of date.
    pub has_all_members: bool,
}

/// One device, over all its spaces.
#[derive(Debug, Clone, Serialize)]
pub struct DeviceSummary {
    /// Its id.
    pub id: DeviceId,
    /// The label that it was last given in any space.
    pub label: Option<String>,
    /// The latest that any of its spaces has seen of it. It is in step only as far as it is in all that have seen it,
    /// but for those that it has said it was leaving. Its counts are the sums over all, former ones included.
    #[serde(flatten)]
    pub seen: Seen,
    /// The spaces that it is a member of, by name.
    pub spaces: Vec<Membership>,
    /// Those in which it has been revoked, and has lately reported unsaved or refused writes.
    pub former_spaces: Vec<Membership>,
}

/// One device in one space.
#[derive(Debug, Clone, Serialize)]
pub struct Membership {
    /// The space's id.
    pub id: SpaceId,
    /// The space's name.
    pub name: Option<String>,
    /// The device's role there, unless it has been revoked.
    pub role: Option<Role>,
    /// What the space has seen of it.
    #[serde(flatten)]
    pub seen: Seen,
}

/// What nodes have seen of a device. Times are in milliseconds since 1970. All is `None` if no node remembers it.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Seen {
    /// When it was last connected.
    pub last_seen_ms: Option<u64>,
    /// It has been sent all that was saved by this time.
    pub last_in_step_ms: Option<u64>,
    /// What it selected when it was last connected.
    pub types: Option<Types>,
    /// The release that it ran then.
    pub version: Option<String>,
    /// What it then said of itself.
    #[serde(flatten)]
    pub reported: Reported,
    /// Whether it then said that it was leaving the space. One that has only stayed away may have been unable to reach it.
    #[serde(skip)]
    pub has_left: bool,
}

/// The counts of a [`DeviceReport`]. They are `None` if the device, or the node that served it, runs 0.10.0.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct Reported {
    /// Its changes that wait to be saved.
    pub unsaved: Option<u64>,
    /// The changes on its refused list.
    pub refused: Option<u64>,
    /// Those of them that were saved before a restore.
    pub refused_after_restore: Option<u64>,
    /// The objects that a restore has lost or has taken edits from, and that it knew only as stubs.
    pub lost_objects: Option<u64>,
}

impl Reported {
    fn of(report: DeviceReport) -> Self {
        Self {
            unsaved: Some(report.unsaved),
            refused: Some(report.refused),
            refused_after_restore: Some(report.refused_after_restore),
            lost_objects: Some(report.lost_objects),
        }
    }

    fn plus(self, other: Self) -> Self {
        let add = |one: Option<u64>, other: Option<u64>| one.into_iter().chain(other).reduce(u64::saturating_add);
        Self {
            unsaved: add(self.unsaved, other.unsaved),
            refused: add(self.refused, other.refused),
            refused_after_restore: add(self.refused_after_restore, other.refused_after_restore),
            lost_objects: add(self.lost_objects, other.lost_objects),
        }
    }
}

/// A selection, or `None` for all types.
#[derive(Debug, Clone)]
pub struct Types(pub Option<Vec<TypeName>>);

/// As a device's status has it.
impl Serialize for Types {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Some(types) => types.serialize(out),
            None => "all".serialize(out),
        }
    }
}

impl From<LastSeen> for Seen {
    fn from(LastSeen { seen_ms, in_step_ms, types, release, has_left, report, .. }: LastSeen) -> Self {
        Self {
            last_seen_ms: Some(seen_ms).filter(|ms| *ms != UNKNOWN_MS),
            last_in_step_ms: in_step_ms,
            types: Some(Types(types)),
            version: release,
            reported: report.map(Reported::of).unwrap_or_default(),
            has_left,
        }
    }
}

impl DeviceSummary {
    fn new(id: DeviceId) -> Self {
        Self { id, label: None, seen: Seen::default(), spaces: Vec::new(), former_spaces: Vec::new() }
    }

    fn sum_up(&mut self) {
        self.spaces.sort_by(|a, b| a.name.cmp(&b.name));
        self.former_spaces.sort_by(|a, b| a.name.cmp(&b.name));
        let in_all = || self.spaces.iter().chain(&self.former_spaces).map(|space| &space.seen);
        let latest = in_all().max_by_key(|seen| seen.last_seen_ms).cloned().unwrap_or_default();
        let in_step_in = |spaces: &[Membership]| {
            let joined = spaces.iter().map(|space| &space.seen).filter(|seen| seen.types.is_some() && !seen.has_left);
            joined.map(|seen| seen.last_in_step_ms).min()
        };
        let last_in_step_ms = in_step_in(&self.spaces).or_else(|| in_step_in(&self.former_spaces)).flatten();
        let reported = in_all().map(|seen| seen.reported).fold(Reported::default(), Reported::plus);
        self.seen = Seen { last_in_step_ms, reported, ..latest };
    }

    /// Whether no node has seen it since this time, if ever.
    pub fn is_silent_since(&self, time_ms: u64) -> bool {
        self.seen.last_seen_ms < Some(time_ms)
    }
}

impl Devices {
    /// Asks the nodes that have answered a `survey` with their spaces. It takes about a request for every 16 spaces.
    pub async fn list(client: &Client, survey: &Survey) -> Self {
        let mut list = Self { gaps: Vec::from_iter(survey.unheard_co_owners()), ..Self::default() };
        let enrolments = list.enrolments(client, survey).await;
        list.has_all_members = list.gaps.is_empty();
        let Sightings { latest: mut last_seen, gaps } = Sightings::gather(client, survey).await;
        list.gaps.extend(gaps);
        let live = survey.spaces().into_iter().filter(|space| !space.deleted);
        let names = BTreeMap::from_iter(live.map(|space| (space.id, space.name)));
        let (mut by_id, mut labels) = (BTreeMap::new(), BTreeMap::new());
        for Enrolment { space, device, role, label } in enrolments {
            let seen = last_seen.remove(&(space, device)).map(Seen::from).unwrap_or_default();
            let membership =
                Membership { id: space, name: names.get(&space).cloned().flatten(), role: Some(role), seen };
            by_id.entry(device).or_insert_with(|| DeviceSummary::new(device)).spaces.push(membership);
            let latest: &mut Option<_> = labels.entry(device).or_default();
            *latest = latest.take().max(label);
        }
        let holds_writes = |seen: &LastSeen| seen.report.is_some_and(|report| report.unsaved > 0 || report.refused > 0);
        for ((space, device), seen) in last_seen.into_iter().filter(|(_, seen)| holds_writes(seen) && is_recent(seen)) {
            // Without its members, nothing shows that the device has been revoked.
            let Some(name) = names.get(&space).filter(|_| list.has_all_members) else { continue };
            let membership = Membership { id: space, name: name.clone(), role: None, seen: seen.into() };
            by_id.entry(device).or_insert_with(|| DeviceSummary::new(device)).former_spaces.push(membership);
        }
        for mut device in by_id.into_values() {
            device.label = labels.remove(&device.id).flatten().map(|(_, label)| label);
            device.sum_up();
            list.devices.push(device);
        }
        list
    }

    /// Asks each space's owners in turn, those with a current copy first.
    async fn enrolments(&mut self, client: &Client, survey: &Survey) -> Vec<Enrolment> {
        let mut left = BTreeMap::new();
        for mut space in survey.spaces().into_iter().filter(|space| !space.deleted) {
            let mut owners = space.owners;
            owners.sort_by_key(|owner| !space.has_all_changes(*owner));
            space.owners = owners;
            left.insert(space.id, space);
        }
        let (mut enrolments, mut stale) = (Vec::new(), 0);
        for turn in 0..OWNERS {
            let ask_for_its_share = |node: &'_ NodeInfo| {
                let share = left.iter().filter(|(_, it)| it.owners[turn] == node.index).map(|(space, _)| *space);
                rosters_of(client, node.clone(), share.collect())
            };
            let asking = Vec::from_iter(survey.answering().map(ask_for_its_share));
            for (space, members) in join_all(asking).await.into_iter().flatten() {
                stale += usize::from(left.remove(&space).is_some_and(|it| !it.has_all_changes(it.owners[turn])));
                enrolments.extend(members);
            }
        }
        if stale > 0 {
            self.gaps.push(format!("the members of {stale} of the spaces are from an owner that may be out of date"));
        }
        if !left.is_empty() {
            self.gaps.push(format!("no owner has given the members of {} of the spaces", left.len()));
        }
        enrolments
    }
}

/// The members of those of `spaces` that a node gives in full.
pub async fn rosters_of(client: &Client, node: NodeInfo, spaces: Vec<SpaceId>) -> Vec<(SpaceId, Vec<Enrolment>)> {
    let (mut whole, mut begun, mut left) = (Vec::new(), BTreeMap::<_, Vec<Enrolment>>::new(), &spaces[..]);
    while let Some(first) = left.first() {
        let after = begun.get(first).and_then(|members| members.last()).map(|member| member.device);
        let request = AdminRequest::Roster { spaces: left.iter().take(SPACES_ASKED).copied().collect(), after };
        let Ok(AdminReply::Roster(roster)) = ask(client, &node, &request).await else { break };
        let has_news = roster.spaces + roster.members.len() > 0;
        let Some((done, rest)) = left.split_at_checked(roster.spaces).filter(|_| has_news) else { break };
        for member in roster.members {
            begun.entry(member.space).or_default().push(member);
        }
        for space in done.iter().filter(|space| !roster.unread.contains(space)) {
            whole.push((*space, begun.remove(space).unwrap_or_default()));
        }
        left = rest;
    }
    whole
}

/// What the nodes that have answered a `survey` have last seen of each device in a `space`.
pub async fn seen_in(client: &Client, survey: &Survey, space: SpaceId) -> BTreeMap<DeviceId, Seen> {
    let all = Sightings::gather(client, survey).await.latest.into_iter();
    all.filter(|((of, _), _)| *of == space).map(|((_, device), seen)| (device, seen.into())).collect()
}
