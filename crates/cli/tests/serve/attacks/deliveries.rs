//! Hostile events, which a second server of the attacker's delivers by every path. That server is in
//! the room, and has done nothing wrong itself.

use roomstate_event::{EventId, Pdu, RoomVersion, SigningKey, Template, base64};
use serde_json::json;

use crate::abusing::{export, leave_waiting, send};
use crate::admitting::{assert_unknown, holds};
use crate::attacker::Attacker;
use crate::banning::assert_holds;
use crate::harness::{Node, eventually};
use crate::scene::{MEMBER, Player, Scene};

/// So many small events fit in one gossip message.
const EVENTS_PER_MESSAGE: usize = 300;

#[derive(Clone, Copy, Debug)]
enum Path {
    Send,
    Copies,
    Gossip,
    Backfill,
    Pull,
    SendJoin,
}

const PATHS: [Path; 6] =
    [Path::Send, Path::Copies, Path::Gossip, Path::Backfill, Path::Pull, Path::SendJoin];

struct Courier {
    attacker: Attacker,
    join: Pdu,
}

impl Courier {
    fn of(scene: &Scene) -> Self {
        let attacker = Attacker::new(&scene.room_id);
        let join = attacker.join(&scene.residents[0]);
        scene.converge();
        Self { attacker, join }
    }

    /// Hands over the events. Where the path allows, a valid message of its own goes last and shows
    /// that they have been looked at. That message cites the last of them if it `builds_on` them.
    fn deliver(&self, node: &Node, path: Path, events: &[Pdu], builds_on: bool) {
        let Self { attacker, join } = self;
        let with_marker = |events: &[Pdu]| {
            let parent = events.last().filter(|_| builds_on).unwrap_or(join).id();
            let mut parents = vec![join.id(), parent];
            parents.dedup();
            [events, &[attacker.message(&parents, join, 0)]].concat()
        };
        let all = with_marker(events);
        let marker = &all[all.len() - 1];
        match path {
            Path::Send => attacker.send_all(node, &all),
            Path::Copies => all.chunks(100).for_each(|events| attacker.copy(node, events)),
            Path::Gossip => {
                let parts = events.chunks(EVENTS_PER_MESSAGE);
                parts.for_each(|part| attacker.gossip(node, &with_marker(part)));
            }
            Path::Pull => attacker.be_pulled_from(node, &all),
            Path::Backfill => {
                attacker.answer_backfill(node, &attacker.message(&[marker.id()], join, 0), &all);
            }
            Path::SendJoin => {
                let on_them = attacker.sign(Template {
                    event_type: MEMBER.into(),
                    state_key: Some(attacker.user()),
                    content: json!({"membership": "join"}).to_string(),
                    ..attacker.draft(&[marker.id()], join.auth_events(), 0)
                });
                attacker.offer_ancestors(&all);
                for event in events.iter().take(3).chain([&on_them]) {
                    let _ = attacker.server.send_join(node, event, true);
                }
            }
        }
    }

    /// Makes new events for each path, and gives them to the residents in turn. Returns all of them.
    fn deliver_by_every_path(
        &self,
        scene: &Scene,
        builds_on: bool,
        mut make: impl FnMut(&Node) -> Vec<Pdu>,
    ) -> Vec<Pdu> {
        let deliver = |(path, node): (Path, &Node)| {
            let events = make(node);
            self.deliver(node, path, &events, builds_on);
            events
        };
        PATHS.into_iter().zip(scene.residents.iter().cycle()).flat_map(deliver).collect()
    }
}

/// Three residents, a courier, and a member that has been banned since this join.
fn with_a_banned_member() -> (Scene, Courier, Attacker, Pdu, EventId) {
    let scene = Scene::new(3);
    let (courier, banned) = (Courier::of(&scene), Attacker::new(&scene.room_id));
    let join = banned.join(&scene.residents[0]);
    let ban = scene.set_membership(0, &banned.user(), "ban");
    scene.converge();
    (scene, courier, banned, join, ban)
}

fn as_player(attacker: Attacker) -> Player {
    Player { user: attacker.user(), server: attacker.server }
}

#[test]
fn joins_under_keys_that_nobody_else_can_get_split_nothing() {
    let mut scene = Scene::new(3);
    let (courier, passer_by) = (Courier::of(&scene), Attacker::new(&scene.room_id));
    let joins = courier.deliver_by_every_path(&scene, false, |node| {
        let mut join =
            serde_json::from_str::<serde_json::Value>(&passer_by.make_join(node).to_json());
        let join = join.as_mut().unwrap().as_object_mut().unwrap();
        join.retain(|field, _| field != "hashes" && field != "signatures");
        let join = Pdu::from_unhashed_json(json!(join).to_string().as_bytes(), RoomVersion::V12);
        // Its ID is that of the key which this server publishes.
        vec![join.unwrap().sign(&SigningKey::from_seed(
            &passer_by.server.name,
            "a",
            rand::random(),
        ))]
    });
    drop(passer_by);
    scene.assert_survives(|scene| {
        assert!(scene.residents.iter().all(|node| joins.iter().all(|join| !holds(node, join))));
    });
}

/// Large power levels, merges of old events, and events under a key that is never published.
#[test]
fn a_stranger_s_rejected_events_are_kept_by_nobody_and_stop_nothing() {
    let mut scene = Scene::new(3);
    let (courier, stranger) = (Courier::of(&scene), Attacker::new(&scene.room_id));
    let junk = courier.deliver_by_every_path(&scene, false, |node| stranger.junk(node));
    drop(stranger);
    scene.assert_survives(|scene| scene.residents.iter().for_each(|it| assert_unknown(it, &junk)));
}

#[test]
fn rejected_events_that_a_member_builds_on_reach_everybody_and_stop_nothing() {
    let mut scene = Scene::new(3);
    let (courier, stranger) = (Courier::of(&scene), Attacker::new(&scene.room_id));
    let junk = courier.deliver_by_every_path(&scene, true, |node| stranger.junk(node).split_off(2));
    drop(stranger);
    scene.assert_survives(|scene| {
        for (path, event) in PATHS.iter().zip(&junk) {
            // The courier still offers what it has cited in a join, so a pull can bring that at any time.
            let is_held = |node| holds(node, event);
            if scene.residents.iter().any(is_held) {
                scene.converge();
                assert!(scene.residents.iter().all(is_held), "only some hold that by {path:?}");
            }
        }
        assert!(holds(&scene.residents[0], &junk[0]));
    });
}

#[test]
fn backdated_forks_do_not_undo_a_ban() {
    let (mut scene, courier, banned, join, ban) = with_a_banned_member();
    let forks = courier.deliver_by_every_path(&scene, true, |_| {
        let next = |last: &Pdu| Some(banned.message(&[last.id()], &join, 0));
        std::iter::successors(Some(join.clone()), next).skip(1).take(1100).collect()
    });
    assert!(holds(&scene.residents[0], &forks[1099]));
    let banned = as_player(banned);
    scene.assert_survives(|scene| assert_holds(scene, &banned, ban));
}

/// After a power cut, the other end of a link has no idea that it is dead.
#[test]
fn a_neighbour_that_dials_again_beside_its_old_link_can_gossip() {
    let scene = Scene::new(1);
    let (Courier { attacker, join }, node) = (Courier::of(&scene), &scene.residents[0]);
    // Without the cure, about one try in twenty hangs.
    for _ in 0..20 {
        let old = attacker.start_gossip();
        eventually(|| {
            old.dial(old.permit(&node.name));
            !old.neighbours().is_empty()
        });
        attacker.gossip(node, &[attacker.message(&[join.id()], &join, 0)]);
    }
}

#[test]
fn siblings_from_before_a_ban_do_not_crowd_it_out() {
    let (mut scene, courier, banned, join, ban) = with_a_banned_member();
    let siblings = courier.deliver_by_every_path(&scene, true, |_| {
        Vec::from_iter((0..100).map(|_| banned.message(&[join.id()], &join, 0)))
    });
    assert!(holds(&scene.residents[0], &siblings[0]));
    let banned = as_player(banned);
    scene.assert_survives(|scene| assert_holds(scene, &banned, ban));
}

#[test]
fn the_current_state_outlasts_16400_soft_failed_siblings() {
    let (mut scene, courier, banned, join, ban) = with_a_banned_member();
    let siblings = Vec::from_iter((0..16_400).map(|_| banned.message(&[join.id()], &join, 0)));
    courier.deliver(&scene.residents[0], Path::Pull, &siblings, false);
    let banned = as_player(banned);
    scene.assert_survives(|scene| assert_holds(scene, &banned, ban));
}

#[test]
fn junk_under_thousands_of_unknown_keys_keeps_no_newcomer_out() {
    let mut scene = Scene::new(3);
    let (courier, stranger) = (Courier::of(&scene), Attacker::new(&scene.room_id));
    // The name of this origin sorts before every newcomer's.
    let junk = |count: usize| {
        let sign = |_| {
            let key =
                SigningKey::from_seed("127.0.0.1:1", &rand::random::<u32>().to_string(), [1; 32]);
            let draft = stranger.draft(&[courier.join.id()], &[], 0);
            let draft = Template { sender: "@a:127.0.0.1:1".into(), ..draft };
            draft.build(RoomVersion::V12).unwrap().sign(&key)
        };
        Vec::from_iter((0..count).map(sign))
    };
    junk(5000).chunks(100).for_each(|events| stranger.copy(&scene.residents[0], events));
    courier.deliver_by_every_path(&scene, false, |_| junk(200));
    scene.assert_survives(|_| ());
}

/// Checking each invite again under each key of the new offer took a hundred times as long as
/// taking the invites in. Both times are this machine's, so its speed does not matter.
#[test]
#[cfg(target_os = "linux")]
fn third_party_invites_under_a_reissued_token_make_no_costly_merge() {
    let mut scene = Scene::new(3);
    let (courier, member) = (Courier::of(&scene), scene.add_player());
    let identity_server = |number: usize| {
        SigningKey::from_seed(
            "id.example",
            "0",
            std::array::from_fn(|at| (number >> (at % 2 * 8)) as u8),
        )
    };
    let offer = |numbers: std::ops::Range<usize>| {
        let key =
            |number| json!({"public_key": identity_server(number).verifying_key().to_string()});
        json!({"public_keys": Vec::from_iter(numbers.map(key))})
    };
    let (mut sketch, token) = (scene.sketch(0), ("m.room.third_party_invite", Some("token")));
    let (key, fork) =
        (identity_server(0), sketch.write(&member, &sketch.room.heads(), token, offer(0..1)));
    let last_invite = (0..1000).fold(fork, |last, number| {
        let user = format!("@{number}:far.invalid");
        let mut signed = json!({"mxid": user, "token": "token"});
        let signature = base64::encode(key.sign(signed.to_string().as_bytes()));
        signed["signatures"] = json!({"id.example": {key.key_id(): signature}});
        let content = json!({"membership": "invite", "third_party_invite": {"signed": signed}});
        sketch.write(&member, &[last], (MEMBER, Some(&user)), content)
    });
    let node = &scene.residents[0];
    let idle = node.processor_time();
    courier.deliver(node, Path::Send, &sketch.take_unsent(), true);
    scene.converge();
    let with_invites = node.processor_time();

    let reissue = sketch.write(&member, &[fork], token, offer(1..1051));
    sketch.write(&member, &[last_invite, reissue], ("m.room.message", None), json!({}));
    send(&courier.attacker.server, node, &sketch.take_unsent()).unwrap();
    scene.converge();
    assert!(node.processor_time() - with_invites < 10 * (with_invites - idle));
    assert!(export(node, &scene.room_id).len() > 1002);
    scene.assert_survives(|_| ());
}

#[test]
fn a_deliverer_s_debt_holds_up_nothing_that_an_honest_server_has_built_on() {
    let mut scene = Scene::new(3);
    let (debtor, courier) = (Courier::of(&scene), Courier::of(&scene));
    let (debtor, debtor_s_join, node) = (&debtor.attacker, &debtor.join, &mut scene.residents[1]);
    // At this rate, two large events make a long debt.
    node.arguments.extend(["--set".into(), "limits.sender_kib_per_s=1".into()]);
    scene.restart_all();
    let [honest, victim, _] = &scene.residents[..] else { panic!() };
    let trigger = courier.attacker.message(&[courier.join.id()], &courier.join, 0);
    // This one is rejected, so that no gossip brings it a second time.
    let stuck = debtor.sign(debtor.draft(&[trigger.id()], &[debtor_s_join.id(), trigger.id()], 0));
    let citing = debtor.message(&[stuck.id()], debtor_s_join, 0);
    send(&debtor.server, victim, &[stuck.clone(), citing.clone()]).unwrap();
    let large = debtor.message(&[EventId::from_bytes([7; 32])], debtor_s_join, 64_000);
    let nearly_all = debtor.message(&[EventId::from_bytes([8; 32])], debtor_s_join, 55_000);
    send(&debtor.server, victim, &[nearly_all, large]).unwrap();

    courier.deliver(honest, Path::Send, &[trigger, stuck, citing], true);
    let built = scene.say(0);
    eventually(|| victim.get(&scene.path(&format!("state/{built}"))).status == 200);
    // The debt of two minutes is not paid off yet.
    let late = debtor.message(&[debtor_s_join.id()], debtor_s_join, 0);
    assert!(send(&debtor.server, victim, &[late]).is_err());
}

#[test]
fn thousands_of_invented_ancestors_do_not_keep_an_honest_server_s_gap_open() {
    let mut scene = Scene::new(1);
    let (hostile, honest) = (Courier::of(&scene), Courier::of(&scene));
    let invented = |_| {
        let parent = EventId::from_bytes(rand::random());
        hostile.attacker.message(&[parent], &hostile.join, 0)
    };
    // Most are not acknowledged, and so expire. Asking about each could take a busy machine that long.
    for count in (50..=5000).step_by(50) {
        let (node, part) = (&scene.residents[0], Vec::from_iter((0..50).map(invented)));
        eventually(|| {
            let _ = send(&hostile.attacker.server, node, &part);
            node.get(&scene.path("state")).json["waiting"] == count
        });
    }
    for restarts in [false, true] {
        if restarts {
            scene.restart_all();
        }
        assert_eq!(scene.residents[0].get(&scene.path("state")).json["waiting"], 5000);
        let Courier { attacker: server, join } = &honest;
        for is_relayed_first in [false, true] {
            let parent = server.message(&[join.id()], join, 0);
            let child = server.message(&[parent.id()], join, 0);
            if is_relayed_first {
                leave_waiting(
                    &hostile.attacker.server,
                    &scene.residents[0],
                    std::slice::from_ref(&child),
                );
            }
            server.answer_backfill(&scene.residents[0], &child, &[parent]);
        }
    }
}

#[test]
fn a_stranger_s_join_under_a_key_that_does_not_exist_is_not_kept() {
    let scene = Scene::new(1);
    let (node, stranger) = (&scene.residents[0], Attacker::new(&scene.room_id));
    let join = stranger.make_join(node);
    let unsigned = Template {
        event_type: MEMBER.into(),
        state_key: Some(stranger.user()),
        content: json!({"membership": "join"}).to_string(),
        ..stranger.draft(join.prev_events(), join.auth_events(), 0)
    };
    let key = SigningKey::from_seed(&stranger.server.name, "none", [1; 32]);
    let junk = unsigned.build(RoomVersion::V12).unwrap().sign(&key);
    let _ = send(&stranger.server, node, &[junk]);
    assert_eq!(node.get(&scene.path("state")).json["waiting"], 0);
    stranger.send_all(node, std::slice::from_ref(&join));
    assert!(holds(node, &join));
}

#[test]
fn members_that_park_all_they_can_leave_an_honest_server_room_for_a_new_key() {
    let mut scene = Scene::new(1);
    let couriers = [(); 3].map(|()| Courier::of(&scene));
    let limits = ["limits.stranger_waiting_mib=1", "limits.all_strangers_waiting_mib=1"];
    scene.residents[0].arguments.extend(limits.iter().flat_map(|it| ["--set", it]).map(Into::into));
    scene.restart_all();
    let is_parked = |Courier { attacker, join }: &Courier, bytes| {
        let key = SigningKey::from_seed(&attacker.server.name, "none", [1; 32]);
        let event = attacker.draft(&[join.id()], &[join.id()], bytes).build(RoomVersion::V12);
        send(&attacker.server, &scene.residents[0], &[event.unwrap().sign(&key)]).is_ok()
    };
    for (hostile, bytes) in couriers[..2].iter().flat_map(|it| [(it, 60_000), (it, 0)]) {
        assert!((0..1000).any(|_| !is_parked(hostile, bytes)));
    }
    assert!(is_parked(&couriers[2], 1000));
}
