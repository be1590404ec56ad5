//! What a feeder sends, as a member's rules read it, and what that costs the witnesses.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_certificate::marks::{Level, PageKey};
use roomstate_certificate::{Policy, RoomRef};
use roomstate_event::{EventId, Keys, Pdu, VerifyingKey};
use roomstate_federation::Response;
use roomstate_node::rooms::restricts;
use roomstate_protocol::feed::updates::{
    Base, MAX_BYTES, MarkedRequest, Message, Messages, Subject, Subscription, Update,
};
use roomstate_protocol::feed::view::{Count, Entry, Ledger, Refusal, Selection, View, Voters};
use roomstate_room::Position;
use serde_json::json;

use crate::federating::import;
use crate::harness::Node;
use crate::scene::{Player, Scene};

#[test]
fn a_feed_brings_messages_a_ban_and_a_redaction_with_all_that_a_member_needs() {
    let scene = Scene::new(3);
    let [member, spammer, moderator] = [(); 3].map(|()| scene.add_player());
    let levels = scene.set_power(0, json!({&moderator.user: 50}));
    scene.converge();
    let mut follower = Follower::new(&scene, &member, levels);
    let mut feed = follower.subscribe();
    let first = scene.say(1);
    follower.follow_until(&mut feed, |it| it.shown().contains(&first));
    assert_eq!(
        (follower.power_levels, follower.copies.contains_key(&levels)),
        (Some(levels), false)
    );

    scene.converge();
    let sketch = &mut scene.sketch(0);
    let evading = sketch.messages(&spammer, first, 1);
    scene.deliver(0, sketch);
    follower.follow_until(&mut feed, |it| it.shown().contains(&evading));
    let ban = sketch.set_membership(&moderator, first, &spammer.user, "ban");
    let redaction =
        sketch.write(&moderator, &[ban], ("m.room.redaction", None), json!({"redacts": first}));
    scene.deliver(0, sketch);
    follower.follow_until(&mut feed, |it| it.shown() == [first, ban, redaction].into());
    assert!(
        follower.copies.contains_key(&levels),
        "a redaction comes with the power levels that it cites"
    );
    assert_eq!((follower.view.gaps(), follower.view.limitations()), (&[][..], 0));
}

#[test]
fn members_share_the_pages_of_a_long_move() {
    let scene = Scene::new(3);
    let [speaker, members @ ..] = [(); 5].map(|()| scene.add_player());
    let start = scene.say(0);
    scene.converge();
    let sketch = &mut scene.sketch(0);
    let last = sketch.messages(&speaker, start, 1500);
    let events = sketch.take_unsent();
    scene.residents.iter().for_each(|it| import(it, &events));

    let next_page = |follower: &Follower, until: Option<PageKey>| {
        let until = until.map(|it| (it.timestamp, it.id));
        follower.ask(vec![last], Subject::Page { base: vec![start], until })
    };
    let questions = members.each_ref().map(|member| {
        let (follower, before) =
            (Follower::new(&scene, member, start), questions_of(&scene.residents[0]));
        let mut until = None;
        while let Some(from) = next_page(&follower, until).shared.question.span.from {
            until = Some(from);
        }
        questions_of(&scene.residents[0]) - before
    });
    assert!(questions[0] >= 8 && questions[1..] == [0; 3], "{questions:?}");

    let mut follower = Follower::new(&scene, &members[0], start);
    let mut feed = follower.subscribe();
    follower.follow_until(&mut feed, |it| it.shown().contains(&last));
    while let Some(gap) = follower.view.gaps().first() {
        let page = next_page(&follower, gap.until());
        follower.take(&page, |view, ledger, count| view.take_page(ledger, count)).unwrap();
    }
    assert_eq!(follower.shown(), events.iter().map(Pdu::id).collect());
}

#[test]
fn a_member_whose_heads_have_vanished_is_moved_from_earlier_ones() {
    let scene = Scene::new(3);
    let member = scene.add_player();
    let start = scene.say(0);
    let later = scene.say(0);
    scene.converge();
    let follower = Follower::new(&scene, &member, start);
    let mut subscription = follower.subscription();
    subscription
        .bases
        .insert(0, Base { heads: vec![EventId::from_bytes([7; 32])], events: Vec::new() });
    subscription.bases[1].events.push(start);
    let Update { shared, answers } = follower.open(&subscription).next_update(&member).unwrap();
    let listed = BTreeSet::from_iter(shared.question.events.iter().map(|it| it.id));
    assert_eq!((shared.question.bases, answers.len()), (vec![vec![start]], 2));
    assert!(listed.contains(&start) && listed.contains(&later));
}

#[test]
fn a_banned_member_s_feed_ends_and_its_last_move_has_nothing_from_after_the_ban() {
    let scene = Scene::new(3);
    let member = scene.add_player();
    let start = scene.say(0);
    scene.converge();
    let mut follower = Follower::new(&scene, &member, start);
    let mut feed = follower.subscribe();
    follower.follow_until(&mut feed, |it| it.power_levels.is_some());
    let ban = scene.set_membership(0, &member.user, "ban");
    let secret = scene.say(0);
    while let Some(update) = feed.next_update(&member) {
        assert!(update.shared.question.events.iter().all(|it| it.id != secret));
    }
    let last = follower.ask(vec![ban], Subject::Page { base: vec![start], until: None });
    assert_eq!(
        Vec::from_iter(last.shared.copies(&follower.room).unwrap().iter().map(Pdu::id)),
        [ban]
    );
    let pending = Subject::Pending(vec![Base { heads: vec![start], events: vec![secret] }]);
    for (heads, subject) in
        [(secret, Subject::Page { base: vec![start], until: None }), (ban, pending)]
    {
        let request = follower.post("marked", &follower.request(vec![heads], subject));
        assert!(member.server.refusal(request).unwrap().starts_with("403"));
    }
}

#[test]
fn a_banned_member_s_last_page_is_whole_although_its_ban_overtakes_its_unmerged_message() {
    let scene = Scene::new(3);
    let [member, moderator] = [(); 2].map(|()| scene.add_player());
    let start = scene.set_power(0, json!({&moderator.user: 50}));
    scene.converge();
    let (follower, sketch) = (Follower::new(&scene, &member, start), &mut scene.sketch(0));
    let ban = sketch.set_membership(&moderator, start, &member.user, "ban");
    let overtaken = sketch.messages(&member, start, 1);
    let events = sketch.take_unsent();
    scene.residents.iter().for_each(|it| import(it, &events));

    let Update { answers, shared } =
        follower.ask(vec![ban], Subject::Page { base: vec![start], until: None });
    assert_eq!(Vec::from_iter(shared.question.events.iter().map(|it| it.id)), [ban, overtaken]);
    assert_eq!(
        Vec::from_iter(answers.iter().map(|it| it.answer.levels[0].level)),
        [Level::Whole; 2]
    );
}

#[test]
fn a_subscription_whose_bases_no_question_could_have_is_refused() {
    let scene = Scene::new(3);
    let member = scene.add_player();
    let follower = Follower::new(&scene, &member, scene.say(0));
    let id = |byte| EventId::from_bytes([byte; 32]);
    let of = |heads: Vec<EventId>| Base { heads, events: Vec::new() };
    for bases in [
        vec![],
        vec![of(vec![])],
        vec![of(vec![id(2), id(1)])],
        vec![of((0..65).map(id).collect())],
        vec![of(vec![id(1)]); 33],
        vec![Base { heads: vec![id(1)], events: vec![id(1); 513] }],
    ] {
        let request = follower.post("updates", &Subscription { bases, ..follower.subscription() });
        assert!(member.server.refusal(request).unwrap().starts_with("400"));
    }
}

fn questions_of(feeder: &Node) -> u64 {
    let metrics = String::from_utf8(feeder.get("/metrics").bytes.to_vec()).unwrap();
    let line = metrics.lines().find(|it| !it.starts_with('#') && it.contains("feed_questions"));
    line.and_then(|it| it.rsplit(' ').next()?.parse().ok()).unwrap()
}

/// A member of the first resident, with the other two as its witnesses. It has only the events that it is sent.
struct Follower<'a> {
    scene: &'a Scene,
    member: &'a Player,
    room: RoomRef,
    join: EventId,
    keys: Keys,
    view: View,
    entries: BTreeMap<EventId, Entry>,
    copies: BTreeMap<EventId, Pdu>,
    power_levels: Option<EventId>,
}

struct MemoryLedger<'a>(&'a mut BTreeMap<EventId, Entry>, &'a BTreeMap<EventId, Pdu>);

struct Feed(Response, Messages);

impl<'a> Follower<'a> {
    fn new(scene: &'a Scene, member: &'a Player, head: EventId) -> Self {
        let mut keys = Keys::default();
        for node in &scene.residents {
            let published = member.server.get(node, "/_matrix/key/v2/server").unwrap();
            for (key_id, key) in published["verify_keys"].as_object().unwrap() {
                keys.insert(
                    &node.name,
                    key_id,
                    VerifyingKey::from_base64(key["key"].as_str().unwrap()).unwrap(),
                );
            }
        }
        let mut room = scene.sketch(0).room;
        let state = room.state_after(&[head]).unwrap();
        let join = room.get(state, "m.room.member", &member.user).unwrap();
        let room = RoomRef::of(&room.event_at(Position::FIRST).unwrap());
        let (entries, copies, power_levels) = Default::default();
        Self {
            scene,
            member,
            room,
            join,
            keys,
            view: View::new(vec![head]),
            entries,
            copies,
            power_levels,
        }
    }

    fn policy(&self) -> Policy {
        Policy::new(self.scene.residents[1..].iter().map(|it| it.name.as_str().into()), 2).unwrap()
    }

    fn post(&self, endpoint: &str, body: &impl serde::Serialize) -> roomstate_federation::Request {
        let request = self
            .member
            .server
            .client
            .post(&self.scene.residents[0].name, self.scene.remote_path(endpoint));
        request.json(body).max_response_bytes(usize::MAX)
    }

    fn subscription(&self) -> Subscription {
        let bases =
            self.view.bases().map(|(stop, events)| Base { heads: stop.heads.clone(), events });
        let witnesses = self.policy().witnesses().iter().cloned().collect();
        Subscription { join: self.join, bases: bases.collect(), witnesses, threshold: 2 }
    }

    fn subscribe(&self) -> Feed {
        self.open(&self.subscription())
    }

    fn open(&self, subscription: &Subscription) -> Feed {
        let opening = async { self.post("updates", subscription).send().await };
        Feed(self.member.server.runtime.block_on(opening).unwrap(), Messages::default())
    }

    fn request(&self, heads: Vec<EventId>, subject: Subject) -> MarkedRequest {
        MarkedRequest { heads, subject, witnesses: self.subscription().witnesses, threshold: 2 }
    }

    fn ask(&self, heads: Vec<EventId>, subject: Subject) -> Update {
        let bytes =
            self.member.server.fetch(self.post("marked", &self.request(heads, subject))).unwrap();
        assert!(bytes.len() <= MAX_BYTES);
        Update::from_bytes(&bytes).unwrap()
    }

    /// It gives up after a number of updates that even a quiet room has within a few minutes.
    fn follow_until(&mut self, feed: &mut Feed, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..50 {
            let update = feed.next_update(self.member).unwrap();
            let outcome = self
                .take(&update, |view, ledger, count| view.take_move(ledger, count, true).map(drop));
            assert!(matches!(outcome, Ok(()) | Err(Refusal::Unvouched)));
            if is_done(self) {
                return;
            }
        }
        panic!("the member shows {:?}", self.shown());
    }

    fn take(
        &mut self,
        Update { answers, shared }: &Update,
        take: impl FnOnce(&mut View, &mut MemoryLedger, &Count) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let voters = Voters {
            policy: &self.policy(),
            keys: &self.keys,
            sources: &[],
            is_excluded: &|_| false,
        };
        let count = Count::of(&shared.question, answers, &voters).unwrap();
        shared.own.check(&shared.question, &self.keys, &[]).unwrap();
        self.power_levels = shared.power_levels(count.state_hash()).unwrap();
        assert!(shared.power_levels(roomstate_certificate::Hash([1; 32])).is_err());
        for copy in shared.copies(&self.room).unwrap() {
            assert!(copy.is_whole() && copy.signatures().len() > 0);
            self.copies.insert(copy.id(), copy);
        }
        take(&mut self.view, &mut MemoryLedger(&mut self.entries, &self.copies), &count)
    }

    fn shown(&self) -> BTreeSet<EventId> {
        self.entries.iter().filter(|it| it.1.is_shown()).map(|it| *it.0).collect()
    }
}

impl Feed {
    /// `None` once the feed has ended. A minute of heartbeats alone is a failure.
    fn next_update(&mut self, member: &Player) -> Option<Update> {
        for _ in 0..400 {
            match self.1.pop().unwrap() {
                Some(Message::Update(update)) => return Some(*update),
                Some(_) => {}
                None => self.1.push(&member.server.runtime.block_on(self.0.chunk()).ok()??),
            }
        }
        panic!("no update has come");
    }
}

impl Ledger for MemoryLedger<'_> {
    fn entry(&mut self, id: &EventId) -> Entry {
        self.0.get(id).copied().unwrap_or_default()
    }

    fn set_entry(&mut self, id: &EventId, entry: Entry) {
        self.0.insert(*id, entry);
    }

    fn select(&mut self, selection: Selection) -> Vec<EventId> {
        self.0.iter().filter(|it| selection.matches(it.1)).map(|it| *it.0).collect()
    }

    fn clear(&mut self) {
        self.0.clear();
    }

    fn may_come_loose(&mut self, _: &EventId) -> bool {
        true
    }

    fn is_restriction(&mut self, id: &EventId) -> Option<bool> {
        self.1.get(id).map(restricts)
    }
}
