//! The argument that names a backup or a data folder. A URL is a valid path too, and would silently name a local folder.

use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};

/// Takes a path, and refuses what names a remote place, such as `s3://bucket`, `b2:bucket` or `user@host:backups`.
pub fn parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| match scheme_of(&path.to_string_lossy()) {
        Some(scheme) => Err(format!(
            "`{scheme}:` is not supported, since this takes a folder on this machine. Mount remote storage, and give its \
             path. For a local folder of that name, write ./ before it"
        )),
        None => Ok(path),
    })
}

fn scheme_of(path: &str) -> Option<&str> {
    let (scheme, rest) = path.split_once(':')?;
    let is_in_a_later_component = scheme.contains(std::path::is_separator);
    let is_drive = cfg!(windows) && scheme.len() == 1;
    let digits_before = scheme.chars().rev().take_while(char::is_ascii_digit).count();
    let digits_after = rest.chars().take_while(char::is_ascii_digit).count();
    let is_time_of_day = digits_before >= 2 && digits_after == 2;
    (!is_in_a_later_component && !is_drive && !is_time_of_day).then_some(scheme)
}

#[test]
fn remote_places_have_a_scheme_and_folders_have_none() {
    for (path, scheme) in [
        ("s3://backups/prod", "s3"),
        ("S3:/backups", "S3"),
        ("s3:2027-backups", "s3"),
        ("file:///var/backups", "file"),
        ("git+ssh://host/x", "git+ssh"),
        ("me@host:backups", "me@host"),
    ] {
        assert_eq!(scheme_of(path), Some(scheme));
    }
    for path in ["backup", "./s3://backups", "/mnt/a:b", "backup-2027-01-10T04:00:00"] {
        assert_eq!(scheme_of(path), None);
    }
}
