//! Questions to witnesses, and the statements that residents keep for their newcomers.

use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use roomstate_certificate::{
    Claim, Freshness, Hash, Link, Roots, Signed, Statement, StatementSignature,
};
use roomstate_event::EventId;
use roomstate_protocol::Backoff;
use roomstate_protocol::join::{Failure, Refusal, SignedParents};
use roomstate_protocol::witness::WitnessReply;

use super::costs;
use super::network::{Server, server_named};
use super::world::World;
use crate::misbehave::Conduct;

/// A question about some heads.
#[derive(Clone, Copy)]
pub struct Inquiry<'a> {
    pub asker: Server,
    pub heads: &'a [EventId],
    /// A resident that holds them.
    pub via: Server,
    pub patience: Duration,
}

/// What `signer` says that the heads resolve to. All liars tell the same story.
pub fn statement(world: &World, signer: Server, heads: &[EventId]) -> Statement {
    let state = Hash([world.conduct(signer).is_some().into(); 32]);
    let mut parents = Vec::from_iter(heads.iter().map(|&id| Link { id, seal: Hash([0; 32]) }));
    parents.sort_by_key(|link| link.id);
    let roots = Roots { state, closure: Hash([0; 32]), entries: 1 };
    Statement { create: EventId::from_bytes([0; 32]), claim: Claim::Resolution { parents, roots } }
}

/// Refuses or stalls, if that is the server's conduct.
pub async fn obstruct(world: &World, server: Server) -> Result<(), Failure> {
    match world.conduct(server) {
        Some(Conduct::Stall) => pending().await,
        Some(Conduct::Refuse | Conduct::Vouch) => Err(refusal(403)),
        _ => Ok(()),
    }
}

pub fn refusal(status: u16) -> Failure {
    Failure::Refused(Refusal { status, errcode: "M_UNKNOWN".into(), message: String::new() })
}

pub async fn ask(
    world: &World,
    witness: Server,
    inquiry: Inquiry<'_>,
) -> Result<WitnessReply, Failure> {
    let answering = answer(world, witness, inquiry);
    let reply = world.network.request((inquiry.asker, witness), inquiry.patience, answering).await;
    world.network.charge(inquiry.asker, costs::STATEMENT);
    reply.unwrap_or(Err(Failure::TimedOut))
}

async fn answer(
    world: &World,
    witness: Server,
    Inquiry { heads, via, .. }: Inquiry<'_>,
) -> Result<WitnessReply, Failure> {
    obstruct(world, witness).await?;
    world.residents[witness].questions.update(|count| count + 1);
    let (indices, began) = (world.events.borrow().indices(heads), world.clock.time());
    let (mut pauses, mut has_pulled) = (Backoff::new(&world.timers.witness.witness_looks), false);
    while !world.room(witness).log.has_all(&indices) {
        let waited = world.clock.time().since(began);
        if waited >= world.timers.witness.witness_patience {
            return Err(Failure::Busy("not resolved here".into(), world.timers.retry_hint));
        } else if waited >= world.timers.witness.witness_pull
            && !std::mem::replace(&mut has_pulled, true)
        {
            world.heard_from(witness, via, true);
        }
        let pause = pauses.fail(&mut *world.random());
        world.clock.sleep(pause).await;
    }
    let (now, events, mut room) = (world.clock.now(), world.events.borrow(), world.room(witness));
    world.network.charge(witness, costs::STATEMENT + room.resolve(&events, &indices));
    let signature = signature(world, witness, room.freshness(now, &events, &indices));
    let signed = Signed { statement: statement(world, witness, heads), signature };
    Ok(WitnessReply { signed, behind: 0, unix_ms: now.unix_ms as u64 })
}

/// Waits a moment for events that gossip may be about to bring.
pub async fn until_held(world: &World, server: Server, ids: &[EventId]) -> Option<()> {
    let (indices, end) =
        (world.events.borrow().indices(ids), world.clock.time() + world.timers.feed.feed_silence);
    while !world.room(server).log.has_all(&indices) {
        (world.clock.time() < end).then_some(())?;
        world.clock.sleep(Duration::from_millis(50)).await;
    }
    Some(())
}

/// Nobody checks a signature here, so none is made.
pub fn signature(world: &World, witness: Server, freshness: Freshness) -> StatementSignature {
    let server = world.network.name(witness).to_string();
    StatementSignature { server, key_id: String::new(), bytes: [0; 64], freshness }
}

/// Asks the witnesses that newcomers name about a resident's parents, for as long as any are named.
pub async fn keep_statements(world: Rc<World>, server: Server) {
    loop {
        let next_round = world.clock.time() + world.timers.join.kept_statements_round;
        if keep_one_round(&world, server).await == Some(0) {
            return;
        }
        world.clock.sleep_until(next_round).await;
    }
}

/// Returns how many witnesses were asked, unless a backlog is coming in.
async fn keep_one_round(world: &World, server: Server) -> Option<usize> {
    let (now, timers, kept) = (world.clock.now(), world.timers, &world.residents[server].kept);
    let chosen = world.room(server).choose(&world.events.borrow(), |parents, room| {
        match parents.is_amid_backlog(now.time) {
            true => Vec::new(),
            false => parents.choose_shared(now.time, room).to_vec(),
        }
    });
    chosen.first()?;
    let is_other = |name: &str| server_named(name) != server;
    let asked = kept.borrow_mut().begin_round(is_other, now, timers);
    let (parents, count) = (world.events.borrow().ids(chosen), asked.len());
    let patience = timers.join.kept_statements_timeout;
    let inquiry = Inquiry { asker: server, heads: &parents, via: server, patience };
    let replies = join_all(asked.iter().map(|name| ask(world, server_named(name), inquiry))).await;
    let ours = statement(world, server, &parents);
    let statements = replies.into_iter().flatten().map(|reply| reply.signed);
    let statements = statements.filter(|signed| signed.statement == ours).collect();
    kept.borrow_mut().end_round(asked, SignedParents { parents, statements }, timers);
    Some(count)
}
