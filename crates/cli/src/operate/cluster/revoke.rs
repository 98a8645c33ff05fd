//! `instep cluster revoke`: bans devices from every space.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::{Stream, StreamExt, stream};
use instep_api::Code;
use instep_backup::{Entry, Intent};
use instep_model::{Ban, DeviceId, Members, SpaceId};
use instep_net::{Client, ClientError, ClusterFolder, Edited, clock_ms};

use super::{Folder, admin_client};
use crate::exit::failure;
use crate::operate::device_list::{self, Devices, name_some};
use crate::operate::former_admins;
use crate::operate::journal::JournalFolder;
use crate::operate::survey::{Depth, SpaceSummary, Survey, rosters_of};
use crate::output::{count, note, print};

/// Each has a connection.
const SPACES_AT_ONCE: usize = 64;
const FAILURES_NAMED: usize = 10;
/// How long the spaces that cannot save may hold up the revocation in the others.
const WAIT_FOR_STUCK: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Everywhere {
    #[command(flatten)]
    folder: Folder,
    #[command(flatten)]
    devices: Devices,
    /// Give up on a space after this many seconds without progress
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    timeout: u32,
}

/// The spaces that a command for the whole cluster has to reach.
pub(super) struct Scope {
    pub folder: ClusterFolder,
    pub client: Client,
    /// In order.
    pub devices: Vec<DeviceId>,
    pub survey: Survey,
    pub saving: Vec<SpaceSummary>,
    /// These cannot save. Full disks still take an edit of the members, so it is tried, but last.
    pub stuck: Vec<SpaceSummary>,
    pub deleted: Vec<SpaceSummary>,
    /// What is out of reach.
    pub failures: Vec<String>,
}

impl Everywhere {
    pub(super) async fn scope(self) -> Result<Scope> {
        let folder = self.folder.files();
        let mut client = admin_client(&folder)?;
        client.patience = Duration::from_secs(self.timeout.into());
        let devices = self.devices.read(&client.map())?.devices;
        let survey = Survey::take(&client, Depth::Spaces).await;
        let newest = survey.require_newest()?;
        client.go_by(survey.in_force().unwrap_or(newest));
        client.avoided = survey.silent_in(&client.map());
        let mut failures = Vec::from_iter(survey.unheard_co_owners());
        let (mut saving, mut stuck, mut deleted) = (Vec::new(), Vec::new(), Vec::new());
        for space in survey.spaces() {
            if space.deleted {
                deleted.push(space);
            } else if !space.can_be_checked() {
                failures.push(format!("{}: too few of its owners serve it", space.label()));
            } else if space.can_save {
                saving.push(space);
            } else {
                stuck.push(space);
            }
        }
        Ok(Scope { folder, client, devices, survey, saving, stuck, deleted, failures })
    }
}

pub async fn run(arguments: Everywhere) -> Result<()> {
    let Scope { folder, client, devices, survey, mut saving, stuck, deleted, failures } = arguments.scope().await?;
    // A journal that cannot be read or written must not leave the devices in.
    let journal = JournalFolder::At(folder.0);
    let earlier = journal.read().unwrap_or_default().bans();
    let mut revocation = Revocation {
        client,
        ban: Ban::at(clock_ms()).after(devices.iter().filter_map(|device| earlier.get(device).copied())),
        strangers: devices.iter().copied().collect(),
        devices,
        failures,
        revoked_in: 0,
        with_members: 0,
        with_admins: Vec::new(),
        admins: BTreeSet::new(),
    };
    if saving.is_empty() && stuck.is_empty() && !revocation.failures.is_empty() {
        return revocation.report();
    }

    let in_use = revocation.check_ids(&survey, &saving, &stuck, &deleted).await?;
    // Elsewhere they are revoked too: a grant may be on its way, or come back after a restore, or an old list may be granted again.
    saving.sort_by_key(|space| !in_use.contains(&space.id));
    let bans = revocation.devices.iter().map(|device| (*device, revocation.ban)).collect();
    let mut recorded = journal.record_all(&Entry::of_bans(&bans, clock_ms()));
    for spaces in [saving, stuck] {
        let entries = revocation.revoke_in(&spaces).await;
        recorded = recorded.and(journal.record_all(&entries));
    }
    recorded?;
    revocation.settle_admins(&journal).await;
    revocation.report()
}

struct Revocation {
    client: Client,
    ban: Ban,
    devices: Vec<DeviceId>,
    /// Those of them for which no space has shown a grant yet.
    strangers: BTreeSet<DeviceId>,
    failures: Vec<String>,
    revoked_in: u64,
    /// How many of those spaces had any of the devices as a member.
    with_members: u64,
    /// Those in which any has been an admin, and which have.
    with_admins: Vec<SpaceSummary>,
    admins: BTreeSet<DeviceId>,
}

impl Revocation {
    /// Fails for a secret, and for an id that no space has had, since a mistyped one would leave the real device in.
    /// Gives the spaces that have any of the devices as a member.
    async fn check_ids(
        &mut self,
        survey: &Survey,
        saving: &[SpaceSummary],
        stuck: &[SpaceSummary],
        deleted: &[SpaceSummary],
    ) -> Result<BTreeSet<SpaceId>> {
        let mut in_use = BTreeSet::new();
        let mut has_all_grants = self.look_up(saving, &mut in_use).await?;
        if !self.strangers.is_empty() {
            let looked = tokio::time::timeout(WAIT_FOR_STUCK, self.look_up(stuck, &mut in_use)).await;
            has_all_grants &= looked.unwrap_or(Ok(false))?;
        }
        if !self.strangers.is_empty() {
            has_all_grants &= self.look_up_in_deleted(survey, deleted).await;
        }
        if !self.strangers.is_empty() {
            has_all_grants &= self.failures.is_empty() && survey.closure().is_empty();
            let named = name_some(&Vec::from_iter(self.strangers.iter().copied()));
            let cause =
                format!("nothing was changed: no space has ever had {named}; `instep cluster devices` shows the ids");
            ensure!(!has_all_grants, failure(Code::NotFound, cause));
            note(format_args!("no space that could be checked has a grant for {named}; is an id mistyped?"));
        }
        Ok(in_use)
    }

    /// Says whether all these `spaces` have answered.
    async fn look_up(&mut self, spaces: &[SpaceSummary], in_use: &mut BTreeSet<SpaceId>) -> Result<bool> {
        let (client, map, asked) = (&self.client, self.client.map(), device_list::to_look_up(&self.devices));
        let ask = async |space| client.members_among(space, &asked).await;
        let mut answers = in_each(spaces, &ask);
        let mut have_all_answered = true;
        while let Some((space, answer)) = answers.next().await {
            match answer {
                Ok(members) => {
                    device_list::ensure_public(&self.devices, &map, &members)?;
                    self.ban = self.ban.after(self.devices.iter().filter_map(|device| members.ban(device)));
                    self.strangers.retain(|device| !members.has_granted(device));
                    if has_any(&members, &self.devices) {
                        in_use.insert(space.id);
                    }
                }
                Err(ClientError::Deleted(_)) => {}
                Err(_) => have_all_answered = false,
            }
        }
        Ok(have_all_answered)
    }

    /// The same for `deleted` spaces, which only list their last members.
    async fn look_up_in_deleted(&mut self, survey: &Survey, deleted: &[SpaceSummary]) -> bool {
        let mut unread = BTreeSet::from_iter(deleted.iter().map(|space| space.id));
        for node in survey.answering() {
            let owned = deleted.iter().filter(|space| space.owners.contains(&node.index) && unread.contains(&space.id));
            let owned = owned.map(|space| space.id).collect();
            for (space, members) in rosters_of(&self.client, node.clone(), owned).await {
                unread.remove(&space);
                for member in members {
                    self.strangers.remove(&member.device);
                }
            }
        }
        unread.is_empty()
    }

    /// Gives an entry for the journal for each space that any of the devices has been in. It outlasts the ban.
    async fn revoke_in(&mut self, spaces: &[SpaceSummary]) -> Vec<Entry> {
        let (client, devices, ban) = (&self.client, &self.devices, self.ban);
        let revoke = async |space| client.ban(space, devices, ban).await;
        let mut outcomes = in_each(spaces, &revoke);
        let mut entries = Vec::new();
        while let Some((space, outcome)) = outcomes.next().await {
            match outcome {
                Ok(Edited { before, changes }) => {
                    self.revoked_in += 1;
                    let admins = former_admins::among(&before, devices);
                    if !admins.is_empty() {
                        self.admins.extend(admins);
                        self.with_admins.push(space.clone());
                    }
                    self.with_members += u64::from(has_any(&before, devices));
                    let granted = Vec::from_iter(devices.iter().copied().filter(|device| before.has_granted(device)));
                    if !granted.is_empty() {
                        let (name, intent) = (before.name().unwrap_or_default(), Intent::limit(granted, None));
                        entries
                            .push(Entry::new(space.id, name, clock_ms(), intent, changes).saved_under(&client.map()));
                    }
                }
                Err(ClientError::Deleted(_)) => {}
                Err(error) => self.failures.push(format!("{}: {error}", space.label())),
            }
        }
        entries
    }

    async fn settle_admins(&mut self, journal: &JournalFolder) {
        let (client, admins) = (&self.client, &Vec::from_iter(self.admins.iter().copied()));
        let settle = async |space| former_admins::settle(client, journal, space, admins).await;
        let mut outcomes = in_each(&self.with_admins, &settle);
        while let Some((space, outcome)) = outcomes.next().await {
            if let Err(error) = outcome {
                self.failures.push(format!("{}: {error:#}", space.label()));
            }
        }
    }

    fn report(self) -> Result<()> {
        let (devices, spaces) = (count(self.devices.len() as u64, "device"), count(self.revoked_in, "space"));
        let done = format!("revoked {devices} in {spaces}; spaces that had any as a member: {}", self.with_members);
        ensure_complete(&done, &self.failures)?;
        print(done)
    }
}

/// Fails if there are any `failures`, and says what has been `done` all the same.
pub(super) fn ensure_complete(done: &str, failures: &[String]) -> Result<()> {
    let (failed, named) = (failures.len(), failures[..failures.len().min(FAILURES_NAMED)].join("\n  "));
    ensure!(failed == 0, "{done}. Run this again, since that is not all (failures: {failed}):\n  {named}");
    Ok(())
}

fn has_any(members: &Members, devices: &[DeviceId]) -> bool {
    devices.iter().any(|device| members.role(device).is_some())
}

/// Does `work` in many spaces at once.
pub(super) fn in_each<'a, T>(
    spaces: &'a [SpaceSummary],
    work: &'a impl AsyncFn(SpaceId) -> T,
) -> impl Stream<Item = (&'a SpaceSummary, T)> + Unpin {
    stream::iter(spaces).map(move |space| async move { (space, work(space.id).await) }).buffer_unordered(SPACES_AT_ONCE)
}
