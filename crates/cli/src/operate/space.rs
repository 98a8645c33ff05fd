//! `instep space`: creating and deleting spaces, and enrolling devices in them.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, ValueEnum};
use indicatif::HumanBytes;
use instep_api::Code;
use instep_backup::{Intent, Journal};
use instep_model::{
    ChangeId, DeviceId, Grant, Members, NodeIndex, OWNERS, Role, SECRET_MARK, SpaceId, TypeName, TypeRights,
};
use instep_net::{Client, ClientError, Edited, read_cluster, read_key};
use serde_json::json;

use super::cluster::space_move;
use super::device_list::{self, DeviceList, Devices, name_some};
use super::former_admins;
use super::journal::JournalFolder;
use super::journal::deletions::Deleting;
use super::survey::{Depth, SpaceSummary, Survey, read_admin_key};
use crate::everyday::SHORTEST_SPACE_PREFIX;
use crate::exit::{bad_input, failure};
use crate::output::{Format, count, note, plain};

const NAME_BYTES_MAX: usize = 200;
#[derive(Subcommand)]
pub enum Command {
    /// Create a space, and print its id once it is saved; a repeat prints the same id
    #[command(after_help = "Example:\n  instep space create north --cluster cluster.toml --admin admin.key")]
    Create {
        /// The space's name, unique in the cluster
        #[arg(value_parser = parse_name)]
        name: String,
        #[command(flatten)]
        access: Access,
        #[command(flatten)]
        format: Format,
    },
    /// Give devices a role in a space, and return once that is saved
    #[command(
        after_help = "Example:\n  instep space grant north --from tablets.txt --role writer --cluster cluster.toml --admin admin.key"
    )]
    Grant {
        #[command(flatten)]
        whom: Whom,
        /// What they may do; it replaces any role that they had
        #[arg(long)]
        role: RoleName,
        /// Let a writer write only these types, and those of --create-only. It still receives all
        #[arg(long, value_name = "TYPE,...", value_delimiter = ',')]
        types: Vec<TypeName>,
        /// Let a writer create objects of these types, but not change or delete any, not even its own
        #[arg(long, value_name = "TYPE,...", value_delimiter = ',')]
        create_only: Vec<TypeName>,
        /// Also let in those that have been revoked. Without it, a grant that names one changes nothing
        #[arg(long)]
        reinstate: bool,
        #[command(flatten)]
        access: Access,
    },
    /// Take devices out of a space, and return once that is saved
    #[command(
        after_help = "Example:\n  instep space revoke north \"$LOST_TABLET\" --cluster cluster.toml --admin admin.key"
    )]
    Revoke {
        #[command(flatten)]
        whom: Whom,
        #[command(flatten)]
        access: Access,
    },
    /// Delete a space for good, and free its room on the nodes; takes the cluster's admin key
    #[command(
        after_help = "Its name can never be used again. Its devices stop syncing, and their unsaved writes are refused.\n\n\
                      Example:\n  instep space delete north --cluster cluster.toml --admin admin.key"
    )]
    Delete {
        /// The space's name, or its whole id
        space: String,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        access: Access,
    },
    /// Erase objects for good, from every node and device
    #[command(
        after_help = "Only their ids and types stay, and those ids and names can never be used again. Unsaved writes to them are dropped.\n\n\
                      Example:\n  instep space erase north \"$CUSTOMER\" --cluster cluster.toml --admin admin.key"
    )]
    Erase(super::erase::Erase),
    /// Have a type's objects expire some time after their creation, or show a space's retention
    #[command(after_help = "Objects go only when `instep cluster expire` runs, so run that from a timer.\n\n\
                      Example:\n  instep space retain north --type reading --keep 30d --cluster cluster.toml --admin admin.key")]
    Retain(super::retain::Retain),
    /// Move a space to other nodes while it goes on saving; takes the cluster's admin key
    #[command(after_help = "Example:\n  instep space move north --cluster cluster.toml --admin admin.key")]
    Move {
        /// The space's name, or its whole id
        space: String,
        /// Its three new owners, the home first [default: the group with the fewest bytes and devices]
        #[arg(long, value_name = "N,N,N", value_parser = space_move::parse_owners)]
        to: Option<[NodeIndex; OWNERS]>,
        #[command(flatten)]
        access: Access,
    },
    /// List the cluster's spaces, with the room that each takes on a node; takes the cluster's admin key
    List {
        /// List the deleted spaces instead
        #[arg(long)]
        deleted: bool,
        #[command(flatten)]
        access: Access,
        #[command(flatten)]
        format: Format,
    },
    /// List a space's devices and their roles
    Members {
        /// The space's name, id or id prefix
        space: String,
        #[command(flatten)]
        access: Access,
        #[command(flatten)]
        format: Format,
    },
}

#[derive(Args)]
pub struct Access {
    /// The cluster file
    #[arg(long, value_name = "FILE", env = "INSTEP_CLUSTER")]
    cluster: PathBuf,
    /// The cluster's admin key file or, except to create and delete, that of a device with the admin role
    #[arg(long, value_name = "KEY", env = "INSTEP_ADMIN")]
    admin: PathBuf,
    /// Give up after this many seconds without progress
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    timeout: u32,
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
    /// Receives the space
    Reader,
    /// Also writes objects
    Writer,
    /// Also grants and revokes
    Admin,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { name, access, format } => {
            ensure!(!name.contains(SECRET_MARK), bad_input("that is a secret, and a space's name is public"));
            let client = access.client()?;
            read_admin_key(&access.admin, &client.map()).context("only the cluster's admin creates spaces")?;
            let id = client.create_space(&name).await?;
            format.print(&json!({"id": id, "name": name}), id)
        }
        Command::Grant { whom, role, types, create_only, reinstate, access } => {
            let rights =
                TypeRights { types: types.into_iter().collect(), create_only: create_only.into_iter().collect() };
            set_grant(&access, whom, Some(&grant_of(role, rights)?), reinstate).await
        }
        Command::Revoke { whom, access } => set_grant(&access, whom, None, false).await,
        Command::Delete { space, yes, access } => delete_space(&access, &space, yes).await,
        Command::Erase(erase) => erase.run().await,
        Command::Retain(retain) => super::retain::run(retain).await,
        Command::Move { space, to, access } => {
            let client = access.client()?;
            let id = space_id(&client, &space);
            client.members_among(id, &[]).await.map_err(in_space(&space))?;
            space_move::run(&client, &access.admin, &access.cluster, id, to).await
        }
        Command::List { deleted, access, format } => list_spaces(&access, deleted, format).await,
        Command::Members { space, access, format } => list_members(&access.client()?, &space, format).await,
    }
}

impl Access {
    pub(super) fn client(&self) -> Result<Client> {
        let mut client = Client::new(read_key(&self.admin)?, read_cluster(&self.cluster)?);
        client.patience = Duration::from_secs(self.timeout.into());
        Ok(client)
    }

    pub(super) fn journal(&self, client: &Client) -> JournalFolder {
        JournalFolder::beside([&self.admin, &self.cluster], client)
    }
}

fn parse_name(name: &str) -> Result<String> {
    ensure!((1..=NAME_BYTES_MAX).contains(&name.len()), "a name has 1 to {NAME_BYTES_MAX} bytes");
    ensure!(!name.contains(char::is_control), "a name has no control characters");
    ensure!(name.trim() == name, "a name does not begin or end with a space");
    ensure!(name.parse::<SpaceId>().is_err(), "a name of 64 hex digits would be taken for an id");
    Ok(name.into())
}

/// The space with this name or whole id. A command that writes takes no prefix, since a mistyped name such as 4711 may be
/// how the id of another space starts.
pub(super) fn space_id(client: &Client, given: &str) -> SpaceId {
    given.parse().unwrap_or_else(|_| SpaceId::named(&client.map().admin, given))
}

/// [`space_id`] or, if there is no such space, the one whose id starts so. Only the cluster's admin can list spaces, so for
/// other keys a prefix is just a name.
pub(super) async fn space_to_read(client: &Client, given: &str) -> Result<SpaceId> {
    let named = space_id(client, given);
    let may_be_prefix = given.len() >= SHORTEST_SPACE_PREFIX && given.chars().all(|c| c.is_ascii_hexdigit());
    if !may_be_prefix || !matches!(client.members_among(named, &[]).await, Err(ClientError::NoSuchSpace)) {
        return Ok(named);
    }
    let spaces = Survey::take(client, Depth::Spaces).await.spaces();
    let found: Vec<_> = spaces.iter().map(|space| space.id).filter(|id| id.to_string().starts_with(given)).collect();
    ensure!(
        found.len() <= 1,
        bad_input(format!("the ids of {} spaces start with {given}; give more digits, or the name", found.len()))
    );
    Ok(found.first().copied().unwrap_or(named))
}

pub(super) fn in_space(space: &str) -> impl Fn(ClientError) -> anyhow::Error {
    move |error| match error {
        ClientError::NoSuchSpace => failure(
            Code::NotFound,
            format!("space {space:?}: {error}; `instep space list` shows their names and whole ids"),
        ),
        ClientError::Revoked(devices) => bad_input(format!(
            "nothing was changed: space {space:?} has revoked {}; leave those out, or give --reinstate to let them in again",
            name_some(&devices)
        )),
        _ => anyhow::Error::new(error).context(format!("space {space:?}")),
    }
}

fn grant_of(role: RoleName, rights: TypeRights) -> Result<Grant> {
    let role = match role {
        RoleName::Reader => Role::Reader,
        RoleName::Writer => Role::Writer,
        RoleName::Admin => Role::Admin,
    };
    if rights == TypeRights::default() {
        return Ok(Grant::Role(role));
    }
    ensure!(role == Role::Writer, bad_input("--types and --create-only go with --role writer"));
    ensure!(
        rights.types.union(&rights.create_only).all(|ty| ty.as_str() != "all"),
        bad_input("`all` does not stand for every type: to grant every type, leave out --types and --create-only")
    );
    if let Some(ty) = rights.types.intersection(&rights.create_only).next() {
        return Err(bad_input(format!("the type {ty:?} is in both --types and --create-only")));
    }
    for ty in rights.types.union(&rights.create_only).filter(|ty| ty.as_str().trim() != ty.as_str()) {
        note(format_args!("warning: the spaces in {ty:?} are taken as part of the type's name"));
    }
    ensure!(rights.fits(), bad_input(format!("the names of a grant's types may take {} bytes", TypeRights::BYTES)));
    Ok(Grant::Types(rights))
}

async fn set_grant(access: &Access, whom: Whom, grant: Option<&Grant>, reinstate: bool) -> Result<()> {
    let client = &access.client()?;
    let map = client.map();
    let DeviceList { devices, labels } = whom.devices.read(&map)?;
    let space = space_id(client, &whom.space);
    let asked = device_list::to_look_up(&devices);
    let mut members = client.members_among(space, &asked).await;
    // Devices will bring back a space that the backups lack, with the members that they last saw.
    if matches!(members, Err(ClientError::NoSuchSpace))
        && grant.is_none()
        && parse_name(&whom.space).is_ok()
        && !whom.space.contains(SECRET_MARK)
        && is_closed(client, space).await
    {
        note(format_args!("the backup has no space {:?}, so it is created; check that the name is right", whom.space));
        client.create_checked_space(&whom.space).await?;
        members = client.members_among(space, &asked).await;
    }
    let members = members.map_err(in_space(&whom.space))?;
    device_list::ensure_public(&devices, &map, &members)?;
    let folder = access.journal(client);
    if grant.is_none() {
        ensure_known(client, &folder, space, &devices, &members).await?;
    }
    // A revocation goes ahead even if the journal cannot be read.
    let journal = if grant.is_some() { folder.read()? } else { Journal::default() };
    let key = client.id();
    if key != members.cluster_admin() && devices.contains(&key) && grant.map(Grant::role) != Some(Role::Admin) {
        former_admins::prepare_to_resign(client, &folder, space, &former_admins::among(&members, &devices)).await;
    }
    let edited = match grant {
        Some(grant) if reinstate => client.reinstate(space, &devices, grant).await,
        Some(grant) => grant_unless_revoked(client, &journal, space, &devices, grant).await,
        None => client.set_grant(space, &devices, None).await,
    };
    let Edited { before, changes } = edited.map_err(in_space(&whom.space))?;
    // A first grant limits nothing, and undoes no earlier entry.
    let journalled = journal.limited(space);
    let is_limited = |device: &DeviceId| grant.is_none() || before.has_named(device) || journalled.contains(device);
    let limited = Vec::from_iter(devices.iter().copied().filter(is_limited));
    if !limited.is_empty() {
        let intent = match grant {
            Some(grant) if reinstate => Intent::reinstate(limited, grant),
            _ => Intent::limit(limited, grant),
        };
        folder.record(space, before.name().unwrap_or_default(), intent, changes)?;
    }
    if grant.is_some() && !labels.is_empty() {
        client.set_labels(space, &labels).await.context("the grant is saved, but not the labels; run this again")?;
    }
    let admins = former_admins::among(&before, &devices);
    let may_end_an_admin = match grant.map(Grant::role) {
        None => !admins.is_empty(),
        Some(Role::Admin) => false,
        // A list of former admins alone is the repeat of a demotion.
        Some(_) => devices.iter().any(|device| before.role(device) == Some(Role::Admin)) || admins == devices,
    };
    if may_end_an_admin {
        former_admins::settle(client, &folder, space, &admins).await?;
    }
    let unchanged = devices.iter().filter(|device| before.grant(device).as_ref() == grant).count();
    let (done, already) =
        if grant.is_some() { ("granted", "already had that role") } else { ("revoked", "were not members") };
    note(format_args!("{done}: {}; {already}: {unchanged}", devices.len() - unchanged));
    Ok(())
}

/// A space that was restored may lack a revocation that the journal has.
async fn grant_unless_revoked(
    client: &Client,
    journal: &Journal,
    space: SpaceId,
    devices: &[DeviceId],
    grant: &Grant,
) -> Result<Edited, ClientError> {
    let revoked_beside = |edits: &BTreeSet<ChangeId>| {
        let revoked = journal.lacking_revocations(space, edits);
        Vec::from_iter(devices.iter().copied().filter(|device| revoked.contains(device)))
    };
    // Reading all edits takes long in a space with many members.
    if !revoked_beside(&BTreeSet::new()).is_empty() {
        let revoked = revoked_beside(&client.members_and_edits(space).await?.1);
        if !revoked.is_empty() {
            return Err(ClientError::Revoked(revoked));
        }
    }
    client.set_grant(space, devices, Some(grant)).await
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

async fn delete_space(access: &Access, given: &str, yes: bool) -> Result<()> {
    let client = access.client()?;
    read_admin_key(&access.admin, &client.map()).context("only the cluster's admin deletes spaces")?;
    let space = space_id(&client, given);
    let members = match client.members_among(space, &[]).await {
        Err(ClientError::Deleted(_)) => None,
        members => Some(members.map_err(in_space(given))?),
    };
    let name = members.as_ref().and_then(Members::name).unwrap_or(given);
    if members.is_none() {
        note("it had been deleted already");
    } else if !yes {
        confirm_deletion(&client, space, name).await?;
    }
    let deleting = Deleting::begin(access.journal(&client), &client, space, name, Intent::DeleteSpace).await?;
    client.delete_space(space).await.map_err(in_space(given))?;
    deleting.confirm()?;
    note(format_args!("deleted: {space}; its owners free its room in the background"));
    Ok(())
}

/// Fails unless the operator types the space's name.
async fn confirm_deletion(client: &Client, space: SpaceId, name: &str) -> Result<()> {
    let summary = Survey::take(client, Depth::Spaces).await.spaces().into_iter().find(|summary| summary.id == space);
    if let Some(SpaceSummary { objects, bytes, devices, .. }) = summary {
        let (objects, devices) = (count(objects, "object"), count(devices, "connected device"));
        note(format_args!("space {name:?} has {objects} ({} on each owner) and {devices}", HumanBytes(bytes)));
    }
    note("deleting it cannot be undone, and its name can never be used again; type that name to go on:");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == name, bad_input("nothing was deleted: type the space's name, or give --yes"));
    Ok(())
}

async fn list_spaces(access: &Access, deleted: bool, format: Format) -> Result<()> {
    let client = access.client()?;
    read_admin_key(&access.admin, &client.map())?;
    let survey = Survey::take(&client, Depth::Spaces).await;
    survey.require_newest()?;
    let silent = survey.nodes.len() - survey.answers().count();
    if silent >= OWNERS {
        note(format_args!("{silent} nodes do not answer, so spaces may be missing from this list"));
    }
    let mut spaces = survey.spaces();
    spaces.retain(|space| space.deleted == deleted);
    spaces.sort_by(|a, b| a.name.cmp(&b.name));
    let mut table = tabwriter::TabWriter::new(Vec::new());
    write!(table, "ID\tOBJECTS\tDEVICES\tOWNERS\tSIZE\tNAME")?;
    for SpaceSummary { id, name, objects, bytes, devices, owners, .. } in &spaces {
        let (size, name) = (HumanBytes(*bytes), plain(name.as_deref().unwrap_or("-")));
        write!(table, "\n{id}\t{objects}\t{devices}\t{owners:?}\t{size}\t{name}")?;
    }
    format.print(&spaces, String::from_utf8(table.into_inner()?)?)
}

async fn list_members(client: &Client, space: &str, format: Format) -> Result<()> {
    let id = space_to_read(client, space).await?;
    let members = client.members(id).await.map_err(in_space(space))?;
    let mut out = BufWriter::new(io::stdout().lock());
    let grants = members.iter().filter_map(|(device, _)| Some((device, members.grant(&device)?)));
    if format.json {
        let describe = |(device, grant): (DeviceId, Grant)| {
            let mut member = json!({"device": device, "role": grant.role()});
            if let Some(rights) = grant.types() {
                member["types"] = json!(rights.types);
                member["create_only"] = json!(rights.create_only);
            }
            if let Some((_, label)) = members.label(&device) {
                member["label"] = json!(label);
            }
            member
        };
        let list = Vec::from_iter(grants.map(describe));
        writeln!(out, "{}", json!({"id": id, "name": members.name(), "members": list}))?;
    } else {
        for (device, grant) in grants {
            let label = members.label(&device).map(|(_, label)| format!(" # {label}")).unwrap_or_default();
            writeln!(out, "{device} {}", plain(&format!("{grant}{label}")))?;
        }
    }
    Ok(out.flush()?)
}
