//! The way to a running server's local API.

use anyhow::{Context, Result, bail};
use serde_json::Value;

/// The arguments that name a running server.
#[derive(clap::Args)]
pub struct LocalApi {
    /// The server's local API.
    #[arg(long, global = true, value_name = "URL", default_value = "http://127.0.0.1:8008")]
    api: String,
    /// Its token, if it has one.
    #[arg(long, global = true, env = "ROOMSTATE_API_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

impl LocalApi {
    /// A request below `/_roomstate/v1`, which must succeed. It waits for as long as that takes.
    pub fn call(&self, method: &str, path: &str, body: Option<&Value>) -> Result<Value> {
        let scheme = if self.api.contains("://") { "" } else { "http://" };
        let url = format!("{scheme}{}/_roomstate/v1{path}", self.api.trim_end_matches('/'));
        let mut request = ureq::http::Request::builder().method(method).uri(url);
        if let Some(token) = &self.token {
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let request = request.body(body.map(Value::to_string).unwrap_or_default())?;
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let response = agent.build().new_agent().run(request);
        let mut response = response.with_context(|| format!("cannot reach {}", self.api))?;
        let answer: Value =
            serde_json::from_reader(std::io::BufReader::new(response.body_mut().as_reader()))
                .with_context(|| format!("{} does not answer as roomstate does", self.api))?;
        if !response.status().is_success() {
            bail!("{}", answer["error"].as_str().unwrap_or(response.status().as_str()));
        }
        Ok(answer)
    }
}
