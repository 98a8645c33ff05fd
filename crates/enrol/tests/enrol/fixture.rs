//! A cluster with two spaces, a provider that signs whatever it is given, and the service between them.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::{Json, Router, routing::get};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use instep_enrol::{Error, Service};
use instep_model::{DeviceId, Enrolment, Grant, Role, SecretKey, SpaceId};
use instep_net::{Client, generate_key};
use instep_server::testing::TestCluster;
use jsonwebtoken::{Algorithm, EncodingKey, Header, get_current_timestamp};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{net::TcpListener, sync::oneshot, task::JoinHandle};

const GRANTS: &str = r#"
grant = [
    { group = "crew", space = "north", role = "writer", types = ["order"] },
    { group = "foremen", space = "north", role = "writer", create_only = ["signoff"], read = ["private/rates"] },
    { group = "audit", space = "south", role = "reader" },
]"#;
/// What comes before the seed in a PKCS #8 file with an Ed25519 key.
const PKCS8: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub struct Firm {
    pub cluster: TestCluster,
    pub operator: Client,
    pub north: SpaceId,
    pub south: SpaceId,
    pub signing: Arc<Mutex<SecretKey>>,
    pub key: SecretKey,
    pub folder: TempDir,
    /// The table in the rules.
    pub table: String,
    issuer: String,
    url: String,
    http: reqwest::Client,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

impl Firm {
    pub async fn new(settings: &str) -> Self {
        let (cluster, key, signing) = (TestCluster::start(3), generate_key(), Arc::new(Mutex::new(generate_key())));
        let [north, south] = ["north", "south"].map(|name| cluster.create_space(name));
        [north, south].into_iter().for_each(|space| cluster.grant(space, &[key.id()], Role::Admin));
        let ((listener, issuer), current) = (listen().await, signing.clone());
        let keys = move || {
            let id = current.lock().unwrap().id();
            let public = json!({"kty": "OKP", "crv": "Ed25519", "kid": id, "x": BASE64_URL_SAFE_NO_PAD.encode(id.0)});
            std::future::ready(Json(json!({"keys": [public, {"kty": "oct", "kid": "shared", "k": "c2VjcmV0"}]})))
        };
        let about = Json(json!({"issuer": issuer, "jwks_uri": format!("{issuer}/keys")}));
        let routes = Router::new().route("/.well-known/openid-configuration", get(about)).route("/keys", get(keys));
        tokio::spawn(async { axum::serve(listener, routes).await });
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but the rest of instep uses it")]
        let tls = rustls::crypto::ring::default_provider();
        _ = tls.install_default();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let (operator, folder, url) = (cluster.client(), TempDir::new().unwrap(), String::new());
        let mut firm = Self {
            cluster,
            operator,
            north,
            south,
            signing,
            key,
            folder,
            table: GRANTS.into(),
            issuer,
            url,
            http,
            running: None,
        };
        firm.start(settings).await.unwrap();
        firm
    }

    /// Stops the service first, if that runs.
    pub async fn start(&mut self, settings: &str) -> Result<(), Error> {
        if let Some((_, task)) = self.running.take().map(|(stop, task)| (drop(stop), task)) {
            task.await.unwrap();
        }
        let rules = format!("issuer = {:?}\naudience = 'app'\n{settings}{}", self.issuer, self.table).parse()?;
        let service = Service::start(self.key.clone(), self.cluster.map().clone(), rules, self.folder.path()).await?;
        let ((listener, url), (stop, stopped)) = (listen().await, oneshot::channel());
        self.url = url;
        self.running = Some((stop, tokio::spawn(service.serve(listener, async { _ = stopped.await }))));
        Ok(())
    }

    pub fn claims(&self, tablet: DeviceId, groups: &[&str]) -> Value {
        let (nonce, now) =
            (Enrolment::nonce(self.cluster.map().admin, tablet, rand::random()), get_current_timestamp());
        json!({"iss": self.issuer, "aud": "app", "sub": "ada", "iat": now, "exp": now + 600, "nonce": nonce, "groups": groups})
    }

    pub fn token(&self, claims: &Value) -> String {
        let key = self.signing.lock().unwrap().clone();
        let header = Header { kid: Some(key.id().to_string()), ..Header::new(Algorithm::EdDSA) };
        jsonwebtoken::encode(&header, claims, &EncodingKey::from_ed_der(&[PKCS8, key.seed()].concat())).unwrap()
    }

    pub fn request(&self, tablet: &SecretKey, token: &str) -> Enrolment {
        Enrolment::sign(self.cluster.map().admin, tablet, token)
    }

    pub async fn send(&self, request: &Enrolment) -> Value {
        let post = self.http.post(format!("{}/v1/enrol", self.url)).body(serde_json::to_vec(request).unwrap());
        serde_json::from_slice(&post.send().await.unwrap().bytes().await.unwrap()).unwrap()
    }

    pub async fn sign_in(&self, tablet: &SecretKey, groups: &[&str]) -> Value {
        self.send(&self.request(tablet, &self.token(&self.claims(tablet.id(), groups)))).await
    }

    /// In the north and the south, as `space members` words them.
    pub async fn grants(&self, tablet: &SecretKey) -> [String; 2] {
        let of = async |space| self.operator.members(space).await.unwrap().grant(&tablet.id());
        [of(self.north).await, of(self.south).await].map(|it| it.as_ref().map(Grant::to_string).unwrap_or_default())
    }

    pub async fn wait_for_lapse(&self, tablet: &SecretKey) {
        let began = Instant::now();
        while self.grants(tablet).await != ["", ""] {
            assert!(began.elapsed() < Duration::from_secs(120), "it does not lapse");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn edits(&self) -> usize {
        self.operator.members_and_edits(self.north).await.unwrap().1.len()
    }
}
