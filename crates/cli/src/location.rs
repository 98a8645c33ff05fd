//! The argument that names a backup or a data folder. A URL is a valid path too, and would silently name a local folder.

use std::{fmt, path::PathBuf, sync::Arc};

use anyhow::Result;
use clap::builder::{PathBufValueParser, TypedValueParser};
use instep_backup::Place;
use instep_bucket::Address;
use instep_disk::{RealDisk, ShadowDisk};

use crate::exit::bad_input;

#[derive(Clone)]
pub enum Location {
    Folder(PathBuf),
    Bucket(Address),
}

impl Location {
    /// Takes a path or `s3://BUCKET/PREFIX`, and refuses any other remote place, such as `b2:bucket` or `user@host:backups`.
    pub fn parser() -> impl TypedValueParser<Value = Self> {
        PathBufValueParser::new().try_map(|path| {
            let text = path.to_string_lossy().into_owned();
            match scheme_of(&text) {
                _ if Address::is_meant_by(&text) => text.parse().map(Self::Bucket).map_err(|error| error.to_string()),
                Some(scheme) => Err(format!(
                    "`{scheme}:` is not supported, since this takes a folder on this machine, or s3://BUCKET/PREFIX. For a \
                     local folder of that name, write ./ before it"
                )),
                None => Ok(Self::Folder(path)),
            }
        })
    }

    /// A missing folder is made.
    pub fn open_to_write(&self) -> Result<Place> {
        match self {
            Self::Folder(path) => Ok(Arc::new(RealDisk::open(path)?.for_its_owner()).into()),
            Self::Bucket(address) => instep_bucket::open_to_write(address).map_err(bad_input),
        }
    }

    /// Nothing is changed through the result.
    pub fn open_to_read(&self) -> Result<Place> {
        match self {
            Self::Folder(path) => Ok(Arc::new(ShadowDisk::over(path)?).into()),
            Self::Bucket(address) => instep_bucket::open_to_read(address).map_err(bad_input),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::Bucket(address) => address.fmt(f),
        }
    }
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
