//! What the common calls cost on an offline device. With TMPDIR in memory, that is the library's own work.
//!
//! cargo bench -p instep-device --bench calls [-- get|create|change|batch]

use std::time::Instant;

use instep_device::{ClusterMap, Content, Device, Options, Result, SecretKey, Selection, Write};
use instep_model::NodeInfo;

const PATCH: &str = r#"{"title":"Replace rail clip"}"#;

fn main() -> Result<()> {
    let only = std::env::args().skip(1).find(|word| !word.starts_with('-'));
    for (name, calls) in [("get", 200_000), ("create", 5000), ("change", 5000), ("batch", 30)] {
        if only.as_ref().is_none_or(|only| only == name) {
            measure(name, calls)?;
        }
    }
    Ok(())
}

fn measure(name: &str, calls: usize) -> Result<()> {
    let key = |number| SecretKey::from_seed([number; 32]);
    let node =
        |index| NodeInfo { index, id: key(index as u8).id(), address: format!("n{index}:1"), zone: String::new() };
    let cluster = ClusterMap::new(&key(9), (0..3).map(node).collect()).expect("three nodes make a cluster");
    let folder = tempfile::tempdir()?;
    Device::init_with(&folder, &cluster, &key(8))?;
    let device = Device::open_with(&folder, Options { offline: true, ..Options::default() })?;
    let space = device.join(device.space_id("north"), Selection::All)?;
    let ty: instep_device::TypeName = "order".parse()?;
    let create_many = || space.batch((0..1000).map(|_| Write::create(ty.clone(), Content::json(PATCH))));
    let objects = create_many()?;

    let began = Instant::now();
    for object in objects.iter().cycle().take(calls) {
        match name {
            "get" => drop(space.get(object.id)?),
            "create" => drop(space.create("order", Content::json(PATCH))?),
            "change" => drop(space.change(object.id, Content::json(PATCH))?),
            _ => drop(create_many()?),
        }
    }
    println!("{name}: {:.2} µs a call", began.elapsed().as_secs_f64() * 1e6 / calls as f64);
    device.close()
}
