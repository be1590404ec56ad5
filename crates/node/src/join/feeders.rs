//! Who could feed a server whose join a Matrix server has taken.
//!
//! That server sends no feed, and a feeder does not count as a witness. So a member needs one more
//! resident than the witnesses that have proven its join.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roomstate_event::ServerName;
use roomstate_federation::{Client, Lane};
use roomstate_protocol::Timers;
use roomstate_protocol::feed::wire::{Place, PlaceRequest};
use roomstate_protocol::join::MAX_RESIDENTS;

use super::VerifiedJoin;
use crate::room_path;

const MAX_ANSWER_BYTES: usize = 64 << 10;

/// Residents other than those witnesses, from the first of them that knows any.
pub(super) async fn find(client: &Client, verified: &VerifiedJoin) -> Vec<ServerName> {
    let VerifiedJoin { join, residents: witnesses, sender, .. } = verified;
    let mut answers = FuturesUnordered::new();
    for witness in witnesses {
        let request = client.post(witness, room_path(join.room_id(), "place")).lane(Lane::Join);
        let request = request.json(&PlaceRequest { join: join.id() });
        let request = request.timeout(Timers::DEFAULT.join.join_request);
        let sending = request.max_response_bytes(MAX_ANSWER_BYTES).send();
        answers.push(async { sending.await?.json::<Place>().await });
    }
    while let Some(answer) = answers.next().await {
        let Ok(Place::Residents(mut names)) = answer else { continue };
        let own_name = client.signing_key().server();
        names.retain(|name| !witnesses.contains(name) && name != sender && name != own_name);
        names.truncate(MAX_RESIDENTS);
        if !names.is_empty() {
            return names;
        }
    }
    Vec::new()
}
