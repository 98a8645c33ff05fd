//! The lost payloads that an operator has accepted, so that the cluster can be healthy again.
//!
//! That is kept in the operator's folder and not on the nodes, so it outlasts a lost disk and holds for a new node too.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use anyhow::Result;
use instep_net::ClusterFolder;
use instep_node::Lack;

use super::notes;
use crate::operate::survey::SpaceSummary;

pub struct Accepted {
    path: PathBuf,
    /// What names each set of them, by the id of its space. A count would let new losses stand in for ones that came back.
    marks: BTreeMap<String, BTreeSet<u64>>,
}

impl Accepted {
    pub fn read(folder: &ClusterFolder) -> Result<Self> {
        let path = folder.0.join("lost-payloads.json");
        Ok(Self { marks: notes::read(&path)?, path })
    }

    /// Accepts all that these spaces have lost.
    pub fn add(&mut self, spaces: &[SpaceSummary]) -> Result<()> {
        let lost = spaces.iter().filter(|space| space.lost_payloads > 0);
        self.marks.extend(lost.map(|space| (space.id.to_string(), space.lost_marks.values().copied().collect())));
        notes::write(&self.path, &self.marks)
    }

    /// Counts the copies as current that lack just what was accepted.
    pub fn excuse(&self, space: &mut SpaceSummary) {
        let Some(accepted) = self.marks.get(&space.id.to_string()) else { return };
        let is_accepted = |node: &_| space.lost_marks.get(node).is_some_and(|mark| accepted.contains(mark));
        for (node, _) in space.lacks.extract_if(.., |node, lack| *lack == Lack::LostPayloads && is_accepted(node)) {
            space.missing_on.retain(|owner| *owner != node);
        }
    }
}

#[test]
fn an_accepted_loss_is_kept_and_excuses_no_later_loss_and_no_other_lack() {
    let space = |mark| SpaceSummary {
        id: Default::default(),
        name: None,
        objects: 9,
        bytes: 0,
        bytes_by_type: Default::default(),
        deleted: false,
        devices: 0,
        owners: [0, 1, 2],
        missing_on: vec![0, 1, 2],
        lacks: [(0, Lack::LostPayloads), (1, Lack::Payloads)].into(),
        lost_payloads: 2,
        lost_marks: [(0, mark), (1, mark)].into(),
        can_save: true,
        sealed_types: Default::default(),
        servers: 2,
        passed_on: Default::default(),
        closed: false,
    };
    let scratch = tempfile::tempdir().unwrap();
    let folder = ClusterFolder(scratch.path().into());
    let missing_on = |mut space: SpaceSummary| {
        Accepted::read(&folder).unwrap().excuse(&mut space);
        space.missing_on
    };
    assert_eq!(missing_on(space(2)), [0, 1, 2]);
    Accepted::read(&folder).unwrap().add(&[space(2)]).unwrap();
    assert_eq!([2, 3].map(|mark| missing_on(space(mark))), [vec![1, 2], vec![0, 1, 2]]);
}
