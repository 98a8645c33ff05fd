//! What an operator can tell a device about its network, and the dialer that goes by that.

use std::str::FromStr;
use std::sync::Arc;

use instep_wire::Approach;
use rustls::pki_types::DnsName;
use serde::{Deserialize, Serialize};

use super::{Dialer, Dialing, Gateway, Way};

/// Stands for the host of a node's address in a [`NameForServers`].
const HOST: &str = "{host}";

/// How a device gets through a network that allows only HTTPS. By default it dials each node's own address, and names no server.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkSettings {
    /// Where it asks for a WebSocket to a node that it cannot reach directly.
    pub gateway: Option<Gateway>,
    /// What it calls a node in TLS's first message, which is not encrypted. Some firewalls and balancers go by that.
    pub server_name: Option<NameForServers>,
}

/// A host name, in which `{host}` stands for the host of the node's address.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct NameForServers(String);

/// A text is no [`NameForServers`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is no server name: give a host name, or {{host}} for each node's own")]
pub struct BadServerName(String);

impl NameForServers {
    /// `None` if that takes the host, and the address has only numbers.
    fn of(&self, address: &str) -> Option<DnsName<'static>> {
        let (host, _port) = address.rsplit_once(':')?;
        self.0.replace(HOST, host).try_into().ok()
    }
}

impl TryFrom<String> for NameForServers {
    type Error = BadServerName;

    fn try_from(text: String) -> Result<Self, BadServerName> {
        let name = Self(text.trim().to_lowercase());
        name.of("node.test:1").map(|_| name).ok_or(BadServerName(text))
    }
}

impl FromStr for NameForServers {
    type Err = BadServerName;

    fn from_str(text: &str) -> Result<Self, BadServerName> {
        text.to_owned().try_into()
    }
}

impl NetworkSettings {
    /// A dialer that goes by these, and opens its streams with `beneath`.
    pub fn dialer_over(self, beneath: Arc<dyn Dialer>) -> Arc<dyn Dialer> {
        if self == Self::default() { beneath } else { Arc::new(SetDialer { settings: self, beneath }) }
    }
}

struct SetDialer {
    settings: NetworkSettings,
    beneath: Arc<dyn Dialer>,
}

impl Dialer for SetDialer {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        super::first_stream(self.ways(address, Approach::Usual))
    }

    fn ways<'a>(&'a self, address: &'a str, approach: Approach) -> Vec<Way<'a>> {
        let mut ways = self.beneath.ways(address, approach);
        if let Some(gateway) = &self.settings.gateway {
            ways.insert(ways.len().min(1), gateway.way(&*self.beneath, address));
        }
        ways
    }

    fn server_name(&self, address: &str) -> Option<DnsName<'static>> {
        self.settings.server_name.as_ref()?.of(address)
    }

    fn obstacle(&self) -> Option<String> {
        self.beneath.obstacle()
    }

    fn copes_with_loss(&self) -> bool {
        self.beneath.copes_with_loss()
    }
}

#[test]
fn a_server_name_is_fixed_or_follows_the_nodes_host() {
    let name =
        |text: &str, address| text.parse::<NameForServers>().unwrap().of(address).map(|it| it.as_ref().to_owned());
    assert_eq!(name("Sync.test", "10.0.0.1:443").as_deref(), Some("sync.test"));
    assert_eq!(name("{host}", "a.test:443").as_deref(), Some("a.test"));
    assert_eq!([name("{host}", "10.0.0.1:443"), name("{host}", "[::1]:443")], [None, None]);
    for text in ["", "a b", "https://a.test", "10.0.0.1", "{node}"] {
        assert!(text.parse::<NameForServers>().is_err(), "{text}");
    }
}
