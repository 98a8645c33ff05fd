//! One space on a box: which types it carries, whether it is served, and the order in which its parts take their turn.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use instep_disk::{Disk, Job, Subfolder};
use instep_model::{DeviceId, Digest, Members, Selection, SpaceId, TypeName};
use instep_replica::Relayed;
use instep_store::Result;
use instep_wire::{Backoff, Now};

use crate::{
    budget::Refusal,
    copy::{Copy, Means, STALLED_AFTER},
    inquiries::Inquiries,
    served::Served,
    status::{Condition, SpaceStatus},
};

/// The folder that has a folder for each space.
pub(crate) const FOLDER: &str = "served";
/// A box that has had no cut for this long is behind. An owner signs one each second, or every three while it is hushed.
const IN_STEP: Duration = Duration::from_secs(5);
/// The pauses before a copy that has failed is made again.
const PAUSES: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(60));
/// The wishes of so many devices are kept until the members are here.
const MOST_WISHES: usize = 256;

#[derive(Debug)]
pub(crate) struct Space {
    id: SpaceId,
    /// Names the folder of its copy. Jobs of an earlier one may still write to that one's.
    edition: u64,
    copy: Option<Copy>,
    /// The folders that it has opened, by edition, for as long as a store or a job has them.
    opened: BTreeMap<u64, Weak<dyn Disk>>,
    /// When there is to be a copy again, and the pause that has led to that.
    retry: (Now, Duration),
    /// The replica's, which are never older than the served ones, with the digest and the count that they go with.
    members: Option<(Members, (Digest, u64))>,
    is_denied: bool,
    /// The replica's selection, and what devices have asked for beyond it.
    wanted: Selection,
    wishes: BTreeMap<DeviceId, Selection>,
    /// The types that have not fitted on the disk.
    refused: BTreeMap<TypeName, Refusal>,
    pub inquiries: Inquiries,
    is_subscribed: bool,
    /// When the store last came to a cut, since the box was started.
    cut_at: Option<Now>,
    rebuilds: u64,
    problem: Option<String>,
}

/// # What it is
impl Space {
    /// Opens the copy that the disk has of it, if any.
    pub fn open(id: SpaceId, means: &mut Means) -> Self {
        let editions = means.disk.list(&format!("{FOLDER}/{id}")).unwrap_or_default();
        let editions = BTreeSet::from_iter(editions.iter().filter_map(|name| name.parse::<u64>().ok()));
        let mut space = Self {
            id,
            edition: 0,
            copy: None,
            opened: BTreeMap::new(),
            retry: Default::default(),
            members: None,
            is_denied: false,
            wanted: Selection::from_iter([]),
            wishes: BTreeMap::new(),
            refused: BTreeMap::new(),
            inquiries: Inquiries::default(),
            is_subscribed: false,
            cut_at: None,
            rebuilds: 0,
            problem: None,
        };
        for &edition in &editions {
            space.edition = edition;
            if editions.last() != Some(&edition) {
                space.remove_folder(edition, means);
            }
        }
        space
    }

    fn folder(&self, edition: u64) -> String {
        format!("{FOLDER}/{}/{edition}", self.id)
    }

    pub fn served(&self) -> Option<&Served> {
        self.copy.as_ref().map(|copy| &copy.served)
    }

    pub fn served_mut(&mut self) -> Option<&mut Served> {
        self.copy.as_mut().map(|copy| &mut copy.served)
    }

    /// Its store, if devices may be served from it.
    pub fn open_store(&self) -> Option<&Served> {
        self.copy.as_ref().filter(|copy| copy.is_open()).map(|copy| &copy.served)
    }

    pub fn members(&self) -> Option<&Members> {
        self.members.as_ref().map(|(members, _)| members)
    }

    pub fn is_denied(&self) -> bool {
        self.is_denied
    }

    /// Whether it has had a cut of late.
    pub fn is_in_step(&self, now: Now) -> bool {
        self.cut_at.is_some() && self.silence(now) <= IN_STEP
    }

    /// For how long it has had no cut, as far as this run of the box can tell.
    fn silence(&self, now: Now) -> Duration {
        now.saturating_sub(self.cut_at.unwrap_or_default())
    }

    /// The same, by the time of day too. A box without a battery for its clock may have that too early.
    fn age(&self, means: &Means, now: Now) -> Option<Duration> {
        let heard = self.served()?.heard_at()?;
        let by_clock = if self.cut_at.is_some() { Duration::ZERO } else { (means.started + now).saturating_sub(heard) };
        Some(self.silence(now).max(by_clock))
    }

    fn is_stale(&self, means: &Means, now: Now) -> bool {
        self.age(means, now).is_some_and(|age| age > means.config.offline_limit)
    }

    /// Whether it is served with the content of these types.
    pub fn carries(&self, selection: &Selection) -> bool {
        self.open_store().is_some_and(|served| served.carried().covers(selection))
    }

    /// Whether a `device` selects a private type that it may read, and the box may not.
    pub fn withholds(&self, device: &DeviceId, selection: &Selection) -> bool {
        let mut forbidden = self.served().into_iter().flat_map(|served| &served.carriage().forbidden);
        let may_read = |ty| self.members().and_then(|members| members.permit(device)).is_some_and(|it| it.reads(ty));
        forbidden.any(|ty| selection.contains(ty) && may_read(ty))
    }

    /// Whether it is served, with all that devices have asked for.
    pub fn is_filled(&self) -> bool {
        self.wishes.is_empty() && self.carries(&self.wanted)
    }

    pub fn status(&self, means: &Means, devices: usize, now: Now) -> SpaceStatus {
        let condition = match () {
            () if self.is_denied => Condition::Denied,
            // A copy that has become too old is served until the next turn closes it.
            () if self.open_store().is_some() && self.is_in_step(now) => Condition::InStep,
            () if self.open_store().is_some() => Condition::Behind,
            () if self.is_stale(means, now) => Condition::Stale,
            () => Condition::Filling,
        };
        SpaceStatus {
            id: self.id,
            name: self.members().and_then(Members::name).map(str::to_owned),
            condition,
            age: self.age(means, now),
            served: self.open_store().map_or(Selection::from_iter([]), |served| served.carried().clone()),
            wanted: self.wanted.clone(),
            refused: self.refused.keys().cloned().collect(),
            devices,
            rebuilds: self.rebuilds,
            problem: self.problem.clone(),
        }
    }

    /// When it needs a turn, although the replica has no news and no job has ended.
    pub fn next_wake(&self) -> Option<Now> {
        let inquiry = self.inquiries.due_at().filter(|_| self.is_subscribed);
        let wishes = (!self.wishes.is_empty() && self.members.is_some()).then_some(Now::ZERO);
        let copy = match &self.copy {
            None => (!self.is_denied).then_some(self.retry.0),
            Some(copy) if copy.has_work() => Some(Now::ZERO),
            Some(copy) => copy.served.sync_at(),
        };
        let stall = self.copy.as_ref().filter(|copy| copy.is_open() && self.is_subscribed).and_then(Copy::stalled_at);
        [inquiry, wishes, copy, stall].into_iter().flatten().min()
    }
}

/// # What devices want
impl Space {
    /// Notes that a `device` wants these types. That counts once it is known for a member.
    pub fn wish(&mut self, device: DeviceId, selection: &Selection) {
        if !self.wanted.covers(selection) && !self.refuses(selection) && self.wishes.len() < MOST_WISHES {
            self.wishes.insert(device, selection.clone());
        }
    }

    /// Whether it has given up one of these types.
    pub fn refuses(&self, selection: &Selection) -> bool {
        self.refused.keys().any(|ty| selection.contains(ty))
    }

    /// Gives up a type, and says what the replica is to select from now on.
    pub fn refuse(&mut self, relayed: &Relayed<'_>, ty: TypeName, refusal: Refusal) -> Selection {
        self.refused.insert(ty, refusal);
        self.wishes.clear();
        let types = match &self.wanted {
            Selection::All => Vec::from_iter(relayed.store().types(self.id).map(|(period, _)| period.plain())),
            Selection::Only(types) => types.iter().cloned().collect(),
        };
        types.into_iter().filter(|ty| !ty.is_members() && !self.refused.contains_key(ty)).collect()
    }

    /// Has what is left of the types that it has given up removed, and says whether there is any. The first removal spares a
    /// payload that is just being filed or served.
    pub fn reclaim_refused(&self, relayed: &mut Relayed<'_>, payloads: &instep_payload::Files) -> bool {
        let has_files = |period: &TypeName| payloads.keys_of(self.id, period).is_ok_and(|keys| !keys.is_empty());
        let is_refused =
            |period: &TypeName| self.refused.contains_key(&period.plain()) && !relayed.selection().contains(period);
        let periods = relayed.store().types(self.id).map(|(period, _)| period);
        let left = Vec::from_iter(periods.filter(|period| is_refused(period) && has_files(period)).cloned());
        left.iter().for_each(|period| relayed.reclaim(period));
        !left.is_empty()
    }

    /// Takes out the types that it has given up, and that `fit` again.
    pub fn take_back(&mut self, fit: impl Fn(&Refusal) -> bool) -> Option<Selection> {
        let types = Vec::from_iter(self.refused.extract_if(.., |_, refusal| fit(refusal)).map(|(ty, _)| ty));
        (!types.is_empty()).then(|| types.into_iter().collect())
    }

    /// The replica's selection, if members want it wider than it is.
    pub fn take_wider_selection(&mut self) -> Option<Selection> {
        let (members, _) = self.members.as_ref()?;
        let (mut wider, wishes) = (self.wanted.clone(), std::mem::take(&mut self.wishes));
        for (_, selection) in wishes.iter().filter(|(device, _)| members.role(device).is_some()) {
            wider.widen(selection);
        }
        (wider != self.wanted).then_some(wider)
    }
}

/// # Its turn
impl Space {
    /// Takes over what the replica knows besides the trees.
    pub fn look(&mut self, relayed: &Relayed<'_>) {
        let ty = TypeName::members();
        let state = (relayed.store().digest(self.id, &ty), relayed.store().content_bytes(self.id, &ty));
        if relayed.members().name().is_some() && self.members.as_ref().is_none_or(|(_, known)| *known != state) {
            self.members = Some((relayed.members().clone(), state));
        }
        if self.wanted != *relayed.selection() {
            self.wanted = relayed.selection().clone();
        }
        self.is_denied = relayed.is_shut_out();
        self.is_subscribed = relayed.channel().is_some();
    }

    /// Copies a slice, and sees to the inquiries. Says whether the feed has a new cut to take, or barriers to look at.
    pub fn take_turn(&mut self, relayed: &mut Relayed<'_>, means: &mut Means, now: Now) -> bool {
        // A job that has outlasted its copy may have made a file there again.
        for (edition, _) in Vec::from_iter(self.opened.extract_if(..self.edition, |_, it| it.strong_count() == 0)) {
            self.remove_folder(edition, means);
        }
        if self.is_denied {
            self.wishes.clear();
            self.discard(relayed, means);
            return false;
        }
        let has_new_cut = self.copy_on(relayed, means, now).unwrap_or_else(|error| {
            tracing::warn!(space = %self.id, %error, "making the served copy of a space again");
            self.discard(relayed, means);
            let pause = if self.problem.is_some() { PAUSES.following(self.retry.1) } else { PAUSES.first };
            self.retry = (now + pause, pause);
            self.rebuilds += 1;
            self.problem = Some(error.to_string());
            false
        });
        if has_new_cut {
            self.cut_at = Some(now);
            self.problem = None;
            if let Err(error) = relayed.discard_refused() {
                tracing::debug!(space = %self.id, %error, "cannot discard the refused changes yet");
            }
        }
        let is_stalled = self.copy.as_ref().and_then(Copy::stalled_at).is_some_and(|at| now >= at)
            || !relayed.can_store() && self.silence(now) >= STALLED_AFTER;
        // While the cluster can be reached, devices are better off there than at a box whose disk hangs or is full.
        if (self.is_stale(means, now) || is_stalled && self.is_subscribed)
            && let Some(copy) = &mut self.copy
        {
            copy.close(means);
        }
        let served = self.served().filter(|_| self.problem.is_none() && !is_stalled);
        let progress = served.map(|served| [relayed.store().committed(), served.frontier()]);
        self.inquiries.tend(relayed, progress, &mut means.notices, now);
        let cut = self.copy.as_ref().and_then(|copy| copy.served.last_cut());
        cut.is_some_and(|cut| self.inquiries.note_cut(cut.seal())) || has_new_cut
    }

    fn copy_on(&mut self, relayed: &mut Relayed<'_>, means: &mut Means, now: Now) -> Result<bool> {
        if self.copy.is_none() && now >= self.retry.0 {
            let folder: Arc<dyn Disk> = Arc::new(Subfolder::new(means.disk.clone(), self.folder(self.edition)));
            self.opened.insert(self.edition, Arc::downgrade(&folder));
            let served = Served::open(folder, self.id, &means.config, means.seed ^ self.edition)?;
            if let Some(cut) = served.last_cut() {
                relayed.follow_on_from(cut.seal());
            }
            self.copy = Some(Copy::new(served, relayed));
        }
        let Some(copy) = &mut self.copy else { return Ok(false) };
        let has_new_cut = copy.go_on(relayed, means, now)?;
        copy.served.tend(&means.config, &mut means.jobs, now)?;
        Ok(has_new_cut)
    }

    /// Throws its copy away.
    fn discard(&mut self, relayed: &mut Relayed<'_>, means: &mut Means) {
        if self.copy.is_none() && self.is_denied {
            return;
        }
        if let Some(mut copy) = self.copy.take() {
            copy.close(means);
            copy.served.store.abandon();
            relayed.release_cut();
        }
        self.opened.retain(|edition, folder| *edition != self.edition || folder.strong_count() > 0);
        self.remove_folder(self.edition, means);
        self.edition += 1;
    }

    fn remove_folder(&self, edition: u64, means: &mut Means) {
        let (disk, folder) = (means.disk.clone(), self.folder(edition));
        let remove = move || {
            if let Err(error) = disk.remove_dir(&folder) {
                tracing::warn!(folder, %error, "cannot remove a copy that is no longer served");
            }
        };
        means.jobs.push_back(Job::new("remove a served copy", remove).0);
    }
}
