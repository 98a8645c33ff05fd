//! The crate's structure, read from its sources: no module imports a later one, and each duty has its one place.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src");

/// Each source file's path within the sources and its code, without comments and without files of tests.
fn sources() -> BTreeMap<String, String> {
    let (mut sources, mut folders) = (BTreeMap::new(), vec![PathBuf::from(SOURCES)]);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                folders.push(path);
            } else if !path.ends_with("tests.rs") {
                let text = fs::read_to_string(&path).unwrap();
                let code = Vec::from_iter(text.lines().filter(|line| !line.trim_start().starts_with("//"))).join("\n");
                sources.insert(path.strip_prefix(SOURCES).unwrap().to_str().unwrap().replace('\\', "/"), code);
            }
        }
    }
    sources
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
}

/// The modules from the bottom up, as the table at the top of `lib.rs` lists them.
fn layers() -> Vec<String> {
    let text = fs::read_to_string(Path::new(SOURCES).join("lib.rs")).unwrap();
    let rows = text.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('|').next());
    rows.flat_map(words).map(str::to_owned).collect()
}

/// The first names of the paths that follow `root` in `code`.
fn named_after<'a>(root: &str, code: &'a str) -> Vec<&'a str> {
    let mut names = Vec::new();
    for rest in code.split(root).skip(1) {
        let Some(list) = rest.strip_prefix('{') else {
            names.extend(words(rest).next());
            continue;
        };
        let (mut depth, mut start) = (0, 0);
        for (at, sign) in list.char_indices() {
            match (sign, depth) {
                ('{', _) => depth += 1,
                ('}', 1..) => depth -= 1,
                (',' | '}', 0) => {
                    names.extend(words(&list[start..at]).next());
                    start = at + 1;
                    if sign == '}' {
                        break;
                    }
                }
                _ => {}
            }
        }
    }
    names
}

/// What the files import of modules that come after their own, each as a line for a person to read.
fn upward_imports(sources: &BTreeMap<String, String>) -> Vec<String> {
    let layers = layers();
    let rank = |module: &str| layers.iter().position(|layer| layer == module);
    let mut homes = BTreeMap::new();
    for export in sources["lib.rs"].split("pub use ").skip(1) {
        let mut names = words(export.split(';').next().unwrap());
        let module = names.next().unwrap();
        homes.extend(names.map(|name| (name, module)));
    }
    let mut upward = Vec::new();
    for (path, code) in sources.iter().filter(|(path, _)| *path != "lib.rs") {
        let module = words(path).next().unwrap();
        let own = rank(module).unwrap_or_else(|| panic!("the table in lib.rs does not list `{module}`"));
        let depth = path.split('/').filter(|part| *part != "mod.rs").count();
        // A module of tests within a file has `super` for that file.
        let before_tests = code.split("mod tests {").next().unwrap();
        for name in [named_after("crate::", code), named_after(&"super::".repeat(depth), before_tests)].concat() {
            let home = if rank(name).is_some() { name } else { homes.get(name).copied().unwrap_or(name) };
            if rank(home).is_some_and(|other| other > own) {
                upward.push(format!("{path} imports {name} of {home}"));
            }
        }
    }
    upward
}

/// The files that have any of these calls.
fn callers(calls: &[&str]) -> Vec<String> {
    let has_any = |code: &String| calls.iter().any(|call| code.replace(char::is_whitespace, "").contains(call));
    sources().into_iter().filter(|(_, code)| has_any(code)).map(|(path, _)| path).collect()
}

#[test]
fn no_import_runs_upward() {
    assert_eq!(upward_imports(&sources()), [""; 0]);
}

#[test]
fn an_upward_import_is_found_however_it_is_written() {
    let imports =
        ["use crate::space::Space;", "use crate::{core::{Core, Level}, Replica};", "use super::super::stream;"];
    for import in imports {
        let mut sources = sources();
        sources.insert("trees/stray.rs".into(), import.into());
        assert_eq!(upward_imports(&sources).len(), 1, "{import}");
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
    for (path, code) in sources() {
        let is_read = path.starts_with("read/") || path.starts_with("value/");
        let changes = |part: &str| code.contains(&format!("mut {part}"));
        assert!(!is_read || !changes("Core"), "{path}");
        assert!(
            !is_read && !path.starts_with("status/") || !["Local", "Trees", "Stream", "Syncs"].into_iter().any(changes),
            "{path}"
        );
    }
}
