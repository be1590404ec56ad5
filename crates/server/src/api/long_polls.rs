//! Keeping long polls from taking every connection, so that `/health` and sends still get one.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, Request, State};
use axum::http::header::CONNECTION;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use roomstate_federation::MatrixError;
use tokio::sync::Semaphore;

use super::timeline::TimeoutQuery;
use crate::Server;

/// One in this many connections is kept for other requests.
const RESERVED_SHARE: usize = 8;
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(super) fn places(server: &Server) -> Arc<Semaphore> {
    let connections = server.settings().limits.connections;
    Semaphore::new(connections - connections / RESERVED_SHARE).into()
}

/// Refuses a request that may wait, once all places are taken.
pub(super) async fn limit(
    State(places): State<Arc<Semaphore>>,
    request: Request,
    next: Next,
) -> Response {
    let may_wait = Query::<TimeoutQuery>::try_from_uri(request.uri()).is_ok_and(|it| it.may_wait());
    let Ok(_place) = places.try_acquire_many(may_wait.into()) else {
        let reason = "too many long polls are open: raise `limits.connections`";
        return ([(CONNECTION, "close")], MatrixError::overloaded(reason, RETRY_AFTER))
            .into_response();
    };
    next.run(request).await
}
