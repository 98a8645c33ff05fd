//! `instep demo`: the main job as a short story, with real node processes and real devices. Every claim that it prints
//! is checked, and any that fails ends it with an error.

mod depot;
mod stage;

use std::io::{self, Read, Write as _};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use instep_device::{Content, Selection, Space, State, TreeId, Write};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use serde_json::json;

use self::depot::Depot;
use self::stage::{Stage, blocking, sync};
use super::signals::StopSignals;

const OFFICE: &str = "office";
const ADA: &str = "Ada's tablet";
const BEN: &str = "Ben's tablet";
const ORDERS: u64 = 2000;
/// Photos are taken in two lots of this many.
const PHOTOS: u64 = 60;
const CREW: usize = 12;
const PHOTO_BYTES: usize = 200 << 10;

macro_rules! say {
    ($($text:tt)*) => { writeln!(io::stdout(), $($text)*)? };
}

pub async fn run() -> Result<()> {
    let mut signals = StopSignals::catch()?;
    let mut stage = Stage::new()?;
    let outcome = tokio::select! {
        outcome = play(&mut stage) => outcome,
        signal = signals.arrived() => return Err(signal.into()),
    };
    outcome.with_context(|| format!("the demo failed. The nodes' last words:\n{}\nThe cause", stage.end_of_logs()))?;
    drop(stage);
    say!("\nAll digests agreed. The nodes are stopped and their files are removed.");
    Ok(())
}

async fn play(stage: &mut Stage) -> Result<()> {
    say!("1. Three sync nodes start, each as its own process.");
    stage.start_cluster(&[OFFICE, ADA, BEN]).await?;
    let orders_only = Selection::Only(["work_order".parse()?].into());
    let office = stage.open(OFFICE, Selection::All, Network::On)?;
    let ada = stage.open(ADA, orders_only.clone(), Network::On)?;
    let ben = stage.open(BEN, orders_only.clone(), Network::On)?;

    say!("\n2. The office writes {ORDERS} work orders and {PHOTOS} photos. The tablets keep only work orders.");
    sync(&office).await?;
    let order = |number| Content::json(&json!({"title": format!("Inspect switch {number}"), "state": "open"}));
    let orders = create(&office, "work_order", 0..ORDERS, order).await?;
    let mut photos = create(&office, "photo", 0..PHOTOS, |number| Content::bytes(photo(number))).await?;
    stage.show_agreement().await?;
    let refusal = ada.create("photo", Content::bytes("a photo")).err().context("a skipped type took a write")?;
    say!("   Ada cannot write a type that she skips: {refusal}");

    say!("\n3. Ada goes into a tunnel, and signs off a work order with no network.");
    let ada = stage.open(ADA, orders_only.clone(), Network::Off)?;
    ada.change(orders[0], Content::json(&json!({"signed_by": "Ada"})))?;
    say!("   Unsaved changes on her tablet: {}", ada.status()?.unsaved);

    let victim = stage.kill_busiest_node().await?;
    say!(
        "\n4. Node {victim}, which had the most devices, is killed. Work goes on: every order changes, and {PHOTOS} more photos arrive."
    );
    let schedule = |order| Write::change(order, Content::json(&json!({"state": "scheduled"})));
    let (writer, all_orders) = (office.clone(), orders.clone());
    blocking(move || writer.batch(all_orders.into_iter().map(schedule))).await?;
    photos.extend(create(&office, "photo", PHOTOS..2 * PHOTOS, |number| Content::bytes(photo(number))).await?);
    sync(&office).await?;

    say!("\n5. Ada returns, and agrees on photos that she never downloaded.");
    let returned = Instant::now();
    let ada = stage.open(ADA, orders_only.clone(), Network::On)?;
    sync(&ada).await?;
    let (received, all_photos) =
        (HumanBytes(ada.status()?.bytes_received), HumanBytes(2 * PHOTOS * PHOTO_BYTES as u64));
    say!("   In step after {} ms and {received}; the photos are {all_photos}.", returned.elapsed().as_millis());
    stage.show_agreement().await?;
    for &id in &photos {
        let (stub, whole) = (ada.entry(id)?, office.entry(id)?);
        ensure!(stub.state == State::Skipped && stub.held_heads.is_empty(), "Ada holds the photo {id}");
        ensure!(stub.heads == whole.heads, "Ada has other heads than the office for the photo {id}");
    }
    let merged = ben.get(orders[0])?.value;
    ensure!(merged["signed_by"] == "Ada" && merged["state"] == "scheduled", "an edit is missing from {merged}");
    say!("   Ben sees her sign-off merged with the office's edit: {merged}");

    say!("\n6. Node {victim} restarts and catches up. Ada widens to every type.");
    stage.start_node(victim)?;
    ada.select(Selection::All)?;
    sync(&ada).await?;
    for (number, &id) in (0..).zip(&photos) {
        let mut bytes = Vec::new();
        ada.bytes(id)?.context("a photo has no content")?.read_to_end(&mut bytes)?;
        ensure!(bytes == photo(number), "the photo {id} differs from the original");
    }
    say!("   All {} photos are on her tablet, byte for byte.", photos.len());
    stage.show_agreement().await?;

    say!(
        "\n7. {CREW} tablets share a depot's uplink. They go out for a shift, in which every order changes, and return together."
    );
    let mut depot = stage.depot(CREW, orders_only).await?;
    let without = play_shift(&mut depot, &office, &orders, "inspected").await?;
    say!("   The uplink carried {}.", HumanBytes(without));

    say!("\n8. The depot gets a box, which the tablets find by themselves. They work another shift.");
    depot.add_box().await?;
    let with = play_shift(&mut depot, &office, &orders, "approved").await?;
    say!(
        "   The uplink carried {}, the box's share included. That is {:.0}% of what it did without.",
        HumanBytes(with),
        100.0 * with as f64 / without as f64
    );
    Ok(())
}

/// The crew leaves in step, the office puts all `orders` in a new `state`, and the crew returns. Gives the uplink's bytes for that.
async fn play_shift(depot: &mut Depot, office: &Space, orders: &[TreeId], state: &'static str) -> Result<u64> {
    depot.gather().await?;
    depot.scatter()?;
    depot.take_uplink_bytes();
    let change = move |order| Write::change(order, Content::json(&json!({ "state": state })));
    let (writer, all_orders) = (office.clone(), orders.to_vec());
    blocking(move || writer.batch(all_orders.into_iter().map(change))).await?;
    sync(office).await?;
    let (tablets, digest) = (depot.gather().await?, office.status()?.digest);
    let bytes = depot.take_uplink_bytes();
    for tablet in tablets {
        ensure!(tablet.status()?.digest == digest, "a tablet at the depot has another digest than the office");
        ensure!(tablet.get(orders[0])?.value["state"] == state, "a tablet at the depot lacks an edit");
    }
    say!("   All {CREW} have the office's digest, {:.16}.", digest.to_string());
    Ok(bytes)
}

/// Whether a device may connect.
#[derive(PartialEq)]
enum Network {
    On,
    Off,
}

async fn create(
    space: &Space,
    ty: &str,
    numbers: std::ops::Range<u64>,
    content: fn(u64) -> Content<'static>,
) -> Result<Vec<TreeId>> {
    let (space, ty) = (space.clone(), ty.parse::<instep_device::TypeName>()?);
    let written =
        blocking(move || space.batch(numbers.map(|number| Write::create(ty.clone(), content(number))))).await?;
    Ok(written.iter().map(|written| written.id).collect())
}

/// Bytes that do not compress, and can be made again for comparison.
fn photo(number: u64) -> Vec<u8> {
    let mut bytes = vec![0; PHOTO_BYTES];
    SmallRng::seed_from_u64(number).fill_bytes(&mut bytes);
    bytes
}
