//! Reading what other servers answer when we ask them to take or sign an event of ours.

use std::fmt::Display;

use axum::http::StatusCode;
use roomstate_event::json::Raw;
use roomstate_event::{POLICY_KEY_ID, Pdu, ServerName};
use roomstate_federation::{ClientError, MatrixError};
use roomstate_protocol::join::{MAX_REFERRALS, Referral};

use super::Matrix;

/// The residents that a member has named in place of an answer.
pub(super) fn referred(error: &ClientError) -> Vec<ServerName> {
    let ClientError::Refused(error) = error else { return Vec::new() };
    let residents = error.fields().into_iter().flat_map(|it: Referral| it.residents);
    residents.take(MAX_REFERRALS).collect()
}

/// The first refusal that any of the servers gave, or else 502, with what became of each. A 404
/// says nothing about the user, so it comes last, and counts only if no server may yet have the room.
pub(crate) fn all_failed(what: &str, failures: &[(impl Display, ClientError)]) -> MatrixError {
    let each: Vec<_> = failures.iter().map(|(name, error)| format!("{name}: {error}")).collect();
    let refusals = failures.iter().filter_map(|(_, error)| match error {
        _ if !referred(error).is_empty() => None,
        // 401 would tell our own client that its token is wrong.
        ClientError::Refused(error) if matches!(error.status.as_u16(), 400 | 403 | 404 | 429) => {
            Some(error.clone())
        }
        _ => None,
    });
    let may_have_it = |(_, error): &(_, ClientError)| match error {
        ClientError::Refused(it) => it.status.is_server_error() || it.status == 429,
        _ => true,
    };
    let refusals = refusals.filter(|it| it.status != 404 || !failures.iter().any(may_have_it));
    let refusal = refusals.min_by_key(|it| (it.status == 404, it.status == 429));
    let mut error = refusal.unwrap_or_else(|| bad_gateway("M_UNKNOWN", "", failures));
    error.message = format!("no server took {what} ({})", each.join("; "));
    error
}

/// A 502, with a retry hint if one of the servers has given one.
pub(crate) fn bad_gateway<T>(
    errcode: &'static str,
    message: &str,
    failures: &[(T, ClientError)],
) -> MatrixError {
    let hints = failures.iter().filter_map(|(_, error)| match error {
        ClientError::Refused(error) => error.retry_after(),
        _ => None,
    });
    MatrixError::new(StatusCode::BAD_GATEWAY, errcode, message).with_soonest_retry(hints)
}

/// The copy of our own event that `signer` has returned, if it is the same and both have signed.
pub(super) async fn countersigned(
    matrix: &Matrix,
    signer: &str,
    ours: &Pdu,
    returned: Option<&Raw>,
) -> Result<Pdu, ClientError> {
    let copy = returned.and_then(|json| Pdu::parse(json.get().as_bytes(), ours.version()).ok());
    let copy = copy.filter(|copy| copy.id() == ours.id() && copy.is_whole());
    let copy = copy.filter(|copy| copy.signatures().any(|it| it.server == signer));
    let signed = matrix.sync.keep_signed(Vec::from_iter(copy), signer).await.pop();
    let signed =
        signed.ok_or_else(|| ClientError::BadResponse("it has not signed the event".into()))?;
    // It may have dropped or replaced the policy server's signature.
    let of_policy = ours.signatures().filter(|it| it.key_id == POLICY_KEY_ID);
    Ok(of_policy.fold(signed, |copy, it| copy.with_signature(it.server, it.key_id, *it.bytes)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_server_s_404_counts_only_if_no_other_may_have_the_room() {
        let refused = |status| ClientError::Refused(MatrixError::new(status, "M_UNKNOWN", "no"));
        for (other, expected) in [
            (refused(StatusCode::NOT_FOUND), 404),
            (refused(StatusCode::FORBIDDEN), 403),
            (refused(StatusCode::TOO_MANY_REQUESTS), 429),
            (refused(StatusCode::SERVICE_UNAVAILABLE), 502),
            (ClientError::TimedOut, 502),
        ] {
            let failures = [("a.test", refused(StatusCode::NOT_FOUND)), ("b.test", other)];
            assert_eq!(all_failed("the join", &failures).status, expected);
        }
    }
}
