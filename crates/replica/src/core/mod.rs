//! What all of a replica's spaces share: the store and its open commit, the disk's room, the connections, the clock's last
//! reading and the output queue. It knows nothing of a space.

mod durability;
mod lately_saved;
mod probes;
mod room;
mod txn;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use instep_disk::{Disk, Job, Ticket};
use instep_model::{NodeIndex, SpaceId};
use instep_payload::{Fetcher, Files};
use instep_store::device::Store;
use instep_wire::{Channel, ConnId, Now, PayloadKey, ToNode};
use rand::{Rng, SeedableRng, rngs::StdRng};

pub use self::probes::LargeWrite;
use self::{durability::Durability, lately_saved::LatelySaved, txn::Txn};
pub(crate) use self::{
    durability::STORAGE_PAUSE,
    room::{Claim, DiskRoom, Level, Purpose, Reserve},
};
use crate::{
    Config, Event, Output, Pace, Result, Stager,
    clock::Clock,
    links::{Links, Net},
    meta::{self, undamaged},
};

#[derive(Debug)]
pub(crate) struct Core {
    pub config: Config,
    pub pace: Pace,
    pub store: Store,
    pub txn: Txn,
    pub files: Files,
    /// For files that the device can do without, and that never draw on the reserve.
    pub scratch_disk: Arc<dyn Disk>,
    /// See [`Replica::take_news_for_box`](crate::Replica::take_news_for_box).
    pub has_news_for_box: bool,
    pub stager: Stager,
    pub fetcher: Fetcher,
    /// Large payloads that reads have found missing or damaged.
    pub lost_payloads: Mutex<BTreeSet<PayloadKey>>,
    pub lately_saved: LatelySaved,
    /// How many queued changes of each space have been taken back since the opening.
    pub taken_back: BTreeMap<SpaceId, u64>,
    pub links: Links,
    pub clock: Clock,
    pub rng: StdRng,
    /// Orders a space's owners for this device alone, which spreads devices over nodes.
    pub salt: u64,
    channels: BTreeMap<Channel, SpaceId>,
    last_channel: Channel,
    durability: Durability,
    probes: probes::Probes,
    pub room: DiskRoom,
    /// A catch-up has the processor and the disk to itself until then.
    pub catching_up_until: Now,
    /// Whether the device is about to be closed, so that wiping takes no pauses.
    pub is_closing: bool,
    pub outputs: VecDeque<Output>,
}

impl Core {
    /// Opens all else that is on the disk of a `store`, which has been opened on the `reserve`.
    pub fn open(
        reserve: Reserve,
        store: Store,
        config: Config,
        (seed, mut rng): (u64, StdRng),
        now: Now,
    ) -> Result<Self> {
        let scratch_disk = reserve.plain_disk().clone();
        let files = Files::open_on_device(scratch_disk.clone(), seed)?;
        let room = DiskRoom::new(reserve, config.reserve_bytes, store.overlay_bytes());
        let pace = undamaged(store.meta(meta::PACE_KEY))?
            .flatten()
            .and_then(|pace| meta::decode(&pace).ok())
            .unwrap_or_default();
        let mut links = Links::default();
        links.set_right_of_way(config.relays);
        links.sites.recall(undamaged(store.meta(meta::SITE_KEY))?.flatten().and_then(|site| meta::decode(&site).ok()));
        let nonces = Arc::new(StdRng::from_rng(&mut rng).into());
        Ok(Self {
            stager: Stager { files: files.clone(), key: config.key.clone(), nonces, periods: Default::default() },
            config,
            pace,
            store,
            txn: Txn::default(),
            fetcher: Fetcher::new(files.clone()),
            files,
            scratch_disk,
            has_news_for_box: false,
            lost_payloads: Mutex::default(),
            lately_saved: LatelySaved::default(),
            taken_back: BTreeMap::new(),
            links,
            clock: Clock { now, wake_at: Some(now) },
            salt: rng.random(),
            rng,
            channels: BTreeMap::new(),
            last_channel: 0,
            probes: Default::default(),
            durability: Durability::default(),
            room,
            catching_up_until: Now::ZERO,
            is_closing: false,
            outputs: VecDeque::new(),
        })
    }

    /// How often nodes are asked to send the heads of skipped types.
    pub fn beat(&self) -> Duration {
        self.pace.beat(if self.config.relays { instep_wire::limits::SHORTEST_BEAT } else { self.config.beat })
    }

    pub fn tell(&mut self, mut event: Event) {
        // The application knows a period by its type's name.
        if let Event::Changed { ty, .. } = &mut event {
            *ty = ty.plain();
        }
        self.outputs.push_back(Output::Event(event));
    }

    /// The connections, for acting on them. The commonest acts have short ways below.
    pub fn net(&mut self) -> Net<'_> {
        let Self { links, config, pace, clock, outputs, fetcher, .. } = self;
        Net { links, config, pace: *pace, clock, outputs, fetcher }
    }

    /// [`Net::dial`].
    pub fn dial(&mut self, node: NodeIndex) -> Option<ConnId> {
        self.net().dial(node)
    }

    /// [`Net::using`].
    pub fn using(&mut self, conn: ConnId) -> Option<bool> {
        self.net().using(conn)
    }

    /// [`Net::send`].
    pub fn send(&mut self, conn: ConnId, message: &ToNode) -> u64 {
        self.net().send(conn, message)
    }

    /// [`Net::send_frame`].
    pub fn send_frame(&mut self, conn: ConnId, frame: Bytes) {
        self.net().send_frame(conn, frame);
    }

    pub fn spawn<T: Send + 'static>(
        &mut self,
        label: &'static str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Ticket<T> {
        let (job, ticket) = Job::new(label, work);
        self.outputs.push_back(Output::Job(job));
        ticket
    }

    /// A new number for a subscription of `space`.
    pub fn open_channel(&mut self, space: SpaceId) -> Channel {
        self.last_channel = self.last_channel.wrapping_add(1);
        self.channels.insert(self.last_channel, space);
        self.last_channel
    }

    pub fn close_channel(&mut self, channel: Channel) {
        let space = self.channels.remove(&channel);
        assert!(space.is_some(), "a channel is closed once");
    }

    /// The space whose subscription has this number, while that lasts.
    pub fn space_of(&self, channel: Channel) -> Option<SpaceId> {
        self.channels.get(&channel).copied()
    }
}
