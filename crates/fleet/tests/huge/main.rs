//! A gigabyte through real nodes. It is alone in its process, whose memory it watches, and needs the `instep` program
//! beside `instep-fleet`:
//!
//! ```text
//! cargo build && cargo test -p instep-fleet --test huge -- --ignored
//! ```

mod site;

use std::path::Path;
use std::time::Duration;

use instep_device::{Content, Kind, Selection, TypeName, Write};
use instep_fleet::link::Shape;
use site::{Site, holds_noise, noise, peak_mb};

const HUGE_BYTES: u64 = 1_000_000_000;
const PATIENCE: Duration = Duration::from_secs(600);

#[test]
#[ignore = "needs the instep program"]
fn a_gigabyte_among_small_objects_resumes_over_a_link_that_drops_every_five_seconds() -> anyhow::Result<()> {
    let programs = Path::new(env!("CARGO_BIN_EXE_instep-fleet")).parent().unwrap();
    let site = Site::start(programs, &std::env::temp_dir())?;
    let office = site.device("office", Selection::All, Shape::default(), None)?;
    office.sync(PATIENCE)?;
    let memory_before = peak_mb()?;
    let ty = TypeName::new("scan")?;
    let small = || office.batch((0..500).map(|_| Write::create(ty.clone(), Content::bytes("a small one"))));
    small()?;
    let huge = office.create("scan", Content::stream(Kind::Opaque, noise(HUGE_BYTES)))?.id;
    small()?;
    office.sync(PATIENCE)?;

    // The payload needs 20 s of this link, so it can only arrive in pieces.
    let shape = Shape { one_way: Duration::from_millis(10), bytes_per_s: Some(50e6) };
    let tablet = site.device("tablet", Selection::All, shape, Some(Duration::from_secs(5)))?;
    let small_ones_here = loop {
        let cursor = tablet.event_cursor();
        let status = tablet.status()?;
        if status.present >= 1000 {
            break status;
        }
        assert!(!tablet.events(cursor, PATIENCE)?.is_empty(), "the small objects do not arrive");
    };
    assert!(small_ones_here.bytes_received < HUGE_BYTES / 4, "{small_ones_here:?}");
    tablet.sync(PATIENCE)?;
    let received = tablet.status()?.bytes_received;
    assert!((HUGE_BYTES..HUGE_BYTES + HUGE_BYTES / 20).contains(&received), "{received} bytes");
    assert!(holds_noise(&tablet, huge, HUGE_BYTES)?);
    let added = peak_mb()? - memory_before;
    assert!(added < 100.0, "the two devices took {added} MB more");
    Ok(())
}
