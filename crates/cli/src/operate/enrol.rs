//! `instep enrol`: the service that admits devices whose users sign in, and the two steps that a device takes for that.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use instep_enrol::{Error, Rules, Service};
use instep_model::{ClusterMap, Enrolment, SecretKey};
use instep_net::{read_cluster, read_key};

use super::node::{bind, end_of_stdin};
use super::signals::StopSignals;
use crate::exit::bad_input;

#[derive(Subcommand)]
pub enum Command {
    /// Admit devices whose users have signed in with OpenID Connect, until interrupted
    #[command(after_help = "Example:\n  instep enrol serve /var/lib/instep-enrol --rules enrol.toml")]
    Serve(Serve),
    /// Print a nonce with which this device's user can sign in
    Nonce(Folder),
    /// Read an ID token from standard input, and print this device's request to the service
    #[command(
        after_help = "Example:\n  instep enrol request --device tablet <token | curl --json @- https://enrol.example.com/v1/enrol"
    )]
    Request(Folder),
}

#[derive(Args)]
pub struct Serve {
    /// A folder from `instep device init`, whose key is an admin of the spaces
    dir: PathBuf,
    /// The provider, and the table from groups to spaces and rights
    #[arg(long, value_name = "FILE")]
    rules: PathBuf,
    /// Where to listen. It is plain HTTP, so put a proxy with HTTPS before it
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7430")]
    listen: String,
    /// Stop when standard input ends, so that the service never outlives the process that started it
    #[arg(long)]
    stop_with_stdin: bool,
}

#[derive(Args)]
pub struct Folder {
    /// The device's folder
    #[arg(long, short, env = "INSTEP_DEVICE", value_name = "DIR")]
    device: PathBuf,
}

pub async fn run(command: Command) -> Result<()> {
    let line = match command {
        Command::Serve(serve) => return serve.run().await,
        Command::Nonce(Folder { device }) => {
            let (key, map) = read_folder(&device)?;
            Enrolment::nonce(map.admin, key.id(), rand::random())
        }
        Command::Request(Folder { device }) => {
            let ((key, map), mut token) = (read_folder(&device)?, String::new());
            io::stdin().read_to_string(&mut token).context("cannot read the ID token")?;
            ensure!(!token.trim().is_empty(), bad_input("standard input has no ID token"));
            serde_json::to_string(&Enrolment::sign(map.admin, &key, token.trim()))?
        }
    };
    Ok(io::Write::write_all(&mut io::stdout(), format!("{line}\n").as_bytes())?)
}

fn read_folder(dir: &Path) -> Result<(SecretKey, ClusterMap)> {
    let (key, advice) = (dir.join("device.key"), "`instep device init DIR --cluster FILE` makes one");
    ensure!(key.exists(), bad_input(format!("{} is not a folder with a device's key; {advice}", dir.display())));
    Ok((read_key(&key)?, read_cluster(&dir.join("cluster.toml"))?))
}

impl Serve {
    async fn run(self) -> Result<()> {
        let in_file = |error: &dyn std::fmt::Display| bad_input(format!("{}: {error}", self.rules.display()));
        let text = std::fs::read_to_string(&self.rules).map_err(|error| in_file(&error))?;
        let rules: Rules = text.parse().map_err(|error: Error| in_file(&error))?;
        let (key, map) = read_folder(&self.dir)?;
        let listener = bind(&self.listen).with_context(|| format!("cannot listen on {}", self.listen))?;
        listener.set_nonblocking(true)?;
        let service = Service::start(key, map, rules, &self.dir).await?;
        let mut signals = StopSignals::catch()?;
        let stop = async {
            tokio::select! {
                _ = signals.arrived() => {}
                () = end_of_stdin(), if self.stop_with_stdin => {}
            }
        };
        tracing::info!(address = %listener.local_addr()?, "enrolling");
        service.serve(listener.try_into()?, stop).await;
        Ok(())
    }
}
