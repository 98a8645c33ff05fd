//! The feed of changed objects, for one of a device's spaces or for all.

use std::{collections::HashMap, time::Duration};

use instep_model::{SpaceId, TreeId, TypeName};
use instep_replica::{Changed, ChangedCursor, Passed, Replica, State};

use crate::{Device, Error, EventLog, Host, Result, Space, check_limit};

/// A page ends early once its values take this much.
const VALUE_BYTES: usize = 4 << 20;
/// Or once reading them has taken this long. Otherwise a few objects that keep changing would keep it from ever ending.
const VALUE_TIME: Duration = Duration::from_secs(3);
/// So that it does not end far beyond those, a step reads only so many.
const VALUES_PER_STEP: usize = 32;

/// What to ask of `Device::changed`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ChangedQuery {
    /// The `next` of an earlier page. Without it, all kept objects are listed first.
    pub after: Option<ChangedCursor>,
    /// Only this type. The cursor passes over the others for good.
    pub ty: Option<TypeName>,
    /// Whether to read each object's value.
    pub with_values: bool,
    /// The most objects to return.
    pub limit: usize,
    /// How long to wait while there is nothing to return.
    pub timeout: Duration,
}

impl Default for ChangedQuery {
    fn default() -> Self {
        Self { after: None, ty: None, with_values: false, limit: 1000, timeout: Duration::ZERO }
    }
}

/// A part of the feed. Apply `left` before `objects`, since a space can be joined again.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ChangedPage {
    /// The spaces that the device has left. Their objects are gone, and are not listed one by one.
    pub left: Vec<SpaceId>,
    /// Each object as it is now, with its value if that was asked for and the object is not gone.
    pub objects: Vec<(Changed, Option<HeldValue>)>,
    /// Whether the page has ended because it was full.
    pub more: bool,
    /// The cursor to go on from, after a restart too.
    pub next: ChangedCursor,
}

/// What is held of a changed object.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HeldValue {
    /// A pending object has an older value or none, and is listed again when its content arrives.
    pub state: State,
    /// Its name, if it is a named object.
    pub name: Option<String>,
    /// The text of [`Object::value`](instep_replica::Object::value).
    pub json: String,
}

impl<H: Host> Space<'_, H> {
    /// The selected and pinned objects that have changed since `after`, or else all of them, and the cursor to go on from.
    pub async fn changed(self, after: Option<&ChangedCursor>, limit: usize) -> Result<(Vec<Changed>, ChangedCursor)> {
        check_limit(limit)?;
        let first = || self.host.update(|access, now| Ok(access.replica.first_changed_cursor(self.id, now)?));
        let mut cursor = after.cloned().map_or_else(first, Ok)?;
        let (mut objects, mut places) = (Vec::new(), HashMap::new());
        while objects.len() < limit {
            let before = cursor.clone();
            for object in self.host.read(|replica| replica.changed(self.id, &mut cursor, limit - objects.len()))? {
                match *places.entry(object.id).or_insert(objects.len()) {
                    place if place < objects.len() => objects[place] = object,
                    _ => objects.push(object),
                }
            }
            if cursor == before {
                if !self.host.read(|replica| replica.has_untold_expiries(self.id))? {
                    break;
                }
                self.host.update(|access, now| Ok(access.replica.tell_of_expiries(self.id, now)?))?;
            }
        }
        if after != Some(&cursor) {
            self.host.make_durable().await?;
        }
        Ok((objects, cursor))
    }
}

/// A page of the objects that have changed in any space. It waits for one in the `log` of this `host`'s events.
///
/// `fill` has to run [`fill_changed`]. That can take long, so it may do so on another thread.
pub async fn changed_in_all_spaces(
    host: &impl Host,
    log: &EventLog,
    query: &ChangedQuery,
    fill: impl AsyncFn(ChangedPage) -> Result<ChangedPage>,
) -> Result<ChangedPage> {
    check_limit(query.limit)?;
    let began = host.uptime();
    let first = || host.update(|access, now| Ok(access.replica.first_cursor_of_all_spaces(now)?));
    let next = query.after.clone().map_or_else(first, Ok)?;
    let mut page = ChangedPage { left: Vec::new(), objects: Vec::new(), more: false, next };
    loop {
        let seen = log.cursor();
        page = fill(page).await?;
        let time_left = query.timeout.saturating_sub(host.since(began));
        if !page.objects.is_empty() || !page.left.is_empty() || time_left.is_zero() {
            break;
        }
        log.wait_for_any(host, seen, time_left).await;
    }
    if query.after.as_ref() != Some(&page.next) {
        host.make_durable().await?;
    }
    Ok(page)
}

/// Adds to `page` what has changed since its cursor.
pub async fn fill_changed(host: &impl Host, mut page: ChangedPage, query: &ChangedQuery) -> Result<ChangedPage> {
    let (mut places, mut value_bytes) = (HashMap::<TreeId, usize>::new(), 0);
    let step = if query.with_values { VALUES_PER_STEP } else { usize::MAX };
    let began = host.uptime();
    let has_enough = |value_bytes| value_bytes >= VALUE_BYTES || value_bytes > 0 && host.since(began) >= VALUE_TIME;
    while page.objects.len() < query.limit && !has_enough(value_bytes) {
        let (before, limit) = (page.next.clone(), step.min(query.limit - page.objects.len()));
        match host.read(|replica| replica.changed_in_all_spaces(&mut page.next, query.ty.as_ref(), limit))? {
            _ if page.next == before => {
                if !tell_of_expiries(host)? {
                    return Ok(page);
                }
            }
            Passed::Leaving(space) => {
                page.objects.retain(|(object, _)| object.space != space);
                places = page.objects.iter().map(|(object, _)| object.id).zip(0..).collect();
                page.left.retain(|other| *other != space);
                page.left.push(space);
            }
            Passed::Objects(objects) => {
                for mut object in objects {
                    let value =
                        if query.with_values && !object.gone { read_value(host, &mut object).await? } else { None };
                    value_bytes += value.as_ref().map_or(0, |value| value.json.len());
                    match *places.entry(object.id).or_insert(page.objects.len()) {
                        place if place < page.objects.len() => page.objects[place] = (object, value),
                        _ => page.objects.push((object, value)),
                    }
                }
            }
        }
    }
    page.more = true;
    Ok(page)
}

/// Adds to the log some of the expired objects that it lacks, and says whether it lacked any.
fn tell_of_expiries(host: &impl Host) -> Result<bool> {
    let Some(space) = host.read(Replica::space_with_untold_expiries)? else { return Ok(false) };
    match host.update(|access, now| Ok(access.replica.tell_of_expiries(space, now)?)) {
        Ok(()) | Err(Error::NotJoined(_)) => Ok(true),
        Err(error) => Err(error),
    }
}

/// The object may have moved on since it was passed, so the rest of what is said of it is renewed with its value.
async fn read_value(host: &impl Host, changed: &mut Changed) -> Result<Option<HeldValue>> {
    let object = match Space::new(host, changed.space).get(changed.id).await {
        Ok(object) if object.entry.state != State::Skipped => object,
        Ok(_) | Err(Error::NotFound(_) | Error::NotJoined(_)) => {
            changed.gone = true;
            changed.deleted = false;
            return Ok(None);
        }
        Err(Error::Erased(_)) => {
            changed.heads = instep_model::Heads::one(changed.id.erased_head());
            changed.deleted = true;
            changed.erased = true;
            return Ok(None);
        }
        Err(error) => return Err(error),
    };
    changed.heads = object.entry.heads;
    changed.deleted = object.deleted;
    Ok(Some(HeldValue { state: object.entry.state, name: object.name, json: object.value.to_string() }))
}
