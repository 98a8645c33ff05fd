//! Decides on all waiting sign-ins at once, so that a crowd makes few edits of the members. Lapses take their turn in between.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

use futures_util::future::try_join_all;
use instep_model::{ClusterMap, DeviceId, SecretKey};
use instep_net::{Client, clock_ms};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, MissedTickBehavior, interval_at},
};

use crate::{
    Error, Rules,
    error::Refusal,
    last_seen::LastSeen,
    rules::Grants,
    space::{Admission, Office, SignIn, Space, View, Wish},
};

const WAITING: usize = 4096;
const BATCH: usize = 500;
const LONGEST_SWEEP_PAUSE: Duration = Duration::from_secs(3600);
/// A sweep takes out so many devices, or one in a hundred if that is more. A wrong clock then cannot lock out a fleet at once.
const LAPSES: u32 = 10;

type Outcome = Result<Vec<Admission>, Refusal>;

/// A sign-in that has passed all checks of its token.
pub(crate) struct Request {
    pub device: DeviceId,
    pub grants: Grants,
    pub sign_in: SignIn,
    pub reply: oneshot::Sender<Outcome>,
}

pub(crate) struct Registrar {
    office: Office,
    spaces: Vec<Space>,
    last_seen: LastSeen,
    lapse_after: Option<Duration>,
    queue: mpsc::Receiver<Request>,
}

impl Registrar {
    pub async fn start(
        key: SecretKey,
        map: ClusterMap,
        rules: &Rules,
        folder: &Path,
    ) -> Result<(Self, mpsc::Sender<Request>), Error> {
        let office = Office { client: Client::new(key.clone(), map), key, record_type: rules.record_type.clone() };
        let mut last_seen = LastSeen::open(folder)?;
        let opening = rules.spaces().into_iter().map(|name| Space::open(&office, name, rules.private_types(name)));
        let (spaces, admitted): (_, Vec<_>) = try_join_all(opening).await?.into_iter().unzip();
        last_seen.adopt(&admitted.concat(), clock_ms())?;
        let (sender, queue) = mpsc::channel(WAITING);
        Ok((Self { office, spaces, last_seen, lapse_after: rules.lapse_after, queue }, sender))
    }

    pub async fn run(mut self) {
        let pause = self.lapse_after.map_or(LONGEST_SWEEP_PAUSE, |time| (time / 10).min(LONGEST_SWEEP_PAUSE));
        let mut sweeps = interval_at(Instant::now() + pause, pause);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut waiting = Vec::new();
        loop {
            tokio::select! {
                _ = sweeps.tick() => self.sweep().await.unwrap_or_else(|error| tracing::warn!(%error, "no device can lapse")),
                count = self.queue.recv_many(&mut waiting, BATCH) => if count == 0 { return },
            }
            while !waiting.is_empty() {
                // A device's second sign-in has to see its first.
                let mut devices = BTreeSet::new();
                let batch = Vec::from_iter(waiting.extract_if(.., |request| devices.insert(request.device)));
                match self.admit(&batch).await {
                    Ok(outcomes) => {
                        batch.into_iter().zip(outcomes).for_each(|(it, outcome)| _ = it.reply.send(outcome))
                    }
                    Err(error) => tracing::warn!(%error, sign_ins = batch.len(), "cannot enrol"),
                }
            }
        }
    }

    async fn admit(&mut self, batch: &[Request]) -> Result<Vec<Outcome>, Error> {
        let views = self.look(&Vec::from_iter(batch.iter().map(|request| request.device))).await?;
        let (mut outcomes, mut passed) = (BTreeMap::new(), Vec::new());
        for request @ Request { device, sign_in, .. } in batch {
            // A revocation may not have reached a space that is newer than it, so one in any space counts for all.
            let outcome = if views.iter().flatten().any(|view| view.bars(device)) {
                Err(Refusal::Revoked)
            } else if sign_in.time_ms < self.last_seen.issued_ms(*device)? {
                Err(Refusal::Superseded)
            } else {
                passed.push(request);
                Ok(Vec::new())
            };
            outcomes.insert(*device, outcome);
        }
        // This comes first, so that no crash leaves a grant that cannot lapse.
        self.last_seen.note(passed.iter().map(|it| (it.device, it.sign_in.time_ms)), clock_ms())?;
        let wishes = |space: &str| {
            Vec::from_iter(passed.iter().map(|it| (it.device, it.grants.get(space).map(|grant| (grant, &it.sign_in)))))
        };
        for (device, admission) in self.fulfil(&views, wishes).await? {
            if let Some(Ok(spaces)) = outcomes.get_mut(&device) {
                spaces.push(admission);
            }
        }
        Ok(batch.iter().filter_map(|request| outcomes.remove(&request.device)).collect())
    }

    async fn sweep(&mut self) -> Result<(), Error> {
        let Some(time) = self.lapse_after else { return Ok(()) };
        let since_ms = clock_ms().saturating_sub(time.as_millis().try_into().unwrap_or(u64::MAX));
        let idle = self.last_seen.idle_since(since_ms, LAPSES.max(self.last_seen.count()? / 100))?;
        if !idle.is_empty() {
            let views = self.look(&idle).await?;
            self.fulfil(&views, |_| idle.iter().map(|device| (*device, None)).collect()).await?;
            self.last_seen.forget(&idle)?;
            tracing::info!(devices = idle.len(), "lapsed");
        }
        Ok(())
    }

    async fn look(&mut self, devices: &[DeviceId]) -> Result<Vec<Option<View>>, Error> {
        try_join_all(self.spaces.iter_mut().map(|space| space.look(&self.office, devices))).await
    }

    /// The `wishes` are given by a space's name.
    async fn fulfil<'a>(
        &mut self,
        views: &[Option<View>],
        wishes: impl Fn(&str) -> Vec<Wish<'a>>,
    ) -> Result<Vec<(DeviceId, Admission)>, Error> {
        let (office, wishes) = (&self.office, &wishes);
        let present = self.spaces.iter_mut().zip(views).filter_map(|(space, view)| Some((space, view.as_ref()?)));
        let saving = present.map(|(space, view)| async move { space.fulfil(office, view, &wishes(&space.name)).await });
        Ok(try_join_all(saving).await?.into_iter().flatten().collect())
    }
}
