//! A newcomer's requests to one resident, and the checks of what it was told.

use anyhow::{Context, Result, ensure};
use roomstate_certificate::chunk::check_entry;
use roomstate_certificate::{At, Conditional, Finding, RoomRef, Statement, Trust};
use roomstate_event::{EventId, Keys, Pdu, SigningKey, Template};
use roomstate_federation::{Client, KeyDocument, Lane, escape, now_ms};
use roomstate_protocol::join::{Welcome, first_entries};
use roomstate_protocol::witness::{Question, WitnessReply};
use roomstate_room::{Log, Room};
use serde::Deserialize;

use crate::bench::rooms::fill;
use crate::bench::server::get;

/// What a resident has claimed. In place of witnesses, a second room recomputes it afterwards.
pub struct Claimed {
    statement: Statement,
    /// What a welcome proves if the statement is true.
    finding: Option<Finding>,
    /// The size of the certificate, and of the whole answer.
    pub bytes: [usize; 2],
}

#[derive(Deserialize)]
struct Offer {
    event: Place,
}

#[derive(Deserialize)]
struct Place {
    prev_events: Vec<EventId>,
    auth_events: Vec<EventId>,
    depth: u64,
}

/// Stage 1 for a new user, with every check but that of the witnesses' signatures.
pub async fn join(client: &Client, resident: &SigningKey, room: &RoomRef) -> Result<Claimed> {
    let (user, event) = offer(client, resident, room).await?;
    let template = Template {
        room_id: room.room_id.to_string(),
        sender: user.clone(),
        event_type: "m.room.member".into(),
        state_key: Some(user.clone()),
        content: r#"{"membership":"join"}"#.into(),
        prev_events: event.prev_events,
        auth_events: event.auth_events,
        depth: event.depth,
        origin_server_ts: now_ms(),
    };
    let join = template.build(room.version)?.sign(client.signing_key());
    let path = format!("/_roomstate/v1/rooms/{}/join", escape(&room.room_id));
    let request = client.put(resident.server(), path);
    let answer = request.lane(Lane::Join).bytes(join.to_json()).send().await?.bytes().await?;

    let (welcome, at) = (Welcome::from_bytes(&answer)?, At::Event(join.id()));
    let keys = public([resident, client.signing_key()]);
    welcome.statement.check(&keys)?;
    let conditional = Conditional::read(&welcome.certificate, Trust::new(&at, &keys))?;
    let (statement, finding) = (welcome.statement.statement, conditional.unverified().clone());
    ensure!(finding.accepted && conditional.statements().eq([statement.clone()]), "a bad welcome");
    for (proof, (event_type, state_key)) in welcome.entries.iter().zip(first_entries(&user)) {
        check_entry(proof, room, finding.state_hash, event_type, state_key)?;
    }
    let bytes = [welcome.certificate.len(), answer.len()];
    Ok(Claimed { statement, finding: Some(finding), bytes })
}

/// What a newcomer wants of a witness: a template, its key, and its word on some parents.
pub async fn ask(client: &Client, witness: &SigningKey, room: &RoomRef, at: At) -> Result<Claimed> {
    offer(client, witness, room).await?;
    let request = client.get(witness.server(), "/_matrix/key/v2/server").lane(Lane::Join);
    let document = request.send().await?.bytes().await?;
    KeyDocument::parse(str::from_utf8(&document)?).context("a bad key document")?;
    let path = format!("/_roomstate/v1/rooms/{}/statement", escape(&room.room_id));
    let request = client.post(witness.server(), path).lane(Lane::Join);
    let answer = request.json(&Question::from(at.clone())).send().await?.bytes().await?;
    let WitnessReply { signed, .. } = WitnessReply::from_bytes(&answer)?;
    signed.check(&public([witness]))?;
    ensure!(signed.statement.claim.at() == at, "a word on other events");
    Ok(Claimed { statement: signed.statement, finding: None, bytes: [0, answer.len()] })
}

/// Gives the oracle the events that the local API at `url` has from position `from` on. Joins
/// that timed out may have been saved, and be parents of others.
pub fn catch_up(oracle: &mut Room<impl Log>, url: &str, from: usize) -> Result<()> {
    let lines = get(&format!(
        "{url}/_roomstate/v1/rooms/{}/export?partial=true&from={from}",
        oracle.room_id()
    ))?;
    let version = oracle.version();
    lines.lines().try_for_each(|line| fill(oracle, [&Pdu::parse(line.as_bytes(), version)?]))
}

impl Claimed {
    /// The create event of the room that this is about.
    pub fn create(&self) -> EventId {
        self.statement.create
    }

    /// Whether a room that has the events says the same.
    pub fn is_true(&self, oracle: &mut Room<impl Log>) -> bool {
        oracle.statement(&self.statement.claim.at()).is_ok_and(|it| it == self.statement)
            && self.finding.iter().all(|it| oracle.finding(&it.at).is_ok_and(|ours| ours == *it))
    }
}

/// A new user, and the place that the resident offers for their join.
async fn offer(client: &Client, resident: &SigningKey, room: &RoomRef) -> Result<(String, Place)> {
    let user = format!("@u{}:{}", rand::random::<u64>(), client.signing_key().server());
    let (room_id, version) = (escape(&room.room_id).to_string(), room.version.as_str());
    let path =
        format!("/_matrix/federation/v1/make_join/{room_id}/{}?ver={version}", escape(&user));
    let request = client.get(resident.server(), path).lane(Lane::Join);
    let Offer { event } = request.send().await?.json().await?;
    Ok((user, event))
}

fn public<const N: usize>(secrets: [&SigningKey; N]) -> Keys {
    let mut keys = Keys::default();
    for key in secrets {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    keys
}
