//! `instep cluster`: the commands that work from the folder with the cluster file and the keys.

mod abort;
mod backup;
mod backup_keys;
mod backup_status;
mod devices;
mod drafting;
pub mod expire;
mod following;
mod leavers;
mod listing;
mod lost_payloads;
pub mod notes;
mod open;
mod proposing;
mod rebalance;
mod rebuild;
mod reinstate;
mod repair;
mod request;
mod reshape;
mod restore;
mod retirement;
mod revoke;
mod rollbacks;
mod routes;
mod safeguards;
mod sites;
pub mod space_move;
mod spares;
mod status;
mod stranded;
mod timelines;
mod timer_runs;
mod undoing;
mod unfinished;
mod up;
mod watching;

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use instep_backup::Journal;
use instep_model::{ClusterMap, NodeIndex, NodeInfo, SecretKey};
use instep_net::{Client, ClusterFolder, clock_ms, generate_key, read_cluster};

use self::request::{Replacement, Reshape};
use self::reshape::interruptibly;
use super::survey::read_admin_key;
use crate::exit::bad_input;
use crate::output::note;

#[derive(Subcommand)]
pub enum Command {
    /// Write a new cluster's files: cluster.toml (public), admin.key, and node-N.key for each node
    #[command(
        after_help = "Example:\n  instep cluster init prod --node a.example:7400 --node b.example:7400 --node c.example:7400"
    )]
    Init {
        #[command(flatten)]
        folder: Folder,
        /// A node's address, as devices and peers reach it; give at least three. Nodes that can fail together
        /// share a ZONE, and each space's three copies go to different zones where possible. If one names a zone,
        /// all must; `@` alone is a zone of its own
        #[arg(long = "node", value_name = "HOST:PORT[@ZONE]", required = true, num_args = 1..)]
        nodes: Vec<String>,
    },
    /// Run every node on this machine, each as a process, until interrupted; sets the cluster up first if need be
    #[command(after_help = "Example:\n  instep cluster up trial --http 7500")]
    Up(up::Up),
    /// Show each node, how far behind it is, and which spaces lack a copy
    Status(status::Show),
    /// Delete the objects that are older than `instep space retain` has said; run it from a timer
    #[command(after_help = "Example:\n  instep cluster expire prod --yes")]
    Expire(expire::Expire),
    /// List the members of all spaces, with their labels and when each was last seen, the longest silent first
    #[command(after_help = "Example:\n  instep cluster devices prod --not-seen 7d")]
    Devices(devices::List),
    /// Take devices out of every space, and return once that is saved; safe to interrupt and repeat
    #[command(after_help = "Example:\n  instep cluster revoke prod \"$STOLEN_TABLET\"")]
    Revoke(revoke::Everywhere),
    /// Undo `cluster revoke`, so that `space grant --reinstate` can let those devices in again; safe to interrupt and repeat
    #[command(after_help = "Example:\n  instep cluster reinstate prod \"$FOUND_TABLET\"")]
    Reinstate(revoke::Everywhere),
    /// Add what the running cluster has saved since the last run to a backup; safe to interrupt and repeat
    #[command(
        after_help = "Example:\n  instep cluster backup prod /mnt/backup/prod\n  instep cluster backup prod s3://backups/prod --follow"
    )]
    Backup(backup::Backup),
    /// Add, revoke or list the keys that can only make backups
    #[command(subcommand)]
    BackupKey(backup_keys::Command),
    /// Add the changes of backups, or of stopped nodes' and devices' folders, to the running cluster; safe to interrupt and repeat
    #[command(after_help = "Example:\n  instep cluster restore prod /mnt/backup/prod\n  instep cluster open prod")]
    Restore(restore::Restore),
    /// Give a lost cluster new, empty nodes with new keys, to restore into
    #[command(after_help = "Example:\n  instep cluster rebuild prod a.example:7400 b.example:7400 c.example:7400")]
    Rebuild(rebuild::Rebuild),
    /// Let devices into the spaces that a restore, or a loss of data on two of their owners, has closed
    #[command(
        after_help = "A backup has forgotten later revocations. Check `instep space members` and revoke again first."
    )]
    Open {
        #[command(flatten)]
        folder: Folder,
        /// Go on although a restore has not ended, or restored folders have spaces that their nodes no longer own
        #[arg(long)]
        accept_loss: bool,
    },
    /// Add nodes, and wait until they have their share of the spaces; safe to interrupt and repeat
    #[command(after_help = "Example:\n  instep cluster add-node prod d.example:7400@east e.example:7400@west")]
    AddNode {
        #[command(flatten)]
        folder: Folder,
        /// Each new node's address and zone. In a cluster with zones it has to name one; `@` alone is a zone of its own
        #[arg(value_name = "HOST:PORT[@ZONE]", required = true)]
        places: Vec<String>,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Move nodes' spaces to the others, and wait until they can be switched off; safe to interrupt and repeat
    RemoveNode {
        #[command(flatten)]
        folder: Folder,
        /// The nodes' numbers, as `instep cluster status` shows them
        #[arg(value_name = "N", required = true)]
        nodes: Vec<NodeIndex>,
        #[command(flatten)]
        loss: Loss,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Put new nodes, with new numbers and keys, in the places of lost ones; safe to interrupt and repeat
    #[command(after_help = "A node that only lost its disk needs no command: start it again on an empty folder.\n\n\
                            Example:\n  instep cluster replace-node prod 1=f.example:7400 4=g.example:7400")]
    ReplaceNode {
        #[command(flatten)]
        folder: Folder,
        /// Each old node's number, and the new node's address if that is another. It keeps the old one's zone unless the
        /// address ends in @ZONE; `@` alone is none
        #[arg(value_name = "N[=HOST:PORT]", required = true)]
        nodes: Vec<Replacement>,
        /// The same as N=HOST:PORT, for a single node
        #[arg(long, value_name = "HOST:PORT[@ZONE]")]
        address: Option<String>,
        #[command(flatten)]
        loss: Loss,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Give a node another address. It keeps its number, key, zone and data
    #[command(after_help = "Example:\n  instep cluster set-address prod 2 c2.example:7400")]
    SetAddress {
        #[command(flatten)]
        folder: Folder,
        /// The node's number
        #[arg(value_name = "N")]
        index: NodeIndex,
        /// Where devices and peers are to reach it. Start it there before or afterwards
        #[arg(value_name = "HOST:PORT")]
        address: String,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Print the routes with which one HTTPS address can pass devices' WebSockets on to the nodes
    #[command(after_help = "Example:\n  instep cluster routes prod --format nginx > /etc/nginx/instep-routes.conf")]
    Routes(routes::Routes),
    /// Withdraw a change of the map that is stuck, such as one whose new node never starts
    Abort {
        #[command(flatten)]
        folder: Folder,
    },
    /// Keep the cluster and its journal in step, and replace or remove the nodes that have long been of no use; safe to run from a timer
    #[command(
        after_help = "Without spares it keeps three quarters of the nodes. It never drops a zone, and never accepts a loss."
    )]
    Repair(repair::Repair),
    /// Add, remove or list the spare machines that `repair` puts in the places of nodes
    #[command(subcommand)]
    Spare(spares::Command),
    /// Even out the nodes' bytes and devices, and take a cluster of 0.8.0 or earlier to groups; safe to interrupt and repeat
    Rebalance(rebalance::Rebalance),
}

#[derive(Args)]
pub struct Folder {
    /// The cluster's folder
    dir: PathBuf,
}

#[derive(Args)]
pub struct Waiting {
    /// Return once the cluster has the request, even if its new nodes have yet to start; the nodes finish by themselves
    #[arg(long)]
    no_wait: bool,
}

#[derive(Args)]
pub struct Loss {
    /// Go on although the node may be the only holder of a saved change, which is then lost
    #[arg(long)]
    accept_loss: bool,
}

impl Folder {
    fn files(&self) -> ClusterFolder {
        ClusterFolder(self.dir.clone())
    }
}

pub async fn run(command: Command) -> Result<()> {
    let (folder, change, accept_loss, waiting) = match command {
        Command::Init { folder, nodes } => {
            init(&folder.files(), &nodes)?;
            note("Keep admin.key secret and backed up. Give each node its own key, and everybody the cluster file.");
            return Ok(writeln!(io::stdout(), "{}", folder.files().cluster_file().display())?);
        }
        Command::Routes(routes) => return routes::run(routes),
        Command::Up(up) => return up::run(up).await,
        Command::Status(show) => return status::run(show).await,
        Command::Devices(list) => return devices::run(list).await,
        Command::Revoke(revoke) => return revoke::run(revoke).await,
        Command::Reinstate(reinstate) => return reinstate::run(reinstate).await,
        Command::Expire(expire) => return expire::run(expire).await,
        Command::Backup(backup) => return backup::run(backup).await,
        Command::BackupKey(command) => return backup_keys::run(command).await,
        Command::Spare(command) => return spares::run(command).await,
        Command::Restore(restore) => return restore::run(restore).await,
        Command::Rebuild(rebuild) => return rebuild::run(rebuild).await,
        Command::Open { folder, accept_loss } => return open::run(&folder.files(), accept_loss).await,
        Command::Abort { folder } => return interruptibly(abort::run(&folder.files())).await,
        Command::Repair(repair) => return interruptibly(repair::run(repair)).await,
        Command::Rebalance(rebalance) => return interruptibly(rebalance::run(rebalance)).await,
        Command::AddNode { folder, places, waiting } => (folder, Reshape::Add(places), false, waiting),
        Command::RemoveNode { folder, nodes, loss, waiting } => {
            (folder, Reshape::Remove(nodes), loss.accept_loss, waiting)
        }
        Command::ReplaceNode { folder, mut nodes, address, loss, waiting } => {
            match (&mut nodes[..], address) {
                (_, None) => {}
                ([Replacement { place: place @ None, .. }], address) => *place = address,
                _ => return Err(bad_input("--address is for a single N; give each node's address as N=HOST:PORT")),
            }
            (folder, Reshape::Replace(nodes), loss.accept_loss, waiting)
        }
        Command::SetAddress { folder, index, address, waiting } => {
            ensure!(!address.contains('@'), bad_input("a node keeps its zone; `replace-node` puts one in another"));
            (folder, Reshape::SetAddress(index, address), false, waiting)
        }
    };
    interruptibly(reshape::run(&folder.files(), change, accept_loss, !waiting.no_wait)).await
}

/// A first map with a node at each `HOST:PORT[@ZONE]`, numbered from `first`, and their new keys.
fn first_map(admin: &SecretKey, places: &[String], first: NodeIndex) -> Result<(ClusterMap, Vec<SecretKey>)> {
    let keys: Vec<_> = places.iter().map(|_| generate_key()).collect();
    let nodes = (first..=NodeIndex::MAX)
        .zip(places.iter().zip(&keys))
        .map(|(index, (place, key))| node_at(place, index, key.id()));
    let map = ClusterMap::grouped(admin, nodes.collect::<Result<_>>()?)?;
    for place in places {
        ensure_zone_is_meant(place, &map.nodes)?;
    }
    Ok((map, keys))
}

/// Writes the files of a new cluster with a node at each `HOST:PORT[@ZONE]`.
pub fn init(folder: &ClusterFolder, places: &[String]) -> Result<ClusterMap> {
    let admin = generate_key();
    let (map, keys) = first_map(&admin, places, 0)?;
    let key_files = map.nodes.iter().map(|node| folder.node_key(node.index));
    for path in [folder.cluster_file(), folder.admin_key()].into_iter().chain(key_files) {
        ensure!(
            !path.exists(),
            bad_input(format!("{} exists already; a new cluster needs a folder of its own", path.display()))
        );
    }
    folder.create(&map, &admin, &keys)?;
    Journal::begin(&folder.0, clock_ms())?;
    Ok(map)
}

/// A client with the folder's admin key.
pub fn admin_client(folder: &ClusterFolder) -> Result<Client> {
    ensure!(
        folder.0.is_dir(),
        bad_input(format!(
            "{} is not a folder; give the one that `instep cluster init` or `up` wrote",
            folder.0.display()
        ))
    );
    let map = read_cluster(&folder.cluster_file())?;
    let key = read_admin_key(&folder.admin_key(), &map)?;
    let leavers = leavers::of(folder, &map)?;
    let mut client = Client::new(key, map);
    client.leavers = leavers;
    Ok(client)
}

/// A node whose zone is left out or misspelt counts as a zone by itself, so spaces would get two copies in its real one.
fn ensure_zone_is_meant(place: &str, others: &[NodeInfo]) -> Result<()> {
    let zones = BTreeSet::from_iter(others.iter().map(|node| node.zone.as_str()).filter(|zone| !zone.is_empty()));
    let Some((_, zone)) = place.split_once('@') else {
        ensure!(
            zones.is_empty(),
            bad_input(format!(
                "the cluster has the zones {zones:?}, and {place} names none; give {place}@ZONE, or {place}@ if the node \
                 shares a zone with no other"
            ))
        );
        return Ok(());
    };
    let is_alike = |other: &&&str| other.trim().to_lowercase() == zone.trim().to_lowercase();
    let is_settled = others.iter().any(|node| node.zone == zone && !place.starts_with(&format!("{}@", node.address)));
    match zones.iter().filter(|other| **other != zone && !is_settled).find(is_alike) {
        Some(other) => Err(bad_input(format!("{zone:?} and {other:?} would be two zones; spell them alike"))),
        None => Ok(()),
    }
}

fn node_at(place: &str, index: NodeIndex, id: instep_model::DeviceId) -> Result<NodeInfo> {
    let (address, zone) = place.split_once('@').unwrap_or((place, ""));
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    let is_name = host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
    let is_ip = address.parse::<std::net::SocketAddr>().ok().map(|address| !address.ip().is_unspecified());
    ensure!(
        is_ip.unwrap_or(is_name) && port.parse::<std::num::NonZeroU16>().is_ok(),
        bad_input(format!(
            "{address:?} is not a HOST:PORT that others can dial, such as sync1.example.com:7400, 10.0.0.5:7400 or [fd00::5]:7400"
        ))
    );
    ensure!(!zone.contains(char::is_control), bad_input("a zone's name has no control characters"));
    Ok(NodeInfo { index, id, address: address.into(), zone: zone.into() })
}
