//! Checking a welcome, and what a join has established once that has passed.

use roomstate_certificate::chunk::check_entry;
use roomstate_certificate::steps::Draft;
use roomstate_certificate::{
    At, Basis, Conditional, Finding, Invalid, Link, RoomRef, Signed, Trust, Verified,
};
use roomstate_event::{Pdu, ServerName};
use roomstate_protocol::join::{Failure, Joined, Welcome, first_entries};

/// All that stage 1 has established.
#[derive(Clone, Debug)]
pub struct VerifiedJoin {
    /// The room's create event. Its ID is proven, but its signatures have not been checked.
    pub create: Pdu,
    /// The user's signed join, which the rules accept.
    pub join: Pdu,
    /// The state before the join.
    pub finding: Finding,
    /// What the finding rests on.
    pub basis: Basis,
    /// If its witnesses are the room's notaries, their appointments.
    pub notary_appointments: Option<Vec<String>>,
    /// What the `witnesses` basis gives beside the finding. The `history` basis computes no seals.
    pub sealed: Option<SealedJoin>,
    /// The create, power-levels, join-rules and own membership events of that state, if any.
    pub entries: Vec<Pdu>,
    /// Whether the room has a policy entry, if the sender has said so.
    pub has_policy: Option<bool>,
    /// The resident that has saved the join and sent the certificate.
    pub sender: ServerName,
    /// Servers that hold the room: first those that were only named, and last the contacts.
    pub residents: Vec<ServerName>,
}

/// The seals that a join on the `witnesses` basis has proven, and their evidence.
#[derive(Clone, Debug)]
pub struct SealedJoin {
    /// The join's own seal.
    pub seal: Link,
    /// The witnesses' statements. All have one claim: the seals of the join's parents, and the
    /// roots of the state before the join.
    pub statements: Vec<Signed>,
    /// The sender's certificate. It is empty if the sender speaks only Matrix, or after a redaction.
    pub certificate: Vec<u8>,
}

/// A join that has passed stage 1.
pub(super) struct Passed {
    pub verified: VerifiedJoin,
    pub joined: Joined,
    pub certificate_bytes: u64,
}

impl VerifiedJoin {
    /// Checks a welcome under the witnesses' statements in `trust`.
    pub(super) fn on_witnesses(
        join: Pdu,
        welcome: &Welcome,
        trust: Trust,
    ) -> Result<Self, Failure> {
        if Draft::from_bytes(&welcome.certificate)?.0.plan.steps.len() > 1 {
            return Err(invalid("the certificate takes more than the one step to the join"));
        }
        let conditional = Conditional::read(&welcome.certificate, trust)?;
        if conditional.sender() != welcome.statement.signature.server
            || !conditional.statements().eq([welcome.statement.statement.clone()])
        {
            return Err(invalid("the certificate does not start from its own statement"));
        }
        let verified = conditional.into_verified(trust).map_err(|invalid| match invalid {
            Invalid::TooFewWitnesses { .. } => Failure::Unvouched,
            other => other.into(),
        })?;
        let sealed = verified.seals.first().map(|&seal| SealedJoin {
            seal,
            statements: trust.statements.into(),
            certificate: welcome.certificate.clone(),
        });
        Ok(Self { sealed, ..Self::with_welcome(verified, join, welcome)? })
    }

    /// Checks the rest of a welcome against the state hash that a certificate has proven.
    pub(super) fn with_welcome(
        verified: Verified,
        join: Pdu,
        welcome: &Welcome,
    ) -> Result<Self, Failure> {
        let Verified { finding, basis, .. } = verified;
        if (&*finding.room.room_id, finding.room.version) != (join.room_id(), join.version()) {
            return Err(Invalid::OtherRoom(finding.room.create).into());
        }
        if !finding.accepted || finding.at != At::Event(join.id()) {
            return Err(invalid("the join that it has taken is rejected"));
        }
        let mut entries = Vec::new();
        for (proof, (kind, key)) in welcome.entries.iter().zip(first_entries(join.sender())) {
            entries.extend(check_entry(proof, &finding.room, finding.state_hash, kind, key)?);
        }
        let create = create_event_in(welcome, &finding.room);
        Ok(Self {
            create: create.ok_or_else(|| invalid("the create event is not the room's"))?,
            join: countersigned(join, welcome),
            finding,
            basis,
            notary_appointments: None,
            sealed: None,
            entries,
            has_policy: Some(crate::policy_server::has_hint(&welcome.create)),
            sender: welcome.statement.signature.server.as_str().into(),
            residents: welcome.residents.to_vec(),
        })
    }
}

/// The join with its authoriser's signature, which the certificate's one step has. No other resident
/// takes a restricted join without that.
fn countersigned(join: Pdu, welcome: &Welcome) -> Pdu {
    let Ok((draft, _)) = Draft::from_bytes(&welcome.certificate) else { return join };
    let copies = draft.plan.steps.iter().filter(|step| step.id() == join.id());
    let signatures = copies.flat_map(Pdu::signatures).filter(|it| {
        it.server != join.origin() && join.required_signers().any(|server| server == it.server)
    });
    signatures.fold(join.clone(), |copy, it| copy.with_signature(it.server, it.key_id, *it.bytes))
}

/// The welcome's copy of the room's create event. Before version 11 a redacted copy has the same ID
/// but names no notaries, so only a whole one will do.
pub(super) fn create_event_in(welcome: &Welcome, room: &RoomRef) -> Option<Pdu> {
    let create = Pdu::parse(welcome.create.as_bytes(), room.version).ok()?;
    (create.id() == room.create && (create.is_whole() || !create.needs_whole())).then_some(create)
}

pub(super) fn invalid(reason: &str) -> Failure {
    Failure::Invalid(reason.into())
}

#[cfg(test)]
mod tests {
    use roomstate_certificate::Policy;
    use roomstate_event::{Keys, RoomVersion};

    use super::*;

    /// Before version 11 redaction takes the notaries out of a create event, and leaves its ID.
    #[test]
    fn a_welcome_with_a_redacted_create_event_is_refused() {
        let read = |name| std::fs::read(format!("../../docs/vectors/join/v10/{name}")).unwrap();
        let parse = |json: &[u8]| Pdu::parse(json, RoomVersion::V10).unwrap();
        let (join, keys) =
            (parse(&read("join.json")), Keys::from_json(&read("keys.json")).unwrap());
        let policy: Policy = serde_json::from_slice(&read("policy.json")).unwrap();
        let statements =
            ["1.statement", "2.statement"].map(|name| Signed::from_bytes(&read(name)).unwrap());
        let at = At::Event(join.id());
        let trust =
            Trust { policy: Some(&policy), statements: &statements, ..Trust::new(&at, &keys) };

        let mut welcome = Welcome::from_bytes(&read("welcome.bin")).unwrap();
        assert!(VerifiedJoin::on_witnesses(join.clone(), &welcome, trust).is_ok());
        welcome.create = parse(welcome.create.as_bytes()).redacted().to_json();
        assert!(VerifiedJoin::on_witnesses(join, &welcome, trust).is_err());
    }
}
