//! Refuses the query parameters that a route's description does not list, since a misspelt `wait` or `parents` would
//! otherwise change in silence what a write does.

use std::sync::Arc;

use axum::{
    extract::{MatchedPath, Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use utoipa::openapi::{Paths, RefOr, path::ParameterIn};

use crate::{Code, error::Result, extract::Query};

pub async fn refuse_unknown(
    State(paths): State<Arc<Paths>>,
    route: MatchedPath,
    Query(given): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    if let Some(known) = described(&paths, route.as_str(), request.method())
        && let Some((name, _)) = given.iter().find(|(name, _)| !known.contains(&name.as_str()))
    {
        let takes = if known.is_empty() { "none".into() } else { format!("`{}`", known.join("`, `")) };
        return Err(Code::Invalid.because(format!("there is no query parameter `{name}`: this route takes {takes}")));
    }
    Ok(next.run(request).await)
}

/// The names of a route's query parameters; `None` if it does not take `method`.
fn described<'a>(paths: &'a Paths, route: &str, method: &Method) -> Option<Vec<&'a str>> {
    let path = paths.paths.get(route)?;
    let operation = match *method {
        Method::GET | Method::HEAD => &path.get,
        Method::PUT => &path.put,
        Method::POST => &path.post,
        Method::DELETE => &path.delete,
        _ => &None,
    };
    let names = operation.as_ref()?.parameters.iter().flatten().filter_map(|parameter| match parameter {
        RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(parameter.name.as_str()),
        _ => None,
    });
    Some(names.collect())
}
