//! `instep space revoke --when-drained`: waiting until devices say that they have nothing unsaved.
//!
//! A device tells of unsaved writes when it connects, and otherwise once they have waited 10 s. So only what it says later
//! than that covers all that it had written when the command began.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use instep_api::Code;
use instep_model::{DeviceId, Members, SpaceId};
use instep_net::{Client, clock_ms};
use instep_survey::{Seen, seen_in};

use super::device_list::name_some;
use super::survey::{Depth, Survey};
use crate::exit::{bad_input, failure};
use crate::output::{count, note};

const FIRST_PAUSE: Duration = Duration::from_secs(12);
const PAUSE: Duration = Duration::from_secs(2);

pub struct Draining<'a> {
    client: &'a Client,
    space: SpaceId,
    began: Instant,
    began_ms: u64,
    patience: Duration,
    /// Those that are no members need not wait.
    drained: BTreeSet<DeviceId>,
    waiting: BTreeSet<DeviceId>,
    /// What the nodes had seen at the first look. Their clocks may be ahead of this machine's.
    earlier: Option<BTreeMap<DeviceId, Seen>>,
}

impl<'a> Draining<'a> {
    pub fn begin(
        client: &'a Client,
        space: SpaceId,
        members: &Members,
        devices: &[DeviceId],
        patience: Duration,
    ) -> Result<Self> {
        ensure!(client.id() == client.map().admin, bad_input("--when-drained takes the cluster's admin key"));
        let (waiting, drained): (BTreeSet<_>, _) = devices.iter().partition(|device| members.role(device).is_some());
        note(format_args!("waiting for {} to connect and save all writes", count(waiting.len() as u64, "device")));
        Ok(Self {
            client,
            space,
            began: Instant::now(),
            began_ms: clock_ms(),
            patience,
            drained,
            waiting,
            earlier: None,
        })
    }

    /// Waits for the next that are drained. It gives `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Vec<DeviceId>>> {
        while self.drained.is_empty() && !self.waiting.is_empty() {
            let left = || name_some(&Vec::from_iter(self.waiting.iter().copied()));
            ensure!(
                self.began.elapsed() < self.patience,
                failure(
                    Code::TimedOut,
                    format!("still members, since they are away, have unsaved writes or run 0.10.0: {}", left())
                )
            );
            tokio::time::sleep(if self.earlier.is_some() { PAUSE } else { FIRST_PAUSE.min(self.patience) }).await;
            self.look().await;
        }
        Ok(Some(Vec::from_iter(std::mem::take(&mut self.drained))).filter(|drained| !drained.is_empty()))
    }

    async fn look(&mut self) {
        let survey = Survey::take(self.client, Depth::Spaces).await;
        let all = seen_in(self.client, &survey, self.space).await;
        let earlier = self.earlier.get_or_insert_with(|| all.clone());
        let is_drained = |device: &DeviceId| {
            // A node that was away at the first look can bring an old report.
            let since = earlier.get(device).and_then(|it| it.last_seen_ms).max(Some(self.began_ms));
            let is_new = |seen: &Seen| seen.last_seen_ms > since;
            all.get(device).is_some_and(|seen| seen.reported.unsaved == Some(0) && (seen.has_left || is_new(seen)))
        };
        self.drained.extend(self.waiting.extract_if(.., is_drained));
    }
}
