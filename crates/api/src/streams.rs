//! Moves bodies between connections and the blocking library, a piece at a time.

use std::{
    io::{self, Read},
    sync::{Arc, Mutex, PoisonError},
    task::Poll,
    time::Duration,
};

use axum::{
    body::{Body, BodyDataStream, HttpBody},
    extract::Request,
    http::header::EXPECT,
    middleware::Next,
    response::Response,
};
use bytes::{Buf, Bytes};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::{runtime::Handle, time::timeout};

use crate::{ApiError, Code, error::Result, limits, server::blocking};

/// How much of a payload is read at once.
pub const PIECE_BYTES: u64 = 512 << 10;
/// How long the rest of an answered request is read for.
const DRAIN_TIME: Duration = Duration::from_secs(2);

/// A request's body, for a thread that may block.
pub struct Upload {
    pieces: BodyDataStream,
    piece: Bytes,
    runtime: Handle,
    limit: u64,
    received: u64,
    /// Why the body could not be read. The library sees only that its reader failed.
    pub failure: Option<ApiError>,
}

impl Upload {
    /// Accepts a body of up to `limit` bytes. One that is declared larger is refused before any of it is read.
    pub fn new(body: Body, declared: Option<u64>, limit: u64) -> Result<Self> {
        if declared.is_some_and(|declared| declared > limit) {
            return Err(too_large(limit));
        }
        let (pieces, runtime) = (body.into_data_stream(), Handle::current());
        Ok(Self { pieces, piece: Bytes::new(), runtime, limit, received: 0, failure: None })
    }

    /// Reads the whole body as JSON, whatever its content type.
    pub fn json<T: DeserializeOwned>(mut self) -> Result<T> {
        let mut text = Vec::new();
        while let Some(piece) = self.next_piece()? {
            text.extend_from_slice(&piece);
        }
        let text = String::from_utf8(text).map_err(|_| Code::Invalid.because("the body is not UTF-8"))?;
        crate::from_json(&text).map_err(|error| Code::Invalid.because(format!("the body is wrong: {error}")))
    }

    fn next_piece(&mut self) -> Result<Option<Bytes>> {
        let piece = self.runtime.block_on(async { timeout(limits::BODY_PAUSE, self.pieces.try_next()).await });
        let piece = piece
            .map_err(|_| Code::Invalid.because("the body stopped arriving"))?
            .map_err(|error| Code::Invalid.because(format!("the body was cut short: {error}")))?;
        self.received += piece.as_ref().map_or(0, |piece| piece.len() as u64);
        if self.received > self.limit { Err(too_large(self.limit)) } else { Ok(piece) }
    }
}

fn too_large(limit: u64) -> ApiError {
    Code::TooLarge.because(format!("the body is over the limit of {limit} bytes"))
}

impl Read for Upload {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.is_empty() {
            match self.next_piece() {
                Ok(Some(piece)) => self.piece = piece,
                Ok(None) => return Ok(0),
                Err(failure) => return Err(io::Error::other(self.failure.insert(failure).message.clone())),
            }
        }
        let count = self.piece.len().min(buffer.len());
        self.piece.copy_to_slice(&mut buffer[..count]);
        Ok(count)
    }
}

/// Reads the next piece of the `left` bytes that `source` has yet to give.
pub fn read_piece(source: &mut impl Read, left: u64) -> Result<Vec<u8>> {
    let mut piece = vec![0; left.min(PIECE_BYTES) as usize];
    source.read_exact(&mut piece)?;
    Ok(piece)
}

/// An answer's body of `length` bytes. The first piece is read at once, so that most failures still get a status.
/// A later failure breaks the connection. No thread waits for a slow client.
pub fn download(mut source: impl Read + Send + 'static, length: u64) -> Result<Body> {
    let first = read_piece(&mut source, length)?;
    let left = length - first.len() as u64;
    if left == 0 {
        return Ok(first.into());
    }
    let rest = stream::try_unfold((source, left), |(mut source, left)| async move {
        if left == 0 {
            return Ok(None);
        }
        let read = move || {
            let piece = read_piece(&mut source, left)?;
            let left = left - piece.len() as u64;
            Ok(Some((piece, (source, left))))
        };
        blocking(read).await
    });
    Ok(Body::from_stream(stream::iter([Ok(first)]).chain(rest)))
}

/// Reads what a request still has to send once it has its answer. Otherwise the connection breaks: in place of the
/// answer for a client that reads none until it has sent all, and under the next request for one that keeps it open.
pub async fn drain_unread_body(request: Request, next: Next) -> Response {
    if request.body().is_end_stream() || request.headers().contains_key(EXPECT) {
        return next.run(request).await;
    }
    let (parts, body) = request.into_parts();
    let shared = Arc::new(Mutex::new(body.into_data_stream().fuse()));
    let share = || {
        let shared = shared.clone();
        stream::poll_fn(move |context| -> Poll<_> {
            shared.lock().unwrap_or_else(PoisonError::into_inner).poll_next_unpin(context)
        })
    };
    let response = next.run(Request::from_parts(parts, Body::from_stream(share()))).await;
    drop(timeout(DRAIN_TIME, share().try_for_each(|_| async { Ok(()) })).await);
    response
}
