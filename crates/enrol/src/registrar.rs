//! Decides on all waiting sign-ins at once, so that a crowd makes few edits of the members. Lapses take their turn in between.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

use futures_util::future::try_join_all;
use instep_model::{ClusterMap, DeviceId, Grant, SecretKey, SpaceId};
use instep_net::{Client, ClusterFolder, clock_ms};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, MissedTickBehavior, interval_at},
};

use crate::{
    Error, Rules,
    error::Refusal,
    last_seen::LastSeen,
    map_keeper::MapKeeper,
    rules::Grants,
    space::{Admission, Census, Office, SignIn, Space, View, Wish},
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
        let id_of = |name: &str| name.parse().unwrap_or_else(|_| SpaceId::named(&office.client.map().admin, name));
        let named = BTreeMap::from_iter(rules.spaces().into_iter().map(|name| (id_of(name), name)));
        if named.len() < rules.spaces().len() {
            return Err(Error::Rules("the rules give one space both by its name and by its id".into()));
        }
        let open = |(id, name)| Space::open(&office, id, name, named.get(&id).map(|name| rules.private_types(name)));
        let (spaces, censuses) =
            try_join_all(last_seen.add_spaces(&named)?.into_iter().map(open)).await?.into_iter().unzip();
        let (sender, queue) = mpsc::channel(WAITING);
        let mut registrar = Self { office, spaces, last_seen, lapse_after: rules.lapse_after, queue };
        registrar.adopt(censuses)?;
        Ok((registrar, sender))
    }

    /// What keeps the service's client, and the cluster file in its `folder`, up to date.
    pub fn map_keeper(&self, folder: &Path) -> MapKeeper {
        let spaces = self.spaces.iter().map(|space| space.id).collect();
        MapKeeper { client: self.office.client.clone(), spaces, folder: ClusterFolder(folder.into()) }
    }

    /// A restore, a grant by hand or another key may have let in a device that the file lacks.
    fn adopt(&mut self, censuses: Vec<Census>) -> Result<(), Error> {
        let signed_in = BTreeSet::from_iter(censuses.iter().flat_map(|census| &census.signed_in));
        let members = censuses.iter().flat_map(|census| &census.members).filter(|device| signed_in.contains(device));
        Ok(self.last_seen.adopt(&Vec::from_iter(members.copied()), clock_ms())?)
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
        let (mut outcomes, mut passed, mut noted) = (BTreeMap::new(), Vec::new(), Vec::new());
        for Request { device, sign_in, grants, .. } in batch {
            let Some(tokens) = self.last_seen.tokens(*device)?.after(sign_in) else {
                outcomes.insert(*device, Err(Refusal::Superseded));
                continue;
            };
            // A user who gets nothing still takes the place of the last one.
            let allowed = self.allow(&views, device, grants);
            if allowed.is_ok() || views.iter().flatten().any(|view| view.has_named(device)) {
                noted.push((*device, tokens));
            }
            outcomes.insert(*device, allowed.as_ref().map(|_| Vec::new()).map_err(Refusal::clone));
            passed.push((*device, allowed.unwrap_or_default(), sign_in));
        }
        // This comes first, so that no token is taken twice after a crash.
        self.last_seen.note(&noted, clock_ms())?;
        let wishes = |space: &str| {
            Vec::from_iter(
                passed.iter().map(|(device, grants, sign_in)| (*device, grants.get(space).map(|it| (*it, *sign_in)))),
            )
        };
        for (device, admission) in self.fulfil(&views, wishes).await? {
            if let Some(Ok(spaces)) = outcomes.get_mut(&device) {
                spaces.push(admission);
            }
        }
        Ok(batch.iter().filter_map(|request| outcomes.remove(&request.device)).collect())
    }

    /// Those of its user's `grants` that a device may have. A revoked one may have been stolen, so it enters no space. But it may
    /// also have been moved, so it stays where it has been put by hand.
    fn allow<'a>(
        &self,
        views: &[Option<View>],
        device: &DeviceId,
        grants: &'a Grants,
    ) -> Result<BTreeMap<&'a str, &'a Grant>, Refusal> {
        let present = || self.spaces.iter().zip(views).filter_map(|(space, view)| Some((&space.name, view.as_ref()?)));
        let mut allowed = BTreeMap::from_iter(grants.iter().map(|(space, grant)| (&**space, grant)));
        let mut refusal = Refusal::NoGroup;
        if let Some((space, _)) = present().find(|(_, view)| view.bars(device)) {
            // A ban may not have reached a space that is newer than it, so one in any space counts for all.
            let is_banned = present().any(|(_, view)| view.bans(device));
            allowed.retain(|name, _| !is_banned && present().any(|(it, view)| it == name && view.has_by_hand(device)));
            refusal = Refusal::Revoked(space.clone());
        }
        if allowed.is_empty() { Err(refusal) } else { Ok(allowed) }
    }

    async fn sweep(&mut self) -> Result<(), Error> {
        let Some(time) = self.lapse_after else { return Ok(()) };
        let censuses = try_join_all(self.spaces.iter_mut().map(|space| space.census(&self.office))).await?;
        self.adopt(censuses)?;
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
