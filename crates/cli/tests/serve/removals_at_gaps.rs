//! Crossing a gap lets no server read on that has lost its place.

use std::fs;

use roomstate_event::{EventId, Pdu, SigningKey, Template};
use serde_json::json;

use crate::abusing::export;
use crate::attacker::Attacker;
use crate::harness::{Node, eventually, resolve, room_path};
use crate::source::say;

/// A room with two other servers, of which the `outsider` will lose its place.
struct Scene {
    node: Node,
    room_id: String,
    member: (Attacker, Pdu),
    outsider: (Attacker, Pdu),
}

#[test]
fn our_ban_outlasts_an_assumed_state_that_lacks_it() {
    for is_renamed_in_gap in [false, true] {
        let scene = Scene::new();
        let Scene { node, room_id, outsider: (outsider, _), .. } = &scene;
        let (events, state) = scene.beyond_gap(is_renamed_in_gap.then_some("join"));
        let ban =
            json!({"sender": node.user("ada"), "user_id": outsider.user(), "membership": "ban"});
        assert_eq!(node.in_room(room_id, "membership", ban).status, 200);
        scene.cross_and_assert_shut_out(events, &state);
    }
}

#[test]
fn a_withdrawal_keeps_a_removed_server_out_until_it_is_invited() {
    let mut scene = Scene::new();
    let (events, state) = scene.beyond_gap(Some("leave"));
    let path = scene.cross_and_assert_shut_out(events, &state);
    assert_eq!(scene.node.try_request("DELETE", &path, &[], "").unwrap().status, 200);
    scene.assert_shut_out_of(scene.say());
    scene.assert_outsider_cannot_act();
    scene.node.kill();
    scene.node.start();
    let said = scene.say();
    scene.assert_shut_out_of(said);

    // The local API would want the outsider to countersign.
    let Scene { node, room_id, outsider: (outsider, _), .. } = &scene;
    let key = fs::read_to_string(node.path("data/signing.key")).unwrap();
    let key = SigningKey::from_file_text(&node.name, &key).unwrap();
    for membership in ["invite", "leave"] {
        let last = export(node, room_id).pop().unwrap();
        let change = Template {
            sender: node.user("ada"),
            event_type: "m.room.member".into(),
            state_key: Some(format!("@other:{}", outsider.server.name)),
            content: json!({"membership": membership}).to_string(),
            origin_server_ts: last.origin_server_ts() + 1,
            ..outsider.draft(&[last.id()], last.auth_events(), 0)
        };
        node.save(&[change.build(last.version()).unwrap().sign(&key)]);
        eventually(|| scene.read(outsider, said).is_ok());
    }
}

#[test]
fn a_server_that_left_behind_a_gap_reads_nothing_after_it() {
    let scene = Scene::new();
    let (events, state) = scene.beyond_gap(Some("leave"));
    scene.cross_and_assert_shut_out(events, &state);
}

impl Scene {
    fn new() -> Self {
        let node = Node::new().started();
        let room_id = node.create_room(json!({"creator": node.user("ada"), "notaries": []}));
        let [member, outsider] = [(); 2].map(|()| {
            let server = Attacker::new(&room_id);
            let join = server.join(&node);
            (server, join)
        });
        Self { node, room_id, member, outsider }
    }

    /// The outsider's new membership in a gap, if any, and the room's state with it.
    fn beyond_gap(&self, membership: Option<&str>) -> (Vec<Pdu>, Vec<EventId>) {
        let (mut room, (outsider, join)) =
            (resolve(&export(&self.node, &self.room_id)), &self.outsider);
        let state = room.state_after(&room.heads()).unwrap();
        let levels = room.get(state, "m.room.power_levels", "").unwrap();
        let change = membership.map(|membership| {
            outsider.sign(Template {
                event_type: "m.room.member".into(),
                state_key: Some(outsider.user()),
                content: json!({"membership": membership}).to_string(),
                ..outsider.draft(&[EventId::from_bytes([1; 32])], &[levels, join.id()], 0)
            })
        });
        let entry = |id| change.as_ref().filter(|_| id == join.id()).map_or(id, Pdu::id);
        let state = room.state_ids(state).into_iter().map(entry).collect();
        (Vec::from_iter(change), state)
    }

    /// Assumes the state at a message that is younger and deeper than all that the node has. Returns the
    /// assumption's path.
    fn cross_and_assert_shut_out(&self, mut events: Vec<Pdu>, state: &[EventId]) -> String {
        let Self { node, room_id, member: (member, join), .. } = self;
        let head = export(node, room_id).pop().unwrap();
        let after_gap = member.sign(Template {
            depth: head.depth() + 10,
            origin_server_ts: head.origin_server_ts() + 1,
            ..member.draft(&[EventId::from_bytes([2; 32])], &[join.id()], 0)
        });
        events.push(after_gap.clone());
        node.save(&events);
        let path = room_path(room_id, &format!("assumptions/state/{}", after_gap.id()));
        let made = node.try_request("PUT", &path, &[], &json!({"state": state}).to_string());
        assert_eq!(made.unwrap().status, 200);

        let newcomer = format!("@new:{}", member.server.name);
        eventually(|| {
            let template = member.server.make_join(node, room_id, &newcomer);
            template.is_ok_and(|it| it.prev_events().contains(&after_gap.id()))
        });
        self.assert_shut_out_of(after_gap.id());
        self.assert_shut_out_of(self.say());
        path
    }

    fn assert_outsider_cannot_act(&self) {
        let Self { node, room_id, outsider: (outsider, join), .. } = self;
        let template =
            outsider.server.make_join(node, room_id, &format!("@new:{}", outsider.server.name));
        assert!(template.and_then(|it| outsider.server.send_join(node, &it, true)).is_err());
        let message = outsider.message(&[self.say()], join, 0);
        let redaction = outsider.sign(Template {
            event_type: "m.room.redaction".into(),
            content: json!({"redacts": message.id()}).to_string(),
            ..outsider.draft(&[message.id()], message.auth_events(), 0)
        });
        node.save(&[message.clone(), redaction]);
        assert_ne!(message.content(), message.redacted().content());
        assert!(export(node, room_id).iter().any(|it| it.content() == message.content()));
    }

    fn say(&self) -> EventId {
        serde_json::from_value(say(&self.node, &self.room_id)["event_id"].take()).unwrap()
    }

    fn read(&self, server: &Attacker, id: EventId) -> Result<(), String> {
        server.server.get(&self.node, &format!("/_matrix/federation/v1/event/{id}")).map(drop)
    }

    fn assert_shut_out_of(&self, id: EventId) {
        eventually(|| self.read(&self.member.0, id).is_ok());
        let refusal = self.read(&self.outsider.0, id).unwrap_err();
        assert!(["403 M_FORBIDDEN", "404 M_NOT_FOUND"].contains(&&*refusal), "{refusal}");
    }
}
