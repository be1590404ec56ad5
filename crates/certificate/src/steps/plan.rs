//! What a certificate of steps starts from, and which steps it takes.

use hashbrown::HashMap;
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::Link;

use super::partial::Partial;
use super::transcript::Source;
use crate::{At, Claim, Finding, Invalid, RoomRef, StatementSignature};

/// The way from some anchors to an answer.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// What is taken as true.
    pub anchors: Vec<Anchor>,
    /// The events whose records are opened first, in this order, to reach seals below the anchors.
    pub ancestor_path: Vec<EventId>,
    /// The events to which steps are taken.
    pub steps: Vec<Pdu>,
}

/// A claim that a certificate starts from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Anchor {
    /// The claim.
    pub claim: Claim,
    /// Witnesses' signatures on it. The verifier may have others.
    pub signatures: Vec<StatementSignature>,
}

impl Plan {
    pub(super) fn run(
        &self,
        room: &RoomRef,
        at: &At,
        source: &mut dyn Source,
    ) -> Result<(Finding, Vec<Link>), Invalid> {
        let mut world = Partial::new(room, source)?;
        for Anchor { claim, .. } in &self.anchors {
            claim.links().iter().try_for_each(|&link| world.learn(link).map(drop))?;
            if let Claim::Resolution { parents, roots } = claim {
                world.assume(parents, *roots);
            }
        }
        self.ancestor_path.iter().try_for_each(|id| world.follow(id))?;
        self.ancestors_first(room, at)?.into_iter().try_for_each(|pdu| world.step(pdu))?;

        let events: Vec<_> = at.events().iter().map(|id| world.number(id)).collect();
        let (accepted, roots) = match at {
            At::Event(_) => {
                world.sealed(events[0]).map(|sealed| (sealed.accepted, sealed.before))?
            }
            At::Heads(_) => (true, world.resolution(&events)?),
        };
        let seals = events.into_iter().map(|event| world.link(event)).collect::<Result<_, _>>()?;
        Ok((
            Finding {
                room: room.clone(),
                at: at.clone(),
                accepted,
                state_hash: roots.state,
                entries: roots.entries,
            },
            seals,
        ))
    }

    /// The steps, each after those to its parents. Every one must lead to `at`.
    fn ancestors_first(&self, room: &RoomRef, at: &At) -> Result<Vec<&Pdu>, Invalid> {
        let mut left: HashMap<_, _> = self.steps.iter().map(|pdu| (pdu.id(), pdu)).collect();
        let mut stack: Vec<(EventId, Option<&Pdu>)> =
            at.events().iter().map(|id| (*id, None)).collect();
        let mut order = Vec::new();
        while let Some((id, entered)) = stack.pop() {
            order.extend(entered);
            if let Some(pdu) = left.remove(&id) {
                let implied = room.version.room_id_is_create_id().then_some(&room.create);
                stack.push((id, Some(pdu)));
                stack.extend(
                    pdu.prev_events()
                        .iter()
                        .chain(pdu.auth_events())
                        .chain(implied)
                        .map(|id| (*id, None)),
                );
            }
        }
        if left.is_empty() { Ok(order) } else { Err(Invalid::Surplus) }
    }
}
