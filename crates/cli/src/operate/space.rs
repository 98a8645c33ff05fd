//! `instep space`: its commands, and creating, listing and deleting spaces.

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use indicatif::HumanBytes;
use instep_api::Code;
use instep_backup::Intent;
use instep_model::{DeviceId, Grant, Members, NodeIndex, OWNERS, SECRET_MARK, SpaceId};
use instep_net::{Client, ClientError, read_cluster, read_key};
use serde_json::json;

use super::cluster::space_move;
use super::device_list::name_some;
use super::journal::JournalFolder;
use super::journal::deletions::Deleting;
use super::survey::{Depth, SpaceSummary, Survey, read_admin_key};
use super::{bans, grants};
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
    Grant(grants::Granting),
    /// Give devices names for people, and leave their rights as they are
    #[command(after_help = "All members of the space can read the labels.\n\n\
                      Example:\n  instep space label north \"$TABLET\" --as \"Van 3\" --cluster cluster.toml --admin admin.key")]
    Label(grants::Labelling),
    /// Let devices write types whose names start with private/; a grant that names such a type does that too
    #[command(after_help = "From then on no node of 0.10.0 serves the space.\n\n\
                      Example:\n  instep space allow-private north --cluster cluster.toml --admin admin.key")]
    AllowPrivate {
        /// The space's name, or its whole id
        space: String,
        #[command(flatten)]
        access: Access,
    },
    /// Take devices out of a space, and return once that is saved
    #[command(
        after_help = "Example:\n  instep space revoke north \"$LOST_TABLET\" --cluster cluster.toml --admin admin.key"
    )]
    Revoke {
        #[command(flatten)]
        whom: grants::Whom,
        /// Take each out only once it is connected with nothing unsaved, and wait this long for that [default: 2h]. It takes
        /// the cluster's admin key
        #[arg(long, value_name = "DURATION", num_args = 0..=1, require_equals = true, default_missing_value = "2h",
            value_parser = humantime::parse_duration)]
        when_drained: Option<Duration>,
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
    /// List all grants and revocations in a space, with who made each and when
    History(super::history::History),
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

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { name, access, format } => {
            ensure!(!name.contains(SECRET_MARK), bad_input("that is a secret, and a space's name is public"));
            let client = access.client()?;
            read_admin_key(&access.admin, &client.map()).context("only the cluster's admin creates spaces")?;
            let id = client.create_space(&name).await?;
            let inherited = bans::inherit(&client, &access.journal(&client), id).await;
            inherited
                .context("the space exists, but may not keep out what `cluster revoke` has revoked; run this again")?;
            format.print(&json!({"id": id, "name": name}), id)
        }
        Command::Grant(granting) => granting.run().await,
        Command::Label(labelling) => labelling.run().await,
        Command::AllowPrivate { space, access } => {
            let client = access.client()?;
            client.allow_private_types(space_id(&client, &space)).await.map_err(in_space(&space))
        }
        Command::Revoke { whom, when_drained, access } => grants::revoke(&access, whom, when_drained).await,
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
        Command::History(history) => history.run().await,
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

pub(super) fn parse_name(name: &str) -> Result<String> {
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
        ClientError::Banned(devices) => bad_input(format!(
            "nothing was changed: `cluster revoke` has revoked {}, and only `instep cluster reinstate` undoes that; \
             leave those out",
            name_some(&devices)
        )),
        ClientError::Limited(devices) => bad_input(format!(
            "nothing was changed: that would widen the rights of {} in space {space:?}; leave those out, or give --widen. \
             `instep space label` sets labels alone",
            name_some(&devices)
        )),
        _ => anyhow::Error::new(error).context(format!("space {space:?}")),
    }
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
            let mut member = describe_grant(&grant);
            member["device"] = json!(device);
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

pub(super) fn describe_grant(grant: &Grant) -> serde_json::Value {
    let mut fields = json!({"role": grant.role()});
    if let Some(rights) = grant.types() {
        fields["types"] = json!(rights.types);
        fields["create_only"] = json!(rights.create_only);
    }
    if let Some(rights) = grant.types().filter(|rights| !rights.read.is_empty()) {
        fields["read"] = json!(rights.read);
    }
    fields
}
