//! An entry as its file has it. The previous release shares the folder during an upgrade, and stops at an intent that it does
//! not know. So a ban is stored as the revocation from all spaces that it implies, with a further field.

use std::ops::RangeInclusive;

use instep_model::{Ban, ChangeId, DeviceId, NodeIndex, SpaceId};
use instep_wire::Position;
use serde::{Deserialize, Serialize};

use super::entry::{Entry, Intent};

#[derive(Serialize, Deserialize)]
pub(super) struct Stored {
    space: SpaceId,
    name: String,
    time_ms: u64,
    intent: Intent,
    changes: Vec<ChangeId>,
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "logs")]
    logs: Vec<Position>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    saved_by: Option<RangeInclusive<NodeIndex>>,
    /// It takes the place of the intent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ban: Option<StoredBan>,
}

#[derive(Serialize, Deserialize)]
struct StoredBan {
    devices: Vec<DeviceId>,
    ban: Ban,
}

impl From<Entry> for Stored {
    fn from(Entry { space, name, time_ms, intent, changes, logs, saved_by }: Entry) -> Self {
        let (intent, ban) = match intent {
            Intent::Ban { devices, ban } => {
                let revoked = if ban.is_lifted { Vec::new() } else { devices.clone() };
                (Intent::limit(revoked, None), Some(StoredBan { devices, ban }))
            }
            intent => (intent, None),
        };
        Self { space, name, time_ms, intent, changes, logs, saved_by, ban }
    }
}

impl From<Stored> for Entry {
    fn from(Stored { space, name, time_ms, intent, changes, logs, saved_by, ban }: Stored) -> Self {
        let intent = ban.map_or(intent, |StoredBan { devices, ban }| Intent::Ban { devices, ban });
        Self { space, name, time_ms, intent, changes, logs, saved_by }
    }
}

/// Each position is an array of three numbers.
mod logs {
    use instep_wire::{BootId, Position};
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(logs: &[Position], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(logs.iter().map(|it| (it.node, it.boot.0, it.offset)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Position>, D::Error> {
        let position = |(node, boot, offset)| Position { node, boot: BootId(boot), offset };
        Ok(Vec::deserialize(deserializer)?.into_iter().map(position).collect())
    }
}

#[test]
fn a_ban_reads_back_whole_and_as_a_revocation_to_a_reader_that_skips_its_field() {
    let device = DeviceId([7; 32]);
    for (is_lifted, revoked) in [(false, vec![device]), (true, vec![])] {
        let entry = Entry::of_bans(&[(device, Ban { since_ms: 5, is_lifted })].into(), 9).remove(0);
        let mut stored = serde_json::to_value(&entry).unwrap();
        assert_eq!(serde_json::from_str::<Entry>(&stored.to_string()).unwrap(), entry);
        stored.as_object_mut().unwrap().remove("ban").unwrap();
        assert_eq!(serde_json::from_str::<Entry>(&stored.to_string()).unwrap(), Entry::revoking_everywhere(revoked, 9));
    }
}
