//! The main job's tablet over kernel TCP, on a link of 20 Mbit/s and 60 ms that queues, loses and delays real packets.
//!
//! ```text
//! cargo build --release --bins --example packets && sudo target/release/examples/packets [ROW...]
//! ```
//!
//! Three node processes run in one network namespace, and each tablet in another. The space is prepared once: a tablet
//! gets in step and misses a minute of writes. The writes then stop, and every return starts from a copy of that tablet's
//! folder and must end with the nodes' digest. A row's ratio is its median time over the link's own time for the bytes.
//! "late" is the longest that this machine held up a packet. It needs Linux, root, iproute2 and about 20 GB of scratch space.

#[cfg(target_os = "linux")]
mod bench;
#[cfg(target_os = "linux")]
mod netns;
#[cfg(target_os = "linux")]
mod rows;
#[cfg(target_os = "linux")]
mod site;
#[cfg(target_os = "linux")]
mod trial;
#[cfg(target_os = "linux")]
mod wire;

fn main() -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    return bench::run();
    #[cfg(not(target_os = "linux"))]
    anyhow::bail!("this benchmark needs Linux's network namespaces")
}
