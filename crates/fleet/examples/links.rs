//! Measures the shaper: 1,100 connections of 20 Mbit/s, each read and decoded as a light device does, from a sender that
//! is never idle. Run it with `cargo run --release -p instep-fleet --example links`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use instep_fleet::link::{Link, Shape, Ungated};
use instep_fleet::report::Distribution;
use instep_model::TypeName;
use instep_net::{Endpoint, generate_key, tune};
use instep_wire::{Cursor, ToDevice};
use tokio::net::TcpListener;

const LINKS: usize = 1_100;
const BYTES_PER_S: f64 = 2_500_000.0;
const SHAPE: Shape = Shape { one_way: Duration::from_millis(30), bytes_per_s: Some(BYTES_PER_S) };

async fn flood(listener: TcpListener, endpoint: Endpoint) -> Result<()> {
    let (ty, batch) = (TypeName::new("photo")?, vec![7; 64 << 10].into());
    let frame = instep_wire::encode(&ToDevice::Feed {
        channel: 1,
        ty,
        batch,
        cursor: Cursor::default(),
        behind: 0,
        state: None,
        is_for_goal: false,
        is_passing: false,
    });
    loop {
        let (socket, _) = listener.accept().await?;
        tune(&socket)?;
        let (endpoint, frame) = (endpoint.clone(), [frame.clone()]);
        tokio::spawn(async move {
            let mut connection = endpoint.accept(Box::new(socket)).await?;
            while connection.send(&frame).await.is_ok() {}
            anyhow::Ok(())
        });
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let (listener, key) = (TcpListener::bind("127.0.0.1:0").await?, generate_key());
    let (address, sender) = (listener.local_addr()?.to_string(), key.id());
    tokio::spawn(flood(listener, Endpoint::new(&key)));
    let links: Vec<_> = (0..LINKS).map(|_| Arc::new(Link::new(SHAPE))).collect();
    for link in &links {
        link.start_shaping();
        let (dialer, address) = (Ungated(link.clone()), address.clone());
        tokio::spawn(async move {
            let mut connection = Endpoint::new(&generate_key()).connect(&dialer, &address, sender).await?;
            while let Ok(frame) = connection.receive().await {
                instep_wire::decode::<ToDevice>(&frame)?;
            }
            anyhow::Ok(())
        });
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    let (before, began): (Vec<u64>, _) = (links.iter().map(|link| link.bytes()).collect(), Instant::now());
    tokio::time::sleep(Duration::from_secs(5)).await;
    let seconds = began.elapsed().as_secs_f64();
    let rates: Vec<f64> =
        links.iter().zip(before).map(|(link, before)| (link.bytes() - before) as f64 / seconds).collect();
    let mut percents: Vec<f64> = rates.iter().map(|rate| 100.0 * rate / BYTES_PER_S).collect();
    let spread = Distribution::of(&mut percents);
    println!("{:.2} GB/s over {LINKS} links", rates.iter().sum::<f64>() / 1e9);
    println!(
        "each link's rate: least {:.1}%, median {:.1}%, most {:.1}% of 20 Mbit/s",
        percents[0], spread.p50, spread.max
    );
    Ok(())
}
