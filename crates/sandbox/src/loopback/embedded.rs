//! A server inside this process, so that its federation routes can be wrapped.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use roomstate_server::{AppState, Server, Settings};
use tokio::runtime::Runtime;

/// How long a job that is under way may hold up the end.
const GRACE: Duration = Duration::from_secs(1);

/// A running server. It ends when it is dropped.
pub struct Embedded {
    server: Arc<Server>,
    runtime: Option<Runtime>,
}

impl Embedded {
    /// Starts a server whose name is its address, as with `--trial` and these `key=value` settings.
    pub fn start(
        name: &str,
        data: &Path,
        settings: &[String],
        wrap: impl FnOnce(&Arc<Server>, Router<AppState>) -> Router<AppState>,
    ) -> Result<Self> {
        let mut pairs = vec![
            ("name", name),
            ("listen", name),
            ("api_listen", "127.0.0.1:0"),
            ("data", data.to_str().context("the folder's name is not Unicode")?),
            ("federation.accept_self_signed", "true"),
            ("federation.allow_private_addresses", "true"),
            ("limits.proxies", "127.0.0.1,::1"),
        ];
        for setting in settings {
            pairs.push(setting.split_once('=').context("expected KEY=VALUE")?);
        }
        let pairs = pairs.into_iter().map(|(key, value)| (key.into(), value.into()));
        let settings = Settings::load(None, [], pairs)?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let server = runtime.block_on(async {
            let server = Server::open(settings)?;
            let (serving, routes) = (server.clone(), wrap(&server, roomstate_server::federation_routes(&server)));
            tokio::select! {
                end = tokio::spawn(async move { roomstate_server::serve(&serving, routes, || ()).await }) => end??,
                () = server.listening() => {}
            }
            anyhow::Ok(server)
        })?;
        Ok(Self { server, runtime: Some(runtime) })
    }

    /// The server.
    pub fn server(&self) -> &Arc<Server> {
        &self.server
    }
}

impl Drop for Embedded {
    fn drop(&mut self) {
        self.server.stop().request();
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_timeout(GRACE);
        }
    }
}
