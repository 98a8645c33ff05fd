//! A stolen box. It runs the shipped code, and alters what that sends on its way into a tablet.
//!
//! It has more than a thief would: every device's key, every change that was ever offered, and all that devices say to owners.
//! It lacks only the nodes' keys and the admin's. Each lie is as plausible as it can be made, so that it has to be
//! caught by the one check that it is aimed at.

mod contraband;
mod forgeries;
mod noise;
mod riders;
mod stalling;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use instep_model::{Heads, SpaceId, TreeId, TypeName};
use instep_wire::{
    Answer, Challenge, Channel, ConnId, Cut, Fetch, Fragments, MerklePath, Now, RequestId, SignedCut, ToDevice, ToNode,
    encode,
};
use rand::{Rng, seq::IndexedRandom};

use crate::{Host, Tablet, World, erasure::files_with_markers, ms, secs, world::Event};

/// An offset that no log reaches. A tablet that ever presents it has stored a cursor that nobody signed.
const FUTURE: u64 = 1 << 50;
/// How much of what it has seen it keeps, to use again.
const REMEMBERED: usize = 64;

/// What a stolen box can try. *Contraband* is a change that is not saved: one on its way, a refused one, or a forged one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lie {
    /// Contraband, under a cut that has it and that the box has signed.
    OwnSignature,
    /// The same, with a node's signature of another cut.
    BorrowedSignature,
    /// Contraband in a step that claims the signed state.
    TrueState,
    /// Contraband in a step that claims the state to which it leads.
    FittingState,
    /// Contraband in a step that never ends.
    NoState,
    /// Contraband that claims to move no heads, so that the digest fits.
    TrailingContent,
    /// Contraband, and then the true heads of its tree, so that the digest fits.
    PutRight,
    /// False heads and then the true ones, likewise.
    HeadsTwice,
    /// Contraband ahead of a true frame, best to a tree whose purge that brings.
    Prelude,
    /// A false head, named so often that its terms in the digest cancel out.
    Overflow,
    /// The same, with a frame for each time. That takes too long for random runs.
    SlowOverflow,
    /// The tablet's own unsaved change as a head.
    Echo,
    /// A tree's purge as its head. Anybody can work out that id.
    FalsePurge,
    /// An edit of the members, by which the box makes itself an admin or revokes the tablet.
    FalseMembers,
    /// Contraband behind the true history in the answer to a pull or a page.
    PaddedPull,
    /// A saved change with a wrong signature, which its id does not cover.
    SpoiltSignature,
    /// Wrong bytes of a large payload.
    SpoiltPayload,
    /// No answer to a request for a large payload. In random runs, the lies that last do that too.
    NoPayload,
    /// An earlier signed cut, and the heads that lead back to it.
    Rewind,
    /// The same as a subscription's first round, after which the box says no more.
    RewindAtStart,
    /// A signed cut of another space.
    OtherSpace,
    /// Cursors and goals from the future.
    FutureCursor,
    /// Verdicts on the tablet's unsaved changes.
    Verdicts,
    /// Answers that only an owner may give: that objects are absent or erased, that the space is deleted, who the members are.
    OwnersWords,
    /// A start that lists no types, and then beats.
    NoTypes,
    /// From now on an old cut, beats with every token, and an old answer to each challenge.
    StaleAnswers,
    /// The same, with answers that the box has signed.
    OwnAnswers,
    /// The same, with the owners' fresh answers.
    StaleCuts,
    /// From now on all but the steps of objects.
    NoSteps,
    /// From now on all but the steps of the members, which hides revocations.
    NoMembers,
    /// From now on the members' heads without their edits.
    BareMembers,
    /// From now on all but the types of which the tablet has nothing.
    NoNewTypes,
    /// From now on fresh answers, and word that the tablet has to wait.
    Excuses,
    /// From now on fresh answers, and a megabyte of heads with each that leads nowhere. That takes too long for random runs.
    Flood,
    /// From now on all that is true, but eight seconds late.
    Trail,
    /// From now on heartbeats alone.
    Silence,
    /// A message is left out.
    Drop,
    /// One comes behind the next.
    Reorder,
    /// An earlier one comes again, perhaps of another tablet's.
    Replay,
    /// A frame has a byte changed, or is cut short.
    Garble,
}

impl Lie {
    /// Those of random runs.
    pub const ALL: [Self; 37] = {
        use Lie::*;
        [
            OwnSignature,
            BorrowedSignature,
            TrueState,
            FittingState,
            NoState,
            TrailingContent,
            PutRight,
            HeadsTwice,
            Prelude,
            Overflow,
            RewindAtStart,
            BareMembers,
            NoNewTypes,
            Echo,
            FalsePurge,
            FalseMembers,
            PaddedPull,
            SpoiltSignature,
            SpoiltPayload,
            Rewind,
            OtherSpace,
            FutureCursor,
            Verdicts,
            OwnersWords,
            NoTypes,
            StaleAnswers,
            OwnAnswers,
            StaleCuts,
            NoSteps,
            NoMembers,
            Excuses,
            Trail,
            Silence,
            Drop,
            Reorder,
            Replay,
            Garble,
        ]
    };
}

type Index = BTreeMap<TreeId, Heads>;

/// A signed cut, with the heads of those of its types whose digests the world's record has at that time.
#[derive(Clone)]
struct Picture {
    cut: SignedCut,
    types: BTreeMap<TypeName, Index>,
}

/// One subscription at the box.
#[derive(Clone)]
struct Victim {
    tablet: Tablet,
    channel: Channel,
    /// The last cut that the honest box has sent.
    cut: Option<SignedCut>,
    /// The highest that the tablet has asked for.
    token: u64,
    /// The challenges that the honest box has yet to answer.
    challenges: BTreeMap<RequestId, Challenge>,
    /// The lie that it is told from now on, and the cut at which that began.
    stalled: Option<(Lie, SignedCut)>,
    /// What it has yet to be given, and from when.
    trailing: VecDeque<(Now, ToDevice)>,
    looked_at: Now,
    last_answer: Option<(Answer, MerklePath)>,
}

#[derive(Default)]
pub(super) struct Liar {
    lies: Vec<Lie>,
    percent: u32,
    keeps_back_turns: bool,
    told: BTreeMap<Lie, u64>,
    /// The tablets that may have been told one since they were last checked.
    unchecked: BTreeSet<Tablet>,
    victims: BTreeMap<(Host, Channel), Victim>,
    fragments: BTreeMap<(Host, u64, ConnId), Fragments>,
    pictures: BTreeMap<SpaceId, VecDeque<Picture>>,
    fetches: BTreeMap<(Host, RequestId), (Channel, TypeName, Fetch)>,
    /// Each device's last look-ups at owners.
    look_ups: BTreeMap<Host, VecDeque<RequestId>>,
    heard: VecDeque<ToDevice>,
    held_back: BTreeMap<Host, ToDevice>,
    /// Signatures that it has spoilt, and for whom.
    spoilt: VecDeque<(Host, Bytes)>,
}

fn remember<T>(kept: &mut VecDeque<T>, item: T) {
    kept.push_back(item);
    // The oldest are the most useful.
    if kept.len() > REMEMBERED {
        kept.remove(REMEMBERED / 2);
    }
}

/// One message on its way into a tablet, with all that a lie about it can use.
struct Scene<'a> {
    world: &'a mut World,
    liar: &'a mut Liar,
    thief: Host,
    victim: Victim,
}

impl World {
    /// Has a box tell one of these `lies` at so many percent of its chances, until [`World::end_faults`]. With none it only
    /// listens, which it must have done from the start of the subscriptions that it is to lie in.
    pub fn set_lies(&mut self, host: Host, lies: &[Lie], percent: u32) {
        self.trace(host, format_args!("WILL LIE at {percent}%: {lies:?}"));
        let liar = self.boxes.liars.entry(host).or_default();
        liar.lies = lies.to_vec();
        liar.percent = percent;
        for victim in liar.victims.values_mut() {
            victim.stalled = None;
        }
    }

    /// Has a box give no turns to upload.
    pub fn keep_back_turns(&mut self, host: Host) {
        self.boxes.liars.entry(host).or_default().keeps_back_turns = true;
    }

    /// How often boxes have told each lie.
    pub fn lies_told(&self) -> BTreeMap<Lie, u64> {
        let mut all = BTreeMap::new();
        for (lie, count) in self.boxes.liars.values().flat_map(|liar| &liar.told) {
            *all.entry(*lie).or_default() += count;
        }
        all
    }

    pub(crate) fn is_lying(&self, host: Host) -> bool {
        self.boxes.liars.get(&host).is_some_and(|liar| !liar.lies.is_empty())
    }

    /// Whether the box at a tablet's site lies.
    pub(crate) fn is_beside_a_liar(&self, tablet: Tablet) -> bool {
        self.boxes.liars.keys().any(|host| self.is_lying(*host) && self.site_of(*host) == self.site_of(tablet))
    }

    pub(crate) fn end_lies(&mut self) {
        for host in Vec::from_iter(self.boxes.liars.keys().copied().filter(|host| self.is_lying(*host))) {
            self.set_lies(host, &[], 0);
        }
    }

    /// No device has kept a change with a spoilt signature in place of the true one.
    pub(crate) fn check_signatures_are_true(&self, tablet: Tablet) {
        let spoilt = self.boxes.liars.values().flat_map(|liar| &liar.spoilt).filter(|(host, _)| *host == tablet.host);
        let spoilt = Vec::from_iter(spoilt.map(|(_, signature)| signature.clone()));
        let files = if spoilt.is_empty() { Vec::new() } else { files_with_markers(self.disk(tablet), &spoilt) };
        assert_eq!(files, [""; 0], "{} has stored a wrong signature", self.name(tablet));
    }

    pub(super) fn tell_liars(&mut self, device: Host, to: Host, message: &ToNode) {
        if let ToNode::Subscribe { cursors, opening, .. } = message {
            let cuts = cursors.iter().map(|(_, it)| &it.heads).chain(opening.goal.as_ref().map(|goal| &goal.cut));
            let is_future = cuts.flat_map(|cut| &cut.0).any(|place| place.offset == FUTURE);
            assert!(!is_future, "{} has stored a cursor that nobody has signed", self.name(device));
        }
        for (host, liar) in &mut self.boxes.liars {
            if let ToNode::LookUp { request, .. } = message {
                remember(liar.look_ups.entry(device).or_default(), *request);
            }
            match message {
                _ if *host != to => {}
                ToNode::Subscribe { channel, space, opening, .. } => {
                    let (tablet, channel, token) = (Tablet { host: device, space: *space }, *channel, opening.token);
                    let (cut, challenges, stalled, trailing, looked_at, last_answer) = Default::default();
                    let victim =
                        Victim { tablet, channel, cut, token, challenges, stalled, trailing, looked_at, last_answer };
                    liar.victims.insert((device, channel), victim);
                }
                ToNode::Sync { channel, token } => {
                    liar.victims.entry((device, *channel)).and_modify(|victim| victim.token = *token);
                }
                ToNode::Challenge { channel, request, challenge } => {
                    liar.victims
                        .entry((device, *channel))
                        .and_modify(|it| _ = it.challenges.insert(*request, *challenge));
                }
                ToNode::Fetch { channel, request, ty, what } => {
                    liar.fetches.insert((device, *request), (*channel, ty.clone(), what.clone()));
                }
                _ => {}
            }
        }
    }

    pub(super) fn pass_by_liar(&mut self, from: Host, (to, conn): (Host, ConnId), frame: Bytes) -> Vec<Bytes> {
        let Some(mut liar) = self.boxes.liars.remove(&from) else { return vec![frame] };
        let fragments = liar.fragments.entry((to, self.machines[to.0].life, conn)).or_default();
        // Its first fragments may have passed before the liar was there.
        let message = if frame.is_empty() { None } else { fragments.read(&frame).ok().flatten().map(|it| it.0) };
        let frames = match message {
            Some(ToDevice::Turn) if liar.keeps_back_turns => vec![Bytes::new()],
            Some(message) => self.lie_about(&mut liar, from, to, message),
            None => vec![Bytes::new()],
        };
        self.boxes.liars.insert(from, liar);
        frames
    }

    fn lie_about(&mut self, liar: &mut Liar, thief: Host, device: Host, message: ToDevice) -> Vec<Bytes> {
        let channel = match &message {
            ToDevice::Page { request, .. } | ToDevice::Pulled { request, .. } => {
                liar.fetches.get(&(device, *request)).map(|(channel, ..)| *channel)
            }
            ToDevice::Payload(_) => liar.victims.keys().rfind(|(host, _)| *host == device).map(|(_, channel)| *channel),
            other => other.channel(),
        };
        let Some(victim) = channel.and_then(|channel| liar.victims.remove(&(device, channel))) else {
            return vec![encode(&message)];
        };
        let mut scene = Scene { world: self, liar, thief, victim };
        let frames = scene.play(message);
        let victim = scene.victim;
        liar.victims.insert((device, victim.channel), victim);
        frames
    }

    /// Checks all that a device shows, if it has just been lied to. That is after each of its turns.
    pub(crate) fn check_victims_on(&mut self, host: Host) {
        let mut liars = self.boxes.liars.values();
        let victims = liars.by_ref().flat_map(|liar| &liar.unchecked).filter(|it| it.host == host);
        for tablet in Vec::from_iter(victims.copied().filter(|tablet| self.apps.contains_key(tablet))) {
            self.check_device_now(tablet);
        }
    }

    fn check_victims_a_last_time(&mut self) {
        let unchecked = self.boxes.liars.values_mut().flat_map(|liar| std::mem::take(&mut liar.unchecked));
        for tablet in Vec::from_iter(unchecked) {
            if self.apps.contains_key(&tablet) {
                self.check_device_now(tablet);
            }
        }
    }
}

impl Scene<'_> {
    fn play(&mut self, message: ToDevice) -> Vec<Bytes> {
        let message = self.listen(message);
        let late = self.liar.held_back.remove(&self.victim.tablet.host);
        let mut frames = match self.victim.stalled.clone() {
            Some((lie, cut)) => {
                self.look_now_and_then();
                self.stall(lie, &cut, message).iter().map(encode).collect()
            }
            None => self.try_a_lie(&message).unwrap_or_else(|| vec![encode(&message)]),
        };
        if self.victim.stalled.is_none() {
            frames.splice(..0, self.victim.trailing.drain(..).map(|(_, message)| encode(&message)));
        }
        frames.extend(late.as_ref().map(encode));
        // The connection stays alive.
        frames.push(Bytes::new());
        frames
    }

    fn try_a_lie(&mut self, message: &ToDevice) -> Option<Vec<Bytes>> {
        let lie = *self.liar.lies.choose(&mut self.world.random)?;
        if !self.world.random.random_ratio(self.liar.percent, 100) {
            return None;
        }
        let messages = match lie {
            Lie::Garble => None,
            Lie::Drop | Lie::Reorder | Lie::Replay | Lie::SpoiltPayload | Lie::NoPayload | Lie::FutureCursor => {
                Some(self.alter(lie, message)?)
            }
            Lie::SpoiltSignature => None,
            Lie::TrailingContent | Lie::PutRight | Lie::HeadsTwice | Lie::Overflow | Lie::SlowOverflow => {
                Some(self.ride(lie, message)?)
            }
            Lie::Prelude => Some(self.prelude(message)?),
            Lie::PaddedPull => Some(vec![self.pad(message)?]),
            _ => Some(self.begin_to_stall(lie, message).or_else(|| self.forge(lie, message))?),
        };
        let frames = match &messages {
            Some(messages) => messages.iter().map(encode).collect(),
            None => vec![self.spoil(lie, encode(message))?],
        };
        self.world.trace(self.thief, format_args!("LIES to {}: {lie:?}", self.world.name(self.victim.tablet)));
        for message in messages.iter().flatten().take(10) {
            self.world.trace(self.thief, format_args!("=> {message:?}"));
        }
        *self.liar.told.entry(lie).or_default() += 1;
        self.watch();
        Some(frames)
    }

    /// A lie that lasts can only make the tablet's claims stale, and those stand for seconds.
    fn look_now_and_then(&mut self) {
        let (now, tablet) = (self.world.now, self.victim.tablet);
        if now >= self.victim.looked_at + secs(2) && self.world.apps.contains_key(&tablet) {
            self.victim.looked_at = now;
            self.world.check_device_now(tablet);
        }
    }

    /// Has the tablet checked after each of its turns, until the lie has had time to work.
    fn watch(&mut self) {
        if self.liar.unchecked.is_empty() {
            self.world.schedule(self.world.now + ms(300), Event::Call(World::check_victims_a_last_time));
        }
        self.liar.unchecked.insert(self.victim.tablet);
    }

    /// Takes note of a true message. A signed cut is passed on whole, so that it owes nothing to what the tablet was told before.
    fn listen(&mut self, mut message: ToDevice) -> ToDevice {
        let space = self.victim.tablet.space;
        match &mut message {
            ToDevice::Signed { cut: update, .. } => {
                let open = |map| update.clone().open(self.victim.cut.as_ref(), space, map).ok();
                self.victim.cut = self.world.maps.iter().rev().find_map(open);
                if let Some(cut) = self.victim.cut.clone() {
                    **update = cut.update_from(None);
                    self.take_picture(cut);
                }
            }
            ToDevice::Answer { answer, path, .. } if self.victim.stalled.is_none() => {
                self.victim.last_answer = Some((**answer, path.clone()));
                self.victim.challenges.clear();
            }
            _ => {}
        }
        remember(&mut self.liar.heard, message.clone());
        message
    }

    fn take_picture(&mut self, cut: SignedCut) {
        let pictures = self.liar.pictures.entry(self.victim.tablet.space).or_default();
        if let Some(last) = pictures.back_mut().filter(|last| last.cut.types() == cut.types()) {
            last.cut = cut;
        } else {
            let index = |ty: &TypeName| Some((ty.clone(), self.world.index_at(self.victim.tablet.space, ty, &cut)?));
            let types = cut.types().keys().filter_map(index).collect();
            remember(pictures, Picture { cut, types });
        }
    }

    fn signed(&self, cut: &SignedCut) -> ToDevice {
        ToDevice::Signed { channel: self.victim.channel, cut: cut.update_from(None).into() }
    }

    /// A beat that claims all that the tablet could wish for.
    fn beat(&self) -> ToDevice {
        let (channel, token, stamp) = (self.victim.channel, self.victim.token, self.world.clock(self.thief));
        ToDevice::Beat { channel, token, age_ms: 0, stamp: instep_wire::Stamp::of(stamp), is_level: true, digest: None }
    }
}

/// The same cut, a little later in its owner's log.
fn moved_on(cut: &Cut, offset: impl Fn(u64) -> u64) -> Cut {
    Cut(cut.0.iter().map(|place| instep_wire::Position { offset: offset(place.offset), ..*place }).collect())
}
