//! A join that is answered "verified" has let its user in, and one that has not says so.

use axum::response::IntoResponse;
use roomstate_event::{Pdu, RoomVersion};
use roomstate_federation::MatrixError;
use serde_json::{Value, json};

use crate::harness::{Node, Reply, eventually};
use crate::joining::last_status;
use crate::members::Harbor;
use crate::rogue::{Cast, room_of};

/// Asks until the answer is no retry hint.
fn ask_to_join(harbor: &Harbor, node: &Node, user: &str) -> Reply {
    let join =
        json!({"user": node.user(user), "via": [harbor.residents[0].name], "until": "verified"});
    let mut reply = None;
    eventually(|| reply.insert(node.in_room(&harbor.room, "join", join.clone())).status != 503);
    reply.unwrap()
}

fn until_all_have(harbor: &Harbor, user: &str, event_id: &Value) {
    let path = format!("entry?type=m.room.member&state_key={user}");
    eventually(|| {
        harbor.residents[..3].iter().all(|it| harbor.get(it, &path)["entry"] == *event_id)
    });
}

#[test]
fn a_user_who_leaves_and_at_once_joins_again_is_in_the_room() {
    let harbor = Harbor::new(4, "12");
    let member = harbor.member();
    for (node, user) in [(&member, "new"), (&harbor.residents[3], "bot")] {
        let first = last_status(&ask_to_join(&harbor, node, user))["event_id"].take();
        assert_eq!(last_status(&ask_to_join(&harbor, node, user))["event_id"], first);
        harbor.change(node, user, &node.user(user), "leave");
        let second = last_status(&ask_to_join(&harbor, node, user))["event_id"].take();
        assert_ne!(second, first);
        until_all_have(&harbor, &node.user(user), &second);
    }
}

#[test]
fn a_member_s_banned_first_user_is_refused_while_its_second_goes_on() {
    let harbor = Harbor::new(4, "12");
    let member = harbor.member();
    let second = last_status(&ask_to_join(&harbor, &member, "ann"))["event_id"].take();
    until_all_have(&harbor, &member.user("ann"), &second);
    let ban = harbor.change(&harbor.residents[0], "alice", &member.user("new"), "ban");
    until_all_have(&harbor, &member.user("new"), &json!(ban));

    ask_to_join(&harbor, &member, "new").assert_error(403, "M_FORBIDDEN");
    assert_eq!(last_status(&ask_to_join(&harbor, &member, "ann"))["event_id"], second);
}

#[test]
fn a_join_that_only_its_contact_has_and_the_witnesses_refuse_is_withdrawn() {
    let cast = Cast::new(room_of(20), 0, &[None]);
    let (keeper, witness) = (cast.hermit(cast.room.events.len(), None), &cast.rogues[0]);
    for endpoint in ["join", "deliver"] {
        witness.on(endpoint, async |_| MatrixError::forbidden("banned").into_response());
    }
    let node = cast.newcomer(&[&witness.name], 1);
    cast.join(&node, &[&keeper.name], "verified");
    eventually(|| node.get(&cast.path("join")).json["withdrawn"] == "resolved_away");
}

#[test]
fn a_restricted_join_is_offered_to_others_with_its_authoriser_s_signature() {
    let mut cast = Cast::new(room_of(20), 1, &[None]);
    let (contact, witness) = (&cast.honest[0], &cast.rogues[0]);
    let node = cast.newcomer(&[&witness.name], 1);
    let space = contact.create_room(json!({"creator": contact.user("ada")}));
    let join = json!({"user": node.user("new"), "via": [contact.name]});
    last_status(&node.in_room(&space, "join", join));
    let allow = json!([{"type": "m.room_membership", "room_id": space}]);
    let ada = json!({"user_id": contact.user("ada"), "membership": "join"});
    let ada = contact.post(&cast.path("membership"), &ada.to_string()).json["event"].to_string();
    cast.room.events.push(Pdu::parse(ada.as_bytes(), RoomVersion::V12).unwrap());
    cast.set_state("m.room.power_levels", json!({"invite": 0}));
    cast.set_state("m.room.join_rules", json!({"join_rule": "restricted", "allow": allow}));
    eventually(|| witness.server().rooms()[0].summary().resolved == cast.room.events.len() + 2);

    cast.join(&node, &[&contact.name], "verified");
    eventually(|| {
        let offers = witness.script.asked("join");
        let mut joins = offers.iter().map(|it| Pdu::parse(&it.body, RoomVersion::V12).unwrap());
        joins.any(|join| join.signatures().any(|it| it.server == contact.name))
    });
}
