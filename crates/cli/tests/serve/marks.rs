//! Witnesses answer for checked moves as a plain walk and their own timelines do, and a member's rules can follow those answers.

use std::collections::{BTreeMap, BTreeSet};

use axum::Router;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use roomstate_certificate::marks::{
    Judgement, Level, Listed, MAX_BASES, PageKey, Question, SignedAnswer, Span,
};
use roomstate_certificate::{Hash, Policy};
use roomstate_event::{EventId, Keys, VerifyingKey};
use roomstate_federation::{ClientError, escape};
use roomstate_protocol::feed::view::{Count, Entry, Ledger, Refusal, Selection, View, Voters};
use roomstate_protocol::parents::Ancestors;
use roomstate_room::Effect;
use roomstate_testkit::compare::{TestRoom, resolved};
use roomstate_testkit::line::Flaw;
use roomstate_testkit::moderation;
use serde_json::json;

use crate::federating::import;
use crate::harness::{Node, eventually, room_path};
use crate::scene::{Player, Scene, Sketch};
use crate::source::node_and_source;
use crate::strangers::Stranger;

#[test]
fn marks_agree_with_a_walk_and_with_the_timeline_in_random_rooms() {
    let (mut judgements, mut overtaken) = (BTreeSet::new(), 0);
    for seed in 0..3 {
        let scene = Scene::new(1);
        let [asker, players @ ..] = [(); 6].map(|()| scene.add_player());
        let levels = json!({&players[0].user: 100});
        scene.set_power(0, levels.clone());
        let mut room = scene.sketch(0).room;
        let actors =
            players.each_ref().map(|it| (it.user.as_str(), it.server.client.signing_key()));
        let events = moderation::play(&mut room, &actors, &levels, (seed, 100));
        import(&scene.residents[0], &events);
        let (ids, mut random) =
            (Vec::from_iter(events.iter().map(|it| it.id())), StdRng::seed_from_u64(seed));
        let mut oracle = Oracle { scene: &scene, asker: &asker, room, ids };
        for _ in 0..8 {
            overtaken += oracle.check(&mut random, &mut judgements);
        }
        oracle.check_present();
    }
    assert_eq!(judgements.len(), 6, "{judgements:?}");
    assert!(overtaken > 10, "only {overtaken} messages were overtaken");
}

#[test]
fn a_view_follows_real_witnesses_through_a_ban_a_redaction_and_a_gap() {
    let scene = Scene::new(2);
    let [member, speaker, spammer, moderator] = [(); 4].map(|()| scene.add_player());
    let start = scene.set_power(0, json!({&moderator.user: 50}));
    scene.converge();
    let mut follower = Follower::new(&scene, &member, start);
    let sketch = &mut scene.sketch(0);

    // The spammer talks on one side of a fork, and is banned on the other.
    let honest = sketch.messages(&spammer, start, 1);
    let evading = sketch.messages(&spammer, honest, 1);
    assert_eq!(follower.step(sketch, &[evading], &[honest, evading]), Ok(()));
    assert_eq!(follower.shown(), [honest, evading].into());
    let ban = sketch.set_membership(&moderator, honest, &spammer.user, "ban");
    follower.deliver(sketch);
    let question = question(&mut sketch.room, &[evading], &[vec![honest]], &[evading]);
    for answer in follower.ask(&question) {
        assert_eq!(answer.answer.marks[0].unwrap().judgement, Judgement::Wait);
    }

    // A lead that leaves the overtaken message out moves nobody, and is told what it lacks.
    let merge = sketch.write(&speaker, &[evading, ban], ("m.room.message", None), json!({}));
    assert_eq!(follower.step(sketch, &[merge], &[ban, merge]), Err(Refusal::Unvouched));
    assert_eq!(follower.missing, [evading]);
    assert_eq!(follower.step(sketch, &[merge], &[ban, merge, evading]), Ok(()));
    assert_eq!(follower.shown(), [honest, ban, merge].into());
    // Nor does one that goes back to the side without the ban.
    let aside = sketch.messages(&spammer, evading, 1);
    assert!(follower.step(sketch, &[aside], &[aside, ban, merge, evading]).is_err());

    let mut redact = |by: &Player, parent| {
        sketch.write(by, &[parent], ("m.room.redaction", None), json!({"redacts": honest}))
    };
    let (in_vain, backdated) = (redact(&speaker, merge), redact(&spammer, honest));
    let redaction = redact(&moderator, in_vain);
    let heads = [redaction, backdated];
    assert_eq!(follower.step(sketch, &heads, &[in_vain, redaction, backdated]), Ok(()));
    let reach = |id| follower.entries[&id].reach(Judgement::RedactsAny);
    let reaches = [Some(Judgement::RedactsOwn), None, Some(Judgement::RedactsAny)];
    assert_eq!([in_vain, backdated, redaction].map(reach), reaches);

    // More events come than one list holds.
    let first = sketch.room.end();
    let joined = sketch.write(&speaker, &heads, ("m.room.message", None), json!({}));
    let last = sketch.messages(&speaker, joined, 700);
    assert_eq!(follower.step(sketch, &[last], &[last]), Ok(()));
    let key = |it| PageKey { timestamp: sketch.room.timestamp_at(it), id: sketch.room.id_at(it) };
    let mut keys = Vec::from_iter(first.until(sketch.room.end()).map(key));
    keys.sort_unstable();
    for (number, page) in keys.rchunks(300).enumerate() {
        let from = (number < 2).then_some(page[0]);
        assert_eq!(follower.page(&mut sketch.room, from, &page[1..]), Err(Refusal::Unvouched));
        assert_eq!(follower.missing, [page[0].id]);
        assert_eq!(follower.page(&mut sketch.room, from, page), Ok(()));
    }
    let all = keys.iter().map(|it| it.id).chain([honest, ban, merge, in_vain, redaction]);
    assert_eq!(follower.shown(), all.collect());
    let view = &follower.view;
    assert_eq!(
        (view.heads(), view.gaps(), view.pending(), view.limitations()),
        (&[last][..], &[][..], &[][..], 0)
    );
}

#[test]
fn a_redaction_waits_for_an_unmerged_demotion() {
    let scene = Scene::new(1);
    let moderator = scene.add_player();
    let fork = scene.set_power(0, json!({&moderator.user: 50}));
    let sketch = &mut scene.sketch(0);
    let redaction =
        sketch.write(&moderator, &[fork], ("m.room.redaction", None), json!({"redacts": fork}));
    let demotion = scene.set_power(0, json!({}));
    scene.deliver(0, sketch);
    for (heads, expected) in
        [(&[redaction][..], Judgement::Wait), (&[redaction, demotion], Judgement::RedactsOwn)]
    {
        let question = question(&mut sketch.room, heads, &[], &[redaction]);
        let answer =
            ask(&moderator.server, &scene.residents[0], &scene.room_id, &question).unwrap();
        assert_eq!(answer.answer.marks[0].unwrap().judgement, expected);
    }
}

#[test]
fn what_a_witness_lacks_is_unknown_and_bad_questions_are_refused() {
    let scene = Scene::new(1);
    let [member, banned] = [(); 2].map(|()| scene.add_player());
    let before = scene.say(0);
    let ban = scene.set_membership(0, &banned.user, "ban");
    let after = scene.say(0);
    let sketch = &mut scene.sketch(0);
    let evading = sketch.messages(&banned, before, 1);
    scene.deliver(0, sketch);
    let (room, absent) = (&mut sketch.room, EventId::from_bytes([7; 32]));
    let ask =
        |asker, question: &Question| ask(asker, &scene.residents[0], &scene.room_id, question);

    let mut good = question(room, &[after], &[vec![absent], vec![ban]], &[after, ban]);
    good.events[0].state_hash = Hash::EMPTY;
    good.events.push(Listed { id: absent, state_hash: Hash::EMPTY });
    let SignedAnswer { answer, missing, .. } = ask(&member.server, &good).unwrap();
    assert_eq!([answer.levels[0].level, answer.levels[1].level], [Level::Unknown, Level::Safe]);
    assert_eq!(Vec::from_iter(answer.marks.iter().map(Option::is_some)), [false, true, false]);
    assert_eq!(missing, [after]);

    let wide = Vec::from_iter((0..65).map(|it| EventId::from_bytes([it; 32])));
    for bad in [
        Question { create: absent, ..good.clone() },
        Question { heads: Vec::new(), ..good.clone() },
        Question { heads: wide.clone(), ..good.clone() },
        Question { bases: vec![wide], ..good.clone() },
        Question { bases: vec![vec![ban]; MAX_BASES + 1], ..good.clone() },
    ] {
        assert_eq!(ask(&member.server, &bad).unwrap_err().0, 400);
    }

    // A removed server may make its last move, and learns no ID from it that it may not read.
    let last_move = question(room, &[ban], &[vec![before]], &[]);
    assert_eq!(ask(&member.server, &last_move).unwrap().missing, [evading, ban]);
    assert_eq!(ask(&banned.server, &last_move).unwrap().missing, [ban]);
    for later in [
        question(room, &[after], &[], &[]),
        question(room, &[ban], &[vec![after]], &[]),
        question(room, &[ban], &[], &[after]),
    ] {
        assert_eq!(ask(&banned.server, &later).unwrap_err().0, 403);
    }
    assert_eq!(ask(&Stranger::serving(Router::new()), &last_move).unwrap_err().0, 403);
}

#[test]
fn a_witness_vouches_for_nothing_that_rests_on_an_assumption() {
    let (node, source) = node_and_source(true);
    let (before, create) = (source.last(), source.holder().line.events[0].id());
    source.make(Flaw::Purged);
    let last = source.say_to(&node);
    eventually(|| node.state_at(&last).json["status"] == "assumed");
    let state_hash = node.state_at(&last).json["state_hash"].as_str().unwrap().parse().unwrap();
    let (bases, events) = (vec![vec![last.id()]], vec![Listed { id: last.id(), state_hash }]);
    let question = Question { create, heads: vec![before.id()], bases, span: Span::ALL, events };
    let answer = ask(&source.server, &node, &source.room_id, &question).unwrap().answer;
    assert_eq!((answer.levels[0].level, answer.marks[0]), (Level::Unknown, None));
    let question = Question { heads: vec![last.id()], ..question };
    let (_, refusal) = ask(&source.server, &node, &source.room_id, &question).unwrap_err();
    assert!(refusal.contains("rests on an assumption"), "{refusal}");
}

fn question(
    room: &mut TestRoom,
    heads: &[EventId],
    bases: &[Vec<EventId>],
    events: &[EventId],
) -> Question {
    let sorted = |ids: &[EventId]| Vec::from_iter(BTreeSet::from_iter(ids.iter().copied()));
    let listed = |id: &EventId| Listed { id: *id, state_hash: resolved(room, id).state_hash };
    Question {
        events: events.iter().map(listed).collect(),
        create: room.create_id(),
        heads: sorted(heads),
        bases: bases.iter().map(|it| sorted(it)).collect(),
        span: Span::ALL,
    }
}

/// The answer, or a refusal's status and text. It asks again while it is told to.
fn ask(
    asker: &Stranger,
    node: &Node,
    room_id: &str,
    question: &Question,
) -> Result<SignedAnswer, (u16, String)> {
    let (path, mut outcome) = (room_path(&escape(room_id).to_string(), "marks"), None);
    eventually(|| {
        outcome = match asker
            .fetch(asker.client.post(&node.name, path.clone()).bytes(question.to_bytes()))
        {
            Ok(bytes) => Some(Ok(SignedAnswer::from_bytes(&bytes).unwrap())),
            Err(ClientError::Refused(error)) if matches!(error.status.as_u16(), 429 | 503) => None,
            Err(ClientError::Refused(error)) => {
                Some(Err((error.status.as_u16(), error.to_string())))
            }
            Err(other) => panic!("{other}"),
        };
        outcome.is_some()
    });
    outcome.unwrap()
}

/// A resident whose `marks` are held against a plain walk, and against its own pages.
struct Oracle<'a> {
    scene: &'a Scene,
    asker: &'a Player,
    room: TestRoom,
    /// The random events.
    ids: Vec<EventId>,
}

impl Oracle<'_> {
    /// Checks a random move, and returns how many messages it overtakes.
    fn check(&mut self, random: &mut StdRng, judgements: &mut BTreeSet<Judgement>) -> usize {
        let ids = self.ids.clone();
        let heads = self.without_ancestors(ids[50..].choose_multiple(random, 2).copied().collect());
        let are_in = self.ancestry(&heads);
        let below = Vec::from_iter(ids.iter().zip(&are_in).filter(|it| *it.1).map(|it| *it.0));
        let bases = Vec::from_iter((0..4).map(|_| {
            let among = if random.random_bool(0.8) { &below } else { &ids };
            self.without_ancestors(among.choose_multiple(random, 2).copied().collect())
        }));
        let marks = self.marks(&heads, &bases, &ids).answer.marks;
        let marks =
            BTreeMap::from_iter(ids.iter().copied().zip(marks.into_iter().map(Option::unwrap)));
        assert_eq!(Vec::from_iter(ids.iter().map(|it| marks[it].is_in)), are_in);
        judgements.extend(marks.values().map(|it| it.judgement));
        for id in &ids {
            let is_rejected = resolved(&mut self.room, id).verdict.is_err();
            assert_eq!(marks[id].judgement == Judgement::Rejected, is_rejected);
        }
        self.check_descent(&heads, random);
        let shown_now = self.shown(&heads);
        assert!(shown_now.iter().all(|(id, it)| marks[id].judgement == *it));

        let mut overtaken = 0;
        for (index, base) in bases.iter().enumerate() {
            let are_old = Vec::from_iter(ids.iter().map(|it| !marks[it].is_new_for(index)));
            assert_eq!(are_old, self.ancestry(base));
            // The shortest list that is whole has all whose judgement has fallen.
            let (mut list, base) = (Vec::new(), std::slice::from_ref(base));
            let level = loop {
                let SignedAnswer { answer, missing, .. } = self.marks(&heads, base, &list);
                if missing.is_empty() {
                    break answer.levels[0].level;
                }
                assert!(answer.levels[0].level < Level::Whole);
                list.extend(missing);
            };
            let dropped = ids.iter().filter(|it| !marks[it].is_in && !marks[it].is_new_for(index));
            let keeps = dropped.into_iter().all(|it| self.effect(it) != Effect::Restricts);
            assert_eq!(level, if keeps { Level::Whole } else { Level::None });
            // One that waits now may be shown or hidden.
            let has_fallen =
                |id, before| shown_now[id] < before && shown_now[id] != Judgement::Wait;
            for (id, _) in self
                .shown(&base[0])
                .iter()
                .filter(|it| keeps && *it.1 != Judgement::Wait && has_fallen(it.0, *it.1))
            {
                assert!(list.contains(id), "{id} is overtaken");
                overtaken += 1;
            }
        }
        overtaken
    }

    /// A question about descent has bases in which one event may lead to another, and gets no level and no judgement.
    fn check_descent(&mut self, heads: &[EventId], random: &mut StdRng) {
        let bases =
            [1, 5].map(|count| Vec::from_iter(self.ids.choose_multiple(random, count).copied()));
        let absent = EventId::from_bytes([7; 32]);
        let events = self.ids.iter().copied().chain([absent]).map(Listed::bare).collect();
        let asked = Question { events, ..question(&mut self.room, heads, &bases, &[]) };
        let (node, room_id) = (&self.scene.residents[0], &self.scene.room_id);
        let answer = ask(&self.asker.server, node, room_id, &asked).unwrap().answer;
        let marks = Vec::from_iter(answer.marks.into_iter().map(Option::unwrap));
        assert!(marks.iter().all(|it| it.judgement == Judgement::Wait));
        assert!(answer.levels.iter().all(|it| it.level == Level::None));
        let expected = |of| [self.ancestry(of), vec![false]].concat();
        assert_eq!(Vec::from_iter(marks.iter().map(|it| it.is_in)), expected(heads));
        for (index, base) in bases.iter().enumerate() {
            assert_eq!(
                Vec::from_iter(marks.iter().map(|it| !it.is_new_for(index))),
                expected(base)
            );
        }
    }

    fn effect(&self, id: &EventId) -> Effect {
        self.room.effect_at(self.room.position(id).unwrap())
    }

    /// At the resident's own heads, the marks show what its pages do.
    fn check_present(&mut self) {
        let (node, scene) = (&self.scene.residents[0], self.scene);
        scene.say(0);
        let heads = node.get(&scene.path("state?inline=false")).json["heads"].take();
        self.room = scene.sketch(0).room;
        let page = node.get(&scene.path("messages?limit=500")).json["events"].to_string();
        for (id, judgement) in self.shown(&serde_json::from_value::<Vec<_>>(heads).unwrap()) {
            let is_shown = page.contains(&format!(r#""event_id":"{id}""#));
            // A page may show a redaction that erases nothing.
            let is_redaction =
                self.room.event(&id).unwrap().unwrap().event_type() == "m.room.redaction";
            assert!(
                is_shown == (judgement >= Judgement::Shown) || is_shown && is_redaction,
                "{id} is {judgement:?}"
            );
        }
    }

    fn without_ancestors(&self, mut ids: Vec<EventId>) -> Vec<EventId> {
        ids.sort_by_key(|it| self.room.position(it));
        let pair = [ids[0], ids[ids.len() - 1]].map(|it| self.room.position(&it).unwrap());
        ids.split_off(usize::from(self.room.precede(&[pair])[0]))
    }

    fn marks(
        &mut self,
        heads: &[EventId],
        bases: &[Vec<EventId>],
        events: &[EventId],
    ) -> SignedAnswer {
        let question = question(&mut self.room, heads, bases, events);
        ask(&self.asker.server, &self.scene.residents[0], &self.scene.room_id, &question).unwrap()
    }

    fn ancestry(&self, of: &[EventId]) -> Vec<bool> {
        let (position, mut ancestors) =
            (|id| self.room.position(id).unwrap(), Ancestors::default());
        ancestors.add(&Vec::from_iter(of.iter().map(position)), |it| self.room.prev_events_at(it));
        self.ids.iter().map(|id| ancestors.contains(position(id))).collect()
    }

    /// The judgements of the messages, in a question without bases.
    fn shown(&mut self, heads: &[EventId]) -> BTreeMap<EventId, Judgement> {
        let messages = Vec::from_iter(
            self.ids.iter().copied().filter(|it| self.effect(it) == Effect::Message),
        );
        let marks = self.marks(heads, &[], &messages).answer.marks;
        messages.into_iter().zip(marks.into_iter().map(|it| it.unwrap().judgement)).collect()
    }
}

/// A member that has all the scene's residents as its witnesses, and needs them all.
struct Follower<'a> {
    scene: &'a Scene,
    member: &'a Player,
    keys: Keys,
    view: View,
    entries: BTreeMap<EventId, Entry>,
    /// What the last answers have named as missing.
    missing: Vec<EventId>,
}

struct MemoryLedger<'a>(&'a mut BTreeMap<EventId, Entry>, &'a TestRoom);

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
        Self {
            scene,
            member,
            keys,
            view: View::new(vec![head]),
            entries: BTreeMap::new(),
            missing: Vec::new(),
        }
    }

    fn deliver(&self, sketch: &mut Sketch) {
        let events = sketch.take_unsent();
        self.scene
            .residents
            .iter()
            .filter(|_| !events.is_empty())
            .for_each(|it| import(it, &events));
    }

    fn ask(&self, question: &Question) -> Vec<SignedAnswer> {
        let ask = |node| ask(&self.member.server, node, &self.scene.room_id, question).unwrap();
        self.scene.residents.iter().map(ask).collect()
    }

    /// Offers a move from the member's heads.
    fn step(
        &mut self,
        sketch: &mut Sketch,
        heads: &[EventId],
        list: &[EventId],
    ) -> Result<(), Refusal> {
        self.deliver(sketch);
        let question = question(&mut sketch.room, heads, &[self.view.heads().into()], list);
        self.count(&mut sketch.room, &question, |view, ledger, count| {
            view.take_move(ledger, count, true).map(drop)
        })
    }

    fn page(
        &mut self,
        room: &mut TestRoom,
        from: Option<PageKey>,
        list: &[PageKey],
    ) -> Result<(), Refusal> {
        let (gap, list) = (&self.view.gaps()[0], Vec::from_iter(list.iter().map(|it| it.id)));
        let whole = question(room, &gap.to.heads, std::slice::from_ref(&gap.base), &list);
        let question = Question { span: Span { from, until: gap.until() }, ..whole };
        self.count(room, &question, |view, ledger, count| view.take_page(ledger, count))
    }

    fn count(
        &mut self,
        room: &mut TestRoom,
        question: &Question,
        take: impl FnOnce(&mut View, &mut MemoryLedger, &Count) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let answers = self.ask(question);
        assert_eq!(answers[0].missing, answers[1].missing);
        self.missing = answers[0].missing.clone();
        let policy =
            Policy::new(self.scene.residents.iter().map(|it| it.name.as_str().into()), 2).unwrap();
        let voters =
            Voters { policy: &policy, keys: &self.keys, sources: &[], is_excluded: &|_| false };
        let count = Count::of(question, &answers, &voters).unwrap();
        let state = room.state_after(&question.heads).unwrap();
        assert_eq!((count.state_hash(), count.is_attested()), (room.state_hash(state), false));
        take(&mut self.view, &mut MemoryLedger(&mut self.entries, room), &count)
    }

    fn shown(&self) -> BTreeSet<EventId> {
        self.entries.iter().filter(|it| it.1.is_shown()).map(|it| *it.0).collect()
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
        self.1.position(id).map(|it| self.1.effect_at(it) == Effect::Restricts)
    }
}
