//! Waiting events that were never acknowledged expire. The clock is Tokio's, and is advanced.

use std::time::Duration;

use roomstate_event::{EventId, Pdu, RoomVersion, Template};
use roomstate_node::{NewRoom, Priority, Source};
use roomstate_protocol::Timers;
use roomstate_server::{Server, Settings};

#[tokio::test]
async fn only_the_waiting_events_that_nobody_was_told_are_saved_expire() {
    let folder = tempfile::tempdir().unwrap();
    let (name, creator) = ("a.example", "@ada:a.example");
    let settings =
        Settings { name: name.into(), data: folder.path().into(), ..Settings::default() };
    let server = Server::open(settings).unwrap();
    roomstate_server::start(&server, roomstate_server::federation_routes(&server)).unwrap();
    let new = NewRoom {
        creator: creator.into(),
        version: RoomVersion::V12,
        join_rule: "public".into(),
        name: None,
        creation_content: Default::default(),
    };
    let (room, first, _) = server.author().create_room(new, None).await.unwrap();
    let deliver = async |source: Source, parent: EventId| -> EventId {
        let template = Template {
            room_id: room.room_id().into(),
            sender: creator.into(),
            event_type: "m.room.message".into(),
            content: format!(r#"{{"n":{}}}"#, rand::random::<u32>()),
            prev_events: vec![parent],
            auth_events: vec![first[1]],
            ..Template::default()
        };
        let event: Pdu = template.build(RoomVersion::V12).unwrap().sign(server.signing_key());
        server
            .intake()
            .submit(source, Priority::Live, vec![event])
            .await
            .unwrap()
            .remove(0)
            .unwrap()
            .id
    };
    // The server's own name stands for a remote server that is in the room.
    let (gossiped, pushed) = (|| Source::Gossiped(name.into()), || Source::Pushed(name.into()));
    let [missing, also_missing] = [1, 2].map(|byte| EventId::from_bytes([byte; 32]));
    let expiring = deliver(gossiped(), missing).await;
    deliver(Source::Fetched(name.into()), expiring).await;
    deliver(gossiped(), also_missing).await;
    let needed = deliver(gossiped(), missing).await;
    let mut kept = vec![needed, deliver(pushed(), needed).await];
    kept.push(deliver(Source::Operator, missing).await);
    assert_eq!(room.summary().waiting, 6);

    tokio::time::pause();
    tokio::time::advance(Timers::DEFAULT.admission.unacknowledged_waiting).await;
    tokio::time::resume();
    let mut summary = room.watch();
    let expired = summary.wait_for(|summary| summary.waiting <= kept.len());
    tokio::time::timeout(Duration::from_secs(60), expired).await.unwrap().unwrap();
    let list =
        |room: &mut roomstate_node::LiveRoom| Ok((Vec::from_iter(room.waiting()), room.missing(9)));
    let (mut waiting, absent) = room.run(Priority::Live, list).await.unwrap();
    waiting.sort();
    kept.sort();
    assert_eq!((waiting, absent), (kept, vec![missing]));
}
