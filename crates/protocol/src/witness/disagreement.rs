//! Whom a server without the room asks to dispute with whom.

use roomstate_certificate::{At, Signed};

/// How many servers are asked to dispute one statement.
const MAX_OPPONENTS: usize = 3;

/// The statements that others contradict, each with the servers that have signed something else.
/// Each of `statements` comes with the events that its signer was asked about.
///
/// The statement with the least support comes first, since it is the likeliest lie, and its
/// opponents with the most support come first too.
pub fn accusations(statements: &[(At, Signed)]) -> Vec<(&Signed, Vec<&str>)> {
    let support = |signed: &Signed| {
        statements.iter().filter(|(_, other)| other.statement == signed.statement).count()
    };
    let mut by_support = Vec::from_iter(statements);
    by_support.sort_by_cached_key(|(_, signed)| support(signed));
    let mut accusations = Vec::new();
    for (at, suspect) in &by_support {
        let contradicts = |(other_at, other): &&&(At, Signed)| {
            other_at == at
                && other.statement != suspect.statement
                && other.signature.server != suspect.signature.server
        };
        let opponents = by_support.iter().rev().filter(contradicts).take(MAX_OPPONENTS);
        let opponents = Vec::from_iter(opponents.map(|(_, other)| other.signature.server.as_str()));
        if !opponents.is_empty() {
            accusations.push((suspect, opponents));
        }
    }
    accusations
}
