//! How far behind a space is, and whether it is gaining.

use std::{collections::BTreeMap, time::Duration};

use instep_model::TypeName;
use instep_wire::{Now, THIN_BYTES_PER_S, ToDevice, Withheld};

use super::Parts;
use crate::{Problem, core::Core, outbox::Seq, stream::INBOX_BYTES, trees::Trees};

/// A connected space is judged by what it has done in this long.
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// A space's state at one moment, to tell progress by.
#[derive(Debug, Clone, Copy)]
struct Look {
    at: Now,
    behind: u64,
    unsaved: usize,
    oldest_unsaved: Option<Seq>,
    useful_bytes: u64,
    was_current: bool,
}

#[derive(Debug, Default)]
pub(super) struct Lag {
    /// For each type whose feed is not at its end, how many changes the node has said are to come.
    to_come: BTreeMap<TypeName, u64>,
    /// What the node has said that it keeps back, because a `sync` has paused the feed.
    withheld: Option<Withheld>,
    /// How many changes a late relay has said that it lacks itself.
    lacked: u64,
    /// The types' numbers of trees, as of the start of the stream.
    listed: Vec<(TypeName, u64)>,
    /// Bytes of frames with content or heads.
    useful_bytes: u64,
    /// The last moment as of which the index had all that was saved.
    current_at: Option<Now>,
    look: Option<Look>,
    slowness: Option<Problem>,
}

impl Lag {
    pub fn hear(&mut self, message: &ToDevice, bytes: usize) {
        match message {
            ToDevice::Withheld { what, .. } => return self.withheld = Some(what.clone()),
            ToDevice::Lacked { changes, .. } => return self.lacked = *changes,
            ToDevice::Started { .. } | ToDevice::Beat { .. } => {
                self.withheld = None;
                self.lacked = 0;
            }
            ToDevice::Feed { is_passing: false, .. } => self.withheld = None,
            _ => {}
        }
        match message {
            ToDevice::Started { types, .. } => {
                self.listed = types.clone();
                self.to_come = BTreeMap::new();
            }
            ToDevice::Feed { ty, behind: 0, .. } => drop(self.to_come.remove(ty)),
            ToDevice::Feed { ty, behind, .. } => drop(self.to_come.insert(ty.clone(), *behind)),
            _ => {}
        }
        self.useful_bytes += if matches!(message, ToDevice::Beat { .. }) { 0 } else { bytes as u64 };
    }

    /// How long ago the index last had all that was saved, if it has since the device was opened.
    pub fn time(&self, now: Now) -> Option<Duration> {
        self.current_at.map(|at| now.saturating_sub(at))
    }

    /// Takes in that the index has all that was saved before `at`.
    pub fn note_current(&mut self, at: Now) {
        self.current_at = self.current_at.max(Some(at));
    }

    pub fn withheld(&self) -> Option<&Withheld> {
        self.withheld.as_ref()
    }

    /// What the last look has found wrong.
    pub fn slowness(&self) -> Option<Problem> {
        self.slowness.clone()
    }

    /// How many changes are known to be missing here, counting one for each pending object.
    pub fn changes_behind(&self, core: &Core, trees: &Trees) -> u64 {
        let mut missing = self.to_come.clone();
        let unlisted = self
            .listed
            .iter()
            .map(|(ty, count)| (ty, count.saturating_sub(core.store.summary(trees.space(), ty).trees)));
        let pending = core.store.types(trees.space()).map(|(ty, _)| (ty, trees.pending(core, ty)));
        let mut absent = BTreeMap::<_, u64>::new();
        for (ty, count) in unlisted.chain(pending).filter(|(ty, count)| *count > 0 && !ty.is_members()) {
            *absent.entry(ty).or_default() += count;
        }
        // The feed brings some of the same.
        for (ty, count) in absent {
            missing.entry(ty.clone()).and_modify(|to_come| *to_come = count.max(*to_come)).or_insert(count);
        }
        missing.retain(|ty, _| !trees.has_expired(ty));
        let withheld = self.withheld.as_ref().map_or(0, |it| it.changes);
        missing.into_values().chain([withheld, self.lacked]).fold(0, u64::saturating_add)
    }

    /// Judges the progress since the last look, if it is time for another. So many `content_bytes` have come in all.
    pub fn watch(
        &mut self,
        core: &mut Core,
        Parts { local, stream, .. }: Parts<'_>,
        in_step: bool,
        content_bytes: u64,
    ) {
        let now = core.clock.now;
        if let Some(following) = stream.following().filter(|following| in_step || following.covers(0)) {
            self.note_current(following.current_at());
        }
        if in_step {
            self.listed = Vec::new();
        }
        if in_step || stream.following().is_none() {
            self.look = None;
            self.slowness = None;
            return;
        }
        let span = LOOK_EVERY + 2 * core.links.round_trip() + core.beat();
        if self.look.is_some_and(|look| !core.clock.due(look.at + span)) {
            return;
        }
        let look = Look {
            at: now,
            unsaved: local.outbox().unsaved.len(),
            oldest_unsaved: local.outbox().unsaved.first().copied(),
            useful_bytes: self.useful_bytes + content_bytes,
            was_current: self.time(now).is_some_and(|time| time < span),
            behind: self.changes_behind(core, local.trees()),
        };
        let is_backlogged = stream.inbox().is_some_and(|inbox| inbox.bytes() > INBOX_BYTES / 2);
        self.slowness = self.look.replace(look).and_then(|before| judge(core, before, look, is_backlogged));
        core.clock.wake(now + span);
    }
}

fn judge(core: &Core, before: Look, now: Look, is_backlogged: bool) -> Option<Problem> {
    let slow_link = |is_upward, bytes_per_s: f64, is_gaining: bool| {
        let (kbit_per_s, round_trip) = ((bytes_per_s / 125.0).round() as u64, core.links.round_trip());
        let slow = Problem::SlowLink { is_upward, kbit_per_s, round_trip, is_gaining };
        (bytes_per_s < THIN_BYTES_PER_S || !is_gaining).then_some(slow)
    };
    if core.links.is_shared(before.at) {
        return Some(Problem::SharedLink);
    }
    let [up, down] = core.links.rates_if_full();
    if before.unsaved > 0 && now.unsaved > 0 {
        match up {
            Some(rate) => return slow_link(true, rate, now.unsaved <= before.unsaved),
            None if now.oldest_unsaved == before.oldest_unsaved => return Some(Problem::NotSaved),
            None => {}
        }
    }
    if now.was_current && (now.behind == 0 || before.behind == 0) {
        return None;
    }
    // What is known to be missing also grows while the device finds out about it.
    let is_gaining = now.behind <= before.behind || now.was_current || !before.was_current && before.behind == 0;
    match down {
        _ if is_backlogged => (!is_gaining).then_some(Problem::SlowDevice),
        Some(rate) => slow_link(false, rate, is_gaining),
        None => (now.useful_bytes == before.useful_bytes).then_some(Problem::NotArriving),
    }
}
