//! `instep space grant`, `revoke` and `label`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use instep_api::Code;
use instep_backup::{Entry, Intent, Journal};
use instep_model::{ChangeId, DeviceId, Grant, Members, Role, SECRET_MARK, SpaceId, TypeName, TypeRights};
use instep_net::{Client, ClientError, Consent, Edited, clock_ms};

use super::device_list::{self, DeviceList, Devices, name_some};
use super::draining::Draining;
use super::former_admins;
use super::journal::JournalFolder;
use super::space::{Access, in_space, parse_name, space_id};
use super::survey::{Depth, Survey};
use crate::exit::{bad_input, failure};
use crate::output::note;

#[derive(Args)]
pub struct Granting {
    #[command(flatten)]
    whom: Whom,
    /// What they may do; it replaces any role that they had
    #[arg(long)]
    role: RoleName,
    /// Let a writer write only these types, and those of --create-only. It still receives all that are not private
    #[arg(long, value_name = "TYPE,...", value_delimiter = ',')]
    types: Vec<TypeName>,
    /// Let a writer create objects of these types, but not change or delete any, not even its own
    #[arg(long, value_name = "TYPE,...", value_delimiter = ',')]
    create_only: Vec<TypeName>,
    /// Let a reader, or a writer that is limited to some types, read these private types too
    #[arg(long, value_name = "private/TYPE,...", value_delimiter = ',')]
    read: Vec<TypeName>,
    /// Also let in those that have been revoked in this space. Without it, a grant that names one changes nothing
    #[arg(long)]
    reinstate: bool,
    /// Also give more to devices that are limited to some types, or that --from lists. Without it, such a grant changes nothing
    #[arg(long)]
    widen: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(Args)]
pub struct Labelling {
    #[command(flatten)]
    whom: Whom,
    /// The label of each DEVICE. In a list, each id has its own label after it
    #[arg(long = "as", value_name = "LABEL", required_unless_present = "from", conflicts_with = "from")]
    label: Option<String>,
    #[command(flatten)]
    access: Access,
}

#[derive(Args)]
pub struct Whom {
    /// The space's name, or its whole id
    space: String,
    #[command(flatten)]
    devices: Devices,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum RoleName {
    /// Receives the space, but no type whose name starts with private/
    Reader,
    /// Also reads those, and writes objects
    Writer,
    /// Also grants and revokes
    Admin,
}

impl Granting {
    pub async fn run(self) -> Result<()> {
        let Self { whom, role, types, create_only, read, reinstate, widen, access } = self;
        let [types, create_only, read] = [types, create_only, read].map(BTreeSet::from_iter);
        let grant = grant_of(role, TypeRights { types, create_only, read })?;
        let client = &access.client()?;
        let list = whom.devices.read(&client.map())?;
        let before = give(&access, client, &whom.space, &list, &grant, Consent { reinstate, widen }).await?;
        let devices = &list.devices;
        let unchanged = those(devices, |device| before.grant(device).as_ref() == Some(&grant)).len();
        note(format_args!("granted: {}; already had that role: {unchanged}", devices.len() - unchanged));
        Ok(())
    }
}

/// Gives the devices of a `list` a grant and their labels, in the space with the `given` name. Returns them as they were before.
pub async fn give(
    access: &Access,
    client: &Client,
    given: &str,
    list: &DeviceList,
    grant: &Grant,
    consent: Consent,
) -> Result<Members> {
    let (space, devices) = (space_id(client, given), &list.devices);
    let members = look_up(client, space, devices).await.map_err(in_space(given))?;
    device_list::ensure_public(devices, &client.map(), &members)?;
    let folder = access.journal(client);
    let journal = folder.read()?;
    let request = Request { client, space, members: &members, list, grant, consent };
    request.check(&journal).await.map_err(in_space(given))?;

    if let Some(old) = client.guard_private_types(space, grant).await.map_err(in_space(given))? {
        note(format_args!(
            "node {old} runs 0.10.0, so every member can read private types until all nodes are upgraded; run \
             `instep space allow-private` then"
        ));
    }
    let may_demote = grant.role() != Role::Admin;
    if may_demote {
        prepare_to_resign(client, &folder, space, &members, devices).await;
    }
    let edited = client.grant(space, devices, grant, consent).await;
    let Edited { before, changes } = edited.map_err(in_space(given))?;
    // A first grant limits nothing, and undoes no earlier entry.
    let journalled = journal.limited(space);
    let limited = those(devices, |device| before.has_named(device) || journalled.contains(device));
    if !limited.is_empty() {
        let intent =
            if consent.reinstate { Intent::reinstate(limited, grant) } else { Intent::limit(limited, Some(grant)) };
        folder.record(space, before.name().unwrap_or_default(), intent, changes)?;
    }
    if !list.labels.is_empty() {
        let labelled = client.set_labels(space, &list.labels).await;
        labelled.context("the grant is saved, but not the labels; run this again")?;
    }
    let admins = former_admins::among(&before, devices);
    // A list of former admins alone is the repeat of a demotion.
    let has_admin = devices.iter().any(|device| before.role(device) == Some(Role::Admin)) || admins == *devices;
    if may_demote && has_admin {
        former_admins::settle(client, &folder, space, &admins).await?;
    }
    Ok(before)
}

/// A grant, for the checks that need the list or the journal. [`Client::grant`] makes the others.
struct Request<'a> {
    client: &'a Client,
    space: SpaceId,
    members: &'a Members,
    list: &'a DeviceList,
    grant: &'a Grant,
    consent: Consent,
}

impl Request<'_> {
    async fn check(&self, journal: &Journal) -> Result<(), ClientError> {
        let Self { client, space, members, list, consent, .. } = *self;
        // The space may have been restored, or missed by `cluster revoke`.
        let bans = journal.bans();
        let ban = |device: &DeviceId| bans.get(device).copied().max(members.ban(device));
        refuse(those(&list.devices, |device| ban(device).is_some_and(|ban| !ban.is_lifted)), ClientError::Banned)?;
        // Reading all edits takes long in a space with many members.
        if self.check_beside(journal, &BTreeSet::new()).is_err() {
            self.check_beside(journal, &client.members_and_edits(space).await?.1)?;
        }
        if consent.widen {
            return Ok(());
        }
        let is_reinstated = |device: &DeviceId| {
            consent.reinstate
                && list.listed.contains_key(device)
                && members.has_granted(device)
                && members.role(device).is_none()
        };
        let last_grants = client.last_grants(space, &those(&list.devices, is_reinstated), Role::Reader).await?;
        let is_widened = |device: &DeviceId| {
            let (present, shown) = (members.grant(device), list.listed.get(device).and_then(Option::as_ref));
            present.iter().chain(shown).chain(last_grants.get(device)).any(|had| self.widens(device, had))
        };
        refuse(those(&list.devices, is_widened), ClientError::Limited)
    }

    /// A space with these `edits` may have been restored, and lack a revocation or a limit that the journal has.
    fn check_beside(&self, journal: &Journal, edits: &BTreeSet<ChangeId>) -> Result<(), ClientError> {
        let devices = &self.list.devices;
        if !self.consent.reinstate {
            let revoked = journal.lacking_revocations(self.space, edits);
            refuse(those(devices, |device| revoked.contains(device)), ClientError::Revoked)?;
        }
        if !self.consent.widen {
            let lost = journal.lacking_grants(self.space, edits);
            let is_widened = |device: &DeviceId| lost.get(device).is_some_and(|had| self.widens(device, had));
            refuse(those(devices, is_widened), ClientError::Limited)?;
        }
        Ok(())
    }

    /// Whether it needs `--widen` for a device that `had` a grant. Naming a device and a higher role for it is meant, but
    /// a list may be old, or be run again for its labels.
    fn widens(&self, device: &DeviceId, had: &Grant) -> bool {
        let may_be_a_slip = had.types().is_some() || self.list.listed.contains_key(device);
        may_be_a_slip && !had.covers(self.grant)
    }
}

pub async fn revoke(access: &Access, whom: Whom, when_drained: Option<Duration>) -> Result<()> {
    let client = &access.client()?;
    let devices = &whom.devices.read(&client.map())?.devices;
    let space = space_id(client, &whom.space);
    let mut members = look_up(client, space, devices).await;
    // Devices will bring back a space that the backups lack, with the members that they last saw.
    if matches!(members, Err(ClientError::NoSuchSpace))
        && parse_name(&whom.space).is_ok()
        && !whom.space.contains(SECRET_MARK)
        && is_closed(client, space).await
    {
        note(format_args!("the backup has no space {:?}, so it is created; check that the name is right", whom.space));
        client.create_checked_space(&whom.space).await?;
        members = look_up(client, space, devices).await;
    }
    let members = members.map_err(in_space(&whom.space))?;
    device_list::ensure_public(devices, &client.map(), &members)?;
    let folder = access.journal(client);
    ensure_known(client, &folder, space, devices, &members).await?;
    let Some(patience) = when_drained else { return take_out(client, &folder, &whom.space, &members, devices).await };
    let mut draining = Draining::begin(client, space, &members, devices, patience)?;
    while let Some(drained) = draining.next().await? {
        take_out(client, &folder, &whom.space, &members, &drained).await?;
    }
    Ok(())
}

async fn take_out(
    client: &Client,
    folder: &JournalFolder,
    given: &str,
    members: &Members,
    devices: &[DeviceId],
) -> Result<()> {
    let space = space_id(client, given);
    prepare_to_resign(client, folder, space, members, devices).await;
    let Edited { before, changes } = client.set_grant(space, devices, None).await.map_err(in_space(given))?;
    let (name, intent) = (before.name().unwrap_or_default(), Intent::limit(devices.to_vec(), None));
    folder.record_all(&[Entry::new(space, name, clock_ms(), intent, changes).saved_under(&client.map())])?;
    let admins = former_admins::among(&before, devices);
    if !admins.is_empty() {
        former_admins::settle(client, folder, space, &admins).await?;
    }
    let unchanged = those(devices, |device| before.role(device).is_none()).len();
    note(format_args!("revoked: {}; were not members: {unchanged}", devices.len() - unchanged));
    Ok(())
}

impl Labelling {
    pub async fn run(self) -> Result<()> {
        let Self { whom, label, access } = self;
        let client = &access.client()?;
        let DeviceList { devices, mut labels, .. } = whom.devices.read(&client.map())?;
        if let Some(label) = label {
            device_list::ensure_fit_label(&label)?;
            labels = devices.iter().map(|device| (*device, label.trim().into())).collect();
        }
        let unlabelled = those(&devices, |device| labels.binary_search_by_key(device, |(id, _)| *id).is_err());
        ensure!(
            unlabelled.is_empty(),
            bad_input(format!("nothing was changed: no label follows {}", name_some(&unlabelled)))
        );
        let space = space_id(client, &whom.space);
        let members = client.members_among(space, &devices).await.map_err(in_space(&whom.space))?;
        let strangers = those(&devices, |device| !members.has_granted(device));
        // One of them may be an old secret, so none is quoted.
        let cause = format!(
            "nothing was changed: the space has never had {} of those devices; `instep space members` shows the ids",
            strangers.len()
        );
        ensure!(strangers.is_empty(), failure(Code::NotFound, cause));
        client.set_labels(space, &labels).await.map_err(in_space(&whom.space))?;
        note(format_args!("labelled: {}", labels.len()));
        Ok(())
    }
}

pub(super) fn grant_of(role: RoleName, rights: TypeRights) -> Result<Grant> {
    let role = match role {
        RoleName::Reader => Role::Reader,
        RoleName::Writer => Role::Writer,
        RoleName::Admin => Role::Admin,
    };
    let named = rights.types.iter().chain(&rights.create_only).chain(&rights.read);
    for ty in named.filter(|ty| ty.as_str().trim() != ty.as_str()) {
        note(format_args!("warning: the spaces in {ty:?} are taken as part of the type's name"));
    }
    Grant::new(role, rights).map_err(|error| bad_input(error.to_string()))
}

fn those(devices: &[DeviceId], is_one: impl Fn(&DeviceId) -> bool) -> Vec<DeviceId> {
    devices.iter().copied().filter(is_one).collect()
}

/// Fails if there are any `devices`.
fn refuse(devices: Vec<DeviceId>, why: fn(Vec<DeviceId>) -> ClientError) -> Result<(), ClientError> {
    if devices.is_empty() { Ok(()) } else { Err(why(devices)) }
}

async fn look_up(client: &Client, space: SpaceId, devices: &[DeviceId]) -> Result<Members, ClientError> {
    client.members_among(space, &device_list::to_look_up(devices)).await
}

/// Call it before `devices` cease to be admins, in case the client's own key is among them.
async fn prepare_to_resign(
    client: &Client,
    folder: &JournalFolder,
    space: SpaceId,
    members: &Members,
    devices: &[DeviceId],
) {
    if devices.contains(&client.id()) {
        former_admins::prepare_to_resign(client, folder, space, &former_admins::among(members, devices)).await;
    }
}

/// Fails if the space has never had one of `devices`, since revoking a mistyped id would leave the real device in.
/// Their revocation is stored all the same: a grant that timed out may yet be saved, and nothing else outranks it.
/// A restored space may have lost the grant, so until it is opened, a note has to do.
async fn ensure_known(
    client: &Client,
    folder: &JournalFolder,
    space: SpaceId,
    devices: &[DeviceId],
    members: &Members,
) -> Result<()> {
    let strangers = Vec::from_iter(devices.iter().filter(|device| !members.has_granted(device)).copied());
    if strangers.is_empty() {
        return Ok(());
    }
    let named = name_some(&strangers);
    if !is_closed(client, space).await {
        let edited = client.set_role(space, &strangers, None).await.context("no member was revoked")?;
        folder.record(space, members.name().unwrap_or_default(), Intent::limit(strangers, None), edited.changes)?;
        let cause = format!(
            "no member was revoked: the space has never had {named}; `instep space members` shows the ids. A grant to \
             those that is still on its way will not let them in"
        );
        return Err(failure(Code::NotFound, cause));
    }
    note(format_args!("the backup has no grant for {named}; check that no id is mistyped"));
    Ok(())
}

/// Only the cluster's admin can ask, and get into a space that is.
async fn is_closed(client: &Client, space: SpaceId) -> bool {
    client.id() == client.map().admin && Survey::take(client, Depth::Nodes).await.closure().closes(&space)
}
