//! A crate's structure, read from its sources.

use std::{collections::BTreeMap, fs, path::Path};

/// A crate's code, without comments and without files of tests.
#[derive(Clone)]
pub struct Sources {
    /// By path within `src`.
    pub files: BTreeMap<String, String>,
    /// The modules from the bottom up, as the first column of the table at the top of `lib.rs` lists them.
    layers: Vec<String>,
}

impl Sources {
    /// Reads the crate whose manifest is in this folder.
    pub fn of(crate_folder: &str) -> Self {
        let root = Path::new(crate_folder).join("src");
        let (mut files, mut folders) = (BTreeMap::new(), vec![root.clone()]);
        while let Some(folder) = folders.pop() {
            for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                if path.is_dir() {
                    folders.push(path);
                } else if !path.ends_with("tests.rs") {
                    let text = fs::read_to_string(&path).unwrap();
                    let code =
                        Vec::from_iter(text.lines().filter(|line| !line.trim_start().starts_with("//"))).join("\n");
                    files.insert(path.strip_prefix(&root).unwrap().to_str().unwrap().replace('\\', "/"), code);
                }
            }
        }
        let text = fs::read_to_string(root.join("lib.rs")).unwrap();
        let rows = text.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('|').next());
        Self { files, layers: rows.flat_map(words).map(str::to_owned).collect() }
    }

    /// What the files import of modules that come after their own, each as a line for a person to read.
    pub fn upward_imports(&self) -> Vec<String> {
        let Self { files, layers } = self;
        let rank = |module: &str| layers.iter().position(|layer| layer == module);
        let mut homes = BTreeMap::new();
        for export in files["lib.rs"].split("pub use ").skip(1) {
            let mut names = words(export.split(';').next().unwrap());
            let module = names.next().unwrap();
            homes.extend(names.map(|name| (name, module)));
        }
        let mut upward = Vec::new();
        for (path, code) in files.iter().filter(|(path, _)| *path != "lib.rs") {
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
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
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
