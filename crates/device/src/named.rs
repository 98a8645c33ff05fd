//! Objects whose ids follow from their names.

use std::{
    collections::HashMap,
    fmt::Display,
    io::Read,
    time::{Duration, Instant},
};

use instep_model::{Name, Right, Root, TreeId, TypeName};
use instep_replica::{Pace, Put, Puts, Staged};

use crate::{ChangeInfo, Entry, Error, Result, Space, State, Written, batch::Batch};

/// How often a batch is prepared again because one of its objects has just come from elsewhere, or been erased.
const TRIES: usize = 8;
/// How long a batch waits in all for pending objects that are on their way.
const ARRIVAL_PATIENCE: Duration = Duration::from_secs(5);

/// What has become of one row of [`Space::put_all_named`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PutRow {
    /// The object's last put, which may be an earlier one. For an erased object it is its one head.
    pub written: Written,
    /// Whether the row was passed over, because its object is erased, or it has changed and its object is deleted.
    pub is_passed_over: bool,
    /// Whether the row has written nothing. `written` is then not of this batch, and says nothing of whether that is saved.
    pub is_unchanged: bool,
}

impl PutRow {
    fn made(written: Written) -> Self {
        Self { written, is_passed_over: false, is_unchanged: false }
    }

    fn unchanged(written: Written) -> Self {
        Self { written, is_passed_over: false, is_unchanged: true }
    }

    fn passed_over(written: Written) -> Self {
        Self { written, is_passed_over: true, is_unchanged: true }
    }
}

/// The last row of a batch under one name.
struct Row<'a> {
    name: &'a Name,
    object: TreeId,
    json: String,
}

/// A batch's wait for its pending objects.
struct Arrivals {
    /// How long it may yet take.
    patience: Duration,
    /// Whether no node could be reached for the first of them.
    is_offline: Option<bool>,
}

/// # Named objects
impl Space {
    /// The id of the object with this type and name. It is the same on every device, whether or not the object exists.
    pub fn named_id(&self, ty: &str, name: &str) -> Result<TreeId> {
        Ok(Root::named(self.id(), ty.parse()?, &parse_name(name)?).id())
    }

    /// Starts or updates the object with this type and name. `row` is a JSON object.
    ///
    /// It writes only the fields that differ from the earlier puts that this device holds, and removes those that the row
    /// has lost. So putting a row again undoes no edit, and writes nothing: it gives the last put. A row that has changed
    /// fails with [`Error::Deleted`] if its object is deleted, and any row with [`Error::Erased`] if that is erased.
    ///
    /// If the device had missed an older put that has changed a field, and the row has the earlier value, that shows as a
    /// conflict once the device has caught up.
    ///
    /// A device that reaches a node, at a live pace, waits up to 5 s for a pending object. If that stays pending, the put fails with
    /// [`Error::NotHeld`]. An offline device cannot fetch, so it takes a row that differs from the puts that it holds.
    pub fn put_named(&self, ty: &str, name: &str, row: &(impl Display + ?Sized)) -> Result<Written> {
        let PutRow { written, is_passed_over, .. } = self.put_all_named(ty, &[(name, row)])?.remove(0);
        match is_passed_over {
            true if written.change == written.id.erased_head() => Err(instep_replica::Error::Erased(written.id).into()),
            true => Err(instep_replica::Error::Deleted(written.id).into()),
            false => Ok(written),
        }
    }

    /// [`Space::put_named`] for each name and row, as one [batch](Space::batch). Of rows with one name, the last counts.
    /// A deleted or erased object does not fail the others. All rows are saved once each one's `written` is.
    pub fn put_all_named(&self, ty: &str, rows: &[(impl AsRef<str>, impl Display)]) -> Result<Vec<PutRow>> {
        self.put_rows(ty, rows, usize::MAX)
    }

    /// [`Space::put_all_named`], which fails with [`Error::TooLarge`] if the puts may have more bytes than are saved whole.
    /// Short rows can, since a put names each field that it removes.
    #[doc(hidden)]
    pub fn put_all_named_whole(&self, ty: &str, rows: &[(impl AsRef<str>, impl Display)]) -> Result<Vec<PutRow>> {
        self.put_rows(ty, rows, Staged::BATCH_BYTES)
    }

    fn put_rows(&self, ty: &str, rows: &[(impl AsRef<str>, impl Display)], most_bytes: usize) -> Result<Vec<PutRow>> {
        let ty: TypeName = ty.parse()?;
        let names = rows.iter().map(|(name, _)| parse_name(name.as_ref())).collect::<Result<Vec<_>>>()?;
        let last_places = HashMap::<_, _>::from_iter(names.iter().zip(0..));
        let lasts = names.iter().zip(rows).enumerate().filter(|(at, (name, _))| last_places[name] == *at);
        let lasts = Vec::from_iter(lasts.map(|(_, (name, (_, row)))| Row {
            name,
            object: Root::named(self.id(), ty.clone(), name).id(),
            json: row.to_string().trim_start_matches('\u{feff}').into(),
        }));
        self.driver.ensure_writable()?;
        self.check_may_write(&ty, Right::Create)?;
        // Two differences from the same earlier puts would add up to a row that nobody has put.
        let _turn = self.driver.put_turns.take(lasts.iter().map(|row| row.object).collect());
        for _ in 0..TRIES {
            match self.try_puts(&ty, &lasts, most_bytes) {
                Ok(Some(written)) => return Ok(names.iter().map(|name| written[name].clone()).collect()),
                Ok(None) | Err(Error::Erased(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Err(Error::NotHeld("objects with these names keep arriving; try again after a sync".into()))
    }

    /// Gives `None`, and writes nothing, if an object that it would start has come meanwhile.
    fn try_puts<'a>(
        &self,
        ty: &TypeName,
        rows: &[Row<'a>],
        most_bytes: usize,
    ) -> Result<Option<HashMap<&'a Name, PutRow>>> {
        let (driver, space) = (&*self.driver, self.id());
        let device = driver.read(|replica| Ok(replica.id()))?;
        let (mut batch, mut written) = (Batch::new(driver, space), HashMap::new());
        let (mut changed, mut new, mut same, mut bytes) = (Vec::new(), Vec::new(), Vec::new(), 0);
        let mut arrivals = Arrivals { patience: ARRIVAL_PATIENCE, is_offline: None };
        for Row { name, object, json } in rows {
            let object = *object;
            let entry = self.entry_once_here(ty, object, &mut arrivals)?;
            if entry.as_ref().is_some_and(Entry::is_erased) {
                let purge = Written { id: object, change: object.erased_head(), parents: Default::default() };
                written.insert(*name, PutRow::passed_over(purge));
                continue;
            }
            let is_new = !is_held(&entry);
            // A put that has yet to arrive may have changed a field that this row changes back.
            if is_pending(&entry) && (is_new || arrivals.is_offline != Some(true)) {
                // No sync would help a create-only device whose name is taken.
                self.check_may_write(ty, Right::Write)?;
                return Err(pending(name));
            }
            let earlier = if is_new { Puts::default() } else { self.puts_of(object)? };
            if earlier.are_by_others_than(&device) {
                self.check_may_write(ty, Right::Write)?;
            }
            if json.len() > instep_model::limits::INLINE_PAYLOAD_BYTES {
                batch.expect_large_payload()?;
            }
            let heads = earlier.heads().clone();
            match driver.stager.put((space, ty, name), json.as_bytes(), earlier)? {
                Put::Same(_) if is_pending(&entry) => return Err(pending(name)),
                Put::Same(last) => {
                    written.insert(*name, PutRow::unchanged((&last).into()));
                    same.push((object, heads));
                }
                Put::Deleted(last) => _ = written.insert(*name, PutRow::passed_over((&last).into())),
                Put::Write(staged) => {
                    bytes += staged.most_record_bytes();
                    if bytes > most_bytes {
                        let cause =
                            "with the fields that they remove, these puts are too long for one batch; put fewer";
                        return Err(Error::TooLarge(cause.into()));
                    }
                    batch.push(staged)?;
                    changed.push(*name);
                    new.extend(is_new.then_some(object));
                }
            }
        }
        // Even if it writes nothing, the last put may still be waiting for its fsync.
        let mut batch = batch.close()?;
        batch.same_puts = Some(same);
        let made = driver.write(self.id(), |replica, now| {
            if replica.entries(space, ty, &new)?.iter().any(is_held) {
                return Ok((replica.make_durable(now), None));
            }
            batch.commit(replica, now).map(|(commit, made)| (commit, Some(made)))
        })?;
        Ok(made.map(|made| changed.into_iter().zip(made.into_iter().map(PutRow::made)).chain(written).collect()))
    }

    /// An object's entry. If its content is on its way, this waits for that.
    fn entry_once_here(&self, ty: &TypeName, object: TreeId, arrivals: &mut Arrivals) -> Result<Option<Entry>> {
        loop {
            let entry = self.driver.read(|replica| replica.entries(self.id(), ty, &[object]))?.remove(0);
            if !is_pending(&entry) || arrivals.patience.is_zero() {
                return Ok(entry);
            }
            let (started, inquiry) = (Instant::now(), self.inquire(object, arrivals.patience)?);
            // The status cannot tell: the device may be dialling, or have just lost its network.
            let is_offline =
                *arrivals.is_offline.get_or_insert_with(|| matches!(inquiry.check(Duration::MAX), Ok(false)));
            let may_fetch = !is_offline && self.driver.read(|replica| Ok(replica.pace()))? == Pace::Live;
            // The entry says all that a put needs to know of a failure.
            let has_come = may_fetch && matches!(inquiry.fetch(Duration::MAX), Ok(_) | Err(Error::Erased(_)));
            arrivals.patience =
                if has_come { arrivals.patience.saturating_sub(started.elapsed()) } else { Duration::ZERO };
        }
    }

    /// A put that writes nothing is still answered as made, so it needs the same rights as one that does.
    fn check_may_write(&self, ty: &TypeName, needed: Right) -> Result<()> {
        self.driver.read(|replica| replica.check_may_write(self.id(), ty, needed))
    }

    fn puts_of(&self, object: TreeId) -> Result<Puts> {
        let history = self.history(object, Some(object.as_change()), usize::MAX)?;
        Puts::of(object, &history.items, |change: &ChangeInfo| {
            let mut bytes = Vec::new();
            self.payload(object, change.id)?.read_to_end(&mut bytes)?;
            Ok(bytes.into())
        })
    }
}

fn is_held(entry: &Option<Entry>) -> bool {
    entry.as_ref().is_some_and(|entry| !entry.held_heads.is_empty())
}

fn is_pending(entry: &Option<Entry>) -> bool {
    entry.as_ref().is_some_and(|entry| entry.state == State::Pending)
}

fn pending(name: &Name) -> Error {
    Error::NotHeld(format!("the object named {:?} is pending; sync or fetch it first", name.as_str()))
}

fn parse_name(name: &str) -> Result<Name> {
    name.parse().map_err(|error: instep_model::InvalidName| Error::Invalid(error.to_string()))
}
