//! Stage 1 of a join that a server without certificates takes. The witnesses prove it instead.

use roomstate_certificate::{At, Basis, Claim, Finding, JoinProof, Policy, RoomRef, is_state};
use roomstate_event::{EventId, Pdu, RoomId, ServerName};
use roomstate_protocol::Timers;
use roomstate_protocol::join::first_entries;

use super::{SealedJoin, VerifiedJoin};
use crate::witness::{Inquiry, WitnessClient};

/// What enough witnesses have signed about a join's parents.
pub struct ProvenParents<'a> {
    witnesses: &'a WitnessClient,
    policy: &'a Policy,
    contact: &'a ServerName,
    proofs: Vec<JoinProof>,
}

impl<'a> ProvenParents<'a> {
    /// Asks the witnesses about the join's parents. Returns `None` if too few of them hold the
    /// room, answer or agree.
    pub async fn ask(
        (witnesses, policy): (&'a WitnessClient, &'a Policy),
        contact: &'a ServerName,
        join: &Pdu,
    ) -> Option<Self> {
        let parents = At::heads(join.prev_events().iter().copied());
        let room_id = join.room_id().into();
        let proofs = witnesses.join_proofs(policy, inquiry(&room_id, &parents, contact)).await?;
        Some(Self { witnesses, policy, contact, proofs })
    }

    /// Whether these entries are, but for members, exactly the state before the join.
    pub fn is_state(&self, entries: &[(String, String, EventId)]) -> bool {
        let JoinProof { members, signed } = &self.proofs[0];
        let Claim::Resolution { roots, .. } = &signed.statement.claim else { return false };
        let entries = entries.iter().map(|(event_type, key, id)| (&**event_type, &**key, *id));
        is_state(entries, roots.state, Some(*members))
    }

    /// Asks for the join's own seal and verdict, once the contact has passed it on to the witnesses.
    /// `state` has events of one that [`is_state`](Self::is_state) has accepted.
    pub async fn verify(self, join: &Pdu, create: &Pdu, state: &[Pdu]) -> Option<VerifiedJoin> {
        let (room_id, at, policy) = (join.room_id().into(), At::heads([join.id()]), self.policy);
        let asking =
            self.witnesses.until_upheld(policy, inquiry(&room_id, &at, self.contact), |_| true);
        let statements = Vec::from_iter(self.proofs.into_iter().map(|proof| proof.signed));
        let (Claim::Resolution { roots: before, .. }, Claim::Resolution { parents, roots: after }) =
            (statements[0].statement.claim.clone(), asking.await.0?.pop()?.signed.statement.claim)
        else {
            return None;
        };
        // A join changes the state exactly if the rules accept it.
        if before.state == after.state || statements[0].statement.create != create.id() {
            return None;
        }
        let is_proven_entry = |event: &&Pdu| {
            let key = (event.event_type(), event.state_key().unwrap_or("-"));
            key.1.is_empty()
                && first_entries(join.sender()).contains(&key)
                && !event.is_too_redacted()
        };
        let witnesses =
            Vec::from_iter(statements.iter().map(|it| ServerName::from(&it.signature.server)));
        Some(VerifiedJoin {
            has_policy: None,
            create: create.clone(),
            join: join.clone(),
            finding: Finding {
                room: RoomRef::of(create),
                at: At::Event(join.id()),
                accepted: true,
                state_hash: before.state,
                entries: before.entries,
            },
            residents: witnesses.clone(),
            basis: Basis::Witnesses { witnesses, threshold: policy.threshold() },
            notary_appointments: None,
            sealed: Some(SealedJoin { seal: parents[0], statements, certificate: Vec::new() }),
            entries: state.iter().filter(is_proven_entry).cloned().collect(),
            sender: self.contact.into(),
        })
    }
}

fn inquiry<'a>(room_id: &'a RoomId, at: &'a At, via: &'a ServerName) -> Inquiry<'a> {
    let timeout = Timers::DEFAULT.witness.witness_patience + Timers::DEFAULT.witness.vouching;
    Inquiry { room_id, at, via, timeout }
}
