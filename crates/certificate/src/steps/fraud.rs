//! Fraud proofs: one server's own statements, and the computation that they contradict.
//!
//! An honest server's statements are all true, and nothing that follows from true statements by
//! hashes and steps can contradict them. So no honest server can be convicted.

use roomstate_event::codec::DecodeError;
use roomstate_event::{EventId, Keys, Pdu};

use super::contents::{Case, within_limits};
use super::partial::Partial;
use super::transcript::{Recorder, Source, Transcript};
use super::{Anchor, MAX_INVITE_KEYS, Plan, wrong_room};
use crate::invalid::require;
use crate::{Claim, Conviction, Invalid, Kind, RoomRef, Signed, Statement, authorship};

/// The case against one server.
#[derive(Clone, Debug)]
pub struct Accusation {
    /// One or two statements that it signed.
    pub statements: Vec<Signed>,
    /// The events whose records are opened, in this order.
    pub ancestor_path: Vec<EventId>,
    /// The event whose step it got wrong, if that is the fault.
    pub step: Option<Pdu>,
}

/// Makes a fraud proof. `source` must give the accused's own record for the seal that is wrong.
pub fn prove_fraud(
    room: &RoomRef,
    accusation: Accusation,
    source: &mut dyn Source,
) -> Result<Vec<u8>, Invalid> {
    let anchor = |signed: Signed| Anchor {
        claim: signed.statement.claim,
        signatures: vec![signed.signature],
    };
    let plan = Plan {
        anchors: accusation.statements.into_iter().map(anchor).collect(),
        ancestor_path: accusation.ancestor_path,
        steps: accusation.step.iter().map(authorship::bare).collect(),
    };
    let transcript = Transcript { signers: Some(Default::default()), ..Transcript::default() };
    let mut recorder = Recorder { source, transcript };
    let Refutation { needed, needs_signers, .. } = refute(room, &plan, &mut recorder, true)?;
    recorder.transcript.signers.take_if(|_| !needs_signers);
    let case = Case { room: room.clone(), transcript: recorder.transcript, plan: needed };
    within_limits(case.to_bytes(), &case.transcript, &case.plan)
}

/// Checks a fraud proof. It needs the accused's key, and nothing else.
pub fn check_fraud(proof: &[u8], keys: &Keys) -> Result<Conviction, Invalid> {
    check_fraud_within(proof, keys, usize::MAX)
}

/// Like [`check_fraud`], but refuses a proof that would take more than about `memory_bytes` to decode.
pub fn check_fraud_within(
    proof: &[u8],
    keys: &Keys,
    memory_bytes: usize,
) -> Result<Conviction, Invalid> {
    if Kind::of(proof)? == Kind::WrongRoom {
        let (signed, event) = wrong_room::check(proof, keys)?;
        let (server, statements) = (signed.signature.server, vec![signed.statement]);
        return Ok(Conviction { server, event, statements });
    }
    let Case { room, mut transcript, plan } = Case::from_bytes_within(proof, memory_bytes)?;
    require(
        plan.anchors.len() <= 2 && plan.steps.len() <= 1,
        "a fraud proof has too many statements or steps",
    )?;
    plan.steps.iter().try_for_each(authorship::check_bare)?;

    let (mut accused, mut statements) = (None, Vec::new());
    for anchor in &plan.anchors {
        let [signature] = &anchor.signatures[..] else {
            return Err(DecodeError("a statement needs one signature").into());
        };
        require(
            *accused.get_or_insert(&signature.server) == &signature.server,
            "the statements are by different servers",
        )?;
        let statement = Statement { create: room.create, claim: anchor.claim.clone() };
        statement.check(signature, keys)?;
        statements.push(statement);
    }
    let server = accused.ok_or(Invalid::NoFraud)?.clone();
    let names_signers = transcript.signers.is_some();
    let Refutation { event, needed, needs_signers } =
        refute(&room, &plan, &mut transcript, names_signers)?;
    transcript.check_all_read()?;
    if (needed.ancestor_path.len(), needed.steps.len(), needs_signers)
        != (plan.ancestor_path.len(), plan.steps.len(), names_signers)
    {
        return Err(Invalid::Surplus);
    }
    Ok(Conviction { server, event, statements })
}

/// The room that a fraud proof is about. Nothing is checked, and no step is taken.
pub fn room_of_fraud(proof: &[u8]) -> Result<RoomRef, Invalid> {
    let kind = if Kind::of(proof)? == Kind::WrongRoom { Kind::WrongRoom } else { Kind::Fraud };
    Ok(RoomRef::read(&mut super::contents::decoder(proof, kind)?)?)
}

/// Where a plan meets a contradiction.
struct Refutation {
    event: EventId,
    /// As much of the plan as that takes.
    needed: Plan,
    /// Whether it would be too costly without the signers of its invites.
    needs_signers: bool,
}

fn refute(
    room: &RoomRef,
    plan: &Plan,
    source: &mut dyn Source,
    names_signers: bool,
) -> Result<Refutation, Invalid> {
    let mut needed = Plan { anchors: plan.anchors.clone(), ..Plan::default() };
    let mut world = Partial::new(room, source)?;
    world.unnamed_invites = names_signers.then_some(0);
    match run(&mut world, plan, &mut needed) {
        Err(Invalid::Contradiction(event)) => {
            Ok(Refutation { event, needed, needs_signers: world.invite_keys > MAX_INVITE_KEYS })
        }
        Err(other) => Err(other),
        Ok(()) => Err(Invalid::NoFraud),
    }
}

fn run(world: &mut Partial, plan: &Plan, needed: &mut Plan) -> Result<(), Invalid> {
    for &link in plan.anchors.iter().flat_map(|anchor| anchor.claim.links()) {
        world.learn(link)?;
    }
    for id in &plan.ancestor_path {
        needed.ancestor_path.push(*id);
        world.follow(id)?;
    }
    for pdu in &plan.steps {
        needed.steps.push(pdu.clone());
        world.step(pdu)?;
    }
    for anchor in &plan.anchors {
        if let Claim::Resolution { parents, roots } = &anchor.claim {
            let events: Vec<_> = parents.iter().map(|parent| world.number(&parent.id)).collect();
            if let Some(first) = parents.first()
                && world.resolution(&events)? != *roots
            {
                return Err(Invalid::Contradiction(first.id));
            }
        }
    }
    Ok(())
}
