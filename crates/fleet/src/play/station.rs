//! What real and light devices have in common: a link of their own, the faults upon them, and their record of turns.

use std::sync::Arc;

use instep_model::NodeIndex;
use instep_net::Dialer;
use tokio::sync::watch;

use super::Stage;
use super::way::Way;
use crate::link::Link;
use crate::plan::schedule::{Condition, DeviceAction};
use crate::plan::workload::{Start, TypeSet};
use crate::plan::{DevicePlan, Plan};
use crate::record::{Entry, Happening, Time, Turn};

/// What the rest of the run tells a device.
#[derive(Clone, Copy, Debug)]
pub enum Cue {
    /// Play begins.
    Play,
    /// An event reaches it.
    Act(DeviceAction),
    /// Play is over.
    PlayEnded,
    /// The run has given up waiting. The device's link goes silent, so that no replica changes while it is read.
    Halt,
}

/// What a device has to do about a cue, in this order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Duties {
    pub die: bool,
    pub start: bool,
    pub select: bool,
    pub forget: bool,
    /// Its link has returned, and its system says so.
    pub wake: bool,
    /// It has to get in step, as of this time.
    pub sync: Option<Time>,
    /// It has come back.
    pub is_back: bool,
}

/// The surroundings of one device in one space.
pub struct Station {
    pub stage: Arc<Stage>,
    pub device: DevicePlan,
    pub condition: Condition,
    /// When it last stopped being in step.
    pub behind_since: Time,
    way: Arc<Way>,
    /// Whether its link is held silent. It returns only in [`Station::relink`], once the device is ready for it.
    silenced: bool,
    in_step: watch::Sender<bool>,
    last_turn: Time,
    /// When the trace of its link began.
    traced_since: Time,
}

impl Station {
    /// A station for each space of the device that `first` is the first entry of. They share a link.
    pub fn all_of(stage: &Arc<Stage>, first: DevicePlan, condition: Condition) -> Vec<Self> {
        let way = Arc::new(Way::new(stage, first, condition.place));
        let station = |index: usize| Self {
            stage: stage.clone(),
            device: stage.plan.devices[index],
            condition,
            behind_since: Time::ZERO,
            way: way.clone(),
            silenced: false,
            in_step: watch::Sender::new(false),
            last_turn: Time::ZERO,
            traced_since: Time::ZERO,
        };
        stage.plan.siblings(first.index).map(station).collect()
    }

    pub fn dialer(&self) -> Arc<dyn Dialer> {
        self.way.clone()
    }

    pub fn link(&self) -> Arc<Link> {
        self.way.link()
    }

    /// Follows whether the device is in step.
    pub fn watch(&self) -> watch::Receiver<bool> {
        self.in_step.subscribe()
    }

    /// Whether the device gets in step before play.
    pub fn starts_early(&self) -> bool {
        starts_in_step(&self.stage.plan, self.device.index) && self.condition.is_alive()
    }

    /// Records a cue, and says what it asks of the device.
    pub fn take(&mut self, cue: Cue) -> Duties {
        let now = self.stage.recorder.now();
        match cue {
            Cue::Play => {
                self.way.link().start_shaping();
                self.way.count_bytes();
                if self.starts_early() || !self.condition.is_alive() {
                    return Duties::default();
                }
                self.turn(now, Happening::Joined);
                Duties { start: true, sync: Some(now), ..Duties::default() }
            }
            Cue::Act(action) => self.act(action, now),
            Cue::PlayEnded => {
                self.turn(now, Happening::PlayEnded);
                Duties::default()
            }
            Cue::Halt => {
                self.way.gate.cut();
                // The bytes of a wait that never ends count too.
                self.turn(now, Happening::PlayEnded);
                Duties::default()
            }
        }
    }

    fn act(&mut self, action: DeviceAction, now: Time) -> Duties {
        let before = self.condition;
        self.condition.apply(action);
        let after = self.condition;
        let mut duties = Duties {
            die: before.is_alive() && !after.is_alive(),
            start: !before.is_alive() && after.is_alive(),
            select: before.types != after.types,
            forget: action == DeviceAction::Forget,
            ..Duties::default()
        };
        self.unlink();
        let is_move = matches!(action, DeviceAction::Move(_));
        if is_move && self.device.slot == 0 {
            self.way.move_to(after.place);
        }
        // A device's system notices its own link. It cannot tell that a site's uplink has returned.
        let has_link = |condition: Condition| condition.is_alive() && condition.is_linked();
        let has_new_link = has_link(after) && (is_move || !has_link(before));
        duties.wake = has_new_link && self.stage.plan.group_of(self.device.index).wake;
        if let Some(site) = after.place.site().filter(|site| has_new_link && self.stage.plan.has_box(*site))
            && let Some(cut_for) = self.stage.sites.get(site).and_then(|site| site.uplink.cut_for())
        {
            let (device, cut_at) = (self.device.index, now.saturating_sub(cut_for));
            self.stage.recorder.note(&Entry::Stranded { device, at: now, cut_at });
        }
        let widened = after.types.without(before.types).iter(self.stage.plan.types.len()).next().is_some();
        let came_back = !before.is_online() && after.is_online();
        if duties.die {
            self.turn(now, Happening::Crashed);
        } else if before.is_online() && !after.is_online() {
            self.turn(now, Happening::Left);
        } else if came_back {
            self.turn(now, Happening::Back);
            duties.is_back = true;
        } else if duties.select {
            self.turn(now, Happening::Selected(after.types));
        }
        if (widened || !after.is_online()) && self.in_step.send_replace(false) {
            self.behind_since = now;
        }
        duties.sync = (came_back || (widened && after.is_online())).then_some(now);
        if duties.sync.is_some() && self.device.slot == 0 {
            self.end_trace();
            self.traced_since = self.last_turn;
            self.way.tracer.begin();
        }
        duties
    }

    /// A link is traced for the waits of the device's first space.
    fn end_trace(&self) {
        if self.device.slot == 0
            && let Some(trace) = self.way.tracer.end()
        {
            self.stage.recorder.note(&Entry::Trace { device: self.device.index, began: self.traced_since, trace });
        }
    }

    /// Notes that `node` has sent the device elsewhere.
    pub fn redirected(&self, node: NodeIndex) {
        self.way.tracer.redirected(node.into());
    }

    fn unlink(&mut self) {
        if !self.condition.is_linked() && !std::mem::replace(&mut self.silenced, true) {
            self.way.gate.cut();
        }
    }

    /// Lets the link carry again, if no fault holds it.
    pub fn relink(&mut self) {
        if self.condition.is_linked() && std::mem::take(&mut self.silenced) {
            self.way.gate.mend();
        }
    }

    /// Records the device's claim that its selected types, or all, are current.
    pub fn claim(&mut self, at: Time, in_step: bool) {
        if self.stage.is_playing() {
            self.turn(at, if in_step { Happening::InStep } else { Happening::ContentCurrent });
        }
        if in_step {
            self.end_trace();
        }
        self.in_step.send_replace(in_step);
    }

    /// Records the device's claim that the backlog which it came back with is saved.
    pub fn claim_backlog_saved(&mut self, at: Time) {
        if self.stage.is_playing() {
            self.turn(at, Happening::BacklogSaved);
        }
    }

    /// The types that it selects now.
    pub fn types(&self) -> TypeSet {
        self.condition.types
    }

    fn turn(&mut self, at: Time, what: Happening) {
        self.last_turn = at.max(self.last_turn);
        let [bytes, received_bytes] = self.way.count_bytes();
        let turn = Turn { device: self.device.index, at: self.last_turn, bytes, received_bytes, what };
        self.stage.recorder.note(&Entry::Turn(turn));
    }
}

impl Drop for Station {
    /// A wait that never ended is the one most in need of its trace.
    fn drop(&mut self) {
        self.end_trace();
    }
}

/// Whether a device is to be in step when play begins.
pub fn starts_in_step(plan: &Plan, device: usize) -> bool {
    plan.group_of(device).start == Start::InStep
}
