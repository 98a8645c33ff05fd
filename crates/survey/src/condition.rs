//! A node's state in words.

use instep_node::{Status, WaitCause};

/// A node's state in a few words, which say for whom it waits and why.
pub fn condition(status: &Status) -> String {
    let named = |indexes: &[_]| {
        let name = |&index| match status.map.node(index) {
            Some(node) => format!("node {index} ({})", node.address),
            None => format!("node {index}"),
        };
        indexes.iter().map(name).collect::<Vec<_>>().join(", ")
    };
    let lost: Vec<_> = status.peers.iter().filter(|peer| !peer.connected).map(|peer| peer.index).collect();
    let state = match status {
        Status { removed: true, .. } => return "removed".into(),
        Status { storage_stalled: true, .. } => return "the disk does not answer".into(),
        Status { storage_error: Some(error), .. } => return format!("disk full or failing: {error}"),
        Status { ready: true, closed_spaces: 1.., .. } => {
            return "restored, and closed to devices until `instep cluster open`".into();
        }
        Status { ready: true, .. } => return "ready".into(),
        Status { recovering: true, .. } => "recovering",
        _ => "catching up",
    };
    let waits = [
        (WaitCause::Log, "which may hold the only copy of a saved change"),
        (WaitCause::Payloads, "for large payloads"),
        (WaitCause::Room, "for large payloads that this node's disk has no room for"),
        (WaitCause::Acknowledgement, "to confirm this node's log"),
        (WaitCause::Pledge, "to release this node from its pledge"),
        (WaitCause::Unknown, "for a reason that only a newer instep can name"),
    ];
    let waits = waits.into_iter().filter_map(|(cause, why)| {
        let peers: Vec<_> = status.waits.iter().filter(|wait| wait.cause == cause).map(|wait| wait.peer).collect();
        (!peers.is_empty()).then(|| format!("waiting for {}, {why}", named(&peers)))
    });
    let waits = Vec::from_iter(waits);
    let is_level = status.peers.iter().all(|peer| !peer.connected || peer.behind_bytes == 0);
    let full = Vec::from_iter(status.peers.iter().filter(|it| it.connected && it.storage_full).map(|it| it.index));
    let away = if lost.is_empty() { String::new() } else { format!("cannot reach {}; ", named(&lost)) };
    if !waits.is_empty() {
        format!("{state}: {}", waits.join("; "))
    } else if !full.is_empty() && is_level {
        format!("{away}waiting for {}, whose disk refuses writes", named(&full))
    } else if status.unsaved > 0 && is_level && lost.len() < status.peers.len() {
        format!("{away}waiting for a co-owner to write this node's last changes")
    } else if !lost.is_empty() {
        format!("cannot reach {}", named(&lost))
    } else {
        state.into()
    }
}
