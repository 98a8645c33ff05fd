//! Serving HTTP/1, for a device's API and a node's status.
//!
//! `axum::serve` gives hyper no timer, so it keeps for ever each connection whose client is idle or has vanished.

use std::io::ErrorKind;
use std::pin::pin;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::GracefulShutdown;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

/// A connection ends if the head of its next request takes this long. Most clients give up an idle one sooner, so they
/// do not race with that. An answer may take any time.
const IDLE: Duration = Duration::from_secs(120);
/// The pause after a failure that would only repeat, such as a lack of open files.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(250);

/// Serves `routes` until `stop` has come, and then until the requests in progress have been answered.
pub async fn serve_http(listener: TcpListener, routes: Router, stop: impl Future<Output = ()>) {
    let (mut builder, connections, mut stop) = (http1::Builder::new(), GracefulShutdown::new(), pin!(stop));
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE);
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = &mut stop => break,
        };
        match accepted {
            Ok((stream, _)) => {
                // A streamed answer leaves in several writes, which Nagle's algorithm would hold back.
                _ = stream.set_nodelay(true);
                let service = TowerToHyperService::new(routes.clone());
                tokio::spawn(connections.watch(builder.serve_connection(TokioIo::new(stream), service)));
            }
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection; check the limit on open files");
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }
    drop(listener);
    connections.shutdown().await;
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// What a client that sends `request` and then nothing gets, and after how long it is dropped, if it is.
    async fn exchange(request: &str) -> (String, Option<Duration>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(request.as_bytes()).await.unwrap();
        let slow = async || {
            sleep(3 * IDLE).await;
            "late"
        };
        let routes = Router::new().route("/", get(async || "soon")).route("/slow", get(slow));
        tokio::spawn(serve_http(listener, routes, std::future::pending()));
        let (began, mut answer) = (Instant::now(), Vec::new());
        // A paused clock jumps to the next timer, so short waits let the sockets keep up with it.
        while began.elapsed() < 10 * IDLE {
            if let Ok(Ok(0)) = tokio::time::timeout(Duration::from_millis(100), client.read_buf(&mut answer)).await {
                return (String::from_utf8(answer).unwrap(), Some(began.elapsed()));
            }
        }
        (String::from_utf8(answer).unwrap(), None)
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_is_dropped_and_one_that_waits_for_its_answer_is_not() {
        let cases = [
            ("", "", IDLE),
            ("GET / HT", "", IDLE),
            ("GET / HTTP/1.1\r\nHost: a\r\n\r\n", "soon", IDLE),
            ("GET /slow HTTP/1.1\r\nHost: a\r\n\r\n", "late", 4 * IDLE),
        ];
        for (request, body, lasts) in cases {
            let (answer, dropped_after) = exchange(request).await;
            assert!(answer.ends_with(body), "{request:?}: {answer}");
            assert!(dropped_after.is_some_and(|after| after >= lasts), "{request:?}: {dropped_after:?}");
        }
    }
}
