//! What JavaScript can ask for. `src/calls.ts` in the package has the same list, with the answers.

use instep_device::{ChangeId, ClusterMap, Error, Pace, Result, SpaceId, State, TreeId, TypeName};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) enum Request {
    Open(Opening),
    /// It never ends. Its id names the bytes that are appended, and cancelling it drops them.
    Upload {},
    Device(DeviceCall),
    Space(SpaceId, SpaceCall),
}

/// Which device to open.
#[derive(Deserialize)]
pub struct Opening {
    /// Its folder.
    pub name: String,
    /// The URL through which it can reach the nodes.
    pub gateway: Option<String>,
    cluster: String,
}

impl Opening {
    /// Its cluster file.
    pub fn cluster(&self) -> Result<ClusterMap> {
        // The parser's own message quotes the text, which may be a key.
        let invalid = |_| Error::Invalid("`cluster` is not the text of a cluster.toml".into());
        let map = ClusterMap::from_toml(self.cluster.trim_start_matches('\u{feff}')).map_err(invalid)?;
        let is_signed = map.is_signed_by(&map.admin);
        is_signed.then_some(map).ok_or(Error::Invalid("the cluster file has been edited since it was signed".into()))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub(crate) enum DeviceCall {
    SpaceId { name: String },
    Spaces {},
    SignInNonce {},
    EnrolmentRequest { id_token: String },
    Join { space: SpaceId, types: Option<Vec<String>>, on_demand: Vec<String> },
    Pace {},
    SetPace { pace: Pace },
    Wake {},
    Close {},
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub(crate) enum SpaceCall {
    Leave {},
    Append {
        upload: String,
    },
    Batch {
        writes: Vec<Write>,
    },
    CreateKeyed {
        r#type: TypeName,
        key: String,
        content: Content,
    },
    Put {
        r#type: String,
        name: String,
        row: Box<RawValue>,
        overwrite: bool,
    },
    PutAll {
        r#type: String,
        rows: Vec<(String, Box<RawValue>)>,
        overwrite: bool,
    },
    NamedId {
        r#type: String,
        name: String,
    },
    WaitSaved {
        writes: Vec<Written>,
    },
    Sync {},
    Get {
        id: TreeId,
    },
    Fetch {
        id: TreeId,
    },
    Pin {
        id: TreeId,
    },
    Unpin {
        id: TreeId,
    },
    List {
        r#type: Option<TypeName>,
        state: Option<State>,
        after: Option<TreeId>,
        limit: usize,
    },
    Conflicted {
        r#type: Option<TypeName>,
        after: Option<TreeId>,
        limit: usize,
    },
    History {
        id: TreeId,
        since: Vec<ChangeId>,
        after: Option<ChangeId>,
        limit: usize,
    },
    Payload {
        id: TreeId,
        change: Option<ChangeId>,
    },
    /// With no object, it reads a proposed payload.
    Read {
        id: Option<TreeId>,
        change: ChangeId,
        offset: u64,
    },
    Unsaved {
        after: Option<String>,
        limit: usize,
    },
    Refused {
        after: Option<ChangeId>,
        limit: usize,
    },
    RetryRefused {
        as_new: bool,
    },
    DiscardRefused {
        change: ChangeId,
    },
    Share {
        types: Vec<String>,
    },
    Receive {},
    Proposals {
        r#type: Option<String>,
    },
    ProposedPayload {
        change: ChangeId,
    },
    Countersign {
        r#type: String,
        seen: Vec<(TreeId, ChangeId)>,
        fields: Box<RawValue>,
    },
    Countersigned {
        value: Box<RawValue>,
    },
    Status {},
    WatchStatus {},
    Changed {
        after: Option<String>,
        limit: usize,
    },
    Events {
        after: Option<String>,
    },
    KeepTable {
        r#type: String,
        indexes: Vec<Vec<String>>,
        search: Vec<String>,
    },
    DropTable {
        r#type: String,
    },
    Query {
        sql: String,
        params: Vec<Value>,
    },
    Watch {
        sql: String,
        params: Vec<Value>,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) enum Write {
    Create { r#type: TypeName, content: Content },
    Change { id: TreeId, parents: Option<Vec<ChangeId>>, content: Content },
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) enum Content {
    Patch(Box<RawValue>),
    Upload(String),
    Tombstone,
}

#[derive(Deserialize)]
pub(crate) struct Written {
    pub id: TreeId,
    pub change: ChangeId,
}

impl Request {
    /// Whether it may wait for the network, and so for ever.
    pub fn is_wait(&self) -> bool {
        use SpaceCall::{Events, Fetch, Pin, Sync, WaitSaved, Watch, WatchStatus};
        matches!(
            self,
            Self::Space(
                _,
                WaitSaved { .. } | Sync {} | Fetch { .. } | Pin { .. } | WatchStatus {} | Events { .. } | Watch { .. }
            )
        )
    }
}
