//! Who a task is working for, so that no handler can forget to charge for what it does.

use std::sync::{Arc, OnceLock};

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use futures::{StreamExt, stream};
use roomstate_event::ServerName;
use roomstate_protocol::admission::Sender;

use crate::ClientAddress;

tokio::task_local! {
    static CALLER: Arc<Caller>;
}

struct Caller {
    address: ClientAddress,
    /// Set once the request's signature has been checked.
    name: OnceLock<ServerName>,
}

/// The remote server whose request this task is answering. Until its signature has been checked,
/// its address stands for its name. A task that a handler spawns has no caller.
pub fn caller() -> Option<Sender> {
    let sender = |caller: &Arc<Caller>| {
        let address = caller.address.0;
        let name = caller.name.get().cloned().or_else(|| Some(address?.to_string().into()))?;
        Some(Sender { name, address })
    };
    CALLER.try_with(sender).ok().flatten()
}

/// Middleware that makes [`caller`] work in a handler, and in the stream that it answers with.
pub async fn track_caller(request: Request, next: Next) -> Response {
    let address = request.extensions().get().copied().unwrap_or_default();
    let caller = Arc::new(Caller { address, name: OnceLock::new() });
    let response = CALLER.scope(caller.clone(), next.run(request)).await;
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    response.map(|body| {
        let mut pieces = body.into_data_stream();
        Body::from_stream(stream::poll_fn(move |context| {
            CALLER.sync_scope(caller.clone(), || pieces.poll_next_unpin(context))
        }))
    })
}

/// Records that the caller has proven its name.
pub(crate) fn note_signer(name: &str) {
    let _ = CALLER.try_with(|caller| caller.name.set(name.into()));
}
