//! What both listeners have in common: errors in Matrix's shape, metrics and the request log.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use roomstate_federation::MatrixError;

use crate::{AppState, Server};

const MAX_REJECTION_BYTES: usize = 4096;

pub(crate) fn finish(routes: Router<AppState>, server: &Arc<Server>) -> Router {
    let wrong_method =
        MatrixError::new(StatusCode::METHOD_NOT_ALLOWED, "M_UNRECOGNIZED", "not with that method");
    routes
        .route_layer(middleware::from_fn_with_state(server.clone(), crate::gate::guard))
        .fallback(async || MatrixError::unrecognized())
        .method_not_allowed_fallback(async move || wrong_method)
        .layer(middleware::from_fn_with_state(server.clone(), observe))
        .with_state(AppState(server.clone()))
}

async fn observe(State(server): State<Arc<Server>>, request: Request, next: Next) -> Response {
    let route = request.extensions().get().map_or("unknown", MatchedPath::as_str).to_owned();
    if route == "/health" {
        return next.run(request).await;
    }
    let (start, method) = (Instant::now(), request.method().clone());
    let response = in_matrix_shape(next.run(request).await).await;
    let (status, seconds) = (response.status().as_u16(), start.elapsed().as_secs_f64());
    tracing::debug!(%method, route, status, seconds, "answered");
    let (metrics, labels) = (server.metrics(), [("route", route)]);
    metrics.request_seconds.get_or_create(&labels).observe(seconds);
    let [route] = labels;
    metrics.requests.get_or_create(&[route, ("status", status.to_string())]).inc();
    response
}

/// Gives Matrix's error shape to axum's plain-text refusals of a path or a query.
async fn in_matrix_shape(response: Response) -> Response {
    let (status, kind) = (response.status(), response.headers().get(header::CONTENT_TYPE));
    if !status.is_client_error() || !kind.is_some_and(|it| it.as_bytes().starts_with(b"text/plain"))
    {
        return response;
    }
    let text = axum::body::to_bytes(response.into_body(), MAX_REJECTION_BYTES).await;
    let message = String::from_utf8_lossy(text.as_deref().unwrap_or_default());
    MatrixError::new(status, "M_INVALID_PARAM", message).into_response()
}
