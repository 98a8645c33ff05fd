//! Links inside WebSockets, and names for servers, on loopback. A node takes any path, so it is its own gateway here.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use instep_model::DeviceId;
use instep_net::{Dialer, Endpoint, NetworkSettings, Rerouted, generate_key};
use instep_wire::Protocol;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

const NODE: &str = "node.test:7400";

async fn listen() -> (String, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    (listener.local_addr().unwrap().to_string(), listener)
}

/// A node that sends each frame back.
async fn echoing() -> (String, DeviceId) {
    let ((address, listener), key) = (listen().await, generate_key());
    let endpoint = Endpoint::new(&key);
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let endpoint = endpoint.clone();
            tokio::spawn(async move {
                let Ok(mut connection) = endpoint.accept(Box::new(stream)).await else { return };
                while let Ok(frame) = connection.receive().await {
                    _ = connection.send(&[frame]).await;
                }
            });
        }
    });
    (address, key.id())
}

/// An address that refuses, for as long as the socket is kept.
fn refusing() -> (String, TcpSocket) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    (socket.local_addr().unwrap().to_string(), socket)
}

/// A dialer that finds [`NODE`] at `direct`.
fn dialer(settings: NetworkSettings, direct: &str) -> Arc<dyn Dialer> {
    settings.dialer_over(Arc::new(Rerouted(HashMap::from([(NODE.into(), direct.into())]))))
}

fn through(gateway: &str) -> NetworkSettings {
    NetworkSettings { gateway: Some(format!("http://{gateway}").parse().unwrap()), ..Default::default() }
}

#[tokio::test]
async fn frames_of_any_length_cross_a_websocket_if_the_nodes_port_refuses_or_is_silent() {
    let ((node, id), (refuses, _kept), (is_silent, _unanswered)) = (echoing().await, refusing(), listen().await);
    for direct in [refuses, is_silent] {
        let dialer = dialer(through(&node), &direct);
        let mut connection = Endpoint::new(&generate_key()).connect(&*dialer, NODE, id).await.unwrap();
        for length in [0, 1, 65_535, 65_536, 3_000_000] {
            let frame = Bytes::from_iter((0..length).map(|at: u32| (at % 251) as u8));
            connection.send(std::slice::from_ref(&frame)).await.unwrap();
            assert!(connection.receive().await.unwrap() == frame, "{length}");
        }
    }
}

#[tokio::test]
async fn a_gateway_cannot_pass_another_key_off_as_the_node_and_carries_no_link_between_nodes() {
    let ((node, id), (direct, _kept)) = (echoing().await, refusing());
    let dialer = dialer(through(&node), &direct);
    let error = Endpoint::new(&generate_key()).connect(&*dialer, NODE, generate_key().id()).await.err().unwrap();
    assert!(error.to_string().contains("holds the key"), "{error}");
    assert!(Endpoint::dialling_in(Protocol::Node, &generate_key()).connect(&*dialer, NODE, id).await.is_err());
    let peer = Endpoint::dialling_in(Protocol::Node, &generate_key());
    peer.connect(&Rerouted::default(), &node, id).await.unwrap();
}

#[tokio::test]
async fn a_gateway_without_the_route_is_named_with_its_answer() {
    let ((gateway, listener), (direct, _kept)) = (listen().await, refusing());
    let asked = tokio::spawn(async move {
        let (mut stream, mut heard) = (listener.accept().await.unwrap().0, Vec::new());
        while !heard.ends_with(b"\r\n\r\n") && stream.read_buf(&mut heard).await.unwrap() > 0 {}
        stream.write_all(b"HTTP/1.1 404 Not Found\r\n\r\n").await.unwrap();
        String::from_utf8(heard).unwrap()
    });
    let (dialer, key) = (dialer(through(&gateway), &direct), generate_key());
    let error = Endpoint::new(&key).connect(&*dialer, NODE, key.id()).await.err().unwrap().to_string();
    assert!(error.contains(&format!("through the gateway http://{gateway}: it answers 404")), "{error}");
    assert!(asked.await.unwrap().starts_with("GET /instep/node.test:7400 HTTP/1.1\r\n"));
}

#[tokio::test]
async fn a_node_hangs_up_on_a_request_that_is_no_upgrade() {
    let mut stream = TcpStream::connect(echoing().await.0).await.unwrap();
    stream.write_all(b"GET / HTTP/1.1\r\nHost: node.test\r\n\r\n").await.unwrap();
    assert_eq!(stream.read(&mut [0]).await.unwrap_or(0), 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_keeps_few_answers_for_a_caller_that_pings_and_does_not_read() {
    let (mut caller, stream) = tokio::io::duplex(4096);
    tokio::spawn(async { Endpoint::new(&generate_key()).accept(Box::new(stream)).await.is_ok() });
    let upgrade = "GET / HTTP/1.1\r\nHost: node.test\r\nUpgrade: websocket\r\nConnection: upgrade\r\n\
                   Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n";
    caller.write_all(upgrade.as_bytes()).await.unwrap();
    let mut heard = Vec::new();
    while !heard.ends_with(b"\r\n\r\n") && caller.read_buf(&mut heard).await.unwrap() > 0 {}

    let ping = [&[0x89, 0x80 | 100, 0, 0, 0, 0][..], &[7; 100]].concat();
    caller.write_all(&ping.repeat(40_000)).await.unwrap();
    // The node hangs up when the time for its handshake is over.
    let answered = caller.read_to_end(&mut heard).await.unwrap();
    assert!((100..400_000).contains(&answered), "{answered} bytes");
}

#[tokio::test]
async fn the_first_message_names_the_server_only_if_that_is_set() {
    for (name, sent) in [(None, None), (Some("{host}"), Some("node.test")), (Some("sync.test"), Some("sync.test"))] {
        let (direct, listener) = listen().await;
        let settings = NetworkSettings { server_name: name.map(|name| name.parse().unwrap()), ..Default::default() };
        let (dialer, key) = (dialer(settings, &direct), generate_key());
        let heard = async {
            let stream = listener.accept().await.unwrap().0;
            let begun = tokio_rustls::LazyConfigAcceptor::new(Default::default(), stream).await.unwrap();
            begun.client_hello().server_name().map(str::to_owned)
        };
        let endpoint = Endpoint::new(&key);
        let (_, heard) = tokio::join!(endpoint.connect(&*dialer, NODE, key.id()), heard);
        assert_eq!(heard.as_deref(), sent);
    }
}
