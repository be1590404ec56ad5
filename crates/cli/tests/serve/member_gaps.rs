//! Updates and pages that honest witnesses have signed, and whose lists are chosen to make a member lose others.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use roomstate_event::{EventId, Pdu, Template};
use roomstate_federation::now_ms;
use roomstate_protocol::feed::updates::Update;
use serde_json::json;

use crate::forging::{Forger, Lies, Way};
use crate::harness::{eventually, resolve};
use crate::member_timelines::Gapped;
use crate::rogue::{Cast, Rogue};
use crate::settling::not_now;

/// Has the room's creator send a chain of messages. Each has its date, and may cite a further parent.
fn chain(cast: &Cast, messages: &[(i64, Option<EventId>)]) -> Vec<EventId> {
    chain_of("in a chain", cast, messages)
}

fn chain_of(body: &str, cast: &Cast, messages: &[(i64, Option<EventId>)]) -> Vec<EventId> {
    let export = String::from_utf8(cast.honest[0].get(&cast.path("export")).bytes).unwrap();
    let (create, keys) = (&cast.room.events[0], cast.room.servers.signing_keys());
    let key = keys.iter().find(|key| *key.server() == *create.origin()).unwrap();
    let parse = |line: &str| Pdu::parse(line.as_bytes(), create.version()).unwrap();
    let mut room = resolve(&Vec::from_iter(export.lines().map(parse)));
    let mut template = Template {
        room_id: create.room_id().into(),
        sender: create.sender().into(),
        event_type: "m.room.message".into(),
        content: json!({"body": body}).to_string(),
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

/// Makes a page cover its newest event alone, and list the padding too.
fn narrow(forger: &Forger, page: &mut Update, padding: &[EventId]) {
    let added = forger.added(page);
    let Some(&newest) = added.first().filter(|it| !padding.contains(&it.id)) else { return };
    page.shared.question.span.from = (added.len() > 1).then_some(newest);
    forger.relist(page, padding.iter().copied().chain([newest.id]));
}

/// The pages list more events in all than a member fetches for one gap.
#[test]
fn pages_that_are_padded_with_known_events_do_not_empty_the_timeline() {
    const PADDING: usize = 450;
    const OTHERS: usize = 100;
    let write = |cast: &Cast| {
        let padding = chain(cast, &vec![(now_ms() - 1, None); PADDING]);
        let others = chain(cast, &[(now_ms(), padding.last().copied()); OTHERS]);
        [padding, others].concat()
    };
    let lies = Lies::default();
    let (mut it, written) = Gapped::after(write, |rogue, written| {
        let padding = written[..PADDING].to_vec();
        lies.in_updates(rogue, &[Way::Page], move |forger, page| narrow(forger, page, &padding));
    });
    eventually(|| !it.has_gap());
    let timeline = it.member.get(&it.cast.path("timeline?limit=100")).json;
    assert_eq!(timeline["events"].as_array().map(Vec::len), Some(100));
    written.iter().for_each(|id| it.reader.until(&it.member, &id.to_string()));
    assert!(lies.count() >= OTHERS, "{}", lies.count());
}

#[test]
fn a_move_that_lists_an_event_from_the_midst_of_a_gap_hides_none_of_its_ancestors() {
    let (extra, may_go_on) = (Arc::new(OnceLock::new()), Arc::new(AtomicBool::new(false)));
    let write = |cast: &Cast| chain(cast, &[now_ms(), now_ms(), 1, 1].map(|ms| (ms, None)));
    let lies = Lies::default();
    let (mut it, written) = Gapped::after(write, |rogue, _| {
        let (extra, may_go_on) = (extra.clone(), may_go_on.clone());
        rogue.on("marked", move |exchange| {
            let may_go_on = may_go_on.load(Ordering::Relaxed);
            async move { if may_go_on { exchange.answer().await } else { not_now() } }
        });
        lies.in_updates(rogue, &[Way::Feed], move |forger, update| {
            let listed = update.shared.question.events.iter().map(|it| it.id);
            if let Some(&extra) = extra.get() {
                let list = Vec::from_iter(listed.chain([extra]));
                forger.relist(update, list);
            }
        });
    });
    let (hidden, midst) = (written[0], written[1]);
    extra.set(midst).unwrap();
    let head = chain(&it.cast, &[(now_ms(), Some(midst))])[0];
    it.reader.until(&it.member, &head.to_string());
    assert!(lies.count() > 0 && it.has_gap());

    may_go_on.store(true, Ordering::Relaxed);
    written.iter().for_each(|id| it.reader.until(&it.member, &id.to_string()));
    eventually(|| !it.has_gap());
    let timeline = it.member.get(&it.cast.path("timeline?limit=1000")).json["events"].to_string();
    assert!(timeline.contains(&format!(r#""event_id":"{hidden}""#)));
}

/// At the pace of a backlog, these pages would take four minutes.
#[test]
fn messages_behind_a_backdated_event_do_not_come_as_slowly_as_a_backlog() {
    // A member takes a smaller page for a resident's way of holding it up.
    let body = "x".repeat(9000);
    let write =
        |cast: &Cast| chain_of(&body, cast, &[&[(now_ms(), None); 12][..], &[(1, None)]].concat());
    let lies = Lies::default();
    let slowly = |rogue: &Rogue, _: &_| {
        lies.in_updates(rogue, &[Way::Page], |forger, page| {
            std::thread::sleep(Duration::from_millis(400));
            narrow(forger, page, &[]);
        });
    };
    let (it, written) = Gapped::after(write, slowly);
    eventually(|| {
        let timeline = it.member.get(&it.cast.path("timeline?limit=30")).json;
        let has_all =
            timeline["events"].to_string().contains(&format!(r#""event_id":"{}""#, written[0]));
        assert!(has_all || timeline["member"]["has_gap"] == true);
        has_all
    });
    assert!(lies.count() >= 12, "{}", lies.count());
}
