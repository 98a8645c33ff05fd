//! The irreducible work: the same bytes at the same pace, encrypted and written by one thread that does nothing else.
//!
//! It uses the node's own TLS and sockets, and never reads. On loopback a write includes the kernel's receiving side.

use std::time::{Duration, Instant};

use bytes::Bytes;
use instep_model::{NodeInfo, SecretKey, SpaceId};
use instep_net::{Connection, Endpoint};
use instep_server::{listen, testing::reserve_port};
use instep_wire::{ToDevice, encode};
use tokio::time::{sleep, sleep_until};

use crate::processes::Process;
use crate::readers::{Group, Plan, STEP_BYTES};
use crate::{ARRIVAL, report_in_step, report_return, setting, span};

const FLUSH: Duration = Duration::from_millis(60);
/// A second's heads are this share of a tablet's bytes, and go with six of its flushes.
const HEADS_SHARE: f64 = 0.6;

fn key() -> SecretKey {
    SecretKey::from_seed([0; 32])
}

/// Measures the bare process for tablets in step at `bytes_per_s`, and for returns of `return_bytes`.
pub async fn measure(bytes_per_s: usize, return_bytes: usize) {
    // One thread carries no more.
    let (tablets, crowd) = (setting("tablets", 5000).min(1500), setting("crowd", 500).min(300));
    let (process, group) = start(tablets, bytes_per_s, 0).await;
    group.take_figures();
    let (used, figures) = (process.usage_over(span()).await, group.take_figures());
    report_in_step("bare", used.cores(), tablets, figures.bytes as f64 / tablets as f64 / used.seconds);
    drop((group, process));

    let steps = return_bytes / STEP_BYTES as usize;
    let (process, group) = start(crowd, 0, steps).await;
    sleep(ARRIVAL + ARRIVAL / 2).await;
    let returns = group.take_figures().bytes as f64 / return_bytes as f64;
    report_return("bare", process.usage().total_s / returns, return_bytes);
}

async fn start(tablets: usize, bytes_per_s: usize, steps: usize) -> (Process, Group) {
    let (_port, address) = reserve_port();
    let process = Process::start(&[&"bare", &address, &tablets, &bytes_per_s, &steps]);
    sleep(Duration::from_secs(1)).await;
    let node = NodeInfo { index: 0, id: key().id(), address: address.to_string(), zone: String::new() };
    let subscriptions = vec![(SpaceId::default(), Vec::new()); tablets];
    let group = Group::start(&Plan::new(&key(), &node), subscriptions, Duration::from_secs(1)).await;
    sleep(Duration::from_secs(1)).await;
    (process, group)
}

/// Lets so many `tablets` in. It then sends each a return of so many `steps` of credit, or with none, `bytes_per_s`.
pub fn serve(address: &str, tablets: usize, bytes_per_s: usize, steps: usize) -> std::thread::JoinHandle<()> {
    let listener = listen(address).and_then(|it| it.set_nonblocking(true).map(|()| it)).expect("the port is reserved");
    let work = async move {
        let (listener, endpoint) =
            (tokio::net::TcpListener::from_std(listener).expect("a socket"), Endpoint::new(&key()));
        let mut connections = Vec::new();
        while connections.len() < tablets {
            let (stream, _) = listener.accept().await.expect("a tablet calls");
            instep_net::tune(&stream).expect("its socket is open");
            connections.push(endpoint.accept(Box::new(stream)).await.expect("the handshake works"));
        }
        if steps > 0 {
            send_returns(&mut connections, steps).await
        } else {
            flush(&mut connections, bytes_per_s).await
        }
        std::future::pending::<()>().await;
    };
    std::thread::spawn(|| {
        tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime").block_on(work)
    })
}

fn filler(bytes: usize) -> Bytes {
    encode(&ToDevice::Pulled {
        request: 0,
        batch: vec![7; bytes].into(),
        answered: 0,
        diverged: Vec::new(),
        rest: None,
    })
}

async fn flush(connections: &mut [Connection], bytes_per_s: usize) {
    let (began, flush_bytes) = (Instant::now(), bytes_per_s as f64 * FLUSH.as_secs_f64());
    let content = filler((flush_bytes * (1.0 - HEADS_SHARE)) as usize);
    let frames = [content, filler((flush_bytes * HEADS_SHARE * 16.0 / 6.0) as usize)];
    for flush in 0.. {
        sleep_until((began + FLUSH * flush as u32).into()).await;
        for (number, connection) in connections.iter_mut().enumerate() {
            let has_heads = (flush + number % 4 * 4) % 16 < 6;
            let _ = connection.send(&frames[..1 + usize::from(has_heads)]).await;
        }
    }
}

async fn send_returns(connections: &mut [Connection], steps: usize) {
    // A crowd is at many places of its shared runs, which no cache holds.
    let (began, frames) = (Instant::now(), Vec::from_iter((0..steps).map(|_| filler(STEP_BYTES as usize))));
    for step in 0..steps {
        sleep_until((began + ARRIVAL * step as u32 / steps as u32).into()).await;
        for (number, connection) in connections.iter_mut().enumerate() {
            let _ = connection.send(std::slice::from_ref(&frames[(step + number) % steps])).await;
        }
    }
}
