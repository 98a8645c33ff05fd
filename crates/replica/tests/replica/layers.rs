//! The crate's structure, read from its sources: no module imports a later one, and each duty has its one place.

use instep_golden::Sources;

fn sources() -> Sources {
    Sources::of(env!("CARGO_MANIFEST_DIR"))
}

/// The files that have any of these calls.
fn callers(calls: &[&str]) -> Vec<String> {
    let has_any = |code: &String| calls.iter().any(|call| code.replace(char::is_whitespace, "").contains(call));
    sources().files.into_iter().filter(|(_, code)| has_any(code)).map(|(path, _)| path).collect()
}

#[test]
fn no_import_runs_upward() {
    assert_eq!(sources().upward_imports(), [""; 0]);
}

#[test]
fn an_upward_import_is_found_however_it_is_written() {
    let imports =
        ["use crate::space::Space;", "use crate::{core::{Core, Level}, Replica};", "use super::super::stream;"];
    for import in imports {
        let mut sources = sources();
        sources.files.insert("trees/stray.rs".into(), import.into());
        assert_eq!(sources.upward_imports().len(), 1, "{import}");
    }
}

#[test]
fn one_file_commits() {
    // A rebuild makes a new store for a device that is not open.
    let calls = ["store.commit(", ".commit_written(", ".commit_durably(", "store.rollback("];
    assert_eq!(callers(&calls), ["core/txn.rs", "rebuild.rs"]);
}

#[test]
fn one_file_moves_heads() {
    let calls =
        [".insert_hashed(", "store.insert(", "store.update(", ".set_known(", "store.install_heads(", "store.remove("];
    assert_eq!(callers(&calls), ["trees/heads.rs"]);
}

#[test]
fn reads_and_the_status_borrow_no_part_to_change_it() {
    for (path, code) in sources().files {
        let is_read = path.starts_with("read/") || path.starts_with("value/");
        let changes = |part: &str| code.contains(&format!("mut {part}"));
        assert!(!is_read || !changes("Core"), "{path}");
        assert!(
            !is_read && !path.starts_with("status/") || !["Local", "Trees", "Stream", "Syncs"].into_iter().any(changes),
            "{path}"
        );
    }
}
