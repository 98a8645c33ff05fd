//! An answer that costs other nodes work. Anybody who reaches the port can ask, so it is made at one pace however many do.

use std::sync::Arc;
use std::time::Duration;

use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde_json::Value;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::Failure;

/// The last answer as JSON, and until when it is kept.
#[derive(Clone, Default)]
pub(super) struct Kept(Arc<Mutex<Option<(Bytes, Instant)>>>);

impl Kept {
    /// The last answer, or once that is too old, the one that `make` gives with the time for which to keep it.
    pub(super) async fn or(
        self,
        make: impl Future<Output = Result<(Value, Duration), Failure>> + Send + 'static,
    ) -> Result<Response, Failure> {
        let mut last = self.0.lock_owned().await;
        let json = match last.clone().filter(|(_, until)| Instant::now() < *until) {
            Some((json, _)) => json,
            None => {
                // It is finished and kept even if this caller hangs up.
                let making = tokio::spawn(async move {
                    let (answer, keep) = make.await?;
                    let json = Bytes::from(answer.to_string());
                    *last = Some((json.clone(), Instant::now() + keep));
                    Ok(json)
                });
                making.await.map_err(Failure::unavailable)??
            }
        };
        Ok(([(header::CONTENT_TYPE, "application/json")], json).into_response())
    }
}
