//! Spares: machines that run `instep node run --spare` and own nothing, until a map puts one in the place of a node.
//!
//! A spare has a key, and gets its number only then. The nodes know nothing of it before.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Subcommand;
use futures_util::future::join_all;
use instep_api::Code;
use instep_model::{ClusterMap, DeviceId, NodeIndex, NodeInfo, SecretKey};
use instep_net::{Client, ClusterFolder, generate_key, read_cluster, read_key, write_key};
use instep_node::{AdminReply, AdminRequest};
use serde::{Deserialize, Serialize};

use super::proposing::take_turn;
use super::request::{address_of, has_node_at};
use super::retirement::numbers_in;
use super::{Folder, admin_client, ensure_zone_is_meant, node_at, notes};
use crate::exit::{bad_input, failure};
use crate::operate::survey::{Survey, Unanswered, ask};
use crate::output::{note, print};

/// In the cluster's folder.
const FILE: &str = "spares.json";

#[derive(Subcommand)]
pub enum Command {
    /// Name a spare, and print the path of its key; safe to repeat
    #[command(after_help = "Example:\n  instep cluster spare add prod d.example:7400@east")]
    Add {
        #[command(flatten)]
        folder: Folder,
        /// Its address and zone, as for `add-node`
        #[arg(value_name = "HOST:PORT[@ZONE]")]
        place: String,
    },
    /// Forget a spare that has not been used
    Remove {
        #[command(flatten)]
        folder: Folder,
        /// Its address
        #[arg(value_name = "HOST:PORT")]
        address: String,
    },
    /// List the spares that have not been used, and whether each stands by
    List {
        #[command(flatten)]
        folder: Folder,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Spare {
    pub address: String,
    pub zone: String,
    pub id: DeviceId,
}

impl Spare {
    pub fn place(&self) -> String {
        format!("{}@{}", self.address, self.zone)
    }

    fn key_file(&self, folder: &ClusterFolder) -> PathBuf {
        folder.0.join(format!("spare-{}.key", &self.id.to_string()[..8]))
    }

    pub fn key(&self, folder: &ClusterFolder) -> Result<SecretKey> {
        Ok(read_key(&self.key_file(folder))?)
    }

    /// The node that it would be.
    pub fn as_node(&self, index: NodeIndex) -> NodeInfo {
        NodeInfo { index, id: self.id, address: self.address.clone(), zone: self.zone.clone() }
    }

    /// How many bytes its disk can spare, or why it does not stand by.
    pub async fn room(&self, client: &Client) -> Result<u64, String> {
        match ask(client, &self.as_node(NodeIndex::MAX), &AdminRequest::Status).await {
            Ok(AdminReply::StandingBy { spare_bytes }) => Ok(spare_bytes),
            Ok(_) => Err("it runs as a node".into()),
            Err(error) => Err(error.to_string()),
        }
    }
}

pub async fn run(command: Command) -> Result<()> {
    let (Command::Add { folder, .. } | Command::Remove { folder, .. } | Command::List { folder }) = &command;
    let folder = &folder.files();
    let client = &admin_client(folder)?;
    match command {
        Command::Add { place, .. } => {
            let _turn = take_turn(&folder.admin_key()).await?;
            let spare = add(folder, &client.map(), &place)?;
            let (cluster, key) = (folder.cluster_file(), spare.key_file(folder));
            note(format_args!("Start it at {}, as in:", spare.address));
            note(format_args!(
                "  instep node run --spare --cluster {cluster:?} --key {key:?} --data EMPTY_FOLDER --listen {}",
                spare.address
            ));
            print(key.display())
        }
        Command::Remove { address, .. } => {
            let _turn = take_turn(&folder.admin_key()).await?;
            let mut spares = unused(folder)?;
            let unknown =
                || failure(Code::NotFound, format!("no spare is at {address}; `instep cluster spare list` shows them"));
            let place = spares.iter().position(|it| it.address == address_of(&address)).ok_or_else(unknown)?;
            let key_file = spares.remove(place).key_file(folder);
            notes::write(&folder.0.join(FILE), &spares)?;
            super::unfinished::remove(&key_file)
        }
        Command::List { .. } => roll_call(folder, client).await?.into_iter().try_for_each(|(spare, room)| {
            let state = room.map_or_else(|why| format!("does not stand by: {why}"), |_| "stands by".into());
            print(format_args!("{} {state}", spare.place().trim_end_matches('@')))
        }),
    }
}

fn add(folder: &ClusterFolder, map: &ClusterMap, place: &str) -> Result<Spare> {
    let key = generate_key();
    let NodeInfo { address, zone, id, .. } = node_at(place, 0, key.id())?;
    ensure_zone_is_meant(place, &map.nodes)?;
    ensure!(!has_node_at(map, place), bad_input(format!("{address} is the address of a node")));
    let mut spares = unused(folder)?;
    if let Some(known) = spares.iter().find(|it| it.address == address) {
        ensure!(
            known.zone == zone,
            bad_input(format!("{address} is a spare in the zone {:?}; remove that first", known.zone))
        );
        return Ok(known.clone());
    }
    let spare = Spare { address, zone, id };
    write_key(&spare.key_file(folder), &key)?;
    spares.push(spare.clone());
    notes::write(&folder.0.join(FILE), &spares)?;
    Ok(spare)
}

/// The spares whose keys no node has had, in the order in which they were named.
pub fn unused(folder: &ClusterFolder) -> Result<Vec<Spare>> {
    let mut spares: Vec<Spare> = notes::read(&folder.0.join(FILE))?;
    if !spares.is_empty() {
        let keys = numbers_in(folder)?.into_iter().filter_map(|index| read_key(&folder.node_key(index)).ok());
        let used = BTreeSet::from_iter(keys.map(|key| key.id()));
        spares.retain(|spare| !used.contains(&spare.id));
    }
    Ok(spares)
}

/// Each of those, with its [`Spare::room`].
pub async fn roll_call(folder: &ClusterFolder, client: &Client) -> Result<Vec<(Spare, Result<u64, String>)>> {
    let spares = unused(folder)?;
    let rooms = join_all(spares.iter().map(|spare| spare.room(client))).await;
    Ok(spares.into_iter().zip(rooms).collect())
}

/// The nodes of a map that are still spares, and stand by.
pub async fn standing_by(folder: &ClusterFolder, client: &Client, map: &ClusterMap) -> Result<BTreeSet<NodeIndex>> {
    let mut nodes = BTreeSet::new();
    for spare in notes::read::<Vec<Spare>>(&folder.0.join(FILE))? {
        if let Some(node) = map.node_with_id(&spare.id)
            && spare.room(client).await.is_ok()
        {
            nodes.insert(node.index);
        }
    }
    Ok(nodes)
}

/// Gives each node that still stands by the map that has it, and takes the spares that run as nodes off the list.
pub async fn call_up(folder: &ClusterFolder, client: &Client, survey: &Survey) -> Result<()> {
    for (node, _) in survey.nodes.values().filter(|(_, answer)| matches!(answer, Err(Unanswered::StandingBy))) {
        let mut maps = [read_cluster(&folder.cluster_file())?].into_iter().chain(survey.newest().cloned());
        if let Some(map) = maps.find(|map| map.node_with_id(&node.id).is_some()) {
            // The next survey shows whether it has started.
            _ = ask(client, node, &AdminRequest::Propose(map)).await;
        }
    }
    let path = folder.0.join(FILE);
    let is_node = |spare: &Spare| survey.answering().any(|node| node.id == spare.id);
    let (used, left): (Vec<_>, Vec<_>) = notes::read::<Vec<Spare>>(&path)?.into_iter().partition(is_node);
    if used.is_empty() { Ok(()) } else { notes::write(&path, &left) }
}
