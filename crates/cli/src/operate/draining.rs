//! `instep space revoke --when-drained`: waiting until devices say that they have nothing unsaved.
//!
//! A device tells of unsaved writes when it connects, and otherwise once they have waited 10 s. So it counts as drained only
//! when it has been connected with none for longer than that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use instep_api::Code;
use instep_model::{DeviceId, Members, SpaceId};
use instep_net::Client;
use instep_survey::seen_in;

use super::device_list::name_some;
use super::survey::{Depth, Survey};
use crate::exit::{bad_input, failure};
use crate::output::{count, note};

const QUIET_MS: u64 = 12_000;
const PAUSE: Duration = Duration::from_secs(2);

pub struct Draining<'a> {
    client: &'a Client,
    space: SpaceId,
    began: Instant,
    patience: Duration,
    /// Those that are no members need not wait.
    drained: BTreeSet<DeviceId>,
    /// Each with the first and the last time at which it was seen with nothing unsaved, since it last had something.
    waiting: BTreeMap<DeviceId, Option<(u64, u64)>>,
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
        let waiting = waiting.into_iter().map(|device| (device, None)).collect();
        Ok(Self { client, space, began: Instant::now(), patience, drained, waiting })
    }

    /// Waits for the next that are drained. It gives `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Vec<DeviceId>>> {
        while self.drained.is_empty() && !self.waiting.is_empty() {
            let left = || name_some(&Vec::from_iter(self.waiting.keys().copied()));
            ensure!(
                self.began.elapsed() < self.patience,
                failure(
                    Code::TimedOut,
                    format!("still members, since they are away, have unsaved writes or run 0.10.0: {}", left())
                )
            );
            self.look().await;
            tokio::time::sleep(PAUSE).await;
        }
        Ok(Some(Vec::from_iter(std::mem::take(&mut self.drained))).filter(|drained| !drained.is_empty()))
    }

    async fn look(&mut self) {
        let survey = Survey::take(self.client, Depth::Spaces).await;
        let all = seen_in(self.client, &survey, self.space).await;
        let is_drained = |device: &DeviceId, quiet: &mut Option<(u64, u64)>| {
            let seen = all.get(device).filter(|seen| seen.reported.unsaved == Some(0));
            // One that has been away may have written anything meanwhile.
            *quiet = seen.and_then(|seen| seen.last_seen_ms).map(|at| match *quiet {
                Some((first, last)) if at < last + QUIET_MS => (first, at),
                _ => (at, at),
            });
            seen.is_some_and(|seen| seen.has_left) || quiet.is_some_and(|(first, last)| last >= first + QUIET_MS)
        };
        self.drained.extend(self.waiting.extract_if(.., is_drained).map(|(device, _)| device));
    }
}
