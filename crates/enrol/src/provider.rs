//! The OpenID Connect provider: finding its keys, and checking its ID tokens.

use std::{
    net::IpAddr,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use jsonwebtoken::{
    AlgorithmFamily, DecodingKey, Validation,
    errors::ErrorKind,
    jwk::{Jwk, PublicKeyUse},
};
use reqwest::Url;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Map, Value};

use crate::{Error, error::Refusal};

const PATIENCE: Duration = Duration::from_secs(10);
/// A key that the provider has withdrawn counts for at most this long, if the provider answers.
const KEYS_LAST: Duration = Duration::from_secs(600);
/// Tokens that name unknown keys make it ask no more often than this.
const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
/// The clocks of provider and service may differ by so many seconds.
const LEEWAY_S: u64 = 30;

/// Each after its id.
type Keys = Arc<[(Option<String>, DecodingKey)]>;

pub(crate) struct Provider {
    issuer: String,
    audience: String,
    http: reqwest::Client,
    keys_url: String,
    keys: Mutex<Keys>,
    /// When the keys were last asked for. Whoever asks holds it.
    asked: tokio::sync::Mutex<Instant>,
}

/// The claims of a token that has passed.
#[derive(Deserialize)]
pub(crate) struct Claims {
    pub sub: String,
    pub iat: u64,
    pub nonce: Option<String>,
    #[serde(flatten)]
    pub others: Map<String, Value>,
}

#[derive(Deserialize)]
struct Settings {
    issuer: String,
    jwks_uri: String,
}

#[derive(Deserialize)]
struct KeySet {
    keys: Vec<Value>,
}

impl Provider {
    pub async fn discover(issuer: &str, audience: &str) -> Result<Self, Error> {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but the rest of instep uses it")]
        let tls = rustls::crypto::ring::default_provider();
        // It fails only if that has been done.
        _ = tls.install_default();
        let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
        let mut http = reqwest::Client::builder().timeout(PATIENCE).redirect(reqwest::redirect::Policy::none());
        if url.starts_with("http:") {
            http = http.no_proxy().tls_certs_only([]);
        }
        let http = http.build().map_err(|error| failure(&url, &error))?;
        let settings: Settings = get(&http, &url).await?;
        if settings.issuer != issuer {
            return Err(Error::Provider {
                url,
                why: format!("it calls itself {:?}; give that as the issuer", settings.issuer),
            });
        }
        let keys = Mutex::new(get_keys(&http, &settings.jwks_uri).await?);
        let (audience, asked) = (audience.into(), Instant::now().into());
        Ok(Self { issuer: settings.issuer, audience, http, keys_url: settings.jwks_uri, keys, asked })
    }

    pub async fn check(&self, token: &str) -> Result<Claims, Refusal> {
        let header = jsonwebtoken::decode_header(token).map_err(refusal)?;
        let is_named = |id: &Option<String>| header.kid.is_none() || *id == header.kid;
        let keys = self.fresh_keys(|keys| keys.iter().any(|(id, _)| is_named(id))).await;
        let mut outcome = Err(Refusal::Token("the provider has no such key".into()));
        for (_, key) in keys.iter().filter(|(id, _)| is_named(id)) {
            outcome = jsonwebtoken::decode(token, key, &self.validation(key)).map(|it| it.claims).map_err(refusal);
            if !matches!(outcome, Err(Refusal::Token(_))) {
                break;
            }
        }
        outcome.and_then(|claims| self.check_further(claims))
    }

    /// What OpenID Connect asks beyond the rules for any token.
    fn check_further(&self, claims: Claims) -> Result<Claims, Refusal> {
        let claim = |name| claims.others.get(name);
        let has_one_audience = claim("aud").and_then(Value::as_array).is_none_or(|all| all.len() == 1);
        if claim("iss").is_none_or(|issuer| *issuer != self.issuer) {
            Err(Refusal::Issuer)
        } else if !claim("azp").map_or(has_one_audience, |party| *party == self.audience) {
            Err(Refusal::Audience)
        } else if claims.iat > jsonwebtoken::get_current_timestamp() + LEEWAY_S {
            // Its time would outrank those of all sign-ins until then.
            Err(Refusal::Expired)
        } else {
            Ok(claims)
        }
    }

    /// The key decides which algorithms count, and not the token.
    fn validation(&self, key: &DecodingKey) -> Validation {
        let mut validation = Validation::new_for_family(key.family());
        validation.set_required_spec_claims(&["iss", "aud", "exp", "sub"]);
        validation.set_issuer(&[&self.issuer]);
        validation.set_audience(&[&self.audience]);
        (validation.leeway, validation.validate_nbf) = (LEEWAY_S, true);
        validation
    }

    /// Asks for the keys again if they are old, or do not `suffice`. If that fails, the last ones stay.
    async fn fresh_keys(&self, suffice: impl Fn(&Keys) -> bool) -> Keys {
        let keys = || self.keys.lock().unwrap_or_else(PoisonError::into_inner);
        let is_enough = suffice(&keys());
        let asked = if is_enough { self.asked.try_lock().ok() } else { Some(self.asked.lock().await) };
        if let Some(mut asked) = asked.filter(|at| at.elapsed() > if is_enough { KEYS_LAST } else { SHORTEST_PAUSE }) {
            *asked = Instant::now();
            match get_keys(&self.http, &self.keys_url).await {
                Ok(fresh) => *keys() = fresh,
                Err(error) => tracing::warn!(%error, "going on with the provider's last keys"),
            }
            *asked = Instant::now();
        }
        keys().clone()
    }
}

fn refusal(error: jsonwebtoken::errors::Error) -> Refusal {
    match error.kind() {
        ErrorKind::InvalidIssuer => Refusal::Issuer,
        ErrorKind::InvalidAudience => Refusal::Audience,
        ErrorKind::ExpiredSignature | ErrorKind::ImmatureSignature => Refusal::Expired,
        _ => Refusal::Token(error.to_string().chars().take(200).collect()),
    }
}

/// A published secret would let anybody sign, so only public keys count.
async fn get_keys(http: &reqwest::Client, url: &str) -> Result<Keys, Error> {
    let KeySet { keys } = get(http, url).await?;
    let for_signing = |key: Value| {
        let key: Jwk = serde_json::from_value(key).ok()?;
        let public = DecodingKey::from_jwk(&key).ok().filter(|it| it.family() != AlgorithmFamily::Hmac)?;
        matches!(key.common.public_key_use, None | Some(PublicKeyUse::Signature)).then_some((key.common.key_id, public))
    };
    let keys = Keys::from_iter(keys.into_iter().filter_map(for_signing));
    let none = || Error::Provider { url: url.into(), why: "it has no key of RSA, P-256, P-384 or Ed25519".into() };
    if keys.is_empty() { Err(none()) } else { Ok(keys) }
}

async fn get<T: DeserializeOwned>(http: &reqwest::Client, url: &str) -> Result<T, Error> {
    let parsed = Url::parse(url).map_err(|error| failure(url, &error))?;
    let host = parsed.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    if parsed.scheme() != "https" && !is_loopback {
        return Err(Error::Provider {
            url: url.into(),
            why: "only a provider on loopback may do without HTTPS".into(),
        });
    }
    let body = async { http.get(parsed).send().await?.error_for_status()?.bytes().await };
    serde_json::from_slice(&body.await.map_err(|error| failure(url, &error))?).map_err(|error| failure(url, &error))
}

fn failure(url: &str, error: &dyn std::error::Error) -> Error {
    let cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
    Error::Provider { url: url.into(), why: cause.to_string() }
}
