//! The journal's way from a cluster's folder through the nodes into a backup, and back into a folder.

use std::path::Path;

use instep_backup::{Handed, Journal, JournalCopy, JournalFetcher, Network, Result, Scope, Signer};
use instep_disk::SimDisk;
use instep_model::SpaceId;
use instep_node::{AdminReply, AdminRequest};
use instep_wire::{Position, ToDevice, ToNode, encode};
use rand::Rng;

use crate::{Stage, World, command::Command, secs};

/// How far the running owners' logs have got, as a command notes it in the entry of a deletion.
pub fn logs_of_owners(world: &mut World, space: SpaceId) -> Vec<Position> {
    let (mut command, mut logs) = (Command::start(world), Vec::new());
    for owner in command.map().owners(&space) {
        command.send(owner, ToNode::Admin(encode(&AdminRequest::LogHistory)));
    }
    while let Ok(Some((node, heard))) = command.receive(secs(1)) {
        match heard {
            Ok(ToDevice::Admin(reply)) => {
                let Ok(AdminReply::LogHistory(history)) = AdminReply::read(&reply) else { panic!("a wrong reply") };
                logs.extend(history.extents);
                command.close(node);
            }
            Ok(_) => {}
            Err(_) => command.close(node),
        }
    }
    logs
}

/// Hands over the journal in a cluster's `folder`, as a command does at its end.
pub fn hand_over_journal(stage: &mut dyn Stage, folder: &Path) -> Result<Handed> {
    let world = stage.world();
    let (key, time_ms, spare_id) = (world.admin.clone(), world.now.as_millis() as u64, world.random.random());
    let signer = Signer { folder, key: &key, scope: Scope::NewFiles, time_ms, spare_id };
    instep_backup::hand_over(&mut Command::start(stage), signer)
}

/// Fetches the nodes' copies into a backup, whose disk then loses power. Gives why not, if no keeper has answered.
pub fn back_up_journals(stage: &mut dyn Stage, dest: &SimDisk) -> Result<Option<String>> {
    let outcome = JournalFetcher::new(dest.shared()).fetch(&mut Command::start(stage));
    dest.power_loss();
    outcome
}

/// Merges the copies in a `source` into the journal of a cluster's `folder`, as a restore does. None may be damaged.
pub fn restore_journal(world: &mut World, source: &SimDisk, folder: &Path) -> Result<Journal> {
    let (copies, damaged) = JournalCopy::all_on(source.snapshot().shared(), world.map())?;
    assert!(damaged.is_empty(), "a copy of the journal is damaged: {damaged:?}");
    let spare_id = world.random.random();
    let signer = Signer { folder, key: &world.admin, scope: Scope::AllFiles, time_ms: 0, spare_id };
    Journal::merge_copies(signer, world.map(), copies)?;
    Ok(Journal::read(folder)?)
}
