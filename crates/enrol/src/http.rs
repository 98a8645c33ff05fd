//! The service's two routes. A request reaches the registrar only once its token and its device's signature have passed.

use std::sync::Arc;

use axum::{
    Json, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, State},
    http::StatusCode,
    routing::{get, post},
};
use instep_model::{DeviceId, Enrolment};
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};

use crate::{
    Rules,
    error::Refusal,
    provider::{Claims, Provider},
    registrar::Request,
    space::{Admission, SignIn},
};

const BODY_BYTES: usize = 64 << 10;
/// A longer claim is left out of the record, which has to stay a small change.
const CLAIM_BYTES: usize = 500;

pub(crate) struct Desk {
    pub cluster: DeviceId,
    pub rules: Rules,
    pub provider: Provider,
    pub queue: mpsc::Sender<Request>,
}

impl Desk {
    pub fn routes(self) -> Router {
        let routes = Router::new().route("/v1/enrol", post(answer)).route("/healthz", get("ok\n"));
        routes.layer(DefaultBodyLimit::max(BODY_BYTES)).with_state(Arc::new(self))
    }

    async fn enrol(&self, request: &Enrolment) -> Result<Vec<Admission>, Refusal> {
        if !request.is_signed(self.cluster) {
            return Err(Refusal::Signature);
        }
        let claims = self.provider.check(&request.id_token).await?;
        if !claims.nonce.as_ref().is_some_and(|nonce| request.fits_nonce(self.cluster, nonce)) {
            return Err(Refusal::Nonce);
        }
        let grants = self.rules.grants(&self.groups(&claims));
        let (reply, outcome) = oneshot::channel();
        let sign_in = self.sign_in(request, &claims)?;
        self.queue
            .try_send(Request { device: request.device, grants, sign_in, reply })
            .or(Err(Refusal::Unavailable))?;
        outcome.await.or(Err(Refusal::Unavailable))?
    }

    /// Providers give one group as a list or alone.
    fn groups<'a>(&self, claims: &'a Claims) -> Vec<&'a str> {
        match claims.others.get(&self.rules.groups_claim) {
            Some(Value::Array(groups)) => groups.iter().filter_map(Value::as_str).collect(),
            other => other.and_then(Value::as_str).into_iter().collect(),
        }
    }

    fn sign_in(&self, request: &Enrolment, claims: &Claims) -> Result<SignIn, Refusal> {
        // One token can have several valid signatures.
        let signed = request.id_token.rsplit_once('.').map_or("", |(signed, _)| signed);
        let (token, time_ms) = (blake3::hash(signed.as_bytes()), claims.iat * 1000);
        // No member can guess the token's hash, so the record's stub confirms no guess at the rest.
        let mut record =
            json!({"device": request.device, "subject": claims.sub, "time_ms": time_ms, "token": token.to_string()});
        for name in &self.rules.record_claims {
            if let Some(value) = claims.others.get(name).filter(|value| value.to_string().len() <= CLAIM_BYTES) {
                record["claims"][name] = value.clone();
            }
        }
        SignIn::new(time_ms, token, &record).ok_or_else(|| Refusal::Token("its claims are too long to record".into()))
    }
}

async fn answer(State(desk): State<Arc<Desk>>, body: Bytes) -> (StatusCode, Json<Value>) {
    let request = serde_json::from_slice::<Enrolment>(&body);
    let outcome = match &request {
        Ok(request) => desk.enrol(request).await,
        Err(error) => Err(Refusal::Malformed(error.to_string())),
    };
    match outcome {
        Ok(spaces) => (StatusCode::OK, Json(json!({"spaces": spaces}))),
        Err(refusal) => {
            let (status, code) = refusal.code();
            tracing::info!(device = request.ok().map(|it| it.device.to_string()), code, "refused");
            let status = StatusCode::from_u16(status).unwrap_or(StatusCode::FORBIDDEN);
            (status, Json(json!({"error": code, "message": refusal.to_string()})))
        }
    }
}
