//! From an HTTP request to a handler, and back. Ruma says which paths an endpoint has, and reads its request.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, Path, Request, State};
use axum::http::{self, HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, MethodRouter, on};
use axum::{Json, Router};
use futures::FutureExt;
use futures::future::BoxFuture;
use roomstate_federation::{ClientAddress, MatrixError, read_body};
use ruma::api::auth_scheme::extract_bearer_or_query_token;
use ruma::api::error::DeserializationError;
use ruma::api::path_builder::PathBuilder;
use ruma::api::{IncomingRequest, Metadata, OutgoingResponse, OutgoingResponseExt};
use serde::Serialize;

use crate::accounts::Session;
use crate::api::Api;
use crate::lost_names::require_own_name;

/// An event of 64 KiB fits even if its client writes each byte as `\u00XX`.
const MAX_BODY_BYTES: usize = 6 * (64 << 10);
/// Web clients come from any site. No cookie is believed, so such a site gains nothing without a token.
const FOR_BROWSERS: [(&str, &str); 6] = [
    ("access-control-allow-origin", "*"),
    ("access-control-allow-methods", "GET, POST, PUT, DELETE, OPTIONS"),
    ("access-control-allow-headers", "X-Requested-With, Content-Type, Authorization"),
    ("cache-control", "no-store"),
    ("content-security-policy", "default-src 'none'; frame-ancestors 'none'"),
    ("x-content-type-options", "nosniff"),
];

pub(crate) type Answer = Result<Response, MatrixError>;
type Handler = Arc<dyn Fn(Call) -> BoxFuture<'static, Answer> + Send + Sync>;

/// A request, with its body read.
pub(crate) struct Call {
    pub api: Arc<Api>,
    pub address: ClientAddress,
    /// The parameters in the path, decoded.
    pub path: Vec<String>,
    pub body: Bytes,
    uri: Uri,
    token: Option<String>,
}

/// The endpoints. Each is added either for anybody or for users, so none can forget to ask for a token.
#[derive(Default)]
pub(crate) struct Routes(Vec<(Method, String, Handler)>);

impl Routes {
    /// An endpoint that needs no access token. Its handler reads the request.
    pub fn for_anybody<R: Metadata, F>(self, handler: fn(Call) -> F) -> Self
    where
        F: Future<Output = Answer> + Send + 'static,
    {
        self.add(
            R::METHOD,
            R::PATH_BUILDER.all_paths().collect(),
            Arc::new(move |call| handler(call).boxed()),
        )
    }

    /// An endpoint for those who are logged in.
    pub fn for_users<R, F>(self, handler: fn(Call, Session, R) -> F) -> Self
    where
        R: IncomingRequest + 'static,
        F: Future<Output = Answer> + Send + 'static,
    {
        let handle = move |call: Call| match call.session().and_then(|it| Ok((it, call.parse()?))) {
            Ok((session, request)) => {
                let (api, user) = (call.api.clone(), Session::clone(&session).user);
                let handling = handler(call, session, request);
                Box::pin(async move {
                    require_own_name(&api, &user).await?;
                    let answer = handling.await?;
                    // The request may have shown the name to be a lost one. That withholds what it has read,
                    // but what it has written is done, and a refusal would say otherwise.
                    let is_own = require_own_name(&api, &user).await;
                    if R::METHOD == Method::GET { is_own.map(|()| answer) } else { Ok(answer) }
                })
            }
            Err(refusal) => std::future::ready(Err(refusal)).boxed(),
        };
        self.add(R::METHOD, R::PATH_BUILDER.all_paths().collect(), Arc::new(handle))
    }

    fn add(mut self, method: Method, paths: Vec<&str>, handler: Handler) -> Self {
        for path in paths.into_iter().filter(|it| !it.contains("/unstable/")) {
            // An empty state key may be left out, with or without its slash.
            let short = path.strip_suffix("/{state_key}").map(|it| [it.into(), format!("{it}/")]);
            let paths = short.into_iter().flatten().chain([path.into()]);
            self.0.extend(paths.map(|path| (method.clone(), path, handler.clone())));
        }
        self
    }

    pub fn endpoints(self) -> Vec<(Method, String)> {
        self.0.into_iter().map(|(method, path, _)| (method, path)).collect()
    }

    pub fn into_router(self) -> Router<Arc<Api>> {
        let add = |router: Router<_>, (method, path, handler): (Method, String, Handler)| {
            let is_write = method != Method::GET;
            let handle = async move |State(api): State<Arc<Api>>, request| match handler(
                Call::read(api.clone(), request).await?,
            )
            .await
            {
                Err(refusal) if is_write => Err(api.confirmed(refusal).await),
                answer => answer,
            };
            let route = MethodFilter::try_from(method)
                .map_or_else(|_| MethodRouter::new(), |it| on(it, handle));
            router.route(&path, route)
        };
        self.0.into_iter().fold(Router::new(), add)
    }
}

impl Call {
    async fn read(api: Arc<Api>, request: Request) -> Result<Self, MatrixError> {
        let token = extract_bearer_or_query_token(&request).ok().flatten();
        let (mut parts, body) = request.into_parts();
        let path = Path::<Vec<String>>::from_request_parts(&mut parts, &()).await;
        let Path(path) = path.map_err(MatrixError::invalid_param)?;
        let (address, body) =
            (parts.extensions.remove().unwrap_or_default(), read_body(body, MAX_BODY_BYTES).await?);
        Ok(Self { api, address, path, body, uri: parts.uri, token })
    }

    fn session(&self) -> Result<Session, MatrixError> {
        let missing = || {
            MatrixError::new(
                StatusCode::UNAUTHORIZED,
                "M_MISSING_TOKEN",
                "log in, and send the access token",
            )
        };
        let token = self.token.as_ref().ok_or_else(missing)?;
        self.api.host.require_records()?;
        self.api.accounts.session(token)
    }

    pub fn has_query(&self, parameter: &str) -> bool {
        self.uri.query().is_some_and(|query| query.split('&').any(|it| it == parameter))
    }

    /// The request, as ruma reads it.
    pub fn parse<R: IncomingRequest>(&self) -> Result<R, MatrixError> {
        // matrix-nio joins and leaves without a body.
        let mut request =
            http::Request::new(if self.body.is_empty() { b"{}" } else { &self.body[..] });
        *request.uri_mut() = self.uri.clone();
        let path = Vec::from_iter(self.path.iter().map(String::as_str));
        R::try_from_http_request_inner(request, &path).map_err(refusal_of)
    }
}

pub(crate) fn refusal_of(error: DeserializationError) -> MatrixError {
    match error {
        DeserializationError::Json(error) if error.is_data() => MatrixError::bad_json(error),
        DeserializationError::Json(error) => {
            MatrixError::new(StatusCode::BAD_REQUEST, "M_NOT_JSON", error)
        }
        error => MatrixError::invalid_param(error),
    }
}

/// One of ruma's responses.
pub(crate) fn reply(response: impl OutgoingResponse) -> Answer {
    let response = response.try_into_http_response::<Vec<u8>>().map_err(MatrixError::internal)?;
    Ok(response.map(Body::from))
}

/// A response that has events, which ruma's types cannot all carry, or a field of our own.
pub(crate) fn reply_json(body: impl Serialize) -> Answer {
    Ok(Json(body).into_response())
}

/// A response of JSON that keeps a `guard` for as long as any of it is in memory.
pub(crate) fn reply_holding(json: Vec<u8>, guard: impl Send + 'static) -> Response {
    struct Guarded<G>(Vec<u8>, G);
    impl<G> AsRef<[u8]> for Guarded<G> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    ([(header::CONTENT_TYPE, "application/json")], Bytes::from_owner(Guarded(json, guard)))
        .into_response()
}

/// The response `{}`.
pub(crate) fn done() -> Answer {
    reply_json(serde_json::Map::new())
}

/// One of our IDs or names as ruma's type.
pub(crate) fn id<T: TryFrom<String, Error: std::fmt::Display>>(
    id: impl ToString,
) -> Result<T, MatrixError> {
    T::try_from(id.to_string()).map_err(MatrixError::internal)
}

/// Middleware that lets clients in web pages use the API.
pub async fn allow_browsers(request: Request, next: Next) -> Response {
    let mut response = match *request.method() {
        Method::OPTIONS => StatusCode::NO_CONTENT.into_response(),
        _ => next.run(request).await,
    };
    let headers = FOR_BROWSERS.map(|(name, value)| {
        (header::HeaderName::from_static(name), HeaderValue::from_static(value))
    });
    response.headers_mut().extend(headers);
    response
}
