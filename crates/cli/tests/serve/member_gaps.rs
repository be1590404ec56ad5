//! Frames and pages that prove all their events, and are chosen to make a member lose others.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::response::IntoResponse;
use roomstate_certificate::frame::Age;
use roomstate_event::{EventId, Pdu, Template};
use roomstate_federation::now_ms;
use roomstate_node::{LiveRoom, Priority, RoomHandle};
use roomstate_protocol::feed::wire::{Message, PageRequest};
use serde_json::json;

use crate::harness::{eventually, resolve};
use crate::member_timelines::Gapped;
use crate::rogue::{Cast, Rogue};

/// Has the room's creator send a chain of messages. Each has its date, and may cite a further parent.
fn chain(cast: &Cast, messages: &[(i64, Option<EventId>)]) -> Vec<EventId> {
    let export = String::from_utf8(cast.honest[0].get(&cast.path("export")).bytes).unwrap();
    let (create, keys) = (&cast.room.events[0], cast.room.servers.signing_keys());
    let key = keys.iter().find(|key| *key.server() == *create.origin()).unwrap();
    let parse = |line: &str| Pdu::parse(line.as_bytes(), create.version()).unwrap();
    let mut room = resolve(&Vec::from_iter(export.lines().map(parse)));
    let mut template = Template {
        room_id: create.room_id().into(),
        sender: create.sender().into(),
        event_type: "m.room.message".into(),
        content: json!({"body": "in a chain"}).to_string(),
        prev_events: room.heads(),
        ..Template::default()
    };
    let state = room.state_after(&template.prev_events).unwrap();
    template.auth_events = room.auth_events_for(state, &template.build(create.version()).unwrap());
    let events = Vec::from_iter(messages.iter().map(|&(sent_ms, further)| {
        template.origin_server_ts = sent_ms;
        template.prev_events.extend(further.filter(|it| !template.prev_events.contains(it)));
        let event = template.build(create.version()).unwrap().sign(key);
        template.prev_events = vec![event.id()];
        event
    }));
    cast.honest[0].save(&events);
    events.iter().map(Pdu::id).collect()
}

/// A frame of these events, which are given with the newest first.
async fn frame(room: RoomHandle, heads: Vec<EventId>, ids: Vec<EventId>, age: Age) -> Vec<u8> {
    let pack = move |room: &mut LiveRoom| {
        let positions = Vec::from_iter(ids.iter().filter_map(|id| room.position(id)));
        let events: Result<Vec<_>, _> = positions.into_iter().map(|it| room.event_at(it)).collect();
        Ok(room.pack_frame(&heads, events?, age)?)
    };
    room.run(Priority::Live, pack).await.unwrap_or_default()
}

/// Has a resident find the newest event that a page should have, and send what `choose` makes of that.
fn choose_pages(
    rogue: &Rogue,
    delay: Duration,
    choose: impl Fn(EventId) -> Vec<EventId> + Clone + Send + Sync + 'static,
) {
    let room = rogue.server().rooms().remove(0);
    rogue.on("page", move |exchange| {
        let PageRequest { from, held, heads, .. } =
            serde_json::from_slice(&exchange.asked.body).unwrap();
        let newest = move |room: &mut LiveRoom| {
            Ok(room.events_between(&from, &held, 1, usize::MAX).pop().map(|it| room.id_at(it)))
        };
        let (room, choose) = (room.clone(), choose.clone());
        async move {
            tokio::time::sleep(delay).await;
            let ids = room.run(Priority::Live, newest).await.unwrap_or_default().map(choose);
            frame(room, heads, ids.unwrap_or_default(), Age::Old).await.into_response()
        }
    });
}

#[test]
fn pages_that_are_padded_with_known_events_do_not_empty_the_timeline() {
    const PADDING: usize = 600;
    let write = |cast: &Cast| {
        let padding = chain(cast, &vec![(now_ms(), None); PADDING]);
        let others = chain(cast, &[(now_ms(), padding.last().copied()); 75]);
        [padding, others].concat()
    };
    let (mut it, written) = Gapped::after(write, |rogue, written| {
        let written = Arc::<[EventId]>::from(written);
        choose_pages(rogue, Duration::ZERO, move |newest| {
            let (padding, others) = written.split_at(PADDING);
            let padding = if others.contains(&newest) { padding } else { &[] };
            padding.iter().copied().chain([newest]).rev().collect()
        });
    });
    eventually(|| !it.has_gap());
    let timeline = it.member.get(&it.cast.path("timeline?limit=100")).json;
    assert_eq!(timeline["events"].as_array().map(Vec::len), Some(100));
    written.iter().for_each(|id| it.reader.until(&it.member, &id.to_string()));
}

#[test]
fn a_frame_with_an_event_from_the_midst_of_a_gap_hides_none_of_its_ancestors() {
    let (forged, may_go_on) = (Arc::new(OnceLock::new()), Arc::new(AtomicBool::new(false)));
    // The last one's date puts the others into the slow part of the gap.
    let write = |cast: &Cast| chain(cast, &[now_ms(), now_ms(), 1, 1].map(|ms| (ms, None)));
    let (mut it, written) = Gapped::after(write, |rogue, written| {
        let (forged, may_go_on, slow) = (forged.clone(), may_go_on.clone(), written[2]);
        choose_pages(rogue, Duration::ZERO, move |id| {
            Vec::from_iter((id != slow || may_go_on.load(Ordering::Relaxed)).then_some(id))
        });
        rogue.on("feed", move |exchange| {
            let forged = forged.clone();
            exchange.feed(move |mut message| {
                if let (Message::Update(_, update), Some(frame)) = (&mut message, forged.get()) {
                    update.frame.clone_from(frame);
                }
                message
            })
        });
    });
    let (hidden, midst) = (written[0], written[1]);
    it.reader.until(&it.member, &written[3].to_string());
    let head = chain(&it.cast, &[(now_ms(), Some(midst))])[0];
    it.reader.until(&it.member, &head.to_string());

    let room = it.cast.rogues[1].server().rooms().remove(0);
    let pack = || frame(room.clone(), vec![head], vec![head, midst], Age::New);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    eventually(|| !runtime.block_on(pack()).is_empty());
    forged.set(runtime.block_on(pack())).unwrap();
    it.reader.until(&it.member, &midst.to_string());

    may_go_on.store(true, Ordering::Relaxed);
    it.reader.until(&it.member, &written[2].to_string());
    eventually(|| !it.has_gap());
    let timeline = it.member.get(&it.cast.path("timeline?limit=500")).json["events"].to_string();
    assert!(timeline.contains(&format!(r#""event_id":"{hidden}""#)));
}

/// At the pace of a backlog, these pages would take four minutes.
#[test]
fn messages_behind_a_backdated_event_do_not_come_as_slowly_as_a_backlog() {
    let write = |cast: &Cast| chain(cast, &[&[(now_ms(), None); 12][..], &[(1, None)]].concat());
    let slowly =
        |rogue: &Rogue, _: &_| choose_pages(rogue, Duration::from_millis(400), |id| vec![id]);
    let (it, written) = Gapped::after(write, slowly);
    eventually(|| {
        let timeline = it.member.get(&it.cast.path("timeline?limit=30")).json;
        let has_all =
            timeline["events"].to_string().contains(&format!(r#""event_id":"{}""#, written[0]));
        assert!(has_all || timeline["member"]["has_gap"] == true);
        has_all
    });
}
