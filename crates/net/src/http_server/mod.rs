//! Serving HTTP/1, for a device's API and a node's status.
//!
//! `axum::serve` gives hyper no timer, so it keeps for ever each connection whose client is idle or has vanished.

mod places;

use std::io::ErrorKind;
use std::pin::pin;
use std::time::Duration;

use axum::{Router, body::Body, response::Response};
use http_body_util::BodyExt;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use self::places::{Activity, Busy, Places};

/// A connection ends if the head of its next request takes this long. Most clients give up an idle one sooner, so they
/// do not race with that. An answer may take any time.
const IDLE: Duration = Duration::from_secs(120);
/// The pause after a failure that would only repeat, such as a lack of open files.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(250);

/// Serves `routes` until `stop` has come, and then until the requests in progress have been answered.
///
/// It serves `most` connections at a time. A further one takes the place of an idle one, or waits.
pub async fn serve_http(listener: TcpListener, routes: Router, most: usize, stop: impl Future<Output = ()>) {
    let mut places = Places::new(most);
    tokio::select! {
        () = accept_all(listener, routes, &mut places) => {}
        () = stop => {}
    }
    places.close().await;
}

async fn accept_all(listener: TcpListener, routes: Router, places: &mut Places) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                places.admit(|activity, unwelcome| serve(stream, routes.clone(), activity, unwelcome)).await
            }
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection; check the limit on open files");
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }
}

async fn serve(stream: TcpStream, routes: Router, activity: Activity, unwelcome: oneshot::Receiver<()>) {
    // A streamed answer leaves in several writes, which Nagle's algorithm would hold back.
    _ = stream.set_nodelay(true);
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(move |request| answer_while(activity.begin_request(), routes.call(request)));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        _ = &mut connection => return,
        _ = unwelcome => {}
    }
    connection.as_mut().graceful_shutdown();
    _ = connection.await;
}

/// The connection stays `busy` until hyper has taken the whole body, which for a stream may be never.
async fn answer_while<E>(busy: Busy, answer: impl Future<Output = Result<Response, E>>) -> Result<Response, E> {
    let mut answer = answer.await?;
    if busy.is_place_wanted() {
        answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    let keep_busy = move |error| {
        let _busy = &busy;
        error
    };
    Ok(answer.map(|body| Body::new(body.map_err(keep_busy))))
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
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
        tokio::spawn(serve_http(listener, routes, 8, std::future::pending()));
        let (began, mut answer) = (Instant::now(), Vec::new());
        // A paused clock jumps to the next timer, so short waits let the sockets keep up with it.
        while began.elapsed() < 10 * IDLE {
            if let Ok(Ok(0)) = tokio::time::timeout(Duration::from_millis(100), client.read_buf(&mut answer)).await {
                return (String::from_utf8(answer).unwrap(), Some(began.elapsed()));
            }
        }
        (String::from_utf8(answer).unwrap(), None)
    }

    #[tokio::test]
    async fn the_longest_idle_connections_give_way_and_one_that_waits_for_its_answer_does_not() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let step = std::sync::Arc::new(tokio::sync::Barrier::new(2));
        let slow = {
            let step = step.clone();
            move || async move {
                step.wait().await;
                step.wait().await;
                "late"
            }
        };
        let routes = Router::new().route("/", get(async || "soon")).route("/slow", get(slow));
        tokio::spawn(serve_http(listener, routes, 3, std::future::pending()));
        let send = async |request: &str| {
            let mut client = TcpStream::connect(address).await.unwrap();
            client.write_all(request.as_bytes()).await.unwrap();
            client
        };
        let rest_of = async |client: &mut TcpStream| {
            let mut answer = String::new();
            tokio::time::timeout(IDLE / 2, client.read_to_string(&mut answer)).await.unwrap().unwrap();
            answer
        };
        let mut waiting = send("GET /slow HTTP/1.0\r\n\r\n").await;
        step.wait().await;
        let mut idle = Vec::new();
        for _ in 0..6 {
            idle.push(send("").await);
        }
        assert!(rest_of(&mut send("GET / HTTP/1.0\r\n\r\n").await).await.ends_with("soon"));
        for client in &mut idle[..4] {
            assert_eq!(rest_of(client).await, "");
        }
        step.wait().await;
        assert!(rest_of(&mut waiting).await.ends_with("late"));
    }

    #[tokio::test]
    async fn a_busy_connection_gives_way_with_an_answer_that_says_so() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut clients = Vec::new();
        for version in ["1.1", "1.0"] {
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            client.write_all(format!("GET / HTTP/{version}\r\nHost: a\r\n\r\n").as_bytes()).await.unwrap();
            clients.push(client);
        }
        tokio::spawn(serve_http(listener, Router::new().route("/", get(async || "soon")), 1, std::future::pending()));
        let mut answers = [String::new(), String::new()];
        for (client, answer) in clients.iter_mut().zip(&mut answers) {
            client.read_to_string(answer).await.unwrap();
        }
        assert!(answers[0].contains("connection: close") && answers[1].ends_with("soon"), "{answers:?}");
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
