//! The arguments that name a running server.

pub use roomstate_api::{Api, Refusal};

/// The arguments that name a running server.
#[derive(clap::Args)]
pub struct LocalApi {
    /// The server's local API.
    #[arg(long, global = true, value_name = "URL", default_value = "http://127.0.0.1:8228")]
    api: String,
    /// Its token, if it has one.
    #[arg(long, global = true, env = "ROOMSTATE_API_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

impl LocalApi {
    pub fn open(&self) -> Api {
        Api::new(&self.api, self.token.as_deref())
    }
}
