//! Any text as a workload file and as a cluster file.
#![no_main]

use instep_fleet::plan::workload::Workload;
use instep_model::{ClusterMap, SpaceId};

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(workload) = Workload::parse(text, |_| Ok(include_str!("../../workloads/types.toml").to_owned())) {
        assert_eq!(Workload::from_json(&workload.to_json()).unwrap().to_json(), workload.to_json());
    }
    if let Ok(map) = ClusterMap::from_toml(text) {
        assert!(map.owners(&SpaceId::default()).iter().all(|owner| map.node(*owner).is_some()));
    }
});
