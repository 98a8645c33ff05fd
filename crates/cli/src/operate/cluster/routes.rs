//! `instep cluster routes`: what a gateway needs to pass each WebSocket on to its node.

use std::fmt::Write;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use instep_net::{GATEWAY_PATH, read_cluster};
use serde_json::json;

use super::Folder;
use crate::exit::bad_input;
use crate::output::print;

#[derive(Args)]
pub struct Routes {
    #[command(flatten)]
    folder: Folder,
    /// For which kind of gateway
    #[arg(long, value_enum, default_value_t = Format::Nginx)]
    format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    /// Locations to include in a `server` block
    Nginx,
    /// Each path with its node's address, for any other gateway
    Json,
}

pub fn run(Routes { folder, format }: Routes) -> Result<()> {
    let map = read_cluster(&folder.files().cluster_file())?;
    let addresses = map.nodes.iter().map(|node| node.address.as_str());
    match format {
        Format::Nginx => print(for_nginx(addresses)?.trim_end()),
        Format::Json => {
            let route = |address| json!({"path": format!("{GATEWAY_PATH}{address}"), "address": address});
            print(serde_json::Value::from_iter(addresses.map(route)))
        }
    }
}

fn for_nginx<'a>(addresses: impl Iterator<Item = &'a str>) -> Result<String> {
    let mut text = String::new();
    for address in addresses {
        // nginx has no way to escape some others, such as `$`.
        let is_plain = address.chars().all(|letter| letter.is_ascii_alphanumeric() || ".-_:[]".contains(letter));
        ensure!(is_plain, bad_input(format!("nginx cannot route to {address:?}; see `instep cluster set-address`")));
        writeln!(
            text,
            "location = {GATEWAY_PATH}{address} {{
    proxy_pass http://{address};
    proxy_http_version 1.1;
    proxy_set_header Upgrade $http_upgrade;
    proxy_set_header Connection upgrade;
    proxy_connect_timeout 5s;
}}"
        )?;
    }
    Ok(text)
}

#[test]
fn an_address_cannot_add_to_the_gateways_settings() {
    assert!(for_nginx(["a.test:7400", "[::1]:7400"].into_iter()).unwrap().contains("proxy_pass http://[::1]:7400;"));
    for address in ["a;}location/{root/;:1", "$host:1", "a b:1"] {
        assert!(for_nginx([address].into_iter()).is_err(), "{address}");
    }
}
