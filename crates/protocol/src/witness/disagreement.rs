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

#[cfg(test)]
mod tests {
    use roomstate_certificate::{Claim, Hash, Link, Statement};
    use roomstate_event::{EventId, SigningKey};

    use super::*;

    /// Who is accused and by whom, when each server signs this seal for this event.
    fn accused(signers: &[(&str, u8, u8)]) -> Vec<String> {
        let sign = |&(server, event, seal): &(&str, u8, u8)| {
            let link = Link { id: EventId::from_bytes([event; 32]), seal: Hash([seal; 32]) };
            let statement =
                Statement { create: EventId::from_bytes([0; 32]), claim: Claim::Seal(link) };
            (At::Event(link.id), statement.sign(&SigningKey::from_seed(server, "a", [7; 32])))
        };
        let statements = Vec::from_iter(signers.iter().map(sign));
        let describe = |(suspect, mut opponents): (&Signed, Vec<&str>)| {
            opponents.sort_unstable();
            format!("{} by {}", suspect.signature.server, opponents.join(" "))
        };
        accusations(&statements).into_iter().map(describe).collect()
    }

    #[test]
    fn the_statement_with_the_least_support_is_disputed_first_and_the_others_too() {
        let all = accused(&[("a", 1, 1), ("b", 1, 1), ("liar", 1, 2)]);
        assert_eq!(all, ["liar by a b", "a by liar", "b by liar"]);
    }

    #[test]
    fn servers_that_agree_or_were_asked_about_other_events_dispute_nothing() {
        assert!(accused(&[("a", 1, 1), ("b", 1, 1), ("c", 2, 2)]).is_empty());
    }

    #[test]
    fn no_server_is_asked_to_dispute_with_itself() {
        assert!(accused(&[("liar", 1, 1), ("liar", 1, 2)]).is_empty());
    }
}
