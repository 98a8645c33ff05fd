//! `instep cluster status`: every node's state, and the spaces that have fewer than three copies.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use indicatif::HumanBytes;
use instep_model::{NodeIndex, OWNERS, SpaceId};
use instep_net::Stopwatch;
use instep_node::{Lack, Status, Transition};
use serde::Serialize;

use super::{Folder, admin_client, listing::Listing, lost_payloads::Accepted, open::why_unsettled};
use crate::operate::survey::{Depth, SpaceSummary, Survey};
use crate::output::plain;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The table lists this many spaces of each kind, but for the closed ones; JSON has all.
const LISTED_SPACES: usize = 20;

#[derive(Args)]
pub struct Show {
    #[command(flatten)]
    folder: Folder,
    /// Wait this long for the cluster to be healthy, and fail if it is not (0 checks once). It fails as soon as all
    /// that is left to do is `instep cluster open`
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    /// Stop counting the large payloads that no owner has now against the cluster's health. That is kept in the
    /// folder, and a device can still bring them back
    #[arg(long)]
    accept_lost_payloads: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    /// The cluster is sound, and nothing is closed.
    healthy: bool,
    /// Every node is ready and can store payloads, every space has three current copies, and the map is not changing.
    #[serde(skip)]
    is_sound: bool,
    map_version: u64,
    moving_to_version: Option<u64>,
    nodes: Vec<NodeRow>,
    spaces: usize,
    spaces_lacking_a_copy: Vec<SpaceSummary>,
    /// Those with large payloads that no owner has, whether or not that has been accepted.
    spaces_with_lost_payloads: Vec<SpaceSummary>,
    /// Whether anything is closed to devices, if only spaces that no node has.
    closed: bool,
    /// The closed spaces whose members can be checked now, and those whose owners have yet to recover.
    closed_spaces: Vec<SpaceSummary>,
    closed_spaces_recovering: Vec<SpaceSummary>,
    /// Why these may not be all, so that `cluster open` refuses.
    cannot_open: Option<String>,
    /// By node, the spaces that its folder has from a backup, and that their owners may lack.
    kept_spaces: BTreeMap<NodeIndex, Vec<SpaceId>>,
}

#[derive(Serialize, Default)]
struct NodeRow {
    index: NodeIndex,
    address: String,
    zone: String,
    up: bool,
    ready: bool,
    /// A large payload waits for room on its disk.
    lacks_room: bool,
    /// Why else it cannot store some.
    payload_error: Option<String>,
    state: String,
    /// The absent nodes that it has no need of at its next start.
    can_restart_without: Vec<NodeIndex>,
    spaces: Option<u64>,
    devices: Option<u64>,
    disk_bytes: Option<u64>,
    log_bytes: Option<u64>,
    /// Of its peers' logs, as last heard.
    behind_bytes: Option<u64>,
    missing_payloads: Option<u64>,
    damaged_trees: Option<u64>,
}

pub async fn run(show: Show) -> Result<()> {
    let patience = Duration::from_secs(show.wait.unwrap_or(0).into());
    let waiting = Stopwatch::start();
    let look = async || {
        let files = show.folder.files();
        let (survey, mut accepted) =
            (Survey::take(&admin_client(&files)?, Depth::Spaces).await, Accepted::read(&files)?);
        if show.accept_lost_payloads {
            accepted.add(&survey.spaces())?;
        }
        Report::of(&survey, &accepted).map(|report| (report, Listing::of(&survey)))
    };
    let (report, listing) = loop {
        // The folder is read afresh, because `cluster up` may still be writing it.
        let report = look().await;
        if report.as_ref().is_ok_and(|(report, _)| report.is_sound) || waiting.elapsed() >= patience {
            break report?;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    };
    if show.json {
        writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?;
    } else {
        report.print(&mut io::stdout().lock())?;
    }
    listing.keep(&show.folder.files());
    let cause = if report.closed { ": spaces are closed to devices until `instep cluster open`" } else { "" };
    ensure!(report.healthy || show.wait.is_none(), "the cluster is not healthy{cause}");
    Ok(())
}

impl Report {
    fn of(survey: &Survey, accepted: &Accepted) -> Result<Self> {
        let newest = survey.require_newest()?;
        let map = survey.in_force().unwrap_or(newest);
        let changing = survey.is_changing();
        let mut nodes = Vec::new();
        for (&index, (node, answer)) in &survey.nodes {
            let row = NodeRow { index, address: node.address.clone(), zone: node.zone.clone(), ..NodeRow::default() };
            match answer {
                _ if map.node(index).or(newest.node(index)).is_none() => {}
                Ok(answer) => nodes.push(row.answered(&answer.status)),
                Err(error) => nodes.push(NodeRow { state: format!("down: {error}"), ..row }),
            }
        }
        let mut spaces_lacking_a_copy = survey.spaces();
        let spaces = spaces_lacking_a_copy.len();
        spaces_lacking_a_copy.iter_mut().for_each(|space| accepted.excuse(space));
        spaces_lacking_a_copy.retain(|space| !space.missing_on.is_empty());
        let (closed, closed_spaces) = (!survey.closure().is_empty(), survey.closed_spaces());
        let (closed_spaces, closed_spaces_recovering) = closed_spaces.partition(SpaceSummary::can_be_checked);
        let is_sound = !changing && spaces_lacking_a_copy.is_empty() && nodes.iter().all(NodeRow::is_sound);
        let moving_to_version = changing.then_some(newest.version);
        Ok(Self {
            healthy: is_sound && !closed,
            is_sound,
            map_version: map.version,
            moving_to_version,
            nodes,
            spaces,
            spaces_lacking_a_copy,
            spaces_with_lost_payloads: survey.spaces().into_iter().filter(|it| it.lost_payloads > 0).collect(),
            closed,
            closed_spaces,
            closed_spaces_recovering,
            cannot_open: why_unsettled(survey).filter(|_| closed),
            kept_spaces: survey.kept_spaces(),
        })
    }

    fn print(&self, out: &mut impl Write) -> io::Result<()> {
        let count = |value: Option<u64>| value.map_or("-".into(), |value| value.to_string());
        let bytes = |value: Option<u64>| value.map_or("-".into(), |value| HumanBytes(value).to_string());
        let mut table = tabwriter::TabWriter::new(&mut *out);
        writeln!(table, "NODE\tADDRESS\tZONE\tSPACES\tDEVICES\tDISK\tBEHIND\tSTATE")?;
        for node @ NodeRow { index, address, state, .. } in &self.nodes {
            let zone = if node.zone.is_empty() { "-" } else { &node.zone };
            let (spaces, devices) = (count(node.spaces), count(node.devices));
            let (disk, behind) = (bytes(node.disk_bytes), bytes(node.behind_bytes));
            writeln!(table, "{index}\t{address}\t{zone}\t{spaces}\t{devices}\t{disk}\t{behind}\t{state}")?;
        }
        table.flush()?;
        let moving = self.moving_to_version.map(|version| format!(", moving to {version}")).unwrap_or_default();
        let short = &self.spaces_lacking_a_copy;
        let verdict = match self.is_sound {
            true if !self.closed => "healthy",
            true => "closed to devices",
            false => "not healthy",
        };
        writeln!(
            out,
            "\n{verdict}: map version {}{moving}; spaces: {}, lacking a copy: {}",
            self.map_version,
            self.spaces,
            short.len()
        )?;
        list(out, short, |space| {
            let why = space.lacks.iter().map(|(node, lack)| format!("; node {node} {}", describe(*lack)));
            format!("has no current copy on nodes {:?}{}", space.missing_on, why.collect::<String>())
        })?;
        list(out, &self.spaces_with_lost_payloads, |space| format!("has lost {} large payloads", space.lost_payloads))?;
        if short.iter().flat_map(|space| space.lacks.values()).any(|lack| *lack == Lack::LostPayloads) {
            writeln!(
                out,
                "  If no device has them any more, --accept-lost-payloads stops counting them against health."
            )?;
        }
        if self.nodes.iter().filter(|node| !node.up).count() >= OWNERS {
            writeln!(out, "  A space whose owners are all down is not counted.")?;
        }
        if self.closed {
            writeln!(
                out,
                "\nTwo or more nodes were restored or have lost data together. These spaces admit no device:"
            )?;
            // `open` takes each of them as seen.
            for space in &self.closed_spaces {
                writeln!(out, "  {} has {} objects", space.label(), space.objects)?;
            }
            list(out, &self.closed_spaces_recovering, |_| "cannot be checked until its owners have recovered".into())?;
            if let Some(why) = &self.cannot_open {
                writeln!(out, "There may be more, and none can be opened yet: {why}.")?;
            }
            writeln!(
                out,
                "A device that was revoked after the backup is a member again. Check each space with\n\
                 `instep space members`, repeat the revocations and grants, and then run `instep cluster open`."
            )?;
        }
        for (node, spaces) in &self.kept_spaces {
            writeln!(
                out,
                "\nNode {node} keeps {} spaces from a backup that their owners may lack. Stop it, run\n\
                 `instep cluster restore` with its folder, and start it on an empty one.",
                spaces.len()
            )?;
        }
        Ok(())
    }
}

fn describe(lack: Lack) -> &'static str {
    match lack {
        Lack::Content => "has the heads, and is fetching their content",
        Lack::Confirmation => "has yet to catch up with its co-owners",
        Lack::Changes => "is behind",
        Lack::Payloads => "is fetching large payloads",
        Lack::Storage => "cannot store large payloads",
        Lack::Unknown => "lacks something that only a newer instep can name",
        Lack::Room => "has no room for large payloads",
        Lack::LostPayloads => "lacks large payloads that no owner has, until a device brings them",
    }
}

fn list(out: &mut impl Write, spaces: &[SpaceSummary], state: impl Fn(&SpaceSummary) -> String) -> io::Result<()> {
    for space in spaces.iter().take(LISTED_SPACES) {
        writeln!(out, "  {} {}", space.label(), state(space))?;
    }
    if spaces.len() > LISTED_SPACES {
        writeln!(out, "  and {} more; --json lists all", spaces.len() - LISTED_SPACES)?;
    }
    Ok(())
}

impl NodeRow {
    fn is_sound(&self) -> bool {
        self.ready && !self.lacks_room && self.payload_error.is_none() && self.damaged_trees == Some(0)
    }

    fn answered(self, status: &Status) -> Self {
        let mut state = instep_server::condition(status);
        if let Some(Transition { done_bytes, total_bytes, .. }) = status.transition {
            state += &format!(", copied {} of {}", HumanBytes(done_bytes), HumanBytes(total_bytes));
        }
        if status.ready && !status.can_restart_without.is_empty() {
            state += &format!(", can restart without nodes {:?}", status.can_restart_without);
        }
        if status.lacks_room {
            state += ", no room for large payloads";
        }
        if let Some(error) = &status.payload_error {
            state += &format!(", cannot store large payloads: {}", plain(error));
        }
        for twin in status.peers.iter().filter(|peer| peer.has_twin) {
            state += &format!(", has turned away a second process with the key of node {}", twin.index);
        }
        if status.lacks_bbr {
            state += ", slow on lossy links for lack of BBR";
        }
        if status.set_apart_bytes > 0 {
            state += &format!(", keeps a damaged log of {}", HumanBytes(status.set_apart_bytes));
        }
        for (count, what) in [
            (status.missing_payloads.saturating_sub(status.lost_payloads), "payloads to fetch"),
            (status.lost_payloads, "lost payloads"),
            (status.damaged_trees, "trees that lack a change"),
        ] {
            if count > 0 {
                state += &format!(", {count} {what}");
            }
        }
        Self {
            up: true,
            lacks_room: status.lacks_room,
            payload_error: status.payload_error.clone(),
            ready: status.ready && !status.storage_full,
            state,
            can_restart_without: status.can_restart_without.clone(),
            spaces: Some(status.spaces),
            devices: Some(status.devices),
            disk_bytes: Some(status.disk_bytes),
            log_bytes: Some(status.log_bytes),
            behind_bytes: Some(status.peers.iter().map(|peer| peer.behind_bytes).sum()),
            missing_payloads: Some(status.missing_payloads),
            damaged_trees: Some(status.damaged_trees),
            ..self
        }
    }
}
