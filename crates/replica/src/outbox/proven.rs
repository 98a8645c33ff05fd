//! Reading all the work that the device holds and has proofs of, for a restored cluster that may lack any of it.
//!
//! That changes nothing here, so the application is shown the same before and after.

use std::collections::{BTreeSet, VecDeque};

use instep_model::{ChangeId, Prefix, TreeId, TypeName};
use instep_wire::Record;

use super::{Local, read_proofs};
use crate::{Result, core::Core, meta::undamaged};

/// How many trees or kept writes one call of [`ProvenWork::read_on`] looks at.
const LOOKS: usize = 64;

/// Where a walk goes on.
#[derive(Debug)]
enum Stage {
    /// The cluster may have lost the device's grant too.
    Members,
    /// The held content of the last of these types, beyond a tree, and then that of the others.
    Held {
        types: Vec<TypeName>,
        after: Option<TreeId>,
    },
    /// The on-demand writes that are kept for a restore, from this number on.
    Kept(u64),
    End,
}

/// A walk over the proven changes and their ancestors, parents first.
#[derive(Debug)]
pub(crate) struct ProvenWork {
    /// Each proven change, with the place of each of its proofs.
    places: BTreeSet<(ChangeId, u64)>,
    stage: Stage,
    /// The only trees that are read, once the walk has been [repeated](Self::repeat_for).
    only: Option<BTreeSet<TreeId>>,
    /// What has been read, and not yet taken.
    pub records: VecDeque<Record>,
}

impl ProvenWork {
    pub fn begin(core: &Core, local: &Local) -> Result<Self> {
        let mut places = BTreeSet::new();
        for stored in read_proofs(&core.store, local.id, 0) {
            let (at, proof) = stored?;
            places.extend(proof.changes.into_iter().map(|change| (change, at)));
        }
        let stage = if places.is_empty() { Stage::End } else { Stage::Members };
        Ok(Self { places, stage, only: None, records: VecDeque::new() })
    }

    /// Begins again, with only these `trees`.
    pub fn repeat_for(&mut self, trees: BTreeSet<TreeId>) {
        self.stage = Stage::Members;
        self.only = Some(trees);
    }

    fn is_wanted(&self, tree: TreeId) -> bool {
        self.only.as_ref().is_none_or(|only| only.contains(&tree))
    }

    pub fn has_read_all(&self) -> bool {
        matches!(self.stage, Stage::End)
    }

    fn places_of(&self, record: &Record) -> impl Iterator<Item = u64> {
        let id = record.change.id();
        self.places.range((id, 0)..=(id, u64::MAX)).map(|(_, at)| *at)
    }

    /// No proof counts for an edit of the members.
    pub fn is_proven(&self, record: &Record) -> bool {
        !record.ty.is_members() && self.places_of(record).next().is_some()
    }

    /// The places of all proofs of these `records`. Only the nodes can tell which of them count.
    pub fn proofs_of(&self, records: &[Record]) -> BTreeSet<u64> {
        let proven = records.iter().filter(|record| self.is_proven(record));
        proven.flat_map(|record| self.places_of(record)).collect()
    }

    /// Reads a slice, which may add no record.
    pub fn read_on(&mut self, core: &Core, local: &Local) -> Result<()> {
        self.stage = match std::mem::replace(&mut self.stage, Stage::End) {
            Stage::Members => {
                let (ty, tree) = (TypeName::members(), local.trees.members().tree());
                if let Some(stub) = core.store.stub(local.id, &ty, tree)?.filter(|_| self.is_wanted(tree)) {
                    self.records.extend(local.trees.held_records(core, &ty, &stub)?);
                }
                let types = core.store.types(local.id).map(|(ty, _)| ty.clone());
                let types = types.filter(|ty| !ty.is_members() && !local.trees.has_expired(ty)).collect();
                Stage::Held { types, after: None }
            }
            Stage::Held { mut types, after } => match types.last() {
                None => Stage::Kept(0),
                Some(ty) => {
                    let after = self.read_held(core, local, ty, after)?;
                    if after.is_none() {
                        types.pop();
                    }
                    Stage::Held { types, after }
                }
            },
            Stage::Kept(from) => {
                let kept = local.kept_records(core, from).take(LOOKS).collect::<Result<Vec<_>>>()?;
                let next = kept.last().map(|(number, _)| number + 1);
                let mut proven = Vec::from_iter(kept.into_iter().map(|(_, record)| record));
                proven.retain(|record| self.is_proven(record) && self.is_wanted(record.change.tree()));
                self.records.extend(proven);
                next.map_or(Stage::End, Stage::Kept)
            }
            Stage::End => Stage::End,
        };
        Ok(())
    }

    /// Reads some of a type's trees, each as far as its last proven change. Gives the last of them, or `None` if none was left.
    fn read_held(
        &mut self,
        core: &Core,
        local: &Local,
        ty: &TypeName,
        after: Option<TreeId>,
    ) -> Result<Option<TreeId>> {
        let stubs = core.store.scan(local.id, ty, after.map_or(Prefix(0), |tree| tree.prefix()));
        let stubs = stubs.filter_map(|stub| undamaged(stub).transpose());
        let mut last = None;
        for stub in stubs.filter(|stub| !matches!(stub, Ok(stub) if Some(stub.id) <= after)).take(LOOKS) {
            let stub = stub?;
            last = Some(stub.id);
            if self.is_wanted(stub.id) {
                let mut history = local.trees.held_records(core, ty, &stub)?;
                history.truncate(history.iter().rposition(|record| self.is_proven(record)).map_or(0, |at| at + 1));
                self.records.extend(history);
            }
        }
        Ok(last)
    }
}
