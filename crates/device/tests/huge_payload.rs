//! A gigabyte among small objects, over a link that keeps dropping. It has a process to itself, to measure its memory.

#![cfg(target_os = "linux")]

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "device/site.rs"]
mod site;

use std::{
    env, fs,
    io::{self, Read},
    process::Command,
    sync::Arc,
    time::Duration,
};

use instep_device::{Content, Kind, Options};
use instep_net::{Dialer, Dialing, Stream, TcpDialer};
use instep_server::testing::wait_for;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use site::{Site, create_many, only};
use tokio::sync::Semaphore;

const HUGE_BYTES: u64 = 1_000_000_000;
/// What five seconds bring at 100 Mbit/s.
const BYTES_PER_CONNECTION: u64 = 62_500_000;
const MEMORY_BYTES: u64 = 80_000_000;
const ARENAS: &str = "MALLOC_ARENA_MAX";
const PATIENCE: Duration = Duration::from_secs(600);

/// Drops each connection after [`BYTES_PER_CONNECTION`], and takes a permit for each new one.
struct Dropping(Semaphore);

impl Dialer for Dropping {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        Box::pin(async move {
            self.0.acquire().await.map_err(io::Error::other)?.forget();
            let (down, up) = tokio::io::split(TcpDialer.dial(address).await?);
            Ok(Box::new(tokio::io::join(tokio::io::AsyncReadExt::take(down, BYTES_PER_CONNECTION), up)) as Stream)
        })
    }
}

/// Bytes that do not compress, so that all of them cross the link.
struct Noise(SmallRng);

impl Read for Noise {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.fill_bytes(buffer);
        Ok(buffer.len())
    }
}

fn peak_memory_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    kib.unwrap().parse::<u64>().unwrap() << 10
}

#[test]
#[ignore = "needs 5 GB of disk"]
fn a_gigabyte_resumes_in_bounded_memory_and_holds_up_none_of_a_thousand_small_objects() {
    // glibc keeps freed memory apart for each thread, and how many threads five programs start is a matter of chance.
    if env::var_os(ARENAS).is_none_or(|arenas| arenas != "1") {
        let again = Command::new(env::current_exe().unwrap()).arg("--ignored").env(ARENAS, "1").status();
        return assert!(again.unwrap().success());
    }
    let site = Site::start();
    let (_office, writer) = site.open("office", only(["file"]));
    create_many(&writer, "file", 500);
    let huge = writer
        .create("file", Content::stream(Kind::Opaque, Noise(SmallRng::seed_from_u64(7)).take(HUGE_BYTES)))
        .unwrap();
    create_many(&writer, "file", 500);
    writer.sync(PATIENCE).unwrap();

    let link = Arc::new(Dropping(Semaphore::new(1)));
    let options = Options { dialer: Some(link.clone()), ..Options::default() };
    let (_tablet, reader) = site.open_with("tablet", only(["file"]), options);
    wait_for("the small ones, on the first connection", || (reader.status().unwrap().present == 1000).then_some(()));
    link.0.add_permits(1000);
    reader.sync(PATIENCE).unwrap();

    let received = reader.status().unwrap().bytes_received;
    assert!((HUGE_BYTES..HUGE_BYTES + HUGE_BYTES / 20).contains(&received), "{received} bytes");
    assert!(1000 - link.0.available_permits() as u64 >= HUGE_BYTES / BYTES_PER_CONNECTION);
    // Reading checks each chunk against the hash in the signed change.
    assert_eq!(io::copy(&mut reader.bytes(huge.id).unwrap().unwrap(), &mut io::sink()).unwrap(), HUGE_BYTES);
    let peak = peak_memory_bytes();
    assert!(peak < MEMORY_BYTES, "three nodes and two devices took {peak} bytes of memory");
}
