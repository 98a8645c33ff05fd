//! Tells instep's keys and tokens from a user's own files, since every member can read what is stored.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use instep_model::{DeviceId, SECRET_MARK, SecretKey};
use instep_net::{read_cluster, read_key};

use super::local_files::is_secret_input;

/// A larger file is taken for a document, and not searched.
const SEARCHED_BYTES: u64 = 64 << 10;
/// The same for the secrets of 0.5.0, which look like ids. Each such word costs a key's derivation.
const SEARCHED_FOR_UNMARKED_BYTES: usize = 4 << 10;
/// The fewest digits that follow the mark of a secret.
const MARKED_DIGITS: usize = 50;

/// What one device knows of its cluster's secrets.
pub struct Secrets {
    public_keys: Vec<DeviceId>,
    token: String,
}

impl Secrets {
    /// Those of the device in this folder.
    pub fn of(device: &Path) -> Self {
        let map = read_cluster(&device.join("cluster.toml")).ok();
        let cluster = map.iter().flat_map(|map| map.nodes.iter().map(|node| node.id).chain([map.admin]));
        let own = read_key(&device.join("device.key")).map(|key| key.id());
        let token = std::fs::read_to_string(device.join("token")).unwrap_or_default().trim().into();
        Self { public_keys: cluster.chain(own).collect(), token }
    }

    /// Whether `file`, which was opened or copied from `path`, has a key or a token in it.
    pub fn are_in(&self, file: &File, path: &Path) -> io::Result<bool> {
        let size = file.metadata()?.len();
        if size > SEARCHED_BYTES {
            return Ok(false);
        }
        let mut bytes = vec![0; size as usize];
        let read = file.read_at(&mut bytes, 0)?;
        bytes.truncate(read);
        // Secrets are ASCII, so without its zero bytes every form of Unicode spells them alike.
        bytes.retain(|&byte| byte != 0);
        let text = String::from_utf8_lossy(&bytes).to_ascii_lowercase();
        let mut words = text.split(|c: char| !c.is_ascii_hexdigit()).filter(|word| word.len() == 64);
        Ok(has_marked_secret(&text)
            || text.len() <= SEARCHED_FOR_UNMARKED_BYTES && words.any(|word| self.is_one(word, path)))
    }

    /// Many programs keep 64 hex digits in a `.key` file. So these count only if they are known for a secret, lie
    /// beside a cluster file, or have a name that instep gives.
    fn is_one(&self, digits: &str, path: &Path) -> bool {
        let is_placed_so = |path: PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
            let stem = name.split('.').next().unwrap_or_default();
            matches!(stem, "admin" | "device" | "token")
                || stem.strip_prefix("node-").is_some_and(|number| number.parse::<u16>().is_ok())
                || read_cluster(&path.with_file_name("cluster.toml")).is_ok()
        };
        let path = super::local_files::input_path(path);
        digits == self.token
            || digits.parse().is_ok_and(|key: SecretKey| self.public_keys.contains(&key.id()))
            || is_secret_input(path) && path.canonicalize().into_iter().chain([path.into()]).any(is_placed_so)
    }
}

/// Whether `text` has a key or a token as instep writes them. A mention of the mark alone is none.
pub fn has_marked_secret(text: &str) -> bool {
    text.split(SECRET_MARK).skip(1).any(|rest| {
        let rest = rest.strip_prefix("key-").unwrap_or(rest);
        rest.bytes().filter(|&byte| byte != b'-').take_while(u8::is_ascii_hexdigit).count() >= MARKED_DIGITS
    })
}
