//! The taker's side of all copies: which spaces it wants, their connections, and installing what has come.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use instep_disk::{Disk, Job};
use instep_model::{DeviceId, NodeIndex, SpaceId};
use instep_payload::Files;
use instep_store::{Error, Installing, Shown, Tally};
use instep_wire::{ConnId, Now, Position};

use super::{
    Note, Want, WantHeads,
    heads_first::{HeadsFirst, LONGEST_LAG, Step},
    last_shown::LastShown,
    rates::Rates,
    sources::{Class, Sources},
    transfer::{Sink, Transfer, Work},
};
use crate::{
    driver::Dial,
    ledger::Ledger,
    links::SILENCE,
    log::{Log, Spliced},
    map::LaneOf,
    payloads::Payloads,
    protocol::{Inventory, Message, incoming::Frame},
    ready::Ready,
    replication::Replication,
};

/// How many copies of one class bring records at a time. Dozens would leave the others' indexes too little of the link.
const PROCEEDING: usize = 3;
/// After this long a copy no longer counts among those, so that slow givers hold up no others.
const PLACE_HELD: Duration = Duration::from_secs(2);

/// A copy that has brought less waits for its giver to read, and shows nothing of the link.
const FLOWING_BYTES: u64 = 64 << 10;

pub(crate) struct Taking {
    files: Files,
    /// The spaces that had payloads here at the start. They fetch only those that they lack.
    with_payloads: BTreeSet<SpaceId>,
    sources: Sources,
    rates: Rates,
    /// The spaces that are left to the streams, although nothing of them may have come yet.
    streamed: BTreeSet<SpaceId>,
    /// By their numbers.
    transfers: BTreeMap<u64, Transfer>,
    last_number: u64,
    /// The spaces whose heads have come, while their copies go on.
    shown: BTreeSet<SpaceId>,
    last_shown: LastShown,
    /// Its transfers have no `spaces`, and never proceed.
    heads_first: HeadsFirst,
    /// Whether `sources` is worth a look before the next beat.
    has_news: bool,
}

/// A copy whose job is putting its files in place. It is no longer among the `transfers`, so nothing can give it up.
pub(crate) struct Install {
    number: u64,
    transfer: Transfer,
    covers: Vec<(SpaceId, Vec<Position>)>,
    files: Installing,
}

impl Install {
    pub fn has_ended(&mut self) -> bool {
        self.files.has_ended()
    }
}

/// Why a copy has ended early.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Failure {
    /// The link or the own disk failed.
    Broken,
    /// The giver cannot read all of it, or what came does not add up.
    Refused,
}

impl Taking {
    pub fn new(disk: Arc<dyn Disk>, files: Files) -> Self {
        let with_payloads = files.spaces().into_iter().flatten().collect();
        let (sources, streamed, transfers, shown, heads_first) = Default::default();
        Self {
            files,
            with_payloads,
            sources,
            rates: Rates::default(),
            streamed,
            transfers,
            last_number: 0,
            shown,
            last_shown: LastShown::open(disk),
            heads_first,
            has_news: false,
        }
    }

    /// The spaces whose heads are here, and whose records are on their way.
    pub fn shown_spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.last_shown.spaces()
    }

    /// What to report of such a space, in place of what the index has.
    pub fn shown(&self, space: SpaceId) -> Option<Shown> {
        self.last_shown.get(space)
    }

    /// How much has come of the copies that a peer is giving.
    pub fn written_bytes(&self, source: NodeIndex) -> u64 {
        self.transfers.values().filter(|it| it.source == source).map(|it| it.written_bytes).sum()
    }

    /// Wants the spaces of an inventory that the node has nothing of.
    pub fn listed(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        replication: &mut Replication,
        lane: LaneOf,
        inventory: &Inventory,
        now: Now,
    ) {
        for &(space, trees) in inventory.spaces.iter().filter(|(_, trees)| *trees > 0) {
            let is_on_lane = ledger.place(space).lane(ledger.me(), lane.0) == Some(lane.1);
            if is_on_lane && log.has_nothing_of(space) && !self.streamed.contains(&space) {
                self.sources.listed(space, trees, lane.0, now);
                replication.withhold(ledger, space);
                self.has_news = true;
            }
        }
    }

    pub fn dialled(&mut self, ledger: &Ledger, ready: &mut Ready, number: u64, conn: ConnId, id: DeviceId, now: Now) {
        let is_awaited = |it: &&mut Transfer| ledger.layout.index_of(&id) == Some(it.source);
        let Some(transfer) = self.transfers.get_mut(&number).filter(is_awaited) else {
            return ready.close(conn);
        };
        transfer.conn = Some(conn);
        transfer.heard = now;
        let (name, stage) = ((ledger.boot(), number), ledger.layout.stage());
        if let Some(since) = self.heads_first.since(number) {
            return ready.send(conn, &Message::Copy(Note::WantHeads(WantHeads { name, stage, since })));
        }
        let spaces = transfer.spaces.iter().map(|space| (*space, !self.with_payloads.contains(space))).collect();
        let want = Want { name, received_bytes: transfer.received_bytes, stage, spaces };
        ready.send(conn, &Message::Copy(Note::Want(want)));
        if transfer.proceeds_since.is_some() {
            ready.send(conn, &Message::Copy(Note::Proceed));
        }
        self.let_proceed(ready, now);
    }

    /// The copy that uses a connection.
    pub fn number_of(&self, conn: ConnId) -> Option<u64> {
        self.transfers.iter().find(|(_, transfer)| transfer.conn == Some(conn)).map(|(number, _)| *number)
    }

    pub fn received(&mut self, log: &Log, ready: &mut Ready, number: u64, frame: Frame, now: Now) {
        let Some(transfer) = self.transfers.get_mut(&number) else { return };
        transfer.heard = now;
        match frame {
            Frame::Heartbeat => {}
            Frame::Piece(piece) => {
                _ = (!transfer.arrived(&piece)).then(|| self.fail(log, ready, number, Failure::Refused, now))
            }
            Frame::Peer(Message::Copy(Note::Offers(spaces)), _) => self.heads_first.offered(number, spaces),
            Frame::Peer(Message::Copy(Note::Done(covers)), _) if !self.heads_first.has(number) => {
                transfer.covers = Some(covers);
                transfer.hang_up(ready);
            }
            _ => self.fail(log, ready, number, Failure::Refused, now),
        }
    }

    /// A copy's dial has failed, or its connection has ended. If that brought anything, it asks for the rest.
    pub fn lost(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        number: u64,
        now: Now,
    ) {
        let Some(transfer) = self.transfers.get_mut(&number) else { return };
        transfer.conn = None;
        if transfer.received_bytes == transfer.dialled_at_bytes || self.heads_first.has(number) {
            return self.fail(log, ready, number, Failure::Broken, now);
        }
        tracing::info!(
            source = transfer.source,
            bytes = transfer.received_bytes,
            "a copy was cut off; going on with it"
        );
        transfer.dialled_at_bytes = transfer.received_bytes;
        transfer.heard = now;
        replication.dial_for(ledger, ready, transfer.source, Dial::Copy(number));
    }

    fn fail(&mut self, log: &Log, ready: &mut Ready, number: u64, failure: Failure, now: Now) {
        let Some(transfer) = self.transfers.get(&number) else { return };
        tracing::warn!(source = transfer.source, spaces = transfer.spaces.len(), ?failure, "a copy has ended early");
        for space in &transfer.spaces {
            self.sources.failed(*space, transfer.source, failure == Failure::Refused, now);
        }
        if failure == Failure::Refused {
            self.heads_first.want_every_head(number);
        }
        self.end(log, ready, number, now);
    }

    fn end(&mut self, log: &Log, ready: &mut Ready, number: u64, now: Now) {
        let Some(mut transfer) = self.transfers.remove(&number) else { return };
        for space in &transfer.spaces {
            self.shown.remove(space);
        }
        self.heads_first.ended(number, now);
        log.store.forget_import(number);
        transfer.hang_up(ready);
        ready.start(Job::new("clean up", move || drop(transfer)).0);
    }

    /// Gives up every copy, since the index or the map is no longer what they were begun for.
    pub fn close_all(&mut self, log: &Log, ready: &mut Ready, now: Now) {
        while let Some(&number) = self.transfers.keys().next() {
            self.end(log, ready, number, now);
        }
        self.sources = Default::default();
        self.rates = Rates::default();
        self.streamed = Default::default();
        self.heads_first = Default::default();
    }

    /// Moves every copy on, and begins those that are due.
    pub fn advance(
        &mut self,
        log: &mut Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        beat: bool,
        now: Now,
    ) {
        let (mut failed, mut silent) = (Vec::new(), Vec::new());
        for (&number, transfer) in &mut self.transfers {
            let mut show = |shown: Shown| {
                let reported = if self.heads_first.has(number) {
                    self.heads_first.show(number, shown);
                    self.heads_first.shown(shown.space)
                } else {
                    self.shown.insert(shown.space);
                    Some(shown)
                };
                if let Some(shown) = reported {
                    self.last_shown.keep(shown);
                }
            };
            let outcome = transfer.advance(log, ready, &self.files, beat, &mut show, now);
            let is_silent = transfer.covers.is_none() && now >= transfer.heard + SILENCE;
            match outcome.inspect_err(|error| tracing::warn!(%error, "cannot take a copy")) {
                Err(Error::Damaged(_) | Error::Invalid(_)) => failed.push((number, Failure::Refused)),
                Err(_) => failed.push((number, Failure::Broken)),
                Ok(()) if beat && transfer.differs_since().is_some_and(|since| now >= since + LONGEST_LAG) => {
                    tracing::info!(
                        giver = transfer.source,
                        "the own heads still differ from a giver's; asking for all"
                    );
                    failed.push((number, Failure::Refused));
                }
                Ok(()) => silent.extend(is_silent.then_some((number, transfer.conn))),
            }
        }
        for (number, failure) in failed {
            self.fail(log, ready, number, failure, now);
        }
        for (number, conn) in silent {
            if let Some(conn) = conn {
                ready.close(conn);
            }
            self.lost(log, ledger, ready, replication, number, now);
        }
        if beat {
            self.leave_slow_givers(log, ledger, ready, replication, now);
        }
        self.let_proceed(ready, now);
        self.take_heads_first(log, ledger, ready, replication, beat, now);
        if beat {
            // Those of a node that has fallen behind again were not reported when they came.
            let reported = self.heads_first.spaces().filter_map(|space| self.heads_first.shown(space));
            for shown in reported {
                self.last_shown.keep(shown);
            }
        }
        let is_coming = |space| self.shown.contains(&space) || self.heads_first.shown(space).is_some();
        self.last_shown.advance(log, ledger, ready, replication, beat, is_coming);
        if !std::mem::take(&mut self.has_news) && !beat {
            return;
        }
        let plan = self.sources.plan(ledger, replication, &self.rates, now);
        for ((class, source), spaces) in plan.copies {
            if let Some(number) = self.begin(log, source, class, spaces, now) {
                replication.dial_for(ledger, ready, source, Dial::Copy(number));
            }
        }
        if !plan.streams.is_empty() {
            tracing::warn!(spaces = plan.streams.len(), "no owner can give a copy; reading their logs instead");
            for space in &plan.streams {
                self.sources.remove(space);
            }
            replication.stop_withholding(log, ledger, ready, &plan.streams, now);
            self.streamed.extend(plan.streams);
        }
    }

    /// Measures the givers of a refill, and ends the copies that another would give much sooner. A new owner's are paced anyway.
    fn leave_slow_givers(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &Replication,
        now: Now,
    ) {
        let mut given = BTreeMap::<NodeIndex, (u64, Now, Vec<u64>)>::new();
        let mut held_back = BTreeSet::new();
        for (&number, transfer) in &mut self.transfers {
            let bytes =
                transfer.received_bytes - std::mem::replace(&mut transfer.beat_at_bytes, transfer.received_bytes);
            let is_refill = transfer.spaces.first().is_some_and(|space| ledger.place(*space).is_owner(ledger.me()));
            let is_coming = is_refill && transfer.covers.is_none() && transfer.conn.is_some();
            if let Some(since) = transfer.proceeds_since.filter(|_| is_coming) {
                let (all_bytes, earliest, numbers) = given.entry(transfer.source).or_insert((0, since, Vec::new()));
                *all_bytes += bytes;
                *earliest = since.min(*earliest);
                numbers.push(number);
                held_back.extend((transfer.received_bytes - transfer.written_bytes > bytes).then_some(transfer.source));
            }
        }
        for (source, (bytes, since, numbers)) in given.into_iter().filter(|(source, _)| !held_back.contains(source)) {
            self.rates.note(source, bytes, since, now);
            for number in numbers {
                let Transfer { spaces, received_bytes, .. } = &self.transfers[&number];
                let has_faster = |space: &SpaceId| {
                    let others = self.sources.others(replication, *space, source, now);
                    others.into_iter().any(|other| self.rates.is_outrun(source, other, *received_bytes))
                };
                if *received_bytes >= FLOWING_BYTES && spaces.iter().all(has_faster) {
                    tracing::info!(source, spaces = spaces.len(), "a copy is slow; asking another owner");
                    for space in spaces {
                        self.sources.left(*space, now);
                    }
                    self.end(log, ready, number, now);
                }
            }
        }
    }

    fn take_heads_first(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        beat: bool,
        now: Now,
    ) {
        for step in self.heads_first.plan(log, ledger, replication, beat, now) {
            match step {
                Step::Begin(giver) => self.begin_heads(log, ledger, ready, replication, giver, now),
                Step::Ask(number, spaces) => self.ask_for_heads(log, ready, number, spaces, now),
                Step::End(number) => self.end(log, ready, number, now),
            }
        }
    }

    fn ask_for_heads(&mut self, log: &Log, ready: &mut Ready, number: u64, spaces: Vec<SpaceId>, now: Now) {
        let Some(transfer) = self.transfers.get_mut(&number) else { return };
        let Some(conn) = transfer.conn else { return };
        // Without a cursor the giver lists every tree, and nothing of the own index counts.
        if self.heads_first.since(number).flatten().is_some() {
            for &space in &spaces {
                match log.store.baseline(space) {
                    Ok(baseline) => transfer.baselines.push(baseline),
                    Err(_) => return self.fail(log, ready, number, Failure::Refused, now),
                }
            }
        }
        ready.send(conn, &Message::Copy(Note::Asks(spaces)));
    }

    fn begin_heads(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        replication: &mut Replication,
        giver: NodeIndex,
        now: Now,
    ) {
        self.last_number += 1;
        let number = self.last_number;
        self.heads_first.began(log, replication, giver, number);
        tracing::info!(giver, "far behind; taking heads ahead of the records");
        self.transfers.insert(number, Transfer::new(giver, 0, Vec::new(), Sink::Heads(Tally::default()), now));
        replication.dial_for(ledger, ready, giver, Dial::Copy(number));
    }

    /// Gives the job that makes one finished copy part of the store, if there is any. Until [`Taking::install`], nothing may
    /// change the log or the index. After an error, stop.
    pub fn begin_install(&mut self, log: &mut Log) -> Result<Option<(Install, Job)>, Error> {
        let is_built = |_: &u64, it: &mut Transfer| matches!(it.work, Work::Built(_)) && log.store.can_install();
        let Some((number, mut transfer)) = self.transfers.extract_if(.., is_built).next() else { return Ok(None) };
        let (Work::Built(built), Some(covers)) = (std::mem::take(&mut transfer.work), transfer.covers.take()) else {
            unreachable!("a copy is built only after its giver's last word")
        };
        assert!(
            transfer.spaces.iter().all(|space| log.has_nothing_of(*space)),
            "every stream withholds a wanted space"
        );
        let (files, job) = log.store.begin_install(built)?;
        Ok(Some((Install { number, transfer, covers, files }, job)))
    }

    /// Shows a copy whose job has ended. Returns its spaces, which the streams need no longer withhold. After an error, stop.
    pub fn install(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        payloads: &mut Payloads,
        install: Install,
        now: Now,
    ) -> Result<Vec<SpaceId>, Error> {
        let Install { number, transfer, covers, files } = install;
        let spaces = transfer.spaces.clone();
        let installed = log.install(files, &spaces)?;
        let bytes = installed.extent.end - installed.extent.start;
        tracing::info!(source = transfer.source, spaces = spaces.len(), bytes, "a copy is installed");
        payloads.need_all(installed.payloads);
        ready.start(installed.cleanup);
        note_copy(log, ledger, Spliced::new(installed.extent, installed.landmarks, &covers), &covers);
        for space in &spaces {
            self.sources.remove(space);
            self.last_shown.forget(space);
        }
        self.transfers.insert(number, transfer);
        self.end(log, ready, number, now);
        Ok(spaces)
    }

    /// Lets the earliest copies of each class bring their records.
    fn let_proceed(&mut self, ready: &mut Ready, now: Now) {
        let mut counts = BTreeMap::<Class, usize>::new();
        let holds_place = |it: &&Transfer| it.proceeds_since.is_some_and(|since| now < since + PLACE_HELD);
        for transfer in self.transfers.values().filter(holds_place).filter(|it| it.covers.is_none()) {
            *counts.entry(transfer.class).or_default() += 1;
        }
        for transfer in self.transfers.values_mut().filter(|it| it.proceeds_since.is_none() && !it.spaces.is_empty()) {
            let count = counts.entry(transfer.class).or_default();
            if let Some(conn) = transfer.conn.filter(|_| *count < PROCEEDING) {
                transfer.proceeds_since = Some(now);
                *count += 1;
                ready.send(conn, &Message::Copy(Note::Proceed));
            }
        }
    }

    /// Makes the files for a copy, and gives its number.
    fn begin(&mut self, log: &Log, source: NodeIndex, class: Class, spaces: Vec<SpaceId>, now: Now) -> Option<u64> {
        self.last_number += 1;
        let number = self.last_number;
        match log.store.import(number, spaces.iter().copied().collect()) {
            Ok(import) => {
                tracing::info!(source, spaces = spaces.len(), "copying spaces");
                self.transfers.insert(number, Transfer::new(source, class, spaces, Sink::Copy(import.into()), now));
                Some(number)
            }
            Err(error) => {
                tracing::warn!(%error, "cannot begin a copy");
                log.store.forget_import(number);
                for space in spaces {
                    self.sources.failed(space, source, false, now);
                }
                None
            }
        }
    }
}

/// Notes a copy that has been installed, and how far it `covers` each owner's log.
fn note_copy(log: &mut Log, ledger: &mut Ledger, copy: Spliced, covers: &[(SpaceId, Vec<Position>)]) {
    for (space, position) in covers.iter().flat_map(|(space, all)| all.iter().map(move |it| (*space, *it))) {
        if let Some(lane) =
            ledger.place(space).lane(ledger.me(), position.node).filter(|_| position.node != ledger.me())
        {
            ledger.floors.entry((position.node, lane)).or_default().spaces.insert(space, Some(position));
        }
    }
    copy.save(&mut log.store);
    log.spliced.push(copy);
}
