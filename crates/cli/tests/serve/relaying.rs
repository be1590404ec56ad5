//! Joins that a member passes on or refers, and the further users of a server that has joined.

use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::{Request, State};
use axum::routing::get;
use roomstate_event::{Pdu, RoomVersion};
use roomstate_federation::{ClientError, Keyring, Relay, escape};
use roomstate_protocol::join::AUTHORISER;
use serde_json::json;

use crate::harness::eventually;
use crate::joining::last_status;
use crate::members::{Harbor, event_id};
use crate::strangers::Stranger;

fn make_join(room: &str, server: &str) -> String {
    let user = format!("@sam:{server}");
    format!("/_matrix/federation/v1/make_join/{}/{}?ver=12", escape(room), escape(&user))
}

#[test]
fn a_member_refers_a_newcomer_and_gets_a_matrix_server_a_resident_s_template() {
    let harbor = Harbor::new(3, "12");
    let (member, newcomer) = (harbor.member(), harbor.newcomer().started());
    let join = json!({"via": [member.name], "until": "verified"});
    let status = last_status(&newcomer.in_room(&harbor.room, "join", join));
    assert!(harbor.residents.iter().any(|it| status["sender"] == it.name), "{status}");

    let sam = Stranger::serving(Router::new());
    let ask = |user_of: &str| {
        let request = sam.client.get(&member.name, make_join(&harbor.room, user_of));
        sam.ask(request.user_agent("Synapse"))
    };
    assert_eq!(ask(&sam.name).unwrap()["event"]["sender"], format!("@sam:{}", sam.name));
    assert_eq!(ask(&member.name), Err("403 M_FORBIDDEN".into()));
}

#[test]
fn a_member_vouches_for_a_join_of_a_restricted_room_by_what_it_has_proven_itself() {
    let mut harbor = Harbor::new(3, "12");
    let (member, sam) = (harbor.member(), Stranger::serving(Router::new()));
    let host = &harbor.residents[0];
    let room = host.create_room(json!({"creator": host.user("alice"), "room_version": "12"}));
    for node in &harbor.residents[1..] {
        let join = json!({"user": node.user("bot"), "via": [host.name], "until": "resident"});
        last_status(&node.in_room(&room, "join", join));
    }
    let lobby = std::mem::replace(&mut harbor.room, room);
    harbor.join(&member, "verified");
    let allow = json!([{"type": "m.room_membership", "room_id": lobby}]);
    let content = json!({"join_rule": "restricted", "allow": allow});
    let rules = json!({"sender": host.user("alice"), "type": "m.room.join_rules", "state_key": "", "content": content});
    event_id(&host.in_room(&harbor.room, "send", rules));
    harbor.until_all_agree(&[&member]);

    let ask = || {
        let request = sam.client.get(&member.name, make_join(&harbor.room, &sam.name));
        sam.ask(request.user_agent("Synapse")).map(|mut answer| answer["event"].take())
    };
    assert_eq!(ask(), Err("403 M_FORBIDDEN".into()));
    let user = format!("@sam:{}", sam.name);
    sam.send_join(host, &sam.make_join(host, &lobby, &user).unwrap(), true).unwrap();
    let authoriser = json!(member.user("new"));
    eventually(|| ask().is_ok_and(|it| it["content"][AUTHORISER] == authoriser));

    let (template, key) = (ask().unwrap().to_string(), sam.client.signing_key());
    let [own, other] = [template.clone(), template.replace("@sam:", "@eve:")]
        .map(|it| Pdu::from_unhashed_json(it.as_bytes(), RoomVersion::V12).unwrap().sign(key));
    assert_eq!(sam.send_join(&member, &other, true), Err("403 M_FORBIDDEN".into()));
    let answer = sam.send_join(&member, &own, true).unwrap();
    assert!(answer["event"]["signatures"][&member.name].is_object(), "{}", answer["event"]);
    harbor.reader().until(&member, &own.id().to_string());
}

#[test]
fn a_server_outside_the_room_cannot_read_it_by_relaying() {
    let harbor = Harbor::new(1, "12");
    let (resident, client) = (harbor.residents[0].name.clone(), Arc::new(OnceLock::new()));
    let own_client = client.clone();
    let relay = async move |State(keyring): State<Keyring>, request: Request| {
        let request = Relay::of(request, &keyring).await?.to(own_client.get().unwrap(), &resident);
        match request.send().await {
            Err(ClientError::Refused(error)) => Err(error),
            answer => Ok(answer.unwrap().bytes().await.unwrap()),
        }
    };
    let route = "/_matrix/federation/v1/make_join/{room}/{user}";
    let relay = Stranger::serving(Router::new().route(route, get(relay)));
    let _ = client.set(relay.client.clone());
    let sam = Stranger::serving(Router::new());
    let ask = || sam.ask(sam.client.get(&relay.name, make_join(&harbor.room, &sam.name)));
    assert_eq!(ask(), Err("403 M_FORBIDDEN".into()));

    let (host, user) = (&harbor.residents[0], format!("@relay:{}", relay.name));
    relay.send_join(host, &relay.make_join(host, &harbor.room, &user).unwrap(), true).unwrap();
    assert!(ask().is_ok());
}

#[test]
fn further_users_join_as_the_first_did_and_asking_again_makes_no_second_event() {
    let harbor = Harbor::new(3, "12");
    let (member, host) = (harbor.member(), &harbor.residents[0]);
    for (node, stage, basis) in
        [(&member, "verified", "witnesses"), (&harbor.residents[1], "resident", "recomputed")]
    {
        let join = json!({"user": node.user("second"), "via": [host.name]});
        let status = last_status(&node.in_room(&harbor.room, "join", join.clone()));
        let claims = json!([status["user"], status["stage"], status["basis"]]);
        assert_eq!(claims, json!([node.user("second"), stage, basis]));
        // `roomstate verify` and `base64 -d` want the padding.
        assert!(status["certificate"].as_str().is_none_or(|it| it.len().is_multiple_of(4)));
        harbor.say(node, "second", "Me too");
        let path = format!("state/{}?inline=false", status["event_id"].as_str().unwrap());
        eventually(|| harbor.get(host, &path)["state_hash"] == status["state_hash"]);
        let again = last_status(&node.in_room(&harbor.room, "join", join));
        assert_eq!(again["event_id"], status["event_id"]);
    }
}
