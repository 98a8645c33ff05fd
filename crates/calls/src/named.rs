//! Objects whose ids follow from their names.

use std::{collections::HashMap, fmt::Display, io::Read, time::Duration};

use bytes::Bytes;
use instep_model::{DeviceId, Heads, Name, Right, Root, TreeId, TypeName};
use instep_replica::{ChangeInfo, Entry, Overridden, Pace, Put, Puts, Staged, State, Target};

use crate::{Error, Host, Inquiry, Result, Space, Written, batch::Batch};

/// How often a batch is prepared again because one of its objects has just come from elsewhere, or been erased.
const TRIES: usize = 8;
/// How long a batch waits in all for pending objects that are on their way.
const ARRIVAL_PATIENCE: Duration = Duration::from_secs(5);

/// What a put does about the fields of its row that edits have given other values.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Edits {
    /// They keep those values, unless the row has changed there since the last put.
    #[default]
    Keep,
    /// They get the row's values, by an ordinary edit that is written with the put. Fields that the row does not name stay.
    Overwrite,
}

impl Edits {
    /// For an interface that has a flag.
    pub fn overwrite_if(overwrites: bool) -> Self {
        if overwrites { Self::Overwrite } else { Self::Keep }
    }
}

/// What has become of a row that was put.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PutRow {
    /// The last change of this row, or else the object's last put, or with [`Edits::Overwrite`] its last unsaved edit. For an erased object it is its one head.
    pub written: Written,
    /// Whether the row was passed over, because its object is erased, or it has changed and its object is deleted.
    pub is_passed_over: bool,
    /// Whether the row has written nothing. `written` is then not of this batch, and says nothing of whether that is saved.
    pub is_unchanged: bool,
    /// The fields that the row names, null ones included, in which edits keep the object from having the row's values.
    /// Each is a JSON pointer. There are none after [`Edits::Overwrite`].
    pub overridden: Vec<String>,
}

impl PutRow {
    fn passed_over(written: Written) -> Self {
        Self { written, is_passed_over: true, is_unchanged: true, overridden: Vec::new() }
    }
}

/// What all the rows of a batch go by.
struct Terms {
    ty: TypeName,
    edits: Edits,
    /// The most that the batch's records may take.
    most_bytes: usize,
}

/// What it takes to put one row.
enum Step {
    /// This write, after which these fields are still overridden.
    Write(Staged, Vec<String>),
    Nothing(PutRow),
}

/// A row's step, and what that rests on.
struct Plan {
    step: Step,
    /// Whether it starts its object.
    is_new: bool,
    /// If the puts so far give the row already, the heads that they lead up to.
    same_at: Option<Heads>,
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

impl<H: Host> Space<'_, H> {
    /// The id of the object with this type and name.
    pub fn named_id(self, ty: &str, name: &str) -> Result<TreeId> {
        Ok(Root::named(self.id, ty.parse()?, &parse_name(name)?).id())
    }

    /// Starts or updates the object with this type and name. It fails if that is erased, or deleted and the row has changed.
    pub async fn put_row(self, ty: &str, name: &str, row: &(impl Display + ?Sized), edits: Edits) -> Result<PutRow> {
        let put = self.put_rows(ty, &[(name, row)], edits, usize::MAX).await?.remove(0);
        let Written { id, change, .. } = put.written;
        match put.is_passed_over {
            true if change == id.erased_head() => Err(instep_replica::Error::Erased(id).into()),
            true => Err(instep_replica::Error::Deleted(id).into()),
            false => Ok(put),
        }
    }

    /// Puts each name and row, as one batch. It fails with [`Error::TooLarge`] if their records may take more than `most_bytes`.
    pub async fn put_rows(
        self,
        ty: &str,
        rows: &[(impl AsRef<str>, impl Display)],
        edits: Edits,
        most_bytes: usize,
    ) -> Result<Vec<PutRow>> {
        let terms = &Terms { ty: ty.parse()?, edits, most_bytes };
        let names = rows.iter().map(|(name, _)| parse_name(name.as_ref())).collect::<Result<Vec<_>>>()?;
        let last_places = HashMap::<_, _>::from_iter(names.iter().zip(0..));
        let lasts = names.iter().zip(rows).enumerate().filter(|(at, (name, _))| last_places[name] == *at);
        let lasts = Vec::from_iter(lasts.map(|(_, (name, (_, row)))| Row {
            name,
            object: Root::named(self.id, terms.ty.clone(), name).id(),
            json: row.to_string().trim_start_matches('\u{feff}').into(),
        }));
        self.host.ensure_writable()?;
        self.check_may_write(&terms.ty, Right::Create)?;
        // Two differences from the same earlier puts would add up to a row that nobody has put.
        let _turn = self.host.put_turns().take(lasts.iter().map(|row| row.object).collect()).await;
        for _ in 0..TRIES {
            match self.try_puts(terms, &lasts).await {
                Ok(Some(written)) => return Ok(names.iter().map(|name| written[name].clone()).collect()),
                Ok(None) | Err(Error::Erased(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Err(Error::NotHeld("objects with these names keep arriving; try again after a sync".into()))
    }

    /// Gives `None`, and writes nothing, if an object that it would start has come meanwhile.
    async fn try_puts<'a>(self, terms: &Terms, rows: &[Row<'a>]) -> Result<Option<HashMap<&'a Name, PutRow>>> {
        let device = self.host.read(|replica| Ok(replica.id()))?;
        let (mut batch, mut results) = (Batch::new(self), HashMap::new());
        let (mut changed, mut new, mut same, mut bytes) = (Vec::new(), Vec::new(), Vec::new(), 0);
        let mut arrivals = Arrivals { patience: ARRIVAL_PATIENCE, is_offline: None };
        for row in rows {
            let plan = self.plan(terms, row, device, &mut arrivals, &mut batch).await?;
            new.extend(plan.is_new.then_some(row.object));
            same.extend(plan.same_at.map(|heads| (row.object, heads)));
            match plan.step {
                Step::Nothing(result) => _ = results.insert(row.name, result),
                Step::Write(staged, overridden) => {
                    bytes += staged.most_record_bytes();
                    if bytes > terms.most_bytes {
                        let cause =
                            "with the fields that they remove, these puts are too long for one batch; put fewer";
                        return Err(Error::TooLarge(cause.into()));
                    }
                    batch.push(staged).await?;
                    changed.push((row.name, overridden));
                }
            }
        }
        // Even if it writes nothing, the last put may still be waiting for its fsync.
        let mut batch = batch.close().await?;
        batch.same_puts = Some(same);
        let made = self
            .commit(|replica, now| {
                if replica.entries(self.id, &terms.ty, &new)?.iter().any(is_held) {
                    return Ok((replica.make_durable(now), None));
                }
                batch.commit(replica, now).map(|(commit, made)| (commit, Some(made)))
            })
            .await?;
        let Some(made) = made else { return Ok(None) };
        for ((name, overridden), written) in changed.into_iter().zip(made) {
            results.insert(name, PutRow { written, is_passed_over: false, is_unchanged: false, overridden });
        }
        Ok(Some(results))
    }

    /// Prepares one row of a `batch` that this `device` puts.
    async fn plan(
        self,
        Terms { ty, edits, .. }: &Terms,
        Row { name, object, json }: &Row<'_>,
        device: DeviceId,
        arrivals: &mut Arrivals,
        batch: &mut Batch<'_, H>,
    ) -> Result<Plan> {
        let (object, stager) = (*object, self.host.stager());
        let pass_over = |last| Plan { step: Step::Nothing(PutRow::passed_over(last)), is_new: false, same_at: None };
        let entry = self.entry_once_here(ty, object, arrivals).await?;
        if entry.as_ref().is_some_and(Entry::is_erased) {
            return Ok(pass_over(Written { id: object, change: object.erased_head(), parents: Heads::default() }));
        }
        let is_new = !is_held(&entry);
        // A put that has yet to arrive may have changed a field that this row changes back.
        if is_pending(&entry) && (is_new || arrivals.is_offline != Some(true)) {
            // No sync would help a create-only device whose name is taken.
            self.check_may_write(ty, Right::Write)?;
            return Err(pending(name));
        }
        let (mut earlier, overridden) =
            if is_new { Default::default() } else { self.earlier_writes(object, json).await? };
        if earlier.are_by_others_than(&device) {
            self.check_may_write(ty, Right::Write)?;
        }
        if json.len() > instep_model::limits::INLINE_PAYLOAD_BYTES {
            batch.expect_large_payload()?;
        }
        let (overwrite, overridden) = match (overridden, edits) {
            (None, _) => (None, Vec::new()),
            (Some(overridden), Edits::Keep) => (None, overridden.fields),
            (Some(overridden), Edits::Overwrite) => {
                (Some(stager.patch(overridden.patch.to_string().into())?), Vec::new())
            }
        };
        if *edits == Edits::Overwrite {
            earlier.wait_for_edits();
        }
        let heads = earlier.heads().clone();
        match (stager.put((self.id, ty, name), json.as_bytes(), earlier)?, overwrite) {
            (Put::Deleted(last), _) => Ok(pass_over((&last).into())),
            (Put::Same(_), _) if is_pending(&entry) => Err(pending(name)),
            (Put::Same(last), None) => {
                let result = PutRow { written: (&last).into(), is_passed_over: false, is_unchanged: true, overridden };
                Ok(Plan { step: Step::Nothing(result), is_new, same_at: Some(heads) })
            }
            (Put::Same(_), Some(overwrite)) => {
                let target = Target::Append { object, parents: Some(heads.clone()) };
                let staged = Staged { target, contents: vec![overwrite] };
                Ok(Plan { step: Step::Write(staged, overridden), is_new, same_at: Some(heads) })
            }
            (Put::Write(mut staged), overwrite) => {
                staged.contents.extend(overwrite);
                Ok(Plan { step: Step::Write(staged, overridden), is_new, same_at: None })
            }
        }
    }

    /// An object's entry. If its content is on its way, this waits for that.
    async fn entry_once_here(self, ty: &TypeName, object: TreeId, arrivals: &mut Arrivals) -> Result<Option<Entry>> {
        loop {
            let entry = self.host.read(|replica| replica.entries(self.id, ty, &[object]))?.remove(0);
            if !is_pending(&entry) || arrivals.patience.is_zero() {
                return Ok(entry);
            }
            let is_live = self.host.read(|replica| Ok(replica.pace()))? == Pace::Live;
            let (started, inquiry) = (self.host.uptime(), Inquiry::ask(self, object, is_live, arrivals.patience)?);
            // The status cannot tell: the device may be dialling, or have just lost its network.
            if arrivals.is_offline.is_none() {
                arrivals.is_offline = Some(matches!(inquiry.check(self.host, Duration::MAX).await, Ok(false)));
            }
            let is_offline = arrivals.is_offline == Some(true);
            let may_fetch = !is_offline && is_live;
            // The entry says all that a put needs to know of a failure.
            let has_come = may_fetch
                && matches!(inquiry.fetch_if_kept(self.host, Duration::MAX).await, Ok(_) | Err(Error::Erased(_)));
            arrivals.patience =
                if has_come { arrivals.patience.saturating_sub(self.host.since(started)) } else { Duration::ZERO };
        }
    }

    /// A put that writes nothing is still answered as made, so it needs the same rights as one that does.
    fn check_may_write(self, ty: &TypeName, needed: Right) -> Result<()> {
        self.host.read(|replica| replica.check_may_write(self.id, ty, needed))
    }

    /// What an object's held puts come to, and where its edits override the row with this `json`.
    async fn earlier_writes(self, object: TreeId, json: &str) -> Result<(Puts, Option<Overridden>)> {
        let history = self.changes_since(object, &Heads::default(), Some(object.as_change()), usize::MAX).await?.items;
        let read = |change: &ChangeInfo| -> Result<Bytes> {
            let mut bytes = Vec::new();
            self.payload(object, change.id)?.read_to_end(&mut bytes)?;
            Ok(bytes.into())
        };
        let puts = Puts::of(object, &history, read)?;
        let overridden = Overridden::find(&history, &puts, json.as_bytes(), read)?;
        Ok((puts, overridden))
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
