//! Our certificate, and whose certificates we accept.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{
    CipherSuite, ClientConfig, DigitallySignedStruct, NamedGroup, RootCertStore, ServerConfig,
    SignatureScheme,
};

pub(crate) const HTTP2: &[u8] = b"h2";
pub(crate) const HTTP1: &[u8] = b"http/1.1";

/// Why a certificate or a key cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// A file is missing or is not PEM.
    #[error("cannot read {0}: {1}")]
    File(PathBuf, pem::Error),
    /// The certificate or key is unusable, or they do not belong together.
    #[error("unusable certificate or key: {0}")]
    Unusable(#[from] rustls::Error),
    /// No certificate can be made for this name.
    #[error("cannot make a self-signed certificate: {0}")]
    SelfSigned(#[from] rcgen::Error),
}

/// The certificate and key that a listener presents.
#[derive(Clone)]
pub struct Identity(pub(crate) Arc<ServerConfig>);

impl Identity {
    /// The operator's certificate chain and private key.
    pub fn from_pem_files(chain: &Path, key: &Path) -> Result<Self, TlsError> {
        let key = PrivateKeyDer::from_pem_file(key).map_err(|e| TlsError::File(key.into(), e))?;
        Self::new(read_certificates(chain)?, key)
    }

    /// A fresh certificate for trials. Remote servers accept it only when they are told to.
    pub fn self_signed(server_name: &str) -> Result<Self, TlsError> {
        let host = crate::HostPort::parse(server_name).map_or(server_name, |n| n.bare_host());
        // With the library's default curve, P-384, a handshake costs more than all else in a join.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let certificate = rcgen::CertificateParams::new([host.to_owned()])?.self_signed(&key)?;
        Self::new(vec![certificate.into()], PrivateKeyDer::Pkcs8(key.serialize_der().into()))
    }

    fn new(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, TlsError> {
        // A rustls server takes P-384 from whoever offers it. That costs ten times the work, and a
        // second round trip if the client guessed another group. TLS 1.3 clients must have P-256.
        let mut provider = provider();
        provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        config.alpn_protocols = vec![HTTP2.to_vec(), HTTP1.to_vec()];
        // Newcomers come once, and residents keep their connections, so few would ever resume.
        config.send_tls13_tickets = 0;
        Ok(Self(Arc::new(config)))
    }
}

/// Trusts the public authorities and those in `ca_file`, or else any certificate at all.
pub(crate) fn client_config(
    accept_self_signed: bool,
    ca_file: Option<&Path>,
) -> Result<ClientConfig, TlsError> {
    let builder = ClientConfig::builder_with_provider(provider().into())
        .with_safe_default_protocol_versions()?;
    if accept_self_signed {
        let verifier = Arc::new(AnyCertificate(provider().signature_verification_algorithms));
        let builder = builder.dangerous().with_custom_certificate_verifier(verifier);
        return Ok(builder.with_no_client_auth());
    }
    let mut roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.to_vec() };
    for certificate in ca_file.map(read_certificates).transpose()?.unwrap_or_default() {
        roots.add(certificate)?;
    }
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}

// The provider with post-quantum key exchange needs more than a C compiler to build everywhere.
#[allow(deprecated)]
fn provider() -> CryptoProvider {
    let mut provider = crypto::ring::default_provider();
    // The cheapest go first: a client sends a key for its first group, and most processors have
    // instructions for SHA-256 but none for SHA-384.
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    provider.cipher_suites.sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| TlsError::File(path.into(), error))
}

/// Checks that the remote server holds its certificate's key, but not who issued the certificate.
#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
