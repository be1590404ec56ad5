//! Why a join fails, and the HTTP response for each reason.

use axum::http::StatusCode;
use roomstate_federation::MatrixError;
use roomstate_protocol::join::{Failure, NotJoined};

use super::MAX_CONTACTS;
use crate::{JobError, errors};

/// Why a join is not made, found or forgotten.
#[derive(Clone, Debug, thiserror::Error)]
pub enum JoinError {
    /// There is no join of that room.
    #[error("this server has not joined that room")]
    NotFound,
    /// The room is named by an alias.
    #[error("a join needs the room's ID, and not an alias")]
    Alias,
    /// The user belongs to another server than this one, which is named.
    #[error("the user must be of the form @name:{0}")]
    ForeignUser(String),
    /// The room was joined by another user.
    #[error("{first} has joined that room already, so {further} joins through the local API")]
    OtherUser {
        /// The user who has joined.
        first: String,
        /// The user who asks now.
        further: String,
    },
    /// The room is held, and was not joined.
    #[error("this server holds that room already: change the user's membership instead")]
    Held,
    /// The contacts are too few, too many or no servers.
    #[error("`via` must name 1 to {MAX_CONTACTS} other servers")]
    Contacts,
    /// Too many joins are in stage 1.
    #[error("too many joins are under way")]
    TooMany,
    /// The join no longer counts, for this reason.
    #[error("{0}, so what this server holds of the room is no longer current. It can join again")]
    Withdrawn(String),
    /// No contact has given a join that could be verified.
    #[error("{}", describe(outcome, user))]
    Unverifiable {
        /// The user who was to join.
        user: String,
        /// What became of each contact, and of the join events.
        outcome: Box<NotJoined>,
    },
    /// This server's own work has failed, or a join through a server that speaks only Matrix.
    #[error(transparent)]
    Failed(#[from] JobError),
}

impl From<JoinError> for MatrixError {
    fn from(error: JoinError) -> Self {
        match error {
            JoinError::Failed(error) => error.into(),
            JoinError::Unverifiable { ref outcome, .. } => response_for(outcome, error.to_string()),
            JoinError::NotFound => Self::not_found(error),
            JoinError::TooMany => errors::overloaded(error),
            JoinError::Withdrawn(_) => errors::unavailable(error),
            _ => Self::invalid_param(error),
        }
    }
}

fn describe(outcome: &NotJoined, user: &str) -> String {
    let each = outcome.contacts.iter().map(|(name, failure)| format!("{name}: {failure}"));
    let mut message = format!(
        "no contact gave a join that could be verified ({})",
        Vec::from_iter(each).join("; ")
    );
    if !outcome.maybe_saved.is_empty() {
        message += &format!(
            ". {user} may be in the room all the same, because a resident may have saved the join. \
             Asking again carries on with the same join event"
        );
    }
    message
}

/// The response has a contact's own status and `errcode`, if most have refused the user alike.
fn response_for(outcome: &NotJoined, message: String) -> MatrixError {
    let mut error =
        MatrixError::new(StatusCode::BAD_GATEWAY, "M_UNABLE_TO_AUTHORISE_JOIN", message);
    if outcome.are_most_plain {
        (error.status, error.errcode) = (StatusCode::NOT_FOUND, "M_UNRECOGNIZED".into());
    } else if let Some(refusal) = &outcome.refusal {
        error.status = StatusCode::from_u16(refusal.status).unwrap_or(error.status);
        error.errcode = refusal.errcode.clone().into();
    } else {
        // Only a contact that has answered has promised anything.
        let hints = outcome.contacts.iter().filter_map(|(_, failure)| match failure {
            Failure::Busy(_, hint) => Some(*hint),
            _ => None,
        });
        error = error.with_soonest_retry(hints);
    }
    let events = Vec::from_iter(outcome.maybe_saved.iter().map(|join| join.id().to_string()));
    if events.is_empty() { error } else { error.with("maybe_saved", events) }
}
