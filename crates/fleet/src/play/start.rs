//! When a part begins to play.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};

const POLL: Duration = Duration::from_millis(100);

/// When play begins.
#[derive(Clone, Debug, PartialEq)]
pub enum Start {
    /// Once it has loaded. Only a run in one process can begin so.
    WhenLoaded,
    /// At this many seconds since 1970.
    At(u64),
    /// At the time that this file gives, which need not be there until all parts have loaded.
    InFile(PathBuf),
}

impl Start {
    /// The moment, if it is known yet.
    pub(super) fn known(&self) -> Result<Option<Instant>> {
        match self {
            Self::WhenLoaded => Ok(None),
            Self::At(seconds) => instant_of(*seconds).map(Some),
            Self::InFile(path) => {
                let text = std::fs::read_to_string(path)
                    .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(String::new()) } else { Err(error) })
                    .with_context(|| format!("cannot read {}", path.display()))?;
                let seconds = Some(text.trim()).filter(|text| !text.is_empty()).map(str::parse).transpose();
                seconds.with_context(|| format!("{} holds no time", path.display()))?.map(instant_of).transpose()
            }
        }
    }

    /// Waits until the moment is known, which must be by `deadline` and before it has passed.
    pub(super) fn learn(&self, deadline: Instant) -> Result<Instant> {
        if *self == Self::WhenLoaded {
            return Ok(Instant::now());
        }
        loop {
            if let Some(start) = self.known()? {
                ensure!(start > Instant::now(), "the start time has passed");
                return Ok(start);
            }
            ensure!(Instant::now() < deadline, "no start time was given");
            std::thread::sleep(POLL);
        }
    }
}

fn instant_of(seconds: u64) -> Result<Instant> {
    let time = SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(seconds));
    let instant = time.and_then(|time| match time.duration_since(SystemTime::now()) {
        Ok(ahead) => Instant::now().checked_add(ahead),
        Err(behind) => Instant::now().checked_sub(behind.duration()),
    });
    instant.context("the start time is too far from now")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_gives_the_start_once_it_holds_a_time_to_come() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("start");
        let learn = |text: String| {
            std::fs::write(&path, text).unwrap();
            Start::InFile(path.clone()).learn(Instant::now()).map_err(|error| error.to_string())
        };
        assert_eq!(Start::InFile(path.clone()).known().unwrap(), None);
        assert_eq!(learn(String::new()).unwrap_err(), "no start time was given");
        assert_eq!(learn("1\n".into()).unwrap_err(), "the start time has passed");
        assert!(learn("soon".into()).unwrap_err().ends_with("holds no time"));
        let in_a_day = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400;
        assert!(learn(format!("{in_a_day}\n")).unwrap() > Instant::now() + Duration::from_secs(80_000));
    }
}
