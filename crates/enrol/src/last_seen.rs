//! When each admitted device last had a sign-in. If the file is lost, all count as signed in at the next start.
//! It also has the spaces that the rules have ever named.

use std::{collections::BTreeMap, path::Path};

use instep_model::{DeviceId, SpaceId};
use rusqlite::{Connection, OptionalExtension, Result};

use crate::space::SignIn;

const FILE: &str = "sign-ins.sqlite";
const TOKENS_IN_A_SECOND: usize = 64;

/// A device's latest tokens. A provider's clock counts whole seconds, so only their order of arrival tells these apart.
#[derive(Default)]
pub(crate) struct Tokens {
    issued_ms: u64,
    hashes: Vec<[u8; blake3::OUT_LEN]>,
}

impl Tokens {
    /// What they are after a sign-in, unless a later one has superseded that.
    pub fn after(mut self, sign_in: &SignIn) -> Option<Self> {
        let hash = sign_in.token.as_bytes();
        if sign_in.time_ms > self.issued_ms {
            self = Self { issued_ms: sign_in.time_ms, hashes: Vec::new() };
        }
        if self.hashes.last() == Some(hash) {
            return Some(self);
        } else if sign_in.time_ms < self.issued_ms
            || self.hashes.contains(hash)
            || self.hashes.len() >= TOKENS_IN_A_SECOND
        {
            return None;
        }
        self.hashes.push(*hash);
        Some(self)
    }
}

pub(crate) struct LastSeen(Connection);

impl LastSeen {
    /// It fails while another service has the file.
    pub fn open(folder: &Path) -> Result<Self> {
        let file = Connection::open(folder.join(FILE))?;
        file.execute_batch(
            "PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE;
             CREATE TABLE IF NOT EXISTS seen (device BLOB PRIMARY KEY, seen_ms INT, issued_ms INT, tokens BLOB) WITHOUT ROWID;
             CREATE TABLE IF NOT EXISTS spaces (id BLOB PRIMARY KEY, name TEXT) WITHOUT ROWID; COMMIT",
        )?;
        Ok(Self(file))
    }

    /// Adds those of the `devices` that it lacks.
    pub fn adopt(&mut self, devices: &[DeviceId], now_ms: u64) -> Result<()> {
        self.for_each(
            "INSERT OR IGNORE INTO seen VALUES (?, ?, 0, x'')",
            devices.iter().map(|it| (it.0, now_ms as i64)),
        )
    }

    /// Adds these `spaces`, and gives all that it has.
    pub fn add_spaces(&mut self, spaces: &BTreeMap<SpaceId, &str>) -> Result<Vec<(SpaceId, String)>> {
        self.for_each("REPLACE INTO spaces VALUES (?, ?)", spaces.iter().map(|(id, name)| (id.0, name)))?;
        let mut query = self.0.prepare("SELECT id, name FROM spaces ORDER BY name")?;
        query.query_map([], |row| Ok((SpaceId(row.get(0)?), row.get(1)?)))?.collect()
    }

    pub fn note(&mut self, devices: &[(DeviceId, Tokens)], now_ms: u64) -> Result<()> {
        let rows = devices.iter().map(|(id, it)| (id.0, now_ms as i64, it.issued_ms as i64, it.hashes.as_flattened()));
        self.for_each("REPLACE INTO seen VALUES (?, ?, ?, ?)", rows)
    }

    pub fn forget(&mut self, devices: &[DeviceId]) -> Result<()> {
        self.for_each("DELETE FROM seen WHERE device = ?", devices.iter().map(|it| [it.0]))
    }

    pub fn tokens(&self, device: DeviceId) -> Result<Tokens> {
        let tokens = self.0.query_one("SELECT issued_ms, tokens FROM seen WHERE device = ?", [device.0], |row| {
            let (issued_ms, hashes): (i64, Vec<u8>) = row.try_into()?;
            Ok(Tokens { issued_ms: issued_ms as u64, hashes: hashes.as_chunks().0.to_vec() })
        });
        Ok(tokens.optional()?.unwrap_or_default())
    }

    pub fn count(&self) -> Result<u32> {
        self.0.query_one("SELECT count(*) FROM seen", [], |row| row.get(0))
    }

    /// At `most` so many that have had no sign-in since `time_ms`, the longest idle first.
    pub fn idle_since(&self, time_ms: u64, most: u32) -> Result<Vec<DeviceId>> {
        let mut query = self.0.prepare("SELECT device FROM seen WHERE seen_ms < ? ORDER BY seen_ms LIMIT ?")?;
        query.query_map((time_ms as i64, most), |row| row.get(0).map(DeviceId))?.collect()
    }

    fn for_each(&mut self, sql: &str, mut rows: impl Iterator<Item = impl rusqlite::Params>) -> Result<()> {
        let transaction = self.0.transaction()?;
        let mut statement = transaction.prepare(sql)?;
        rows.try_for_each(|row| statement.execute(row).map(drop))?;
        drop(statement);
        transaction.commit()
    }
}
