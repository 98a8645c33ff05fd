//! Links over in-memory pipes, in virtual time.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use instep_model::SecretKey;
use instep_net::{Connection, Dialer, Dialing, Endpoint, Link, LinkError, LinkEvent, Mismatch, Stream, generate_key};
use instep_wire::{Hello, Protocol};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, ReadBuf};
use tokio::sync::mpsc;

/// Hands out one end of a pipe, once.
struct Pipe(Mutex<Option<DuplexStream>>);

impl Dialer for Pipe {
    fn dial<'a>(&'a self, _: &'a str) -> Dialing<'a> {
        Box::pin(async { Ok(Box::new(self.0.lock().unwrap().take().unwrap()) as Stream) })
    }
}

fn pipe() -> (Pipe, Stream) {
    let (near, far) = tokio::io::duplex(8192);
    (Pipe(Mutex::new(Some(near))), Box::new(far))
}

async fn connected() -> (Connection, Connection) {
    let (caller_key, node_key) = (generate_key(), generate_key());
    let (caller, node) = (Endpoint::new(&caller_key), Endpoint::new(&node_key));
    let (dialer, far) = pipe();
    let (near, far) = tokio::join!(caller.connect(&dialer, "node:1", node_key.id()), node.accept(far));
    let (near, far) = (near.unwrap(), far.unwrap());
    assert_eq!((near.peer(), far.peer()), (node_key.id(), caller_key.id()));
    assert_eq!(caller.traffic().bytes_sent(), node.traffic().bytes_received());
    assert!(caller.traffic().bytes_sent() > 0);
    (near, far)
}

fn spawn(connection: Connection) -> (Link, mpsc::UnboundedReceiver<LinkEvent>) {
    let (link, outgoing) = Link::new();
    let (events, reported) = mpsc::unbounded_channel();
    tokio::spawn(connection.run(outgoing, move |event| report_to(&events, event)));
    (link, reported)
}

async fn cause_of_closure(events: &mut mpsc::UnboundedReceiver<LinkEvent>) -> LinkError {
    loop {
        if let LinkEvent::Closed(cause) = events.recv().await.unwrap() {
            assert!(events.recv().await.is_none(), "closure is reported last");
            return cause;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn frames_written_on_the_spot_keep_their_order_among_queued_ones_and_behind_a_full_socket() {
    let (near, mut far) = connected().await;
    let ((mut link, outgoing), stream) = (Link::new(), near.share());
    link.write_through(stream);
    let frame = |number: usize| Bytes::from(vec![number as u8; [10, 3000, 3000, 7000, 10, 10, 40_000][number % 7]]);
    // The link's task has yet to run.
    link.send_now(vec![frame(0).into()]);
    assert_eq!(far.receive().await.unwrap(), frame(0));
    tokio::spawn(near.run(outgoing, |_| async {}));
    let (mut sent, mut received) = (1, 1);
    for burst in (1..10).cycle().take(60) {
        for _ in 0..burst {
            link.send_now(vec![frame(sent).into()]);
            sent += 1;
            tokio::task::yield_now().await;
        }
        while received < sent {
            let next = tokio::time::timeout(Duration::from_secs(1), far.receive()).await.unwrap().unwrap();
            assert!(next.is_empty() || next == frame(received), "frame {received}");
            received += usize::from(!next.is_empty());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn frames_queued_before_a_close_arrive_whole_and_in_order() {
    let (near, mut far) = connected().await;
    let (mut link, mut events) = spawn(near);
    let frames: Vec<Bytes> =
        [0, 1, 5, 16_384, 70_000, 0, 1_000_000, 3].map(|len| (0..len).map(|at| (at % 251) as u8).collect()).into();
    for frame in &frames {
        link.send(frame.clone());
    }
    drop(link);
    for frame in &frames {
        assert_eq!(far.receive().await.unwrap(), frame);
    }
    assert!(matches!(far.receive().await, Err(LinkError::ClosedByPeer)));
    let mut flushed = 0;
    while let Some(event) = events.recv().await {
        if let LinkEvent::Flushed(bytes) = event {
            flushed += bytes;
        }
    }
    assert_eq!(flushed, frames.iter().map(Bytes::len).sum::<usize>());
}

#[tokio::test(start_paused = true)]
async fn nothing_counts_as_flushed_while_the_other_end_does_not_read() {
    let (near, _deaf) = connected().await;
    let (mut link, mut events) = spawn(near);
    link.send(Bytes::from(vec![0; 20_000]));
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert!(matches!(events.try_recv(), Ok(LinkEvent::Connected(_))));
    assert!(matches!(events.try_recv(), Ok(LinkEvent::Hello(_))));
    assert!(events.try_recv().is_err());
    assert_eq!(link.queued_bytes(), 20_000);
    drop(link);
    assert!(matches!(cause_of_closure(&mut events).await, LinkError::ClosedLocally));
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_only_grows_ends_the_link() {
    let (near, _deaf) = connected().await;
    let (mut link, mut events) = spawn(near);
    let frame = Bytes::from(vec![0; 1 << 20]);
    for _ in 0..300 {
        link.send(frame.clone());
    }
    assert!(matches!(cause_of_closure(&mut events).await, LinkError::Overflow));
}

#[tokio::test(start_paused = true)]
async fn an_oversized_frame_ends_the_link() {
    let (near, far) = connected().await;
    let (mut link, _near_events) = spawn(near);
    let (_far_link, mut events) = spawn(far);
    link.send(Bytes::from(vec![0; 100 << 20]));
    assert!(matches!(cause_of_closure(&mut events).await, LinkError::FrameTooLarge { .. }));
}

#[tokio::test(start_paused = true)]
async fn a_node_with_another_key_is_refused() {
    let (caller, node) = (Endpoint::new(&generate_key()), Endpoint::new(&generate_key()));
    let (dialer, far) = pipe();
    let (near, _) = tokio::join!(caller.connect(&dialer, "node:1", generate_key().id()), node.accept(far));
    assert!(near.err().unwrap().to_string().contains("node:1 holds the key"));
}

#[tokio::test(start_paused = true)]
async fn plain_text_and_silence_are_refused() {
    let node = Endpoint::new(&generate_key());
    let (mut browser, far) = tokio::io::duplex(1024);
    browser.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(matches!(node.accept(Box::new(far)).await, Err(LinkError::Handshake(_))));
    let (_silent, far) = pipe();
    assert!(matches!(node.accept(far).await, Err(LinkError::TimedOut)));
}

#[tokio::test(start_paused = true)]
async fn dropping_a_link_abandons_its_dial() {
    let (dialer, _silent) = pipe();
    let (events, mut reported) = mpsc::unbounded_channel();
    let report = move |event| report_to(&events, event);
    let (link, task) =
        Endpoint::new(&generate_key()).open(Arc::new(dialer), "node:1".into(), generate_key().id(), report);
    tokio::spawn(task);
    drop(link);
    assert!(matches!(cause_of_closure(&mut reported).await, LinkError::ClosedLocally));
}

#[tokio::test(start_paused = true)]
async fn a_slowly_arriving_frame_gives_signs_of_life() {
    let (caller_key, node_key) = (generate_key(), generate_key());
    let ((dialer, mut near), (mut far, node_end)) = (pipe(), tokio::io::duplex(8192));
    tokio::spawn(async move {
        let (mut up, mut down) = ([0; 4096], [0; 4096]);
        loop {
            tokio::select! {
                Ok(read @ 1..) = near.read(&mut up) => far.write_all(&up[..read]).await.unwrap(),
                Ok(read @ 1..) = far.read(&mut down) => near.write_all(&down[..read]).await.unwrap(),
                else => break,
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    let (caller, node) = (Endpoint::new(&caller_key), Endpoint::new(&node_key));
    let (near, far) = tokio::join!(caller.connect(&dialer, "node:1", node_key.id()), node.accept(Box::new(node_end)));
    let ((mut link, _near_events), (_far_link, mut events)) = (spawn(near.unwrap()), spawn(far.unwrap()));
    link.send(Bytes::from(vec![7; 400_000]));
    let started = tokio::time::Instant::now();
    loop {
        let event = tokio::time::timeout(Duration::from_secs(2), events.recv()).await.expect("a sign of life");
        if matches!(event, Some(LinkEvent::Frame(frame)) if frame.len() == 400_000) {
            break assert!(started.elapsed() > Duration::from_secs(8));
        }
    }
}

fn report_to(events: &mpsc::UnboundedSender<LinkEvent>, event: LinkEvent) -> std::future::Ready<()> {
    let _ = events.send(event);
    std::future::ready(())
}

/// On a socket, a gathering write is `writev`, which raises SIGPIPE once the connection is broken.
struct LikeSocket(DuplexStream);

impl AsyncRead for LikeSocket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, out)
    }
}

impl AsyncWrite for LikeSocket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(self: Pin<&mut Self>, _: &mut Context<'_>, _: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        panic!("this could kill the app");
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[tokio::test(start_paused = true)]
async fn a_caller_makes_no_write_that_could_raise_sigpipe() {
    struct Socket(Pipe);
    impl Dialer for Socket {
        fn dial<'a>(&'a self, _: &'a str) -> Dialing<'a> {
            Box::pin(async { Ok(Box::new(LikeSocket(self.0.0.lock().unwrap().take().unwrap())) as Stream) })
        }
    }
    let ((near, far), node_key) = (pipe(), generate_key());
    let (caller, node, dialer) = (Endpoint::new(&generate_key()), Endpoint::new(&node_key), Socket(near));
    let (near, far) = tokio::join!(caller.connect(&dialer, "node:1", node_key.id()), node.accept(far));
    let (mut near, mut far, frames) = (near.unwrap(), far.unwrap(), [Bytes::from_iter((0..100_000).map(|n| n as u8))]);
    let (sent, received) = tokio::join!(near.send(&frames), far.receive());
    assert!(sent.is_ok() && received.unwrap() == frames[0]);
}

/// An endpoint that gives itself out as `release`.
fn of_release(release: &str, protocol: Protocol, key: &SecretKey) -> Endpoint {
    let hello = Hello { release: release.into(), ..Hello::of(protocol) };
    Endpoint::dialling_in(protocol, key).with_hello(instep_wire::encode(&hello))
}

#[tokio::test]
async fn either_end_refuses_a_release_before_the_previous_one_and_reads_none_of_its_frames() {
    let key = generate_key();
    let releases = [("0.9.0", true), ("0.9.12", true), ("0.10.0", false), ("0.100.0", false), ("1.0.0-rc.1", false)];
    for protocol in [Protocol::Device, Protocol::Node] {
        for (release, is_refused) in releases {
            let (own, other) = (Endpoint::dialling_in(protocol, &key), of_release(release, protocol, &key));
            for is_caller in [false, true] {
                let (dialer, far) = pipe();
                let (caller, node) = if is_caller { (&own, &other) } else { (&other, &own) };
                let (near, far) = tokio::join!(caller.connect(&dialer, "node:1", key.id()), node.accept(far));
                let (own_end, mut other_end) = if is_caller { (near, far) } else { (far, near) };
                if let Ok(other_end) = &mut other_end {
                    // It fails if this end has hung up already.
                    _ = other_end.send(&[Bytes::from_static(b"offer")]).await;
                }
                let frame = async { own_end?.receive().await }.await;
                let what = format!("{protocol:?}, {release}, caller: {is_caller}: {frame:?}");
                match is_refused {
                    true => assert!(matches!(frame, Err(LinkError::Version(Mismatch::Older))), "{what}"),
                    false => assert!(frame.is_ok_and(|frame| frame == "offer"), "{what}"),
                }
            }
        }
    }
}
