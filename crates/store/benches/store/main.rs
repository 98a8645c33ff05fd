//! The store at full size on a real disk: `cargo bench -p instep-store -- [device|node|spaces|redb|packs] [TREES]`.
//! For `packs` the number is of changes.
//!
//! Each part checks its answers. Memory is the whole process's, so run one part at a time. Jobs run on the measuring
//! thread, so their cost is in the figures. The folder is made in `TMPDIR`. Linux only.

mod btree;
mod device;
mod meter;
mod node;
mod packs;
mod trees;

fn main() {
    let args: Vec<_> = std::env::args().skip(1).filter(|arg| !arg.starts_with("--")).collect();
    if let [part, dir] = &args[..]
        && part == node::RESTART
    {
        return node::restart(dir.as_ref());
    }
    let trees = args.get(1).map_or(3_000_000, |text| text.parse().expect("TREES is a number"));
    let dir = tempfile::tempdir().expect("a scratch folder");
    match args.first().map_or("device", String::as_str) {
        "device" => device::run(dir.path(), trees),
        "node" => node::run(dir.path(), 1, trees),
        "spaces" => node::run(dir.path(), 2000, trees),
        "packs" => packs::run(dir.path(), trees),
        "redb" => btree::run(dir.path(), trees),
        other => panic!("no part is called {other}"),
    }
}
