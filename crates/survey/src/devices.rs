//! The members of all spaces, each with the last time that any node has served it.

use std::collections::{BTreeMap, btree_map::Entry};

use futures_util::future::join_all;
use instep_model::{DeviceId, NodeInfo, OWNERS, Role, SpaceId, TypeName};
use instep_net::Client;
use instep_node::device_protocol::{Enrolment, LastSeen};
use instep_node::{AdminReply, AdminRequest};
use serde::{Serialize, Serializer};

use crate::{Survey, ask};

/// How many spaces one request names.
const SPACES_ASKED: usize = 16;

/// The present members of a cluster's spaces.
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
    /// but for those that it has said it was leaving.
    #[serde(flatten)]
    pub seen: Seen,
    /// The spaces that it is a member of, by name.
    pub spaces: Vec<Membership>,
}

/// One device in one space.
#[derive(Debug, Clone, Serialize)]
pub struct Membership {
    /// The space's id.
    pub id: SpaceId,
    /// The space's name.
    pub name: Option<String>,
    /// The device's role there.
    pub role: Role,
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
    /// Whether it then said that it was leaving the space. One that has only stayed away may have been unable to reach it.
    #[serde(skip)]
    pub has_left: bool,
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
    fn from(LastSeen { seen_ms, in_step_ms, types, release, has_left, .. }: LastSeen) -> Self {
        Self {
            last_seen_ms: Some(seen_ms),
            last_in_step_ms: in_step_ms,
            types: Some(Types(types)),
            version: release,
            has_left,
        }
    }
}

impl DeviceSummary {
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
        let mut last_seen = list.last_seen(client, survey).await;
        let names = BTreeMap::from_iter(survey.spaces().into_iter().map(|space| (space.id, space.name)));
        let mut by_device = BTreeMap::<_, Vec<_>>::new();
        for enrolment in enrolments {
            by_device.entry(enrolment.device).or_default().push(enrolment);
        }
        for (id, enrolments) in by_device {
            let label = enrolments.iter().filter_map(|it| it.label.clone()).max().map(|(_, label)| label);
            let membership = |Enrolment { space, role, .. }| {
                let seen = last_seen.remove(&(space, id)).map(Seen::from).unwrap_or_default();
                Membership { id: space, name: names.get(&space).cloned().flatten(), role, seen }
            };
            let mut spaces = Vec::from_iter(enrolments.into_iter().map(membership));
            spaces.sort_by(|a, b| a.name.cmp(&b.name));
            let in_spaces = || spaces.iter().map(|space| &space.seen);
            let latest = in_spaces().max_by_key(|seen| seen.last_seen_ms).cloned().unwrap_or_default();
            let joined = in_spaces().filter(|seen| seen.last_seen_ms.is_some() && !seen.has_left);
            let seen = Seen { last_in_step_ms: joined.map(|seen| seen.last_in_step_ms).min().flatten(), ..latest };
            list.devices.push(DeviceSummary { id, label, seen, spaces });
        }
        list
    }

    /// Any node may have served a device, as a relay if not as an owner.
    async fn last_seen(&mut self, client: &Client, survey: &Survey) -> BTreeMap<(SpaceId, DeviceId), LastSeen> {
        let answers = join_all(survey.answering().map(|node| seen_by(client, node))).await;
        if let silent @ 1.. = survey.nodes.len() - answers.iter().flatten().count() {
            self.gaps.push(format!(
                "{silent} of the nodes did not answer, so devices may have been seen later than it says"
            ));
        }
        let mut latest = BTreeMap::<_, LastSeen>::new();
        for seen in answers.into_iter().flatten().flatten() {
            match latest.entry(seen.key()) {
                Entry::Occupied(known) => known.into_mut().merge(seen),
                Entry::Vacant(place) => _ = place.insert(seen),
            }
        }
        latest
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

async fn seen_by(client: &Client, node: &NodeInfo) -> Option<Vec<LastSeen>> {
    let mut all = Vec::new();
    loop {
        let after = all.last().map(LastSeen::key);
        let AdminReply::LastSeen(page) = ask(client, node, &AdminRequest::LastSeen(after)).await.ok()? else {
            return None;
        };
        if page.last().map(LastSeen::key) <= after {
            return Some(all);
        }
        all.extend(page);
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
