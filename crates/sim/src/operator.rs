//! The holder of the admin key: it edits memberships and proposes maps, and keeps trying until each has been taken.

use std::{collections::VecDeque, time::Duration};

use instep_model::{
    Change, ChangeId, ClusterMap, Extension, Heads, Kind, MemberEdit, Members, NodeIndex, NodeInfo, Nonce, Payload,
    Role, Root, SpaceId, TreeId, TypeName,
};
use instep_node::{AdminReply, AdminRequest, LossId};
use instep_wire::{ConnId, Now, Record, ToDevice, ToNode, Verdict, decode, encode};

use crate::{
    Host, Tablet, World, ms,
    process::{Action, Input, Process},
    world::{Event, OPERATOR},
};

/// How long one node gets to answer.
const PATIENCE: Duration = ms(1500);

#[derive(Default)]
pub(crate) struct Operator {
    nodes: Vec<NodeIndex>,
    unsaved: Vec<(SpaceId, Record)>,
    proposal: Option<ClusterMap>,
    /// What it would have in place of that, if the seal does not come first.
    withdrawal: Option<ClusterMap>,
    /// The node that it removes is known to have lost its disk.
    accepts_loss: bool,
    /// The losses to open, until a node has answered.
    unopened: Vec<LossId>,
    /// All edits of memberships so far.
    edits: Vec<(SpaceId, Record)>,
    purges: Vec<(SpaceId, Record)>,
    /// Counts attempts, and names the connection of the current one.
    attempt: u64,
    /// The last attempt before a restore. What it is told has been saved may have been lost since.
    outdated_attempt: u64,
    next_attempt_at: Now,
    actions: VecDeque<Action>,
}

impl Operator {
    pub(crate) fn handle(&mut self, input: Input, now: Now) {
        let current = ConnId(self.attempt);
        match input {
            Input::Tick if self.next_wake().is_some_and(|wake| wake <= now) => {
                self.attempt += 1;
                self.next_attempt_at = now + PATIENCE;
                let node = self.nodes[self.attempt as usize % self.nodes.len()];
                self.actions.extend([Action::Close(current), Action::Dial(self.attempt, node)]);
            }
            Input::Connected { conn, .. } => {
                for (space, record) in &self.unsaved {
                    let mut records = Vec::new();
                    record.encode(&mut records);
                    let offer = ToNode::Offer { space: *space, standing: None, records: records.into() };
                    self.actions.push_back(Action::Send(conn, encode(&offer)));
                }
                let open = (!self.unopened.is_empty())
                    .then(|| ToNode::Admin(encode(&AdminRequest::Open(self.unopened.clone()))));
                self.actions.extend(open.map(|request| Action::Send(conn, encode(&request))));
                let propose =
                    if self.accepts_loss { AdminRequest::ProposeAcceptingLoss } else { AdminRequest::Propose };
                let requests =
                    [self.proposal.clone().map(propose), self.withdrawal.clone().map(AdminRequest::Withdraw)];
                for request in requests.into_iter().flatten() {
                    self.actions.push_back(Action::Send(conn, encode(&ToNode::Admin(encode(&request)))));
                }
            }
            Input::Received(conn, frame) if !frame.is_empty() && conn.0 > self.outdated_attempt => {
                self.take_answer(decode(&frame).expect("a node's frames can be decoded"), now);
                if self.next_wake().is_none() {
                    self.actions.push_back(Action::Close(current));
                }
            }
            _ => {}
        }
    }

    fn take_answer(&mut self, answer: ToDevice, now: Now) {
        match answer {
            ToDevice::Verdicts { verdicts, .. } => {
                for (change, verdict) in verdicts {
                    match verdict {
                        Verdict::Saved => self.unsaved.retain(|(_, record)| record.change.id() != change),
                        // A purge is gone if its object has expired meanwhile.
                        Verdict::Gone => {
                            self.unsaved.retain(|(_, it)| it.change.id() != change || !it.change.is_purge())
                        }
                        Verdict::Refused(why) => panic!("the admin's change {change:?} was refused: {why:?}"),
                        _ => self.next_attempt_at = self.next_attempt_at.min(now + ms(200)),
                    }
                }
            }
            ToDevice::Admin(reply) => {
                let Ok(AdminReply::Status(_)) = decode(&reply) else { return };
                self.unopened.clear();
                // That node may yet lose its disk, so the proposal stands until the map is in force.
                self.next_attempt_at = now + PATIENCE;
            }
            _ => {}
        }
    }

    pub(crate) fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub(crate) fn next_wake(&self) -> Option<Now> {
        (!self.unsaved.is_empty() || self.proposal.is_some() || !self.unopened.is_empty())
            .then_some(self.next_attempt_at)
    }
}

impl World {
    /// The operator's machine, to cut it off from some nodes.
    pub fn operator(&self) -> Host {
        OPERATOR
    }

    /// Whether the operator awaits a verdict, as on what it repeats after a restore.
    pub(crate) fn is_operator_offering(&self) -> bool {
        matches!(&self.machines[OPERATOR.0].process, Some(Process::Operator(it)) if !it.unsaved.is_empty())
    }

    /// Whether it awaits one on an edit that takes a role away, or gives it anew. `cluster open` repeats those before it opens.
    fn is_operator_revoking(&self) -> bool {
        let Some(Process::Operator(operator)) = &self.machines[OPERATOR.0].process else { return false };
        let steps = self.record.roles.values().flat_map(|roles| roles.windows(2));
        let mut revocations =
            steps.filter(|step| step[1].1 <= step[0].1).map(|step| step[1].0).chain(self.record.narrowings());
        revocations.any(|revocation| operator.unsaved.iter().any(|(_, record)| record.change.id() == revocation))
    }

    fn instruct_operator(&mut self, instruct: impl FnOnce(&mut Operator)) {
        let nodes = self.map().nodes.iter().map(|node| node.index).collect();
        let Some(Process::Operator(operator)) = &mut self.machines[OPERATOR.0].process else {
            panic!("the operator never stops")
        };
        operator.nodes = nodes;
        operator.next_attempt_at = Now::ZERO;
        instruct(operator);
        self.wake_soon(OPERATOR);
    }

    pub(crate) fn edit_members(&mut self, space: SpaceId, edit: MemberEdit) -> ChangeId {
        self.edit_members_as(OPERATOR, space, edit)
    }

    /// Starts to allow private types in a space. Returns the change that does so.
    pub fn allow_private(&mut self, space: SpaceId) -> ChangeId {
        self.change_members(OPERATOR, space, Kind::Extension, Extension::PrivateTypes.payload())
    }

    /// Starts to delete a space. Returns the change that does so.
    pub fn delete_space(&mut self, space: SpaceId) -> ChangeId {
        let id = self.change_members(OPERATOR, space, Kind::Extension, Extension::DeleteSpace.payload());
        self.trace(OPERATOR, format_args!("DELETE {space:?} with {id:?}"));
        self.record.deletions.insert(space, id);
        // A tablet refuses its own writes of which it has not heard that they are saved.
        for (tablet, app) in self.apps.iter_mut().filter(|(tablet, _)| tablet.space == space) {
            for seen in app.seen.values_mut() {
                seen.retain(|change| self.record.changes[change].author != *tablet);
            }
        }
        id
    }

    /// Starts to erase an object, which some device must have offered. Returns the purge.
    pub fn erase(&mut self, object: TreeId) -> ChangeId {
        let root = self.record.roots[&object].clone();
        let change = Change::purge(&self.admin, &root).expect("it is an object");
        let (id, space) = (change.id(), root.space);
        self.trace(OPERATOR, format_args!("ERASE {object:?} with {id:?}"));
        self.record.add(Tablet { host: OPERATOR, space }, &root.ty, (object, id, Heads::default()), None).required =
            true;
        self.record.erased.insert(object);
        let record = Record { ty: root.ty, nonce: None, change };
        self.instruct_operator(|operator| {
            operator.purges.push((space, record.clone()));
            operator.unsaved.push((space, record));
        });
        id
    }

    /// The operator offers the edit, with the key of `author`.
    fn edit_members_as(&mut self, author: Host, space: SpaceId, edit: MemberEdit) -> ChangeId {
        let id = self.change_members(author, space, Kind::Opaque, edit.payload());
        self.trace(OPERATOR, format_args!("EDIT {id:?} in {space:?}: {edit:?}"));
        id
    }

    pub(crate) fn change_members(&mut self, author: Host, space: SpaceId, kind: Kind, payload: Payload) -> ChangeId {
        let (tree, ty) = (Root::members(space, self.admin.id()).id(), TypeName::members());
        let last = self.member_edits(space).last().map(Change::id);
        let parents = Heads::one(last.unwrap_or(tree.as_change()));
        let change = Change::sign(&self.machines[author.0].key, tree, parents.clone(), 0, kind, payload);
        let change = change.expect("a membership edit is well-formed");
        let id = change.id();
        self.record.add(Tablet { host: OPERATOR, space }, &ty, (tree, id, parents), None).required = true;
        let record = Record { ty, nonce: last.is_none().then(Nonce::default), change };
        self.instruct_operator(|operator| {
            operator.edits.push((space, record.clone()));
            operator.unsaved.push((space, record));
        });
        id
    }

    /// A space's members, with all edits that the operator knows of.
    pub(crate) fn edited_members(&self, space: SpaceId) -> Members {
        let mut members = Members::new(space, self.admin.id());
        for edit in self.member_edits(space) {
            members.apply(edit);
        }
        members
    }

    /// The edits of a space's membership that the operator knows of, in order.
    pub(crate) fn member_edits(&self, space: SpaceId) -> impl Iterator<Item = &Change> {
        let Some(Process::Operator(operator)) = &self.machines[OPERATOR.0].process else {
            panic!("the operator never stops")
        };
        operator.edits.iter().filter(move |(of, _)| *of == space).map(|(_, record)| &record.change)
    }

    /// Has the operator go by the memberships as they were after the edit `last`, as a restored cluster shows them.
    pub fn forget_member_edits_after(&mut self, last: ChangeId) {
        self.record.has_forked_members = true;
        self.instruct_operator(|Operator { edits, unsaved, .. }| {
            edits.truncate(edits.iter().position(|(_, record)| record.change.id() == last).expect("a known edit") + 1);
            // An edit whose verdict was still on its way would be offered to the restored cluster, and so not be lost.
            unsaved.retain(|edit| edits.contains(edit));
        });
    }

    /// Offers all edits of memberships and all purges again, as the journal does after a restore.
    pub fn repeat_member_edits(&mut self) {
        self.instruct_operator(|operator| {
            operator.unsaved = [&operator.edits[..], &operator.purges].concat();
            operator.outdated_attempt = operator.attempt;
        });
    }

    /// Has the operator forget the edits of memberships that the restored nodes' disks lack.
    pub fn forget_lost_member_edits(&mut self) {
        let edits = self.spaces.iter().flat_map(|space| self.member_edits(*space)).map(Change::id);
        let lost = Vec::from_iter(edits.filter(|edit| !self.nodes.iter().any(|node| self.has_record(*edit, *node))));
        self.record.has_forked_members |= !lost.is_empty();
        self.instruct_operator(|Operator { edits, unsaved, .. }| {
            edits.retain(|(_, record)| !lost.contains(&record.change.id()));
            unsaved.retain(|edit| edits.contains(edit));
        });
    }

    /// Starts to revoke a tablet as the journal does, if the cluster with this `map` had saved that. Returns the last edit.
    pub fn repeat_revocation(&mut self, tablet: Tablet, map: &ClusterMap) -> ChangeId {
        let cap = Members::new(tablet.space, self.admin.id()).edits(&[self.device_id(tablet)], None).remove(0);
        let edit = self.edit_members(tablet.space, cap);
        let repeat = instep_model::Extension::Repeat { edit, saved_by: vec![map.node_numbers()] };
        self.change_members(OPERATOR, tablet.space, Kind::Extension, repeat.payload())
    }

    /// A tablet's public key.
    pub fn device_id(&self, tablet: Tablet) -> instep_model::DeviceId {
        self.machines[tablet.host.0].key.id()
    }

    /// Starts to give tablets of one space a role, or to revoke them. Returns the membership change.
    pub fn grant(&mut self, tablets: &[Tablet], role: Option<Role>) -> ChangeId {
        self.grant_as(OPERATOR, tablets, role)
    }

    /// [`World::grant`], by a machine that has the role of admin.
    pub fn grant_as(&mut self, author: impl Into<Host>, tablets: &[Tablet], role: Option<Role>) -> ChangeId {
        let author = author.into();
        let devices = Vec::from_iter(tablets.iter().map(|tablet| self.machines[tablet.host.0].key.id()));
        let (space, members) = (tablets[0].space, self.edited_members(tablets[0].space));
        let changes = members.edits(&devices, role).into_iter().map(|edit| self.edit_members_as(author, space, edit));
        let change = changes.reduce(|_, later| later).expect("an edit");
        for tablet in tablets {
            self.record.roles.entry(*tablet).or_default().push((change, role));
            let readable = (role < Some(Role::Writer)).then(Default::default);
            self.record.readable.entry(*tablet).or_default().push((change, readable));
        }
        change
    }

    /// Starts to make a tablet a writer of some `types`, and of others that it may `create_only`. Returns the membership change.
    pub fn grant_types(&mut self, tablet: Tablet, types: &[&str], create_only: &[&str]) -> ChangeId {
        self.grant_rights(tablet, [types, create_only, &[]])
    }

    /// [`World::grant_types`], with the private types that it may only read in third place.
    pub fn grant_rights(&mut self, tablet: Tablet, names: [&[&str]; 3]) -> ChangeId {
        let [types, create_only, read] = names.map(|names| names.iter().map(|it| crate::app::type_name(it)).collect());
        let (device, rights) =
            (self.machines[tablet.host.0].key.id(), instep_model::TypeRights { types, create_only, read });
        let writes = names[2].is_empty() || names[..2].iter().any(|names| !names.is_empty());
        let edits = self.edited_members(tablet.space).edits_by_type(&[device], &rights);
        let change = self.change_members(OPERATOR, tablet.space, Kind::Extension, edits[0].payload());
        self.trace(OPERATOR, format_args!("GRANT {change:?} to {tablet:?}: {rights:?}"));
        self.record
            .roles
            .entry(tablet)
            .or_default()
            .push((change, Some(if writes { Role::Writer } else { Role::Reader })));
        let readable = names.iter().flat_map(|names| names.iter().map(|it| crate::app::type_name(it))).collect();
        self.record.readable.entry(tablet).or_default().push((change, Some(readable)));
        let always = self.record.limited.entry(tablet).or_insert_with(|| rights.types.iter().cloned().collect());
        always.retain(|ty| rights.types.contains(ty));
        change
    }

    /// Starts to let devices into a restored cluster, which waits until all its nodes have recovered.
    pub fn open_cluster(&mut self) {
        let statuses = self.map().nodes.iter().map(|node| self.try_node(self.nodes[usize::from(node.index)]));
        let is_settled =
            statuses.map(|node| node.map(|node| node.status())).all(|it| it.is_some_and(|it| !it.has_loss));
        let may_open = is_settled && !self.is_operator_revoking();
        // Until the lost cutoffs are saved again, a tablet that brings one back can close its space a second time.
        if !may_open || self.open_closures() || self.is_operator_offering() && !self.record.cutoffs.is_empty() {
            self.schedule(self.now + ms(100), Event::Call(Self::open_cluster));
        }
    }

    /// From now on, has the operator open whatever is closed. That is for runs in which two owners lose data together.
    pub fn keep_opening(&mut self) {
        self.open_closures();
        self.schedule(self.now + ms(2000), Event::Call(Self::keep_opening));
    }

    /// Waits for the closure that has to follow the losses of these nodes, checks that it blames no other, and
    /// [keeps opening](World::keep_opening).
    #[track_caller]
    pub fn open_once_closed(&mut self, losers: &[Host]) {
        let blamed = |world: &mut Self| {
            let statuses = world.nodes.iter().filter_map(|node| Some(world.try_node(*node)?.status()));
            Vec::from_iter(statuses.flat_map(|it| it.closure.nodes()).map(|node| world.nodes[usize::from(node)]))
        };
        self.wait_until("the losses close the cluster", ms(20_000), |world| !blamed(world).is_empty());
        assert!(blamed(self).iter().all(|node| losers.contains(node)), "the closure blames a node that lost nothing");
        self.keep_opening();
    }

    /// Returns whether there is any.
    fn open_closures(&mut self) -> bool {
        let closures = self.nodes.iter().filter_map(|node| Some(self.try_node(*node)?.status()));
        let closures = Vec::from_iter(closures.filter(|status| !status.removed).map(|status| status.closure));
        let losses = Vec::from_iter(closures.iter().flat_map(|closure| closure.losses()));
        // An instruction ends the attempt that is under way, and several restores may each be waiting to open.
        let is_under_way =
            matches!(&self.machines[OPERATOR.0].process, Some(Process::Operator(it)) if it.unopened == losses);
        if !losses.is_empty() && !is_under_way {
            self.trace(OPERATOR, format_args!("OPEN"));
            self.instruct_operator(|operator| operator.unopened.clone_from(&losses));
        }
        if !losses.is_empty() {
            self.record.closed_at = self.now;
        }
        !losses.is_empty()
    }

    /// Starts a change of map that adds a new node, removes one, or both. Returns the new node.
    pub fn change_map(&mut self, add: bool, remove: Option<Host>) -> Option<Host> {
        assert!(self.is_map_in_force(), "one change of map at a time");
        self.propose_map(add, remove)
    }

    /// [`World::change_map`], although some node may not have seen the last change through.
    pub fn propose_map(&mut self, add: bool, remove: Option<Host>) -> Option<Host> {
        match remove {
            Some(node) if add => self.change_nodes(0, &[node], &[]),
            _ => self.change_nodes(add.into(), &[], remove.as_slice()),
        }
        .pop()
    }

    /// Starts one change of map that adds so many nodes, and replaces and removes others. Returns the new nodes.
    pub fn change_nodes(&mut self, added: usize, replaced: &[Host], removed: &[Host]) -> Vec<Host> {
        let (first_new, mut nodes) = (self.nodes.len(), self.map().nodes.clone());
        nodes.retain(|node| !removed.contains(&self.nodes[usize::from(node.index)]));
        let old = Vec::from_iter(nodes.extract_if(.., |node| replaced.contains(&self.nodes[usize::from(node.index)])));
        for NodeInfo { zone, .. } in old {
            nodes.push(NodeInfo { zone, ..self.add_node_machine() });
        }
        nodes.extend((0..added).map(|_| self.add_node_machine()));
        let map = self.map().successor(&self.admin, nodes).expect("a map of at least three nodes");
        let accepts_loss = replaced.iter().chain(removed).any(|node| self.machines[node.0].retired);
        self.propose(map, accepts_loss);
        let new = self.nodes[first_new..].to_vec();
        for node in &new {
            self.start(*node);
        }
        new
    }

    /// Starts a change to the same nodes in other groups, which gives most spaces two or three new owners.
    pub fn change_table(&mut self, seed: u64) {
        let same = self.map().successor(&self.admin, self.map().nodes.clone());
        self.propose(same.and_then(|map| map.with_new_table(&self.admin, seed)).expect("the same nodes"), false);
    }

    /// Starts a change that gives one space these owners.
    pub fn move_space(&mut self, space: SpaceId, owners: [Host; 3]) {
        let index = |host| self.nodes.iter().position(|node| *node == host).expect("a node") as NodeIndex;
        let map = self.map().with_space_on(&self.admin, space, owners.map(index));
        self.propose(map.expect("owners in three zones"), false);
    }

    fn propose(&mut self, map: ClusterMap, accepts_loss: bool) {
        let nodes = Vec::from_iter(map.nodes.iter().map(|node| node.index));
        let moves = Vec::from_iter(self.spaces.iter().map(|space| (self.map().owners(space), map.owners(space))));
        self.trace(OPERATOR, format_args!("MAP {} of {nodes:?}, with the owners {moves:?}", map.version));
        self.maps.push(map.clone());
        self.instruct_operator(|operator| {
            operator.proposal = Some(map);
            operator.accepts_loss = accepts_loss;
        });
    }

    /// Starts to withdraw the change that is under way. If that comes before the seal, [`World::is_map_in_force`] will
    /// make the withdrawal the newest map.
    pub fn withdraw_change(&mut self) {
        let [.., old, next] = &self.maps[..] else { panic!("no change has been proposed") };
        let map = old.withdrawal(&self.admin, next).expect("the same nodes");
        self.trace(OPERATOR, format_args!("MAP {} withdraws", map.version));
        self.instruct_operator(|operator| operator.withdrawal = Some(map));
    }

    /// Starts to move a restored cluster past the maps that it has lost, of which the operator's file is `known`.
    pub fn begin_era(&mut self, known: u64) {
        let map = self.map().begin_era(&self.admin, known, 0).expect("the same nodes");
        self.trace(OPERATOR, format_args!("ERA {}", map.version));
        self.maps.push(map.clone());
        self.instruct_operator(|operator| (operator.proposal, operator.accepts_loss) = (Some(map), false));
    }

    /// [`World::open_cluster`], behind the beginning of a new era, as `cluster open` does it.
    pub fn open_in_new_era(&mut self) {
        self.begin_era(self.map().version);
        self.wait_until("the era has begun", ms(60_000), Self::is_map_in_force);
        self.open_cluster();
    }

    /// Whether the newest map is in force on all its nodes, with no change under way.
    pub fn is_map_in_force(&mut self) -> bool {
        let Some(Process::Operator(operator)) = &self.machines[OPERATOR.0].process else { return false };
        let Some(map) = &operator.proposal else { return true };
        let mut maps = self.nodes.iter().filter_map(|node| Some(self.try_node(*node)?.status().map));
        if let Some(chosen) = operator.withdrawal.as_ref().and_then(|it| maps.find(|map| map == it)) {
            self.maps.push(chosen);
            self.instruct_operator(|operator| operator.proposal = operator.withdrawal.take());
            return self.is_map_in_force();
        }
        let in_force = map.nodes.iter().all(|node| {
            let status = self.try_node(self.nodes[usize::from(node.index)]).map(|node| node.status());
            status.is_some_and(|status| status.map.version == map.version && status.transition.is_none())
        });
        if in_force {
            self.instruct_operator(|operator| {
                operator.proposal = None;
                operator.withdrawal = None;
            });
        }
        in_force
    }
}
