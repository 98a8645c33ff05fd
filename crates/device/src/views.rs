//! What an app asks for and is told about a space as a whole.

use instep_calls::Progress;
use instep_model::{Digest, NodeIndex, Role, Selection, TreeId, TypeName};
use instep_replica::{Counts, Filter, Link, Problem, Report, SiteStatus, State};
use serde::Serialize;

/// Which objects to list. They come ordered by type, then id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Query {
    /// Only this type.
    pub ty: Option<TypeName>,
    /// Only this state.
    pub state: Option<State>,
    /// The `next` of the page before.
    pub after: Option<TreeId>,
    /// The most to return.
    pub limit: usize,
}

impl Query {
    pub(crate) fn filter(&self) -> Filter {
        Filter { ty: self.ty.clone(), state: self.state, may_conflict: false }
    }
}

impl Default for Query {
    fn default() -> Self {
        Self { ty: None, state: None, after: None, limit: 1000 }
    }
}

/// Where a device stands in a space. Counts leave out the membership tree.
#[derive(Debug, Clone, PartialEq)]
pub struct Status {
    /// The space's name, once its membership has arrived.
    pub name: Option<String>,
    /// This device's role, as far as it knows.
    pub role: Option<Role>,
    /// The digest of every object's heads, unsaved changes included.
    pub digest: Digest,
    /// A node is serving the space to this device.
    pub connected: bool,
    /// Which node that is.
    pub node: Option<NodeIndex>,
    /// Connected, with the digest verified against a recent beat, and nothing pending or unsaved.
    pub in_step: bool,
    /// Every object of the space is in the index.
    pub index_complete: bool,
    /// The device has never reached the space, and has lost nothing: it holds all of its own writes, and no others.
    pub only_own_writes: bool,
    /// The space has been deleted. It never syncs or takes a write again, and can be read until the device leaves it.
    pub deleted: bool,
    /// The selection.
    pub types: Selection,
    /// The types that are selected object by object, in order of name.
    pub on_demand: Vec<TypeName>,
    /// Objects that are here in full.
    pub present: u64,
    /// Objects whose content is on its way.
    pub pending: u64,
    /// Objects of which only the heads are kept.
    pub skipped: u64,
    /// The private types that this device may not read, of those that are selected or have objects. It keeps their stubs.
    pub forbidden: Vec<TypeName>,
    /// The three counts for each type, in order of name.
    pub by_type: Vec<(TypeName, Counts)>,
    /// Local changes not yet saved.
    pub unsaved: u64,
    /// Their size, with their large payloads.
    pub unsaved_bytes: u64,
    /// Local changes on the refused list.
    pub refused: u64,
    /// Those of them that were saved before a restore. The operator can still restore them from this folder.
    pub refused_after_restore: u64,
    /// Objects that a restore has lost or has taken edits from, and that this device knew only as skipped or pending. Another device may bring them back.
    pub lost_objects: u64,
    /// Bytes on the wire, TLS included, since the device was opened, over all its spaces.
    pub bytes_received: u64,
    /// Bytes to the network, likewise.
    pub bytes_sent: u64,
    /// How often a node's digest has shown, since the device opened, that its index had gone wrong unnoticed. It then mends itself.
    pub digest_mismatches: u64,
    /// How far fetching has come, while anything is pending.
    pub progress: Option<Progress>,
    /// The device cannot store all that it lacks, because its disk is full or fails. `problem` says which.
    pub storage_blocked: bool,
    /// Why the space is not getting in step, if that is known.
    pub problem: Option<String>,
    /// How many changes are known to be missing here, counting one for each pending object.
    pub changes_behind: u64,
    /// The age of the heads: how long ago they were all that was saved. In step that is up to a beat. `None` if unknown.
    pub seconds_behind: Option<f64>,
    /// The box of the site at which the device is, if it has found one.
    pub site: Option<SiteStatus>,
}

impl Status {
    /// `link_failure` is why the last connection failed or ended.
    pub(crate) fn new(
        status: instep_replica::Status,
        (bytes_received, bytes_sent): (u64, u64),
        link_failure: Option<&str>,
    ) -> Self {
        let progress = (status.counts.pending > 0).then(|| Progress::of(&status));
        let node = if let Link::Connected(node) = status.link { Some(node) } else { None };
        let storage_blocked = matches!(status.problem, Some(Problem::DiskFull | Problem::Storage(_)));
        let problem = problem_in_words(status.link, status.problem, link_failure);
        Self {
            name: status.name,
            role: status.role,
            digest: status.digest,
            connected: node.is_some(),
            node,
            in_step: status.in_step,
            index_complete: status.index_complete,
            only_own_writes: status.only_own_writes,
            deleted: status.deleted,
            types: status.selection,
            on_demand: status.on_demand.into_iter().collect(),
            present: status.counts.present,
            pending: status.counts.pending,
            skipped: status.counts.skipped,
            forbidden: status.forbidden.into_iter().collect(),
            by_type: status.by_type,
            unsaved: status.unsaved,
            unsaved_bytes: status.unsaved_bytes,
            refused: status.refused,
            refused_after_restore: status.refused_after_restore,
            lost_objects: status.lost_objects,
            bytes_received,
            bytes_sent,
            digest_mismatches: status.digest_mismatches,
            progress,
            storage_blocked,
            problem,
            changes_behind: status.changes_behind,
            seconds_behind: status.time_behind.map(|time| time.as_secs_f64()),
            site: status.site,
        }
    }
}

fn problem_in_words(link: Link, problem: Option<Problem>, link_failure: Option<&str>) -> Option<String> {
    match (link, problem, link_failure) {
        (Link::Denied(reason), ..) => Some(reason),
        (Link::Connecting, None | Some(Problem::NoLink(_)), Some(failure)) => Some(failure.to_owned()),
        (_, problem, _) => problem.map(|problem| problem.to_string()),
    }
}

/// What [`verify`](crate::verify) found.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Verified {
    /// Objects checked.
    pub objects: u64,
    /// Changes checked.
    pub changes: u64,
    /// What is wrong. Empty if the store is sound.
    pub problems: Vec<String>,
}

impl From<Report> for Verified {
    fn from(Report { trees, changes, problem_count, mut problems, .. }: Report) -> Self {
        let unlisted = problem_count.saturating_sub(problems.len() as u64);
        if unlisted > 0 {
            problems.push(format!("and {unlisted} more"));
        }
        Self { objects: trees, changes, problems }
    }
}
