//! Lies that last: the box holds a tablet at an old state, and tells it that all is well.

use instep_model::{ChangeId, Heads, TreeId};
use instep_wire::{Answer, BatchWriter, MerklePath, SignedCut, Signer, ToDevice, TreeRef};
use rand::Rng;

use super::{Lie, Scene};
use crate::secs;

impl Scene<'_> {
    /// Begins such a lie behind a true beat.
    pub(super) fn begin_to_stall(&mut self, lie: Lie, message: &ToDevice) -> Option<Vec<ToDevice>> {
        use Lie::*;
        if let (NoTypes, ToDevice::Started { channel, .. }) = (lie, message) {
            let cut = self.liar.pictures.get(&self.victim.tablet.space)?.back()?.cut.clone();
            let messages =
                vec![ToDevice::Started { channel: *channel, types: Vec::new() }, self.signed(&cut), self.beat()];
            self.victim.stalled = Some((NoSteps, cut));
            return Some(messages);
        }
        if let (RewindAtStart, ToDevice::Started { .. }) = (lie, message) {
            let cut = self.liar.pictures.get(&self.victim.tablet.space)?.back()?.cut.clone();
            self.victim.stalled = Some((Silence, cut));
            return Some([vec![message.clone()], self.earlier_round()?].concat());
        }
        let lasts = matches!(
            lie,
            BareMembers
                | NoNewTypes
                | StaleAnswers
                | OwnAnswers
                | StaleCuts
                | NoSteps
                | NoMembers
                | Excuses
                | Flood
                | Trail
                | Silence
        );
        let cut = self.victim.cut.clone().filter(|_| lasts && matches!(message, ToDevice::Beat { .. }))?;
        self.victim.stalled = Some((lie, cut));
        Some(vec![message.clone()])
    }

    /// What goes in place of a true message. The tablet is held at `cut`.
    pub(super) fn stall(&mut self, lie: Lie, cut: &SignedCut, message: ToDevice) -> Vec<ToDevice> {
        let is_answer = matches!(message, ToDevice::Answer { .. });
        match (lie, &message) {
            (Lie::Silence, _) => Vec::new(),
            (Lie::Excuses, ToDevice::Answer { .. }) => {
                vec![message, ToDevice::Gated { channel: self.victim.channel, waiting: 1 }]
            }
            (Lie::Flood, ToDevice::Answer { .. }) => [message].into_iter().chain(self.flood(cut)).collect(),
            (Lie::Excuses | Lie::Flood, _) => Vec::new(),
            (Lie::Trail, ToDevice::Answer { .. }) => {
                vec![message, ToDevice::Gated { channel: self.victim.channel, waiting: 1 }]
            }
            (Lie::Trail, _) => {
                let (now, trailing) = (self.world.now, &mut self.victim.trailing);
                trailing.push_back((now + secs(8), message));
                std::iter::from_fn(|| trailing.pop_front_if(|(due, _)| *due <= now)).map(|it| it.1).collect()
            }
            (Lie::NoSteps | Lie::NoMembers, ToDevice::Feed { ty, .. })
                if ty.is_members() == (lie == Lie::NoMembers) =>
            {
                Vec::new()
            }
            (Lie::NoNewTypes, ToDevice::Feed { ty, .. }) if !cut.types().contains_key(ty) => Vec::new(),
            (Lie::BareMembers, ToDevice::Pulled { .. } | ToDevice::Page { .. }) => Vec::new(),
            (Lie::BareMembers, ToDevice::Feed { ty, state, .. }) if ty.is_members() => {
                let cut = self.victim.cut.as_ref().filter(|_| state.is_some());
                let step =
                    |cut| Some(self.step_of_heads(ty, &self.world.index_at(self.victim.tablet.space, ty, cut)?, cut));
                Vec::from_iter(cut.and_then(step))
            }
            (Lie::NoSteps | Lie::NoMembers | Lie::NoNewTypes | Lie::BareMembers, _) => vec![message],
            (Lie::StaleCuts, _) => {
                is_answer.then_some(message).into_iter().chain([self.signed(cut), self.beat()]).collect()
            }
            _ => [self.answer_falsely(lie, cut), vec![self.signed(cut), self.beat()]].concat(),
        }
    }

    /// A frame of heads for trees that do not exist, which a tablet passes over.
    fn flood(&mut self, cut: &SignedCut) -> Option<ToDevice> {
        let (ty, mut batch) = (cut.types().keys().find(|ty| !ty.is_members())?, BatchWriter::default());
        for _ in 0..16_000 {
            let (tree, head) = (TreeId(self.world.random.random()), ChangeId(self.world.random.random()));
            batch.heads(TreeRef::Id(tree), &Heads::one(head));
        }
        Some(self.feed(ty, batch.finish(), cut, None))
    }

    fn answer_falsely(&mut self, lie: Lie, cut: &SignedCut) -> Vec<ToDevice> {
        let (seal, victim) = (cut.seal(), &mut self.victim);
        let signer = Signer { key: &self.world.machines[self.thief.0].key, node: seal.word.node, era: seal.word.era };
        let answer = |(request, challenge)| {
            let (answer, path) = match lie {
                Lie::OwnAnswers => {
                    (Answer::sign(signer, victim.tablet.space, challenge, seal.place()?), MerklePath::default())
                }
                _ => victim.last_answer.clone()?,
            };
            Some(ToDevice::Answer { channel: victim.channel, request, answer: answer.into(), path })
        };
        std::mem::take(&mut victim.challenges).into_iter().filter_map(answer).collect()
    }
}
