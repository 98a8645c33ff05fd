//! A node with one space, which saves at once and lets everyone in.

use std::sync::LazyLock;

use bytes::Bytes;
use instep_feed::{Recorder, Source, Standing};
use instep_model::{
    Body, Change, ClusterMap, DeviceId, Heads, Kind, Members, NodeInfo, Payload, Permit, Root, SecretKey, Signature,
    SpaceId, TreeId, TypeName,
};
use instep_store::{Offset, Store, Tip};
use instep_wire::{BootId, Cut, End, PayloadKey, PayloadPart, Position, Signer};

pub const SPACE: SpaceId = SpaceId([1; 32]);

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

/// A cluster of three, in which it is the first.
pub fn map() -> ClusterMap {
    let info = |index: u8| NodeInfo {
        index: index.into(),
        id: key(index).id(),
        address: format!("node:{}", index + 1),
        zone: String::new(),
    };
    ClusterMap::new(&key(9), (0..3).map(info).collect()).unwrap()
}

pub struct Node {
    pub store: Store,
    pub recorder: Recorder,
    pub may_answer: bool,
}

impl Node {
    /// Saves a change with so many `bytes` of payload. It starts its tree if there is a `root`, and is otherwise in [`SPACE`].
    pub fn save(&mut self, ty: &TypeName, tree: TreeId, root: Option<&Root>, author: DeviceId, bytes: usize) {
        let space = root.map_or(SPACE, |root| root.space);
        let tip = self.store.stub(space, ty, tree).unwrap().map_or_else(Tip::default, |stub| stub.held);
        let body = Body {
            parents: if root.is_some() { Heads::one(tree.as_change()) } else { tip.heads.clone() },
            author,
            time_ms: 1 << 40,
            kind: Kind::Opaque,
            mark: None,
            payload: Payload::Inline(vec![0; bytes].into()),
            signature: Signature([0; 64]),
        };
        let logged = self.store.log_change(space, ty, root, &tip, &Change::new(tree, body).unwrap(), 0).unwrap();
        if let Some(job) = self.store.log_sync_job() {
            job.run();
        }
        self.recorder.showing(&self.store, &logged);
        self.store.index_change(&logged).unwrap();
    }
}

impl Source for Node {
    fn store(&self, _: SpaceId) -> Result<&Store, End> {
        self.may_answer.then_some(&self.store).ok_or(End::Unavailable)
    }

    fn last_changes(&self, space: SpaceId) -> Vec<(TypeName, Offset)> {
        instep_feed::last_changes(&self.store, space)
    }

    fn me(&self) -> instep_model::NodeIndex {
        0
    }

    fn recorder(&mut self) -> &mut Recorder {
        &mut self.recorder
    }

    fn is_closed_to(&mut self, _: SpaceId, _: &DeviceId) -> bool {
        false
    }

    fn barrier(&mut self, _: SpaceId) -> u64 {
        0
    }

    fn standing(&mut self, _: SpaceId, _: Option<u64>) -> Standing {
        Standing::Ready
    }

    fn permit(&mut self, space: SpaceId, device: &DeviceId) -> Result<Option<Permit>, End> {
        Ok(Members::new(space, *device).permit(device))
    }

    fn frontier(&self, _: SpaceId) -> Offset {
        self.store.log_end()
    }

    fn cut(&self, _: SpaceId, offset: Offset) -> Cut {
        Cut((0..3).map(|node| Position { node, boot: BootId(1), offset }).collect())
    }

    fn locate(&self, _: SpaceId, cursor: &Cut) -> Option<Offset> {
        Some(cursor.position(0)?.offset)
    }

    fn signer(&self) -> Option<(Signer<'_>, u64)> {
        static KEY: LazyLock<SecretKey> = LazyLock::new(|| key(0));
        Some((Signer { key: &KEY, node: 0, era: 0 }, 0))
    }

    fn payload_part(&mut self, _: &PayloadKey, _: PayloadPart) -> Option<Bytes> {
        None
    }
}
