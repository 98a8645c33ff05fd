//! When each admitted device last had a sign-in. If the file is lost, all count as signed in at the next start.

use std::path::Path;

use instep_model::DeviceId;
use rusqlite::{Connection, OptionalExtension, Result};

const FILE: &str = "sign-ins.sqlite";

pub(crate) struct LastSeen(Connection);

impl LastSeen {
    /// It fails while another service has the file.
    pub fn open(folder: &Path) -> Result<Self> {
        let file = Connection::open(folder.join(FILE))?;
        file.execute_batch(
            "PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE;
             CREATE TABLE IF NOT EXISTS seen (device BLOB PRIMARY KEY, seen_ms INT, issued_ms INT) WITHOUT ROWID; COMMIT",
        )?;
        Ok(Self(file))
    }

    /// Adds those of the `devices` that it lacks.
    pub fn adopt(&mut self, devices: &[DeviceId], now_ms: u64) -> Result<()> {
        self.for_each("INSERT OR IGNORE INTO seen VALUES (?, ?, 0)", devices.iter().map(|it| (it.0, now_ms as i64)))
    }

    /// Takes devices, each with the time at which its token was issued.
    pub fn note(&mut self, devices: impl Iterator<Item = (DeviceId, u64)>, now_ms: u64) -> Result<()> {
        self.for_each("REPLACE INTO seen VALUES (?, ?, ?)", devices.map(|(it, at)| (it.0, now_ms as i64, at as i64)))
    }

    pub fn forget(&mut self, devices: &[DeviceId]) -> Result<()> {
        self.for_each("DELETE FROM seen WHERE device = ?", devices.iter().map(|it| [it.0]))
    }

    /// When the last token of a device was issued.
    pub fn issued_ms(&self, device: DeviceId) -> Result<u64> {
        let issued = self.0.query_one("SELECT issued_ms FROM seen WHERE device = ?", [device.0], |row| row.get(0));
        Ok(issued.optional()?.map_or(0, |at: i64| at as u64))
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
