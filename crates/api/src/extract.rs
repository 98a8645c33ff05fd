//! Reads paths and queries, so that every mistake in a request becomes an `invalid` error that names it.

use std::{
    error::Error as _,
    fmt::Display,
    num::{IntErrorKind, ParseIntError},
    str::FromStr,
    time::Duration,
};

use axum::{extract::FromRequestParts, http::request::Parts};
use instep_device::{ChangeId, Device, Heads, Inquiry, Space, SpaceId, TreeId};
use serde::{Deserialize, Deserializer, de};
use utoipa::IntoParams;

use crate::{
    ApiError, Code,
    bodies::Id,
    error::Result,
    limits,
    server::{Api, blocking},
};

pub const WAIT_SLICE: Duration = Duration::from_secs(1);

/// A route's path parameters.
pub struct Path<T>(pub T);

impl<T: de::DeserializeOwned + Send> FromRequestParts<Api> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self> {
        let path = axum::extract::Path::from_request_parts(parts, api).await;
        path.map(|path| Self(path.0)).map_err(|rejection| Code::Invalid.because(rejection.body_text()))
    }
}

/// A request's query parameters.
pub struct Query<T>(pub T);

impl<T: de::DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        // The parser would replace such bytes, and so take different keys or types for one.
        if percent_encoding::percent_decode_str(parts.uri.query().unwrap_or_default()).decode_utf8().is_err() {
            return Err(Code::Invalid.because("the query is wrong: it is not UTF-8"));
        }
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|rejection| {
            let cause = rejection.source().map_or_else(|| rejection.body_text(), ToString::to_string);
            Code::Invalid.because(format!("the query is wrong: {cause}"))
        })
    }
}

/// Parses an optional query parameter. An empty one counts as absent.
pub fn optional<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(
    input: D,
) -> std::result::Result<Option<T>, D::Error> {
    let text = String::deserialize(input)?;
    if text.is_empty() { Ok(None) } else { text.parse().map(Some).map_err(de::Error::custom) }
}

/// Parses the query parameter `name`, which has change ids joined by commas. An empty one names no change.
pub fn heads(name: &str, list: Option<String>) -> Result<Option<Heads>> {
    let heads = list.map(|list| list.split(',').filter(|_| !list.is_empty()).map(str::parse::<ChangeId>).collect());
    heads.transpose().map_err(|error| Code::Invalid.because(format!("one of `{name}` is {error}")))
}

/// A number of any size, since every use lowers it to a limit.
#[derive(Clone, Copy)]
pub struct Amount(u64);

impl FromStr for Amount {
    type Err = ParseIntError;

    fn from_str(text: &str) -> std::result::Result<Self, ParseIntError> {
        match text.parse::<u64>() {
            Err(error) if *error.kind() == IntErrorKind::PosOverflow => Ok(Self(u64::MAX)),
            number => number.map(Self),
        }
    }
}

/// The path of a space.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct SpacePath {
    /// The space's id.
    #[param(value_type = Id)]
    pub space: SpaceId,
}

/// The path of an object.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct ObjectPath {
    /// The object's id.
    #[param(value_type = Id)]
    pub object: TreeId,
}

/// The path of a change.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct ChangePath {
    /// The object's id.
    #[param(value_type = Id)]
    pub object: TreeId,
    /// The change's id.
    #[param(value_type = Id)]
    pub change: ChangeId,
}

/// The space in a request's path. The device must have joined it.
#[derive(Clone)]
pub struct Joined {
    pub api: Api,
    id: SpaceId,
}

impl FromRequestParts<Api> for Joined {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self> {
        let Path(SpacePath { space }) = Path::from_request_parts(parts, api).await?;
        Ok(Self { api: api.clone(), id: space })
    }
}

impl Api {
    /// Waits for the cluster, for at most `timeout` in all. Waits share a limited number of threads, so that they
    /// cannot hold up reads and writes, and they end when the server stops.
    pub async fn wait<T: Send + 'static>(
        &self,
        timeout: Duration,
        wait: impl FnOnce(Device, Duration) -> instep_device::Result<T> + Send + 'static,
    ) -> Result<T> {
        let deadline = tokio::time::Instant::now() + timeout;
        let waiting = async {
            // One that gets no turn has no time left, so it only does what needs no waiting.
            let turn = tokio::time::timeout_at(deadline, self.waiters.clone().acquire_owned()).await;
            let left = deadline.saturating_duration_since(tokio::time::Instant::now());
            let device = self.device.clone();
            let work = move || {
                let _turn = turn;
                Ok(wait(device, left)?)
            };
            blocking(work).await
        };
        self.stopping.run_until_cancelled(waiting).await.ok_or(instep_device::Error::Closed)?
    }
}

impl Joined {
    /// Works on the space, on a thread that may block.
    pub async fn call<T: Send + 'static>(&self, work: impl FnOnce(Space) -> Result<T> + Send + 'static) -> Result<T> {
        let (device, id) = (self.api.device.clone(), self.id);
        blocking(move || work(device.space(id)?)).await
    }

    /// [`Api::wait`], in the space.
    pub async fn wait<T: Send + 'static>(
        &self,
        timeout: Duration,
        wait: impl FnOnce(Space, Duration) -> instep_device::Result<T> + Send + 'static,
    ) -> Result<T> {
        let id = self.id;
        self.api.wait(timeout, move |device, left| wait(device.space(id)?, left)).await
    }

    /// Asks the cluster about one object, and waits for what `then` makes of that.
    pub async fn inquire<T: Send + 'static>(
        &self,
        object: TreeId,
        timeout: Duration,
        then: fn(&Inquiry, Duration) -> instep_device::Result<T>,
    ) -> Result<T> {
        let inquiry = self.call(move |space| Ok(space.inquire(object, timeout)?)).await?;
        self.wait_in_slices(timeout, move |_, slice| then(&inquiry, slice)).await
    }

    /// [`Joined::wait`] for what loses nothing by being asked again. It gives up its thread every [`WAIT_SLICE`], so
    /// that a client which has left does not keep one.
    pub async fn wait_in_slices<T: Send + 'static>(
        &self,
        timeout: Duration,
        wait: impl FnOnce(Space, Duration) -> instep_device::Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let deadline = tokio::time::Instant::now() + timeout;
        loop {
            let slice = deadline.saturating_duration_since(tokio::time::Instant::now()).min(WAIT_SLICE);
            match self.wait(slice, wait.clone()).await {
                Err(error) if error.error == Code::TimedOut && tokio::time::Instant::now() < deadline => {}
                outcome => return outcome,
            }
        }
    }
}

/// Which part of a list to return.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The most items to return: 1,000 by default, and never more than 10,000.
    #[serde(default, deserialize_with = "optional")]
    #[param(value_type = Option<usize>, minimum = 1)]
    limit: Option<Amount>,
    /// The `next` of the page before.
    #[serde(default, deserialize_with = "optional")]
    #[param(value_type = Option<Id>)]
    pub after: Option<ChangeId>,
}

impl Paging {
    /// The most items to return.
    pub fn limit(&self) -> usize {
        page_items(self.limit)
    }
}

/// [`Paging`] for a list whose items come and go, so that a page ends at a place and not at an item.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PagingByPlace {
    /// The most items to return: 1,000 by default, and never more than 10,000.
    #[serde(default, deserialize_with = "optional")]
    #[param(value_type = Option<usize>, minimum = 1)]
    limit: Option<Amount>,
    /// The `next` of the page before.
    #[serde(default, deserialize_with = "optional")]
    #[param(value_type = Option<String>, pattern = "^[0-9]+$")]
    after: Option<Amount>,
}

impl PagingByPlace {
    /// Where the page before ended.
    pub fn after(&self) -> Option<u64> {
        self.after.map(|place| place.0)
    }

    /// The most items to return.
    pub fn limit(&self) -> usize {
        page_items(self.limit)
    }
}

/// The most items to return, given a `limit` or none.
pub fn page_items(limit: Option<Amount>) -> usize {
    limit.map_or(limits::DEFAULT_PAGE_ITEMS, |limit| limit.0.min(limits::PAGE_ITEMS as u64) as usize)
}

/// How long to wait for the cluster.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Patience {
    /// How long to wait, in milliseconds: 10,000 by default, and never more than an hour.
    #[serde(default, deserialize_with = "optional")]
    #[param(value_type = Option<usize>)]
    timeout_ms: Option<Amount>,
}

impl Patience {
    /// How long to wait.
    pub fn timeout(&self) -> Duration {
        wait_time(self.timeout_ms, limits::DEFAULT_WAIT)
    }
}

/// How long a `timeout_ms` waits.
pub fn wait_time(timeout_ms: Option<Amount>, default: Duration) -> Duration {
    timeout_ms.map_or(default, |ms| Duration::from_millis(ms.0)).min(limits::WAIT)
}
