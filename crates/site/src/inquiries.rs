//! Asking an owner how fresh the box is, for all of a space's devices at once.
//!
//! An *inquiry* is one challenge upstream: the root of a Merkle tree of the devices' own. Its answer goes on to each of them. The
//! feed's read barriers go by the same inquiries. One passes once the box is at a cut that includes a later answer.

use std::{collections::BTreeMap, time::Duration};

use instep_feed::Notice;
use instep_replica::Relayed;
use instep_wire::{Challenge, ChallengeTree, Channel, ConnId, Now, Position, RequestId, Seal, ToDevice};

/// A device sends its challenge right behind the message that asks for a barrier, and the two have to share an inquiry.
const GATHERING: Duration = Duration::from_millis(5);
/// While nobody waits for a barrier, inquiries are this far apart.
const SPACING: Duration = Duration::from_millis(250);
/// A box is catching up if its cut does not include an answer after this long.
const LATE: Duration = Duration::from_secs(3);

/// Each subscription's latest challenge.
type Challenges = BTreeMap<(ConnId, Channel), (RequestId, Challenge)>;

#[derive(Debug)]
struct Sent {
    channel: Option<Channel>,
    request: RequestId,
    at: Now,
    tree: ChallengeTree,
    challenges: Challenges,
    is_for_barriers: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Inquiries {
    gathered: Challenges,
    /// When the first barrier was asked for that no inquiry stands for.
    barrier_at: Option<Now>,
    sent: Option<Sent>,
    sent_at: Now,
    /// The oldest and the newest answer that no cut includes yet, each with the time of its inquiry.
    answered: Vec<(Position, Now)>,
    /// The served cut has all that was saved before this time.
    current_at: Option<Now>,
    /// How far the box's stores had got at the last answer.
    progress: [u64; 2],
}

impl Inquiries {
    pub fn add(&mut self, (conn, channel, request): (ConnId, Channel, RequestId), challenge: Challenge) {
        self.gathered.insert((conn, channel), (request, challenge));
    }

    pub fn ask_barrier(&mut self, now: Now) {
        self.barrier_at.get_or_insert(now);
    }

    pub fn current_at(&self) -> Now {
        self.current_at.unwrap_or_default()
    }

    /// Whether a barrier that was asked for `at` this time has passed.
    pub fn has_passed(&self, at: Now) -> bool {
        self.current_at.is_some_and(|current_at| current_at > at)
    }

    /// Forgets the challenges of the subscriptions that have ended.
    pub fn keep(&mut self, is_open: impl Fn(ConnId, Channel) -> bool) {
        self.gathered.retain(|(conn, channel), _| is_open(*conn, *channel));
    }

    /// When the next is to be sent.
    pub fn due_at(&self) -> Option<Now> {
        let spaced = (!self.gathered.is_empty()).then_some(self.sent_at + SPACING);
        self.barrier_at.map(|at| at + GATHERING).or(spaced).filter(|_| self.sent.is_none())
    }

    /// Passes on an answer that has come, and sends the next inquiry if it is due. Devices are asked to wait for the box only while it
    /// makes `progress`, which a copy that has failed does not.
    pub fn tend(&mut self, relayed: &mut Relayed<'_>, progress: Option<[u64; 2]>, notices: &mut Vec<Notice>, now: Now) {
        if let Some((request, answer)) = relayed.take_answer()
            && let Some(Sent { at, tree, challenges, .. }) = self.sent.take_if(|sent| sent.request == request)
        {
            // Devices leave a box that brings them nothing, unless it says why.
            let is_late = self.answered.first().is_some_and(|(_, asked_at)| now >= *asked_at + LATE);
            let has_got_on =
                progress.is_some_and(|progress| std::mem::replace(&mut self.progress, progress) != progress);
            let lacked =
                (is_late && has_got_on).then(|| relayed.changes_behind()).flatten().map(|changes| changes.max(1));
            for (leaf, ((conn, channel), (request, _))) in challenges.into_iter().enumerate() {
                let answer = ToDevice::Answer { channel, request, answer: answer.into(), path: tree.path(leaf) };
                notices.push(Notice::Send(conn, answer.into()));
                notices.extend(lacked.map(|changes| Notice::Send(conn, ToDevice::Lacked { channel, changes }.into())));
            }
            self.answered.truncate(1);
            self.answered.push((answer.place, at));
        }
        if let Some(mut lost) = self.sent.take_if(|sent| sent.channel != relayed.channel()) {
            lost.challenges.append(&mut self.gathered);
            self.gathered = lost.challenges;
            self.barrier_at = lost.is_for_barriers.then_some(lost.at).or(self.barrier_at);
        }
        if self.due_at().is_none_or(|at| now < at) || relayed.channel().is_none() {
            return;
        }
        // The box believes its own link to an owner, so its own leaf need not be new.
        let leaves = self.gathered.values().map(|(_, challenge)| *challenge).chain([Challenge([0; 32])]);
        let tree = ChallengeTree::new(leaves.collect()).expect("it has a leaf");
        let is_for_barriers = self.barrier_at.is_some();
        if let Some(request) = relayed.challenge(tree.root(), is_for_barriers) {
            let challenges = std::mem::take(&mut self.gathered);
            self.sent = Some(Sent { channel: relayed.channel(), request, at: now, tree, challenges, is_for_barriers });
            self.sent_at = now;
            self.barrier_at = None;
        }
    }

    /// Takes in the cut that is served. Says whether barriers have passed.
    pub fn note_cut(&mut self, seal: &Seal) -> bool {
        let Some(last) = self.answered.iter().rposition(|(place, _)| seal.includes(place)) else { return false };
        self.current_at = self.answered.drain(..=last).next_back().map(|(_, at)| at);
        true
    }
}
