//! The crate's structure, read from its sources.

use instep_golden::Sources;

#[test]
fn no_import_runs_upward() {
    let mut sources = Sources::of(env!("CARGO_MANIFEST_DIR"));
    assert_eq!(sources.upward_imports(), [""; 0]);
    sources.files.insert("links/stray.rs".into(), "use crate::{groups::Group, log::Log};".into());
    assert_eq!(sources.upward_imports(), ["links/stray.rs imports groups of groups"]);
}

#[test]
fn no_part_knows_the_saver() {
    for (path, code) in Sources::of(env!("CARGO_MANIFEST_DIR")).files {
        assert!(path.starts_with("saver/") || !code.contains("impl Saver"), "{path}");
    }
}
