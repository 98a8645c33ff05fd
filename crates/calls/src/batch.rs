//! Taking staged writes to the replica, with as much as possible done before its lock is taken.

use std::{
    collections::{BTreeSet, HashMap},
    mem,
};

use instep_model::{ChangeId, Heads, SpaceId, TreeId, TypeName};
use instep_replica::{Commit, Edit, Keyed, LargeWrite, LongWrite, Now, Replica, Staged, Stored, Target, WriteKey};

use crate::{DISK_PAUSE, Device, Host, Result, Space, Written, device::wait_for_disk};

/// More edits to new objects than this are stored in slices.
const SHORT_EDITS: usize = 128;
/// They are signed and stored in parts of this many, so that their content is never all in memory.
const PART_EDITS: usize = 2048;
/// Signing takes tens of microseconds an edit, so fewer than this are not worth a thread.
const EDITS_PER_THREAD: usize = 64;
const SIGNING_THREADS: usize = 8;
/// The most objects that are looked up under one hold of the lock.
const LOOKUPS: usize = 128;
const FEW_EDITS: usize = 8;

/// Writes that become visible in one commit.
pub(crate) struct Batch<'h, H> {
    host: &'h H,
    space: SpaceId,
    time_ms: u64,
    key: Option<WriteKey>,
    /// Held from its first large payload until the last has been filed.
    large: Option<LargeWrite>,
    /// The writes that are not in `long`, each with its place in the batch.
    waiting: Vec<(usize, Staged)>,
    /// How many of their edits go to new objects.
    new_edits: usize,
    long: Option<LongWrite>,
    long_changes: Vec<(TreeId, ChangeId)>,
    /// By place. `None` for a write that is waiting.
    written: Vec<Option<Written>>,
}

/// A batch that lacks only its commit.
pub(crate) struct Closed<'h, H> {
    host: &'h H,
    space: SpaceId,
    time_ms: u64,
    key: Option<WriteKey>,
    long: Option<LongWrite>,
    long_changes: Vec<(TreeId, ChangeId)>,
    rest: Edits,
    written: Vec<Option<Written>>,
    /// If it is of puts, those that write nothing.
    pub(crate) same_puts: Option<Vec<(TreeId, Heads)>>,
}

/// Signed as far as that is possible without the replica.
struct Edits {
    edits: Vec<Edit>,
    /// For each write, its place in the batch and the index of its last edit.
    ends: Vec<(usize, usize)>,
}

impl<'h, H: Host> Batch<'h, H> {
    pub(crate) fn new(Space { host, id: space }: Space<'h, H>) -> Self {
        Self {
            host,
            space,
            time_ms: host.wall_clock_ms(),
            key: None,
            large: None,
            waiting: Vec::new(),
            new_edits: 0,
            long: None,
            long_changes: Vec::new(),
            written: Vec::new(),
        }
    }

    /// Fails while fsyncs hang, since a large payload would wait for one.
    pub(crate) fn expect_large_payload(&mut self) -> Result<()> {
        self.large = Some(self.host.update(|access, now| Ok(access.replica.begin_large_write(now)?))?);
        Ok(())
    }

    /// Takes all of a batch at once, since each of its ids depends on all of it.
    pub(crate) async fn push_keyed(&mut self, key: &str, mut writes: Vec<Staged>) -> Result<()> {
        let mut key = self.host.stager().key_writes(key, &mut writes)?;
        if writes.len() > 1 {
            self.host.lend(|lend| Replica::look_for_twin(lend, self.space, &mut key, &writes, self.time_ms))?;
        }
        self.key = Some(key);
        for write in writes {
            self.push(write).await?;
        }
        Ok(())
    }

    pub(crate) async fn push(&mut self, write: Staged) -> Result<()> {
        // Not after the push, so that the last write is always among those that wait.
        if self.new_edits >= PART_EDITS {
            self.store_new().await?;
        }
        self.new_edits += if is_new(&write) { write.contents.len() } else { 0 };
        self.waiting.push((self.written.len(), write));
        self.written.push(None);
        Ok(())
    }

    /// Does all that is left but the commit.
    pub(crate) async fn close(mut self) -> Result<Closed<'h, H>> {
        // A key is stored with the last write, so that one is kept for the commit.
        let last = self.waiting.pop_if(|_| self.key.is_some());
        if self.long.is_some() || self.new_edits > SHORT_EDITS {
            self.store_new().await?;
        }
        self.waiting.extend(last);
        let Self { host, space, time_ms, key, waiting, long, long_changes, written, .. } = self;
        let mut rest = Edits::sign(host, space, waiting, time_ms)?;
        let type_of = |object| host.read(|replica| replica.entry(space, object)).map(|entry| entry.period);
        host.stager().file_drafts(space, &mut rest.edits, type_of)?;
        wait_for_disk(host).await?;
        let held = held_heads(host, space, &rest.edits)?;
        sign_edits(host, &mut rest.edits, held, time_ms);
        Ok(Closed { host, space, time_ms, key, long, long_changes, rest, written, same_puts: None })
    }

    /// Moves the waiting writes that start objects to the long write.
    async fn store_new(&mut self) -> Result<()> {
        let new = self.waiting.extract_if(.., |(_, write)| is_new(write)).collect();
        self.new_edits = 0;
        let Edits { edits, ends } = Edits::sign(self.host, self.space, new, self.time_ms)?;
        let begin = || self.host.update(|access, now| Ok(access.replica.begin_write(self.space, now)?));
        let long = self.long.take().map_or_else(begin, Ok)?;
        let long = self.long.insert(long);
        let added = long.add(edits, self.time_ms)?;
        note(&mut self.written, &ends, &added);
        self.long_changes.extend(added.iter().map(|written| (written.object, written.change)));
        loop {
            match self.host.update(|access, now| Ok(access.replica.store_slice(long, now)?))? {
                Stored::All => return Ok(()),
                Stored::Some => self.host.give_way().await,
                Stored::Nothing => self.host.sleep(DISK_PAUSE).await,
            }
        }
    }
}

impl<H: Host> Closed<'_, H> {
    /// If it is known to be a repeat under its key, no write is listed.
    pub(crate) fn commit(self, replica: &mut Replica, now: Now) -> Result<(Commit, Vec<Written>)> {
        self.commit_or(replica, now, |_| Vec::new())
    }

    /// Commits a batch of one write. If that is known to be a repeat under its key, it gives the original.
    pub(crate) fn commit_one(self, replica: &mut Replica, now: Now) -> Result<(Commit, Written)> {
        let (commit, mut written) = self.commit_or(replica, now, |original| vec![original])?;
        Ok((commit, written.remove(0)))
    }

    fn commit_or(
        self,
        replica: &mut Replica,
        now: Now,
        if_repeated: fn(Written) -> Vec<Written>,
    ) -> Result<(Commit, Vec<Written>)> {
        let (commit, changes) = match (&self.key, self.long, self.same_puts) {
            (Some(key), long, _) => {
                match replica.write_keyed(self.space, key, (long, self.rest.edits), self.time_ms, now)? {
                    (commit, Keyed::New(changes)) => (commit, changes),
                    (commit, Keyed::Repeated(original)) => return Ok((commit, if_repeated((&original).into()))),
                }
            }
            (None, long, Some(same)) => {
                replica.write_puts(self.space, same, (long, self.rest.edits), self.time_ms, now)?
            }
            (None, Some(long), None) => replica.finish_write(long, self.rest.edits, self.time_ms, now)?,
            (None, None, None) => replica.write(self.space, self.rest.edits, self.time_ms, now)?,
        };
        self.host.note_written(
            self.space,
            self.long_changes.into_iter().chain(changes.iter().map(|written| (written.object, written.change))),
        );
        Ok((commit, in_order(self.written, &self.rest.ends, &changes)))
    }
}

/// Each write's last change, once the `changes` of the commit are known.
fn in_order(
    mut written: Vec<Option<Written>>,
    ends: &[(usize, usize)],
    changes: &[instep_replica::Written],
) -> Vec<Written> {
    note(&mut written, ends, changes);
    // Unlike `flatten`, this reuses the memory. No place is empty by now.
    written.into_iter().map_while(|written| written).collect()
}

/// The types and held heads of the objects that `edits` build on, as far as they can be had. The write reports any that cannot.
fn held_heads(host: &impl Host, space: SpaceId, edits: &[Edit]) -> Result<HashMap<TreeId, (TypeName, Heads)>> {
    let object =
        |edit: &Edit| if let Target::Append { object, parents: None } = edit.target { Some(object) } else { None };
    let (objects, mut held) = (Vec::from_iter(BTreeSet::from_iter(edits.iter().filter_map(object))), HashMap::new());
    for some in objects.chunks(LOOKUPS) {
        let look_up = |replica: &Replica| {
            let entries = some.iter().filter_map(|id| replica.entry(space, *id).ok());
            held.extend(entries.map(|entry| (entry.id, (entry.period, entry.held_heads))));
            Ok(())
        };
        // Waiting for the lock once more can take longer than signing a few edits under it.
        if edits.len() < FEW_EDITS { host.read_if_free(look_up) } else { host.read(look_up) }?;
    }
    Ok(held)
}

/// [`instep_replica::Stager::sign_edits`], with the objects shared among threads if there is much to sign.
fn sign_edits(host: &impl Host, edits: &mut [Edit], held: HashMap<TreeId, (TypeName, Heads)>, time_ms: u64) {
    let threads = signing_threads(host, edits.len());
    let mut shares = Vec::from_iter((0..threads).map(|_| (Vec::new(), HashMap::new())));
    let share_of = |object: &TreeId| usize::from(object.0[0]) % threads;
    for (object, held) in held {
        _ = shares[share_of(&object)].1.insert(object, held);
    }
    let mut share = 0;
    for (at, edit) in edits.iter_mut().enumerate() {
        // A write's further edits come right after its first.
        if let Target::Append { object, .. } = &edit.target {
            share = share_of(object);
        }
        shares[share].0.push((at, edit));
    }
    let stager = host.stager();
    host.run_shares(shares, |(edits, held)| stager.sign_edits(edits, held, time_ms));
}

/// On a crowded machine each thread gets only a share of a core, however much the app has to write.
fn signing_threads(host: &impl Host, edits: usize) -> usize {
    (edits / EDITS_PER_THREAD).clamp(1, SIGNING_THREADS.min(host.cores()))
}

fn is_new(write: &Staged) -> bool {
    matches!(write.target, Target::Create(_))
}

/// Puts each write's last change in its place.
fn note(written: &mut [Option<Written>], ends: &[(usize, usize)], changes: &[instep_replica::Written]) {
    for &(place, end) in ends {
        written[place] = Some((&changes[end]).into());
    }
}

impl Edits {
    /// Uses several threads if there is much to sign.
    fn sign(host: &impl Host, space: SpaceId, writes: Vec<(usize, Staged)>, time_ms: u64) -> Result<Self> {
        let (mut edits, mut ends) = (Vec::with_capacity(writes.len()), Vec::with_capacity(writes.len()));
        for (place, Staged { mut target, contents }) in writes {
            for content in contents {
                let next = Target::After(edits.len());
                edits.push(Edit { target: mem::replace(&mut target, next), content });
            }
            ends.push((place, edits.len() - 1));
        }
        let new_edits = edits.iter().filter(|edit| matches!(edit.target, Target::Create(_))).count();
        let share = edits.len().div_ceil(signing_threads(host, new_edits)).max(1);
        let shares = edits.chunks_mut(share).enumerate().collect();
        let stager = host.stager();
        let signed = host.run_shares(shares, |(part, edits)| stager.sign_part(space, edits, part * share, time_ms));
        signed.into_iter().try_for_each(|outcome| outcome)?;
        Ok(Self { edits, ends })
    }
}
