//! What a member's flood must not keep a server from. The clock is Tokio's, and is advanced.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use roomstate_event::{EventId, Keys, Pdu, RoomVersion, SigningKey, Template};
use roomstate_node::author::already_sent;
use roomstate_node::rooms::{Draft, Joiner};
use roomstate_node::sync::missing_to_ask;
use roomstate_node::{Condition, LiveRoom, NewRoom, Priority, RoomHandle, Source};
use roomstate_server::{Server, Settings};

const OWN: &str = "a.example";
const HOSTILE: &str = "hostile.example";
const HONEST: &str = "honest.example";
const RELAY: &str = "relay.example";

/// A server with a public room, which a user of each remote server has joined.
struct Resident {
    server: Arc<Server>,
    room: RoomHandle,
    levels: EventId,
    /// Each user's join.
    joins: HashMap<String, EventId>,
    _folder: tempfile::TempDir,
}

fn key(server: &str) -> SigningKey {
    SigningKey::from_seed(server, "ed25519:1", [server.len() as u8; 32])
}

fn draft(server: &str, event_type: &str, state_key: Option<String>, content: &str) -> Draft {
    let (sender, event_type) = (format!("@user:{server}"), event_type.into());
    Draft {
        sender,
        event_type,
        state_key,
        content: content.into(),
        condition: Condition::RulesAlone,
    }
}

fn message(server: &str) -> Draft {
    draft(server, "m.room.message", None, "{}")
}

fn join(server: &str) -> Draft {
    draft(server, "m.room.member", Some(format!("@user:{server}")), r#"{"membership":"join"}"#)
}

fn made_up() -> EventId {
    EventId::from_bytes(rand::random())
}

impl Resident {
    /// Its room counts as large from a thousand events on.
    async fn new() -> Self {
        Self::with_ancient_entries(1000).await
    }

    async fn with_ancient_entries(ancient_entries: u64) -> Self {
        let (folder, mut keys) = (tempfile::tempdir().unwrap(), Keys::default());
        for server in [HOSTILE, HONEST, RELAY] {
            keys.insert(server, "ed25519:1", key(server).verifying_key());
        }
        let (data, pinned) = (folder.path().join("data"), folder.path().join("keys.json"));
        std::fs::write(&pinned, keys.to_json()).unwrap();
        let mut settings =
            Settings { name: OWN.into(), data, keys: Some(pinned), ..Settings::default() };
        settings.limits.ancient_entries = ancient_entries;
        let server = Server::open(settings).unwrap();
        roomstate_server::start(&server, roomstate_server::federation_routes(&server)).unwrap();
        let new = NewRoom {
            creator: format!("@user:{OWN}"),
            version: RoomVersion::V12,
            join_rule: "public".into(),
            name: None,
            creation_content: Default::default(),
        };
        let (room, first, _) = server.author().create_room(new, None).await.unwrap();
        let joins = HashMap::from([(format!("@user:{OWN}"), first[1])]);
        let mut this = Self { server, room, levels: first[2], joins, _folder: folder };
        for server in [HOSTILE, HONEST, RELAY] {
            let template = move |room: &mut LiveRoom| room.present().draft(join(server));
            let event = this.room.run(Priority::Live, template).await.unwrap();
            this.joins.insert(event.sender().into(), event.id());
            this.deliver(Source::Operator, vec![event.sign(&key(server))]).await;
        }
        this
    }

    fn sign(&self, key: &SigningKey, draft: Draft, parent: EventId) -> Pdu {
        let Draft { sender, event_type, state_key, content, .. } = draft;
        let template = Template {
            room_id: self.room.room_id().into(),
            auth_events: vec![self.levels, self.joins[&sender]],
            sender,
            event_type,
            state_key,
            content,
            prev_events: vec![parent],
            ..Template::default()
        };
        template.build(RoomVersion::V12).unwrap().sign(key)
    }

    async fn deliver(&self, source: Source, events: Vec<Pdu>) {
        for events in events.chunks(500) {
            let saved = self.server.intake().submit(source.clone(), Priority::Bulk, events.into());
            saved.await.unwrap().into_iter().for_each(|outcome| _ = outcome.unwrap());
        }
    }

    /// Leaves a message of `origin` waiting for each parent, and returns their IDs.
    async fn leave_waiting(&self, source: Source, origin: &str, on: &[EventId]) -> Vec<EventId> {
        let key = key(origin);
        let events = Vec::from_iter(on.iter().map(|&it| self.sign(&key, message(origin), it)));
        let ids = events.iter().map(Pdu::id).collect();
        self.deliver(source, events).await;
        ids
    }
}

#[tokio::test]
async fn made_up_ancestors_keep_no_real_one_out_of_a_request() {
    for deliverer in [HOSTILE, RELAY] {
        let resident = Resident::new().await;
        let fetched = |server: &str| Source::Fetched(server.into());
        let flood = Vec::from_iter((0..4200).map(|_| made_up()));
        let waiting = resident.leave_waiting(fetched(deliverer), HOSTILE, &flood).await;
        let real = [made_up(), made_up(), made_up(), flood[4199]];
        resident.leave_waiting(Source::Operator, HONEST, &[real[0], waiting[4199]]).await;
        resident.leave_waiting(fetched(HONEST), HONEST, &real[1..2]).await;
        resident.leave_waiting(fetched(RELAY), HONEST, &real[2..3]).await;
        // To wait for a real one too does not hide it among the others.
        resident.leave_waiting(fetched(deliverer), HOSTILE, &real).await;
        // Each request is drawn anew.
        for holder in ["third.example", HONEST, RELAY].repeat(200) {
            let ask = move |room: &mut LiveRoom| Ok(missing_to_ask(room, holder));
            let asked = resident.room.run(Priority::Live, ask).await.unwrap();
            assert_eq!(real.map(|id| asked.contains(&id)), [true; 4], "{deliverer}, {holder}");
        }
    }
}

#[tokio::test]
async fn a_long_backlog_with_bans_stops_no_message_and_no_join() {
    let resident = Resident::new().await;
    let line = |mut tip: EventId, drafts: Vec<Draft>| {
        let next = |draft| {
            let event = resident.sign(resident.server.signing_key(), draft, tip);
            tip = event.id();
            event
        };
        Vec::from_iter(drafts.into_iter().map(next))
    };
    let ban = |number| {
        let user = Some(format!("@spam{number}:{HOSTILE}"));
        draft(OWN, "m.room.member", user, r#"{"membership":"ban"}"#)
    };
    let speak = |room: &mut LiveRoom| {
        room.present().expect_backlog();
        room.present().template(Joiner::Trusting, join("newcomer.example"))?;
        room.present().draft(message(OWN))
    };
    let fork = resident.room.run(Priority::Live, speak).await.unwrap().prev_events()[0];
    let ours = line(fork, vec![draft(OWN, "m.room.message", None, r#"{"side":1}"#); 2000]);
    let end_backlog = |room: &mut LiveRoom| {
        room.present().note_backlog(false);
        room.present().parents()
    };
    resident.deliver(Source::Operator, ours).await;
    resident.room.run(Priority::Live, end_backlog).await.unwrap();

    let mut tip = fork;
    for round in 0..12 {
        resident.room.run(Priority::Live, speak).await.expect("the room is usable");
        let bans = (0..10).map(|number| ban(10 * round + number));
        let backlog = line(tip, vec![message(OWN); 1500].into_iter().chain(bans).collect());
        tip = backlog.last().unwrap().id();
        resident.deliver(Source::Operator, backlog).await;
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(3)).await;
        tokio::time::resume();
    }
}

#[tokio::test]
async fn looking_for_an_earlier_try_does_not_use_up_a_merge_that_is_due() {
    // Only in a small room does a user's event merge.
    let resident = Resident::with_ancient_entries(Settings::default().limits.ancient_entries).await;
    let choose = |room: &mut LiveRoom| room.present().parents();
    let fork = resident.room.run(Priority::Live, choose).await.unwrap()[0];
    let mut tip = fork;
    let line = Vec::from_iter((0..1200).map(|_| {
        let event = resident.sign(&key(HONEST), message(HONEST), tip);
        tip = event.id();
        event
    }));
    let late = resident.sign(&key(HOSTILE), message(HOSTILE), fork);
    for events in [line, vec![late.clone()]] {
        resident.deliver(Source::Operator, events).await;
        resident.room.run(Priority::Live, choose).await.unwrap();
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(35)).await;
        tokio::time::resume();
    }
    let send = |room: &mut LiveRoom| {
        let topic = draft(OWN, "m.room.topic", Some(String::new()), "{}");
        assert!(already_sent(room, &topic, None)?.is_none());
        room.present().draft(topic)
    };
    let event = resident.room.run(Priority::Live, send).await.unwrap();
    assert!(event.prev_events().contains(&late.id()));
}

#[tokio::test]
async fn a_user_whose_join_a_flood_keeps_out_of_the_parents_can_be_kicked() {
    let resident = Resident::new().await;
    let siblings = |room: &mut LiveRoom| {
        let users = (0..100).map(|number| format!("@{number}:{HONEST}"));
        let drafts =
            users.map(|it| Draft { sender: it.clone(), state_key: Some(it), ..join(HONEST) });
        drafts.map(|it| Ok(room.present().draft(it)?.sign(&key(HONEST)))).collect()
    };
    let joins: Vec<Pdu> = resident.room.run(Priority::Live, siblings).await.unwrap();
    resident.deliver(Source::Fetched(HONEST.into()), joins.clone()).await;
    let count_cited = move |room: &mut LiveRoom| {
        Ok([Condition::RulesAlone, Condition::Kick].map(|condition| {
            let is_cited = |join: &&Pdu| {
                let kick = draft(
                    OWN,
                    "m.room.member",
                    Some(join.sender().into()),
                    r#"{"membership":"leave"}"#,
                );
                let kick = room.present().draft(Draft { condition, ..kick }).unwrap();
                kick.auth_events().contains(&join.id())
            };
            joins.iter().filter(is_cited).count()
        }))
    };
    let [usually, by_kicks] = resident.room.run(Priority::Live, count_cited).await.unwrap();
    assert!(usually < 100 && by_kicks == 100, "{usually}, {by_kicks}");
}
