//! Keeping long polls from taking every connection, so that `/health` and sends still get one.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, Request, State};
use axum::http::header::CONNECTION;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use roomstate_federation::{MatrixError, descriptors};
use tokio::sync::Semaphore;

use super::timeline::TimeoutQuery;

/// One in this many connections is kept for other requests.
const RESERVED_SHARE: usize = 8;
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The places for one listener's long polls, and the setting that gives more.
#[derive(Clone)]
pub(crate) struct Places(Arc<Semaphore>, &'static str);

pub(crate) fn places(connections: usize, setting: &'static str) -> Places {
    let (connections, setting) =
        (connections, setting).min((descriptors::limit() / 4 * 3, "the limit on open files"));
    Places(Semaphore::new(connections - connections / RESERVED_SHARE).into(), setting)
}

/// Refuses a request that may wait, once all places are taken.
pub(crate) async fn limit(
    State(Places(places, setting)): State<Places>,
    request: Request,
    next: Next,
) -> Response {
    let may_wait = Query::<TimeoutQuery>::try_from_uri(request.uri()).is_ok_and(|it| it.may_wait());
    let Ok(_place) = places.try_acquire_many(may_wait.into()) else {
        let reason = format!("too many long polls are open: raise {setting}");
        return ([(CONNECTION, "close")], MatrixError::overloaded(reason, RETRY_AFTER))
            .into_response();
    };
    next.run(request).await
}
