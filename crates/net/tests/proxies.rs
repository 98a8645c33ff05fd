//! Dials beside a proxy that misbehaves, with the node and the proxy on loopback.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use instep_model::DeviceId;
use instep_net::{Dialer, Endpoint, ProxyDialer, generate_key};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};

const CONSENT: &str = "HTTP/1.1 200 OK\r\n\r\n";

async fn node() -> (String, DeviceId) {
    let (listener, key) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), generate_key());
    let (address, endpoint) = (listener.local_addr().unwrap().to_string(), Endpoint::new(&key));
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let _ = endpoint.accept(Box::new(stream)).await;
        }
    });
    (address, key.id())
}

/// A proxy that gives `reply` to every request. It answers the next bytes with `then` and hangs up, or else says no more.
/// Returns its address, and its count of requests.
async fn proxy(reply: &'static str, then: Option<&'static str>) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, requests) = (listener.local_addr().unwrap().to_string(), Arc::<AtomicUsize>::default());
    let counted = requests.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            counted.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                let mut heard = Vec::new();
                while !heard.ends_with(b"\r\n\r\n") && stream.read_buf(&mut heard).await? > 0 {}
                stream.write_all(reply.as_bytes()).await?;
                while stream.read_buf(&mut heard).await? > 0 && then.is_none() {}
                stream.write_all(then.unwrap_or_default().as_bytes()).await
            });
        }
    });
    (address, requests)
}

/// An address that refuses, for as long as the socket is kept.
fn nobody() -> (String, TcpSocket) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    (socket.local_addr().unwrap().to_string(), socket)
}

#[tokio::test]
async fn a_node_is_dialled_directly_if_the_proxy_consents_and_then_fails_and_from_then_on_first() {
    for then in [Some(""), Some("<html>This site is blocked</html>"), None] {
        let ((address, id), (at, requests)) = (node().await, proxy(CONSENT, then).await);
        let (caller, dialer) = (Endpoint::new(&generate_key()), ProxyDialer::new(&at, ""));
        for _ in 0..3 {
            assert_eq!(caller.connect(&dialer, &address, id).await.unwrap().peer(), id);
        }
        assert_eq!((requests.load(Relaxed), dialer.obstacle()), (1, None), "{then:?}");
    }
}

#[tokio::test]
async fn a_proxy_that_fails_after_its_consent_is_named() {
    let ((address, _kept), (at, _)) = (nobody(), proxy(CONSENT, Some("")).await);
    let (key, dialer) = (generate_key(), ProxyDialer::new(&at, ""));
    let error = Endpoint::new(&key).connect(&dialer, &address, key.id()).await.err().unwrap().to_string();
    assert!(error.contains(&format!("proxy {at} (HTTPS_PROXY): TLS")) && error.contains("directly"), "{error}");
    assert!(dialer.obstacle().unwrap().contains(&at));
}

#[tokio::test]
async fn a_refused_login_is_named_at_each_dial_and_tried_again_after_growing_pauses() {
    let ((address, _kept), (at, logins)) = (nobody(), proxy("HTTP/1.1 407 No\r\n\r\n", Some("")).await);
    let (key, dialer) = (generate_key(), ProxyDialer::new(&format!("crew:wrong@{at}"), ""));
    for _ in 0..60 {
        let error = Endpoint::new(&key).connect(&dialer, &address, key.id()).await.err().unwrap().to_string();
        assert!(error.contains(&at) && error.contains("407"), "{error}");
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(7)).await;
        tokio::time::resume();
    }
    // In seven minutes: at once, and after 30, 60 and 120 s. The next pause is 240 s.
    assert_eq!(logins.load(Relaxed), 4);
}
