//! One feed of changed objects over all of a device's spaces.

use instep_device::{Changed, ChangedQuery, HeldValue};

use crate::{
    Device, TimeSpan,
    error::Result,
    records::{State, texts},
    space::parse,
};

/// An object of any space that has changed, as it is now.
#[derive(uniffi::Record)]
pub struct FeedItem {
    /// Its space.
    pub space: String,
    /// The object.
    pub id: String,
    /// Its type.
    pub type_name: String,
    /// Its current heads; empty if it no longer exists.
    pub heads: Vec<String>,
    /// Whether a tombstone is held, or it is erased.
    pub deleted: bool,
    /// Whether an admin has erased it. Remove whatever was copied from it.
    pub erased: bool,
    /// Whether the device no longer keeps it.
    pub gone: bool,
    /// If values were asked for, and it is not gone. A pending object has an older value or none, and is listed again.
    pub state: Option<State>,
    /// Likewise, if it is a named object.
    pub name: Option<String>,
    /// Likewise: the text of its merged JSON.
    pub json: Option<String>,
}

impl From<(Changed, Option<HeldValue>)> for FeedItem {
    fn from((changed, held): (Changed, Option<HeldValue>)) -> Self {
        let state = held.as_ref().map(|held| held.state);
        let (name, json) = held.map(|held| (held.name, held.json)).unzip();
        Self {
            space: changed.space.to_string(),
            id: changed.id.to_string(),
            type_name: changed.ty.to_string(),
            heads: texts(&changed.heads),
            deleted: changed.deleted,
            erased: changed.erased,
            gone: changed.gone,
            state,
            name: name.flatten(),
            json,
        }
    }
}

/// A part of the feed.
#[derive(uniffi::Record)]
pub struct FeedPage {
    /// The spaces that the device has left, whose objects are all gone. Apply these first: a space can be joined again.
    pub left: Vec<String>,
    /// The objects.
    pub items: Vec<FeedItem>,
    /// Whether the page has ended because it was full.
    pub more: bool,
    /// The cursor to go on from, after a restart too.
    pub next: String,
}

#[uniffi::export]
impl Device {
    /// `Space.changed` over all spaces, those that are joined later included. With a `type_name`, the cursor passes over
    /// the other types for good. While there is nothing to return, it waits for up to `timeout`.
    #[uniffi::method(default(after = None, type_name = None, values = false, timeout = None, limit = 1000))]
    pub fn changed(
        &self,
        after: Option<String>,
        type_name: Option<String>,
        values: bool,
        timeout: Option<TimeSpan>,
        limit: u32,
    ) -> Result<FeedPage> {
        let page = self.0.changed(&ChangedQuery {
            after: parse(after)?,
            ty: parse(type_name)?,
            with_values: values,
            limit: limit as usize,
            timeout: timeout.map(|it| it.0).unwrap_or_default(),
        })?;
        Ok(page.into())
    }
}

impl From<instep_device::ChangedPage> for FeedPage {
    fn from(page: instep_device::ChangedPage) -> Self {
        let items = page.objects.into_iter().map(FeedItem::from).collect();
        Self { left: texts(&page.left), items, more: page.more, next: page.next.to_string() }
    }
}
