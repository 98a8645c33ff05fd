//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) at both ends. There are no certificates, so nothing expires and no
//! clock is consulted.

use std::sync::Arc;
use std::time::Duration;

use instep_model::{DeviceId, SecretKey};
use instep_wire::Protocol;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, ServerConfig,
    SignatureScheme,
};

use crate::versions;

/// RFC 8410's encodings of an Ed25519 key are these fixed prefixes, followed by the key's 32 bytes.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The settings with which the holder of `key` calls in this protocol. Check the other end with [`peer_of`].
pub fn for_calling(key: &SecretKey, protocol: Protocol) -> ClientConfig {
    let (provider, verifier) = provider();
    let mut client = ClientConfig::builder_with_details(provider, Arc::new(NoClock))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3 suites")
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity(key))));
    client.resumption = Resumption::disabled();
    client.alpn_protocols = versions::names(protocol);
    client
}

/// Those with which it answers, in either protocol.
pub fn for_answering(key: &SecretKey) -> ServerConfig {
    let (provider, verifier) = provider();
    let mut server = ServerConfig::builder_with_details(provider, Arc::new(NoClock))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3 suites")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity(key))));
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    server.alpn_protocols = versions::PROTOCOLS.map(versions::names).concat();
    server
}

/// The key that the other end has proved it holds, once the handshake is done.
pub fn peer_of(connection: &CommonState) -> Option<DeviceId> {
    public_key(connection.peer_certificates()?.first()?)
}

fn provider() -> (Arc<CryptoProvider>, Arc<HoldsItsKey>) {
    let mut cipher_suites =
        vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256, ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    // WebAssembly has no instructions for AES, which takes four times as long there.
    if cfg!(target_family = "wasm") {
        cipher_suites.reverse();
    }
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds for tablets with only cc")]
    let provider =
        CryptoProvider { cipher_suites, kx_groups: vec![ring::kx_group::X25519], ..ring::default_provider() };
    let verifier = HoldsItsKey(provider.signature_verification_algorithms);
    (provider.into(), verifier.into())
}

fn identity(key: &SecretKey) -> Arc<CertifiedKey> {
    let secret = PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, key.seed()].concat());
    let signer = ring::sign::any_eddsa_type(&secret).expect("any 32 bytes are an Ed25519 key");
    let public = CertificateDer::from([PUBLIC_KEY_PREFIX, &key.id().0].concat());
    Arc::new(CertifiedKey::new(vec![public], signer))
}

fn public_key(presented: &CertificateDer<'_>) -> Option<DeviceId> {
    Some(DeviceId(presented.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok()?))
}

/// Checks that the other end signed the handshake with the Ed25519 key that it showed.
#[derive(Debug)]
struct HoldsItsKey(WebPkiSupportedAlgorithms);

/// rustls has one verifier trait for each end, and this is what they have in common.
macro_rules! verify_raw_ed25519 {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for HoldsItsKey {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        public_key(key).map(|_| ServerCertVerified::assertion()).ok_or(CertificateError::BadEncoding.into())
    }

    verify_raw_ed25519!();
}

impl ClientCertVerifier for HoldsItsKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        public_key(key).map(|_| ClientCertVerified::assertion()).ok_or(CertificateError::BadEncoding.into())
    }

    verify_raw_ed25519!();
}

/// rustls asks for the time even when nothing depends on it, and its default fails on a clock set before 1970.
#[derive(Debug)]
pub struct NoClock;

impl rustls::time_provider::TimeProvider for NoClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::ZERO))
    }
}
