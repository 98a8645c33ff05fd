//! A bare device and operator: signs changes, offers them, serves their payloads, and keeps what it is told.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use instep_model::{
    Change, ChangeId, ClusterMap, Heads, Kind, Mark, MemberEdit, Payload, PayloadHash, Role, Root, SecretKey,
    Selection, SpaceId, TypeName, Unsigned, chunk_hash, large_payload_hash,
    limits::{CHUNK_BYTES, INLINE_PAYLOAD_BYTES},
};
use instep_node::{AdminReply, AdminRequest};
use instep_wire::{ConnId, End, PayloadMessage, Record, ToDevice, ToNode, Verdict, decode, encode};

use crate::network::{Cluster, admin, key, seconds};

#[derive(Default)]
pub struct Client {
    pub verdicts: BTreeMap<(ConnId, ChangeId), Verdict>,
    /// The number of objects at which each subscription started, or why it ended.
    pub streams: BTreeMap<ConnId, Result<u64, End>>,
    pub maps: Vec<ClusterMap>,
    /// The connections whose messages somebody else reads.
    pub inboxes: BTreeMap<ConnId, VecDeque<ToDevice>>,
    pub replies: BTreeMap<ConnId, AdminReply>,
    payloads: BTreeMap<PayloadHash, Bytes>,
    /// The last change to each space's members, and how many there have been.
    members: BTreeMap<SpaceId, (Record, u64)>,
    serial: u64,
}

pub fn writer() -> SecretKey {
    key(100)
}

fn chunk_hashes(bytes: &[u8]) -> Vec<[u8; 32]> {
    bytes.chunks(CHUNK_BYTES).map(chunk_hash).collect()
}

impl Client {
    /// Takes a frame, and gives the answer if it needs one.
    pub fn received(&mut self, conn: ConnId, frame: &[u8]) -> Option<Bytes> {
        if frame.is_empty() {
            return Some(Bytes::new());
        } else if let Some(inbox) = self.inboxes.get_mut(&conn) {
            inbox.push_back(decode(frame).unwrap());
            return None;
        }
        match decode(frame).unwrap() {
            ToDevice::Verdicts { verdicts, .. } => {
                self.verdicts.extend(verdicts.into_iter().map(|(id, verdict)| ((conn, id), verdict)));
            }
            ToDevice::Started { types, .. } => {
                let objects = types.iter().filter(|(ty, _)| !ty.is_members()).map(|(_, trees)| trees).sum();
                self.streams.insert(conn, Ok(objects));
            }
            ToDevice::Ended { why, .. } => _ = self.streams.insert(conn, Err(why)),
            ToDevice::Map(map) => self.maps.push(map),
            ToDevice::Admin(reply) => _ = self.replies.insert(conn, decode(&reply).unwrap()),
            ToDevice::Payload(PayloadMessage::Want { request, key, part }) => {
                let whole = &self.payloads[&key.hash];
                let bytes = match part.in_chunk() {
                    None => chunk_hashes(whole).concat().into(),
                    Some((at, from)) => whole.slice_ref(&whole.chunks(CHUNK_BYTES).nth(at as usize).unwrap()[from..]),
                };
                return Some(encode(&ToNode::Payload(PayloadMessage::Part { request, bytes })));
            }
            _ => return Some(Bytes::new()),
        }
        None
    }

    fn payload(&mut self, len: usize) -> Payload {
        self.serial += 1;
        let bytes: Bytes = self.serial.to_le_bytes().into_iter().cycle().take(len).collect();
        if len <= INLINE_PAYLOAD_BYTES {
            return Payload::Inline(bytes);
        }
        let hash = large_payload_hash(len as u64, &chunk_hashes(&bytes));
        self.payloads.insert(hash, bytes);
        Payload::Large { len: len as u64, hash }
    }

    /// The first change of a new object.
    pub fn create(&mut self, author: &SecretKey, space: SpaceId, len: usize) -> Record {
        let payload = self.payload(len);
        let nonce = u128::from(self.serial).to_le_bytes();
        first(author, &Root { space, ty: "note".parse().unwrap(), author: author.id(), nonce }, payload)
    }

    pub fn edit(&mut self, parent: &Record, len: usize) -> Record {
        child(&writer(), parent, self.payload(len))
    }

    /// The admin's next change to a space's members.
    pub fn set_role(&mut self, space: SpaceId, device: &SecretKey, role: Option<Role>) -> Record {
        let (last, generation) = self.members.get_mut(&space).unwrap();
        *generation += 1;
        *last = child(
            &admin(),
            last,
            MemberEdit::Set { generation: *generation, role, devices: vec![device.id()] }.payload(),
        );
        last.clone()
    }
}

pub fn first(author: &SecretKey, root: &Root, payload: Payload) -> Record {
    let change = Change::sign(author, root.id(), Heads::one(root.id().as_change()), 0, Kind::Opaque, payload);
    Record { ty: root.ty.clone(), nonce: Some(root.nonce), change: change.unwrap() }
}

/// The first put of a name, by [`writer`].
pub fn first_put(space: SpaceId, ty: &str, name: &str, row: &'static str) -> Record {
    let name = name.parse().unwrap();
    let root = Root::named(space, ty.parse().unwrap(), &name);
    let (tree, mark, payload) = (root.id(), Some(Mark::Name(name)), Payload::Inline(row.into()));
    let put = Unsigned { tree, parents: Heads::one(tree.as_change()), time_ms: 0, kind: Kind::Patch, mark, payload };
    Record { ty: root.ty, nonce: Some(root.nonce), change: put.sign(&writer()).unwrap() }
}

pub fn child(author: &SecretKey, parent: &Record, payload: Payload) -> Record {
    let change = Change::sign(author, parent.change.tree(), Heads::one(parent.change.id()), 0, Kind::Opaque, payload);
    Record { ty: parent.ty.clone(), nonce: None, change: change.unwrap() }
}

impl Cluster {
    /// Offers changes on a connection of their own, from a device that is nobody's member.
    pub fn offer(&mut self, node: usize, space: SpaceId, records: &[Record]) -> ConnId {
        // A space that anybody but the admin creates is closed.
        let creates = records.iter().any(|record| record.ty.is_members() && record.nonce.is_some());
        self.offer_as(&if creates { admin() } else { key(101) }, node, space, records)
    }

    pub fn offer_as(&mut self, sender: &SecretKey, node: usize, space: SpaceId, records: &[Record]) -> ConnId {
        let conn = self.connect(node, sender.id());
        self.offer_on(conn, space, records);
        conn
    }

    pub fn offer_on(&mut self, conn: ConnId, space: SpaceId, records: &[Record]) {
        for part in records.chunks(500) {
            let mut bytes = Vec::new();
            for record in part {
                record.encode(&mut bytes);
            }
            self.send(conn, encode(&ToNode::Offer { space, standing: None, records: bytes.into() }));
        }
    }

    pub fn verdict(&self, conn: ConnId, record: &Record) -> Option<Verdict> {
        self.client.verdicts.get(&(conn, record.change.id())).copied()
    }

    #[track_caller]
    pub fn decide(&mut self, node: usize, space: SpaceId, records: &[Record]) -> Vec<Verdict> {
        let conn = self.offer(node, space, records);
        self.until("verdicts", seconds(5), |it| records.iter().rev().all(|record| it.verdict(conn, record).is_some()));
        self.close(conn);
        records.iter().map(|record| self.verdict(conn, record).unwrap()).collect()
    }

    #[track_caller]
    pub fn save(&mut self, node: usize, space: SpaceId, records: &[Record]) {
        let verdicts = self.decide(node, space, records);
        assert_eq!(verdicts.iter().find(|verdict| **verdict != Verdict::Saved), None);
    }

    /// Has a node log a change and crash, before any other has it.
    pub fn crash_with(&mut self, sender: &SecretKey, node: usize, space: SpaceId, record: &Record) {
        self.run(seconds(1));
        self.offer_as(sender, node, space, std::slice::from_ref(record));
        self.until("it is logged", seconds(5), |it| it.status(node).unsaved > 0);
        self.isolate(node);
        self.run(seconds(4));
        self.stop(node);
        self.blocked.clear();
    }

    /// Saves `count` new objects with payloads of `len` bytes.
    #[track_caller]
    pub fn write(&mut self, node: usize, space: SpaceId, count: usize, len: usize) -> Vec<Record> {
        let records: Vec<_> = (0..count).map(|_| self.client.create(&writer(), space, len)).collect();
        self.save(node, space, &records);
        records
    }

    /// Creates a space in which [`writer`] may write.
    #[track_caller]
    pub fn create_space(&mut self, name: &str) -> SpaceId {
        let space = SpaceId::named(&admin().id(), name);
        let create = MemberEdit::Create { name: name.into() }.payload();
        let created = first(&admin(), &Root::members(space, admin().id()), create);
        self.client.members.insert(space, (created.clone(), 0));
        let granted = self.client.set_role(space, &writer(), Some(Role::Writer));
        self.save(self.owners(space)[0], space, &[created, granted]);
        space
    }

    pub fn subscribe(&mut self, node: usize, space: SpaceId) -> ConnId {
        self.subscribe_from(node, space, Vec::new())
    }

    pub fn subscribe_from(
        &mut self,
        node: usize,
        space: SpaceId,
        cursors: Vec<(TypeName, instep_wire::Cursor)>,
    ) -> ConnId {
        self.subscribe_as(node, writer().id(), space, cursors)
    }

    pub fn subscribe_as(
        &mut self,
        node: usize,
        device: instep_model::DeviceId,
        space: SpaceId,
        cursors: Vec<(TypeName, instep_wire::Cursor)>,
    ) -> ConnId {
        let conn = self.connect(node, device);
        let selection = Selection::from_iter(None::<TypeName>);
        self.send(
            conn,
            encode(&ToNode::Subscribe {
                channel: 1,
                space,
                selection,
                beat_ms: 1000,
                cursors,
                opening: Default::default(),
            }),
        );
        conn
    }

    /// How many objects a device is shown after a barrier.
    #[track_caller]
    pub fn read(&mut self, node: usize, space: SpaceId) -> Result<u64, End> {
        let conn = self.subscribe(node, space);
        self.until("the stream starts or ends", seconds(7), |it| it.client.streams.contains_key(&conn));
        self.close(conn);
        self.client.streams[&conn].clone()
    }

    pub fn ask(&mut self, node: usize, asker: &SecretKey, request: &AdminRequest) -> AdminReply {
        let conn = self.connect(node, asker.id());
        self.send(conn, encode(&ToNode::Admin(encode(request))));
        self.until("the node replies", seconds(1), |it| it.client.replies.contains_key(&conn));
        self.close(conn);
        self.client.replies[&conn].clone()
    }

    /// Whether a node's index has the change, and the node can read it back.
    pub fn shows(&self, node: usize, space: SpaceId, record: &Record) -> bool {
        let (store, tree) = (self.node(node).store(), record.change.tree());
        let Ok(Some(stub)) = store.stub(space, &record.ty, tree) else { return false };
        store
            .history(space, &record.ty, tree, &stub.held)
            .any(|stored| stored.is_ok_and(|it| it.change == record.change))
    }

    /// The path of a change's large payload, if a node has all of it.
    pub fn payload_file(&self, node: usize, record: &Record) -> Option<String> {
        let ending = format!("{}-{}", record.change.payload.hash(), record.change.payload.len());
        self.machines[node].disk.files().into_iter().map(|(path, _)| path).find(|path| path.ends_with(&ending))
    }
}
