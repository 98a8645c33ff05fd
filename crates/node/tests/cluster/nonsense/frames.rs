//! Requests of every kind, with extreme numbers, and with ids and cuts that are nearly right.

use instep_model::{ChangeId, Digest, Guess, Heads, Prefix, Selection, Since};
use instep_wire::{
    Channel, Cursor, Cut, Fetch, Goal, LookUp, Opening, PayloadMessage, PayloadPart, PurgeCursor, Record, Sample,
    ShortName, ToNode, decode, encode,
};
use rand::Rng;

use super::Babbler;

const CHANNEL: Channel = 1;

impl Babbler {
    pub fn subscription(&mut self) -> ToNode {
        let groups = if self.one_in(6) { self.several(|_| Digest::default()) } else { Vec::new() };
        let opening = Box::new(Opening {
            token: self.number(),
            is_awaited: self.one_in(2),
            goal: self.one_in(3).then(|| Goal { token: self.number(), cut: self.cut() }),
            has_samples: self.one_in(8),
            groups: decode(&encode(&groups)).unwrap(),
            failed_relays: self.several(|it| it.number() as _),
            is_far: self.one_in(4),
            is_at_home: self.one_in(4),
            map_version: self.number(),
            is_replica: self.one_in(2),
            report: self.one_in(2).then(|| instep_wire::DeviceReport { refused: self.number(), ..Default::default() }),
            signing: self.one_in(3).then(Default::default),
            site: self.one_in(3).then(|| instep_model::DeviceId([self.number() as u8; 32])),
        });
        let cursors = self.several(|it| (it.type_name(), it.cursor()));
        let (selection, beat_ms) = (self.selection(), self.number() as u32);
        ToNode::Subscribe { channel: CHANNEL, space: self.space, selection, beat_ms, cursors, opening }
    }

    pub fn request(&mut self) -> ToNode {
        let (channel, request, space) = (CHANNEL, self.number(), self.space);
        let record = self.saved_record();
        let tree = record.change.tree();
        let ty = if self.one_in(8) { self.type_name() } else { record.ty.clone() };
        match self.below(22) {
            0..3 => ToNode::Samples { channel, samples: self.several(Self::sample) },
            3 => ToNode::Select { channel, selection: self.selection() },
            4 => ToNode::Sync { channel, token: self.number() },
            5 => ToNode::Pause { channel, is_paused: self.one_in(2) },
            6..11 => ToNode::Fetch { channel, request, ty, what: self.fetch(&record) },
            11 => ToNode::Payload(self.payload_message()),
            12 => ToNode::Credit { until: self.number(), frame_bytes: self.number() as u32 },
            13 => ToNode::Members { channel, devices: self.several(|it| it.sender.id()) },
            14 => ToNode::Recall { space, request, changes: vec![(ty, vec![ShortName::of(tree, record.change.id())])] },
            15 => ToNode::Sound { space, bytes: self.number() as u32 },
            16 => ToNode::Found { space, held: self.several(|it| it.one_in(2)) },
            17 => ToNode::Cursors { channel, cursors: self.several(|it| (it.type_name(), it.cursor())) },
            18 => ToNode::Locate { channel, ty, trees: self.several(|it| (tree, it.heads(&record).to_vec())) },
            19 => {
                let what = LookUp::Tree { tree, ty: self.one_in(2).then_some(ty), since: self.since(&record) };
                ToNode::LookUp { channel, request, what }
            }
            20 => {
                let what = LookUp::Purges(PurgeCursor { count: self.number(), sum: self.number() });
                ToNode::LookUp { channel, request, what }
            }
            _ => ToNode::Admin(self.noise()),
        }
    }

    fn selection(&mut self) -> Selection {
        if self.one_in(3) { Selection::All } else { self.several(Self::type_name).into_iter().collect() }
    }

    fn sample(&mut self) -> Sample {
        Sample { ty: self.type_name(), digest: Digest::default(), from: Prefix(self.number()), marks: self.noise() }
    }

    fn cut(&mut self) -> Cut {
        let at = self.below(self.cuts.len());
        let mut cut = self.cuts[at].clone();
        for position in &mut cut.0 {
            match self.below(8) {
                0 => position.offset = self.number(),
                1 => position.offset = self.random.random_range(0..=position.offset),
                _ => {}
            }
        }
        cut
    }

    fn cursor(&mut self) -> Cursor {
        let partial = self.one_in(3).then(|| (Prefix(self.number()), self.cut()));
        Cursor { heads: self.cut(), partial, content: self.one_in(3).then(|| self.cut()) }
    }

    fn heads(&mut self, Record { change, .. }: &Record) -> Heads {
        let ids = [change.id(), change.tree().as_change(), change.tree().erased_head(), ChangeId(self.random.random())];
        self.several(|it| ids[it.below(ids.len())]).into_iter().collect()
    }

    fn since(&mut self, record: &Record) -> Since {
        match self.below(3) {
            0 => Since::Heads(self.heads(record)),
            1 => Since::Changes(self.number()..self.number()),
            _ => Since::Guess(
                Guess { skipped: self.number(), lacked: self.heads(record), replaced: self.heads(record) }.into(),
            ),
        }
    }

    fn fetch(&mut self, record: &Record) -> Fetch {
        match self.below(3) {
            0 => Fetch::Compare(self.noise()),
            1 => Fetch::Page { first: Prefix(self.number()), last: Prefix(self.number()) },
            _ => Fetch::Pull {
                trees: self.several(|it| (record.change.tree(), it.since(record))),
                urgent: self.one_in(2),
            },
        }
    }

    fn payload_message(&mut self) -> PayloadMessage {
        let request = self.number();
        let mut key = self.records.iter().find_map(|record| record.large_payload(self.space)).unwrap();
        if self.one_in(3) {
            key.len = self.number();
        }
        let part = match self.below(5) {
            0 => return PayloadMessage::Part { request, bytes: self.noise() },
            1 => PayloadPart::Hashes,
            2 => PayloadPart::Chunk(self.number() as u32),
            3 => PayloadPart::Rest { chunk: self.number() as u32, from: self.number() as u32 },
            _ => PayloadPart::RestOfHashes { from: self.number() as u32 },
        };
        PayloadMessage::Want { request, key, part }
    }
}
