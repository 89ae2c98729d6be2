//! A certificate and its key, which may be renewed in place while they are served.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{
            CertificateDer, PrivateKeyDer,
            pem::{self, PemObject},
        },
        server::{ClientHello, ResolvesServerCert},
        sign::CertifiedKey,
    },
};

use crate::Error;

/// How often the files are read again.
const WATCH_PAUSE: Duration = Duration::from_secs(2);

/// A certificate chain and its key.
#[derive(Clone)]
pub struct Tls(pub(super) TlsAcceptor);

/// The last sound pair that the files have had.
#[derive(Debug)]
struct Latest(Mutex<Arc<CertifiedKey>>);

impl Tls {
    /// Reads them from PEM files, and keeps up with those.
    pub fn read(chain: &Path, key: &Path) -> Result<Self, Error> {
        let latest = Arc::new(Latest(Mutex::new(read_pair(chain, key)?)));
        latest.watch(chain.to_owned(), key.to_owned()).map_err(|it| Error::file(chain, it))?;
        let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has those versions")
            .with_no_client_auth()
            .with_cert_resolver(latest);
        config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
        Ok(Self(Arc::new(config).into()))
    }

    /// Offers callers no choice, so they speak HTTP/1.1.
    pub fn without_http2(self) -> Self {
        let mut config = ServerConfig::clone(self.0.config());
        config.alpn_protocols.clear();
        Self(Arc::new(config).into())
    }
}

impl Latest {
    /// Its thread ends with it. A renewal writes two files, so a pair that does not fit is passed over.
    fn watch(self: &Arc<Self>, chain: PathBuf, key: PathBuf) -> io::Result<()> {
        let (own, mut failures) = (Arc::downgrade(self), 0_u64);
        let watch = move || loop {
            thread::sleep(WATCH_PAUSE);
            let Some(latest) = own.upgrade() else { break };
            match read_pair(&chain, &key) {
                Ok(pair) => (*latest.0.lock(), failures) = (pair, 0),
                Err(error) => {
                    failures += 1;
                    if failures.is_power_of_two() {
                        tracing::warn!(%error, "going on with the earlier certificate");
                    }
                }
            }
        };
        thread::Builder::new().name("certificate".to_owned()).spawn(watch).map(drop)
    }
}

impl ResolvesServerCert for Latest {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.lock().clone())
    }
}

fn read_pair(chain: &Path, key: &Path) -> Result<Arc<CertifiedKey>, Error> {
    let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
    let certificates = certificates.map_err(|it| unreadable(chain, "certificate", it))?;
    let secret = PrivateKeyDer::from_pem_file(key);
    let secret = secret.map_err(|it| unreadable(key, "private key", it))?;
    let pair = CertifiedKey::from_der(certificates, secret, &aws_lc_rs::default_provider());
    pair.map(Arc::new).map_err(|it| Error::file(chain, io::Error::other(it)))
}

/// The parser's own error would quote the file, and either file may have the key.
fn unreadable(path: &Path, wanted: &str, error: pem::Error) -> Error {
    let cause = match error {
        pem::Error::Io(cause) => cause,
        pem::Error::NoItemsFound => {
            io::Error::other(format!("it has no unencrypted {wanted} in PEM"))
        }
        _ => {
            io::Error::other("it is not whole PEM: a BEGIN line, lines of base64, and an END line")
        }
    };
    Error::file(path, cause)
}
