//! Our certificate, and whose certificates we accept.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CipherSuite, ClientConfig, DigitallySignedStruct, NamedGroup, RootCertStore, ServerConfig,
    SignatureScheme,
};
use tokio::time::Instant;

pub(crate) const HTTP2: &[u8] = b"h2";
pub(crate) const HTTP1: &[u8] = b"http/1.1";
/// A handshake has the operator's files read again if that was last done so long ago.
const REREAD_AFTER: Duration = Duration::from_secs(10);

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
    /// The operator's certificate chain and private key. Once the files are replaced, the new ones count.
    pub fn from_pem_files(chain: &Path, key: &Path) -> Result<Self, TlsError> {
        Self::new(Arc::new(PemFiles::open(chain, key)?))
    }

    /// A fresh certificate for trials. Remote servers accept it only when they are told to.
    pub fn self_signed(server_name: &str) -> Result<Self, TlsError> {
        let host = crate::HostPort::parse(server_name).map_or(server_name, |n| n.bare_host());
        // With the library's default curve, P-384, a handshake costs more than all else in a join.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let certificate = rcgen::CertificateParams::new([host.to_owned()])?.self_signed(&key)?;
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let certified = CertifiedKey::from_der(vec![certificate.into()], key, &provider())?;
        Self::new(Arc::new(SingleCertAndKey::from(certified)))
    }

    fn new(certificate: Arc<dyn ResolvesServerCert>) -> Result<Self, TlsError> {
        // A rustls server takes P-384 from whoever offers it. That costs ten times the work, and a
        // second round trip if the client guessed another group. TLS 1.3 clients must have P-256.
        let mut provider = provider();
        provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(certificate);
        config.alpn_protocols = vec![HTTP2.to_vec(), HTTP1.to_vec()];
        // Newcomers come once, and residents keep their connections, so few would ever resume.
        config.send_tls13_tickets = 0;
        Ok(Self(Arc::new(config)))
    }
}

/// The files of a chain and its key, and the last usable pair that they had.
#[derive(Debug)]
struct PemFiles {
    chain: PathBuf,
    key: PathBuf,
    last_read: Mutex<(Instant, Arc<CertifiedKey>)>,
}

impl PemFiles {
    fn open(chain: &Path, key: &Path) -> Result<Self, TlsError> {
        let last_read = (Instant::now(), read_pair(chain, key)?).into();
        Ok(Self { chain: chain.into(), key: key.into(), last_read })
    }

    fn pair_at(&self, now: Instant) -> Arc<CertifiedKey> {
        let (read_at, pair) = &mut *self.last_read.lock();
        if now >= *read_at + REREAD_AFTER {
            *read_at = now;
            // A renewal replaces one file before the other.
            match read_pair(&self.chain, &self.key) {
                Ok(new) => *pair = new,
                Err(error) => tracing::warn!(%error, "keeping the earlier TLS certificate"),
            }
        }
        pair.clone()
    }
}

impl ResolvesServerCert for PemFiles {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.pair_at(Instant::now()))
    }
}

fn read_pair(chain: &Path, key: &Path) -> Result<Arc<CertifiedKey>, TlsError> {
    let key = PrivateKeyDer::from_pem_file(key).map_err(|e| TlsError::File(key.into(), e))?;
    Ok(CertifiedKey::from_der(read_certificates(chain)?, key, &provider())?.into())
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

#[cfg(test)]
mod tests {
    use super::*;

    fn write_pem(path: &Path, label: &str, der: &[u8]) {
        let text = roomstate_event::base64::encode(der);
        let padding = "=".repeat(text.len().wrapping_neg() % 4);
        let pem = format!("-----BEGIN {label}-----\n{text}{padding}\n-----END {label}-----\n");
        std::fs::write(path, pem).unwrap();
    }

    #[test]
    fn a_renewed_certificate_is_presented_once_its_key_is_there_too() {
        let folder = tempfile::tempdir().unwrap();
        let [chain, key] = ["chain", "key"].map(|name| folder.path().join(name));
        let [old, new] = [(); 2].map(|()| {
            let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
            let certificate = rcgen::CertificateParams::default().self_signed(&key).unwrap();
            (CertificateDer::from(certificate), key.serialize_der())
        });
        write_pem(&chain, "CERTIFICATE", &old.0);
        write_pem(&key, "PRIVATE KEY", &old.1);
        let (files, start) = (PemFiles::open(&chain, &key).unwrap(), Instant::now());
        write_pem(&chain, "CERTIFICATE", &new.0);
        assert_eq!(files.pair_at(start + REREAD_AFTER).cert, [old.0]);
        write_pem(&key, "PRIVATE KEY", &new.1);
        assert_eq!(files.pair_at(start + 2 * REREAD_AFTER).cert, [new.0]);
    }
}
