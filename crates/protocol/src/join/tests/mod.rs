//! Stage 1 against scripted contacts and witnesses.

mod notaries;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use roomstate_certificate::{Claim, Freshness, Hash, Link, Roots};
use roomstate_event::RoomVersion;
use serde_json::json;

use super::*;
use crate::{Now, Time};

const USER: &str = "@new:newcomer";
const START: Now = Now { time: Time::ZERO, unix_ms: 1_000_000 };
/// The events of the room, by the one byte that their IDs repeat. All honest servers hold these.
const OLD: u8 = 1;
const NEW: u8 = 2;
const NEWER: u8 = 3;
const AUTH: u8 = 9;

/// What one server does.
#[derive(Clone)]
struct Script {
    round_trip_ms: u64,
    /// The parent and the auth event in its template.
    offers: (u8, u8),
    /// The parents that it holds.
    holds: Vec<u8>,
    /// Whether it takes a join with the wrong auth event, and signs a wrong state.
    lies: bool,
    /// Whether it is no longer in the room, and so signs no time.
    is_out: bool,
    /// How it fails for `make_join`, `join` and `statement`. `TimedOut` is silence.
    fails: [Option<Failure>; 3],
    names: Vec<&'static str>,
    /// The witnesses whose statements on [`NEW`] it has kept, and their age in seconds.
    keeps: (Vec<&'static str>, u64),
    events: usize,
    /// The room's notaries, as its template shows them.
    notaries: Vec<&'static str>,
    /// How long the checks of its welcome and of its history take, and how they end.
    checks: Option<[(u64, Result<(), Failure>); 2]>,
}

#[derive(Default)]
struct World {
    servers: BTreeMap<ServerName, Script>,
    contacts: Vec<ServerName>,
    witnesses: Vec<String>,
    threshold: usize,
    earlier_joins: Vec<Pdu>,
    spares_witnesses: bool,
}

/// What came of a join.
struct Run {
    outcome: Result<Joined, NotJoined>,
    ms: u64,
    /// Every join event that was sent.
    joins: BTreeMap<EventId, Pdu>,
    /// How often each server was sent a join.
    sent: BTreeMap<ServerName, usize>,
    histories: usize,
}

fn honest(round_trip_ms: u64) -> Script {
    Script {
        round_trip_ms,
        offers: (NEW, AUTH),
        holds: vec![OLD, NEW, NEWER],
        lies: false,
        is_out: false,
        fails: Default::default(),
        names: Vec::new(),
        keeps: (Vec::new(), 0),
        events: 1000,
        notaries: Vec::new(),
        checks: None,
    }
}

fn offering(parent: u8, auth: u8, script: Script) -> Script {
    Script {
        offers: (parent, auth),
        holds: [script.holds.clone(), vec![parent]].concat(),
        ..script
    }
}

fn failing(failure: Failure, script: Script) -> Script {
    Script { fails: [(); 3].map(|()| Some(failure.clone())), ..script }
}

fn refusal(status: u16) -> Failure {
    Failure::Refused(Refusal { status, errcode: "M_UNKNOWN".into(), message: "no".into() })
}

pub(super) fn id(byte: u8) -> EventId {
    EventId::from_bytes([byte; 32])
}

fn key(server: &str) -> SigningKey {
    SigningKey::from_seed(server, "a", [7; 32])
}

pub(super) fn statement(parent: EventId, lies: bool) -> Statement {
    let roots = Roots { state: Hash([lies.into(); 32]), closure: Hash([0; 32]), entries: 1 };
    let parents = vec![Link { id: parent, seal: Hash([0; 32]) }];
    Statement { create: id(0), claim: Claim::Resolution { parents, roots } }
}

pub(super) fn signed(witness: &str, statement: Statement, until_ms: u64) -> Signed {
    let times = Freshness { complete_until_ms: until_ms, restrictions_until_ms: until_ms };
    statement.sign_with(times, &key(witness))
}

impl World {
    /// Three honest witnesses at a distance of 80 to 100 ms, of which two must sign.
    fn with_witnesses() -> Self {
        let world = Self { threshold: 2, ..Self::default() };
        world.witness("w1", honest(80)).witness("w2", honest(90)).witness("w3", honest(100))
    }

    fn server(mut self, name: &str, script: Script) -> Self {
        self.servers.insert(name.into(), script);
        self
    }

    fn contact(mut self, name: &str, script: Script) -> Self {
        self.contacts.push(name.into());
        self.server(name, script)
    }

    fn witness(mut self, name: &str, script: Script) -> Self {
        self.witnesses.push(name.into());
        self.server(name, script)
    }

    fn run(&self) -> Run {
        let config = Config {
            key: key("newcomer"),
            contacts: self.contacts.clone(),
            policy: Policy::new(self.witnesses.iter().map(Into::into), self.threshold).ok(),
            convicted: BTreeSet::new(),
            earlier_joins: self.earlier_joins.clone(),
            timers: Timers::DEFAULT,
            random: Random::seed_from_u64(1),
        };
        let (mut newcomer, mut ms) = (Newcomer::new(config, START), 0);
        if self.spares_witnesses {
            newcomer.spare_witnesses();
        }
        let (mut coming, mut recorded) = (Vec::new(), self.earlier_joins.clone());
        let (mut joins, mut sent, mut histories) = (BTreeMap::new(), BTreeMap::new(), 0);
        loop {
            while let Some(action) = newcomer.poll_action() {
                match &action {
                    Action::Finish(outcome) => {
                        return Run { outcome: outcome.clone(), ms, joins, sent, histories };
                    }
                    Action::Record(all) => recorded.clone_from(all),
                    Action::SendJoin(sender, join) => {
                        assert!(recorded.iter().any(|it| it.id() == join.id()), "not yet durable");
                        joins.insert(join.id(), (**join).clone());
                        *sent.entry(sender.clone()).or_default() += 1;
                    }
                    Action::WithdrawTemplateRequest(name) => coming.retain(
                        |(_, input)| !matches!(input, Input::Template(it, _) if it == name),
                    ),
                    Action::CheckHistory(_) => histories += 1,
                    _ => {}
                }
                coming.extend(self.react(action, ms).into_iter().map(|(wait, it)| (ms + wait, it)));
            }
            let timeout = newcomer.poll_timeout().map(|it| it.since(Time::ZERO).as_nanos() as u64);
            let timeout = timeout.map(|nanos| nanos.div_ceil(1_000_000));
            let next = (0..coming.len()).min_by_key(|&index| coming[index].0);
            let input;
            (ms, input) = match next.filter(|&it| timeout.is_none_or(|at| coming[it].0 <= at)) {
                Some(index) => coming.remove(index),
                None => (timeout.expect("the join waits for nothing"), Input::Timeout),
            };
            assert!(ms < 3_600_000, "the join has gone on for an hour");
            newcomer.handle(START + Duration::from_millis(ms), input);
        }
    }

    /// The inputs that follow an action, each with its delay.
    fn react(&self, action: Action, ms: u64) -> Vec<(u64, Input)> {
        let now_ms = START.unix_ms as u64 + ms;
        match action {
            Action::AskForTemplate { server, wants_signed } => {
                let script = &self.servers[&server];
                let keeps = wants_signed && !script.keeps.0.is_empty();
                let offers = if keeps { (NEW, AUTH) } else { script.offers };
                let (wait, template) = script.answer(0, || Ok(script.template(&server, offers)));
                let kept_ms = START.unix_ms as u64 - 1000 * script.keeps.1;
                let kept = script.keeps.0.iter().filter(|_| offers.0 == NEW);
                let kept = kept.map(|it| signed(it, statement(id(NEW), false), kept_ms));
                let kept = kept.map(|signed| (wait + 1, Input::KeptStatement(signed)));
                kept.chain([(wait, Input::Template(server.clone(), template))]).collect()
            }
            Action::AskWitness { witness, at, .. } => {
                let (script, parent) = (&self.servers[&witness], at.events()[0]);
                let until_ms = if parent == id(OLD) { now_ms - 60_000 } else { now_ms };
                let until_ms = if script.is_out { 0 } else { until_ms };
                let (wait, reply) = script.answer(2, || {
                    script
                        .holds
                        .contains(&parent.as_bytes()[0])
                        .then_some(())
                        .ok_or(Failure::TimedOut)?;
                    let signed = signed(&witness, statement(parent, script.lies), until_ms);
                    Ok(WitnessReply { signed, behind: 0, unix_ms: now_ms })
                });
                vec![(wait, Input::Reply(witness, at, reply))]
            }
            Action::SendJoin(sender, join) => {
                let (wait, welcome) =
                    self.servers[&sender].answer(1, || self.servers[&sender].take(&join));
                vec![(wait, Input::Welcome(Delivery { join: join.id(), sender }, welcome))]
            }
            Action::CheckWelcome(delivery, _) => {
                let [(wait, outcome), _] = self.servers[&delivery.sender].checks();
                vec![(wait, Input::WelcomeChecked(delivery, outcome))]
            }
            Action::CheckHistory(delivery) => {
                let [_, (wait, outcome)] = self.servers[&delivery.sender].checks();
                vec![(wait, Input::HistoryChecked(delivery, outcome))]
            }
            _ => Vec::new(),
        }
    }
}

impl Script {
    fn checks(&self) -> [(u64, Result<(), Failure>); 2] {
        let history = if self.lies { (1_200_000, Err(Failure::TimedOut)) } else { (200, Ok(())) };
        self.checks.clone().unwrap_or([(1, Ok(())), history])
    }

    fn answer<T>(
        &self,
        endpoint: usize,
        answer: impl FnOnce() -> Result<T, Failure>,
    ) -> (u64, Result<T, Failure>) {
        match self.fails[endpoint].clone().map_or_else(answer, Err) {
            Err(Failure::TimedOut) => (8000, Err(Failure::TimedOut)),
            answer => (self.round_trip_ms, answer),
        }
    }

    fn template(&self, proposer: &str, (parent, auth): (u8, u8)) -> Box<JoinTemplate> {
        let content = json!({"membership": "join"});
        let event = json!({
            "room_id": "!room:a", "sender": USER, "state_key": USER, "type": "m.room.member",
            "content": content, "prev_events": [id(parent)], "auth_events": [id(auth)], "depth": 5,
        });
        let response = json!({
            "room_version": RoomVersion::V11, "event": event,
            "events": self.events, "residents": self.names,
        });
        let response: TemplateResponse =
            roomstate_event::json::from_str(&response.to_string()).unwrap();
        let content = &content.to_string();
        let mut template = response.template_for(proposer, ("!room:a", USER), content).unwrap();
        template.notaries = Policy::new(self.notaries.iter().map(|&it| it.into()), 1).ok();
        let mut named = roomstate_event::Keys::default();
        named.insert("n", "ed25519:a", key("n").verifying_key());
        let appointments = [["n".into(), "appointee".into()]];
        template.families = crate::keys::NotaryFamilies::new(&named, appointments);
        Box::new(template)
    }

    fn take(&self, join: &Pdu) -> Result<Statement, Failure> {
        let parent = join.prev_events()[0];
        if !self.holds.contains(&parent.as_bytes()[0]) {
            return Err(Failure::LacksParents("not here".into()));
        }
        let is_taken = self.lies || join.auth_events() == [id(AUTH)];
        is_taken.then(|| statement(parent, self.lies)).ok_or(refusal(403))
    }
}

impl Run {
    #[track_caller]
    fn sender(&self) -> &str {
        &self.outcome.as_ref().unwrap().delivery.sender
    }

    fn parent(&self) -> u8 {
        self.joins[&self.outcome.as_ref().unwrap().delivery.join].prev_events()[0].as_bytes()[0]
    }
}

#[test]
fn the_nearest_template_goes_to_all_contacts_as_one_event() {
    let run = (World::with_witnesses().contact("far", offering(NEWER, AUTH, honest(200))))
        .contact("silent", failing(Failure::TimedOut, honest(10)))
        .run();
    assert_eq!((run.sender(), run.parent(), run.joins.len(), run.ms), ("far", NEW, 1, 281));
    assert_eq!(run.sent.len(), 2);
}

#[test]
fn a_template_on_secret_parents_is_replaced_by_one_that_the_witnesses_have_signed() {
    let hostile = |parent| Script { lies: true, ..offering(parent, AUTH, honest(5)) };
    let run = (World::with_witnesses().contact("a", hostile(50)).contact("b", hostile(51)))
        .contact("c", honest(150))
        .run();
    assert_eq!((run.sender(), run.joins.len()), ("c", 2));
    assert!(run.ms < 1000, "{}", run.ms);
}

#[test]
fn whatever_hostile_contacts_do_one_honest_one_gives_a_join_of_two_events_within_3_seconds() {
    let mut random = Random::seed_from_u64(2);
    let failures = [Failure::TimedOut, refusal(403), Failure::LacksParents("no".into())];
    for round in 0..1000 {
        let mut world = World::with_witnesses().contact("honest", honest(150));
        for number in 0..random.random_range(1..15) {
            let parent = [OLD, NEW, NEWER, 50, 51 + number][random.random_range(0..5)];
            let auth = [AUTH, 40][random.random_range(0..2)];
            let mut script = offering(parent, auth, honest(random.random_range(1..400)));
            script.fails[1] = failures.get(random.random_range(0..6)).cloned();
            world = world.contact(&format!("hostile{number}"), Script { lies: true, ..script });
        }
        let run = world.run();
        assert!(run.ms < 3000 && run.joins.len() <= 2, "{round}: {} {}", run.ms, run.joins.len());
        assert_eq!(run.sender(), "honest", "{round}");
        assert!(!run.outcome.unwrap().is_stale, "{round}");
    }
}

#[test]
fn without_witnesses_liars_that_cost_no_third_event_hold_up_no_history_for_3_seconds() {
    let hostile = Script { lies: true, ..offering(50, AUTH, honest(5)) };
    let run = World::default().contact("honest", honest(150)).contact("hostile", hostile).run();
    assert!(run.sender() == "honest" && run.ms < 3000, "{}", run.ms);

    let mut world = World::default().contact("honest", honest(150));
    for number in 0..15 {
        world = world.contact(&format!("hostile{number}"), Script { lies: true, ..honest(5) });
    }
    let run = world.run();
    assert!(run.sender() == "honest" && run.ms < 3000 && run.joins.len() == 1, "{}", run.ms);
}

#[test]
fn one_request_signs_two_joins_at_most() {
    let mut world = World::default().contact("remote", honest(150));
    for number in 0..3 {
        let script = Script { lies: true, ..offering(50 + number, AUTH, honest(5)) };
        world = world.contact(&format!("near{number}"), script);
    }
    let run = world.run();
    assert_eq!((run.joins.len(), run.sender()), (2, "remote"));

    world.contacts.reverse();
    let run = world.run();
    assert_eq!((run.joins.len(), run.outcome.unwrap_err().maybe_saved.len()), (2, 2));
}

#[test]
fn the_second_join_goes_to_the_template_that_most_contacts_offer_or_else_to_the_first_named() {
    let lying = |parent| Script { lies: true, ..offering(parent, AUTH, honest(5)) };
    let cut_off = |parent| Script {
        fails: [None, Some(Failure::TimedOut), None],
        ..offering(parent, AUTH, honest(5))
    };
    for bad in [lying, cut_off] {
        let with_bad = |world: World| {
            (0..5).fold(world, |world, it| world.contact(&format!("bad{it}"), bad(50 + it)))
        };
        let last = with_bad(World::default()).contact("y", honest(150)).contact("z", honest(160));
        let first = with_bad(World::default().contact("y", honest(150)));
        for run in [last.run(), first.run()] {
            assert!((run.sender(), run.joins.len()) == ("y", 2) && run.ms < 3000, "{}", run.ms);
        }
    }
}

#[test]
fn contacts_that_fall_silent_cost_no_third_join() {
    let mut world = World::default().contact("remote", honest(150));
    for number in 0..3 {
        let mut script = offering(50 + number, AUTH, honest(5));
        script.fails[1] = Some(Failure::TimedOut);
        world = world.contact(&format!("near{number}"), script);
    }
    let joins = world.run().joins.len();
    assert!(joins <= 2, "{joins}");
}

#[test]
fn only_a_refusal_that_most_contacts_agree_on_is_passed_on() {
    let passed_on = |failures: &[Failure]| {
        let mut world = World::default();
        for (number, failure) in failures.iter().enumerate() {
            world = world.contact(&format!("c{number}"), failing(failure.clone(), honest(50)));
        }
        world.run().outcome.unwrap_err().refusal.map(|refusal| refusal.status)
    };
    assert_eq!(passed_on(&[refusal(403), refusal(403), Failure::TimedOut]), Some(403));
    assert_eq!(passed_on(&[refusal(404), Failure::TimedOut]), None);
    assert_eq!(passed_on(&[refusal(403), refusal(404)]), None);
    assert_eq!(passed_on(&[refusal(403), Failure::HasLeft]), Some(403));
    assert_eq!(passed_on(&[refusal(403), Failure::HasLeft, Failure::TimedOut]), None);
    assert_eq!(passed_on(&[refusal(418)]), None);
}

#[test]
fn contacts_that_have_left_do_not_cut_the_wait_for_a_slow_one_short() {
    let left = || failing(Failure::HasLeft, honest(50));
    let world = World::default().contact("b", left()).contact("c", left());
    let run = world.run();
    assert!(run.outcome.is_err() && run.ms < 3000, "{}", run.ms);
    assert_eq!(world.contact("slow", honest(3000)).run().sender(), "slow");
}

#[test]
fn honest_contacts_cost_one_event_and_one_history() {
    let newer = offering(NEWER, AUTH, honest(60));
    let run = World::default().contact("a", honest(50)).contact("b", newer).run();
    assert_eq!((run.sender(), run.joins.len(), run.histories), ("a", 1, 1));
}

#[test]
fn witnesses_that_are_not_in_the_room_lead_to_the_history_at_once_unless_the_room_is_large() {
    for (events, span_ms) in [(1000, 0..500), (2_000_000, 15_000..16_000)] {
        let world = World { threshold: 1, ..World::default() };
        let run = (world.witness("w", failing(refusal(404), honest(20))))
            .contact("c", Script { events, ..honest(50) })
            .run();
        assert!(span_ms.contains(&run.ms), "{}", run.ms);
        assert_eq!((run.sender(), run.joins.len(), run.histories), ("c", 1, 1));
    }
}

#[test]
fn a_join_that_fails_is_reported_as_maybe_saved_and_is_used_again() {
    let mut stalling = honest(50);
    stalling.fails[1] = Some(Failure::TimedOut);
    let failed = World::with_witnesses().contact("c", stalling).run();
    let earlier_joins = failed.outcome.unwrap_err().maybe_saved;
    assert_eq!((earlier_joins.len(), failed.joins.len()), (1, 1));

    let world = World { earlier_joins, ..World::with_witnesses() };
    let again = world.contact("c", offering(NEWER, AUTH, honest(10))).run();
    assert!(again.outcome.is_ok() && again.joins.keys().eq(failed.joins.keys()));
}

#[test]
fn two_earlier_joins_that_nobody_takes_do_not_block_the_room() {
    let sign = |parent| honest(0).template("x", (parent, AUTH)).sign(1, &key("newcomer")).unwrap();
    let world = World { earlier_joins: vec![sign(50), sign(51)], ..World::with_witnesses() };
    assert_eq!(world.contact("c", honest(50)).run().parent(), NEW);
}

#[test]
fn a_contact_that_is_behind_gets_no_third_event() {
    let sign = |parent| honest(0).template("x", (parent, AUTH)).sign(1, &key("newcomer")).unwrap();
    let behind = Script { offers: (60, AUTH), holds: vec![60], ..honest(50) };
    let mut world =
        World { earlier_joins: vec![sign(NEW), sign(NEWER)], ..World::with_witnesses() };
    world.servers.values_mut().for_each(|witness| witness.holds.push(60));
    assert_eq!(world.contact("c", behind.clone()).run().joins.len(), 2);

    // Without witnesses, nothing but time tells a contact that is behind from joins that are lost.
    let world = World { earlier_joins: vec![sign(NEW), sign(NEWER)], ..World::default() };
    let run = world.contact("c", behind).run();
    assert!(Duration::from_millis(run.ms) >= Timers::DEFAULT.join.third_join_patience);
    assert_eq!(run.parent(), 60);
}

#[test]
fn without_witnesses_neither_a_slow_contact_nor_a_liar_s_referrals_cost_a_third_event() {
    let cut_off = |parent, round_trip_ms| offering(parent, AUTH, honest(round_trip_ms));
    let mut silent = cut_off(50, 5);
    silent.fails[1] = Some(Failure::TimedOut);
    let world = World::default().contact("a", silent.clone()).contact("b", cut_off(51, 900));
    let run = world.contact("c", cut_off(52, 950)).run();
    assert_eq!((run.sender(), run.joins.len()), ("b", 2));

    let residents = vec!["a1".into(), "a2".into()];
    let referring = failing(Failure::Referred(Referral { residents }), honest(5));
    let world =
        World::default().server("a1", silent).server("a2", Script { lies: true, ..cut_off(51, 9) });
    let run = world.contact("a", referring).contact("honest", honest(150)).run();
    assert!(run.sender() == "honest" && run.joins.len() == 2 && run.ms < 3000, "{}", run.ms);
}

#[test]
fn a_refused_user_is_told_at_once_and_nothing_is_kept() {
    let run = World::with_witnesses().contact("c", failing(refusal(403), honest(150))).run();
    let not_joined = run.outcome.unwrap_err();
    assert_eq!(not_joined.contacts, [("c".into(), refusal(403))]);
    assert!(run.ms < 500 && not_joined.maybe_saved.is_empty(), "{}", run.ms);
}

#[test]
fn a_member_takes_the_side_of_the_contacts_that_it_names() {
    let passed_on = |names: &[&str], other: Failure| {
        let residents = names.iter().map(|&it| it.into()).collect();
        let world = World::default()
            .contact("refusing", failing(refusal(403), honest(20)))
            .contact("other", failing(other, honest(20)))
            .contact("member", failing(Failure::Referred(Referral { residents }), honest(20)));
        world.run().outcome.unwrap_err().refusal.map(|it| it.status)
    };
    assert_eq!(passed_on(&["refusing", "other"], Failure::HasLeft), Some(403));
    assert_eq!(passed_on(&["other"], Failure::HasLeft), Some(403));
    assert_eq!(passed_on(&["refusing"], Failure::TimedOut), Some(403));
    assert_eq!(passed_on(&["refusing", "other"], Failure::TimedOut), None);
    assert_eq!(passed_on(&["other"], Failure::TimedOut), None);
    assert_eq!(passed_on(&[], Failure::HasLeft), None);
}

#[test]
fn a_retry_hint_is_obeyed() {
    let mut busy = honest(50);
    busy.fails[1] = Some(Failure::Busy("later".into(), Duration::from_secs(10)));
    let run = World::with_witnesses().contact("c", busy).run();
    assert_eq!((run.sent["c"], run.joins.len()), (3, 1));
}

#[test]
fn a_stale_template_is_replaced_once_and_is_labelled_if_there_is_no_other() {
    let stale = || offering(OLD, AUTH, honest(10));
    let run = World::with_witnesses().contact("c", stale()).run();
    assert_eq!((run.parent(), run.joins.len()), (NEW, 2));
    assert!(!run.outcome.unwrap().is_stale);

    let world = World { threshold: 1, ..World::default() };
    let run = world.witness("w", stale()).contact("c", stale()).run();
    assert!(run.joins.len() == 1 && run.ms < 500 && run.outcome.unwrap().is_stale);
}

#[test]
fn a_member_s_referral_is_followed_at_once() {
    let referral = Failure::Referred(Referral { residents: vec!["resident".into()] });
    let world = World::with_witnesses().server("resident", honest(50));
    let run = world.contact("member", failing(referral, honest(20))).run();
    assert_eq!((run.sender(), run.joins.len()), ("resident", 1));
    assert!(run.ms < 200, "{}", run.ms);
}

#[test]
fn another_resident_helps_a_contact_that_is_a_needed_witness_or_lacks_the_parents() {
    let naming = |script| Script { names: vec!["helper"], ..script };
    let world = || World { threshold: 2, ..World::default() }.server("helper", honest(50));
    let both =
        world().witness("w", honest(30)).witness("c", honest(0)).contact("c", naming(honest(20)));
    let behind = Script { offers: (OLD, AUTH), holds: vec![OLD], ..honest(100) };
    let lacking =
        world().witness("w1", naming(honest(10))).witness("w2", honest(30)).contact("c", behind);
    for run in [both.run(), lacking.run()] {
        assert_eq!((run.sender(), run.joins.len(), run.histories), ("helper", 1, 0));
    }
}

#[test]
fn kept_statements_stand_in_for_a_witness_that_is_down_for_30_seconds() {
    let run = |offers, age_s| {
        let world = World { threshold: 2, ..World::default() };
        let contact =
            Script { keeps: (vec!["up", "down"], age_s), ..offering(offers, AUTH, honest(20)) };
        (world.witness("up", honest(50)).witness("down", failing(Failure::TimedOut, honest(0))))
            .contact("c", contact)
            .run()
    };
    let (at_once, on_request, expired) = (run(NEW, 25), run(NEWER, 25), run(NEW, 31));
    assert!((at_once.joins.len(), at_once.histories) == (1, 0) && at_once.ms < 100);
    assert!((on_request.joins.len(), on_request.histories) == (2, 0) && on_request.ms < 800);
    assert!(expired.histories == 1 && expired.ms > 15_000);
}

#[test]
fn kept_statements_are_asked_for_as_soon_as_the_first_join_is_in_doubt() {
    let world = World { threshold: 2, ..World::default() };
    let contact = Script { keeps: (vec!["up", "down"], 5), ..offering(NEWER, AUTH, honest(20)) };
    let world =
        world.witness("up", honest(50)).witness("down", failing(Failure::TimedOut, honest(0)));
    let run = world.contact("c", contact).run();
    assert!(run.parent() == NEW && run.ms < 400, "{}", run.ms);
}

#[test]
fn a_quorum_that_needs_the_sender_does_not_end_the_search_for_a_second_template() {
    // Only the contact and one other witness have the contact's parents, and nobody names a helper.
    let ahead = |round_trip_ms| offering(50, AUTH, honest(round_trip_ms));
    let world = World { threshold: 2, ..World::default() };
    let world = world.witness("c", ahead(0)).witness("w1", ahead(30)).witness("w2", honest(60));
    let run = world.contact("c", Script { events: 2_000_000, ..ahead(10) }).run();
    assert!((run.parent(), run.histories) == (NEW, 0) && run.ms < 1000, "{}", run.ms);
}

#[test]
fn a_witness_that_the_quorum_can_spare_takes_a_join_whose_parents_the_contact_lacks() {
    let behind = Script { offers: (60, AUTH), holds: vec![60], ..honest(150) };
    let run = World::with_witnesses().contact("c", behind).run();
    assert!((run.sender(), run.joins.len()) == ("w1", 1) && run.ms < 1000, "{}", run.ms);
}

#[test]
fn a_contact_that_is_a_needed_witness_gets_a_helper_from_any_witness_or_else_its_history_checked() {
    let run = |names| {
        let world = World { threshold: 2, ..World::default() }.server("helper", honest(50));
        let world = world.witness("w", Script { names, ..honest(30) }).witness("c", honest(0));
        world.contact("c", honest(20)).run()
    };
    let (helped, alone) = (run(vec!["helper"]), run(Vec::new()));
    assert_eq!(
        [(helped.sender(), helped.histories), (alone.sender(), alone.histories)],
        [("helper", 0), ("c", 1)]
    );
    assert!(helped.ms < 500 && alone.ms < 1000, "{} {}", helped.ms, alone.ms);
}

#[test]
fn a_liar_s_template_does_not_delay_the_history_of_a_contact_that_is_a_needed_witness() {
    let mut liar = offering(50, AUTH, honest(5));
    liar.fails[1] = Some(refusal(403));
    let world = World { threshold: 1, ..World::default() }.witness("c", honest(0));
    let run = world.contact("c", honest(50)).contact("liar", liar).run();
    assert!((run.sender(), run.histories) == ("c", 1) && run.ms < 2000, "{}", run.ms);
}

#[test]
fn refusals_do_not_cut_off_a_contact_whose_first_answer_takes_seconds() {
    let world = |failure: Failure| {
        let no = || failing(failure.clone(), honest(10));
        World::with_witnesses().contact("a", no()).contact("b", no())
    };
    assert_eq!(world(refusal(403)).contact("slow", honest(7000)).run().sender(), "slow");

    let dead = || failing(Failure::TimedOut, honest(0));
    let refused = world(refusal(403)).contact("dead", dead()).run();
    assert!(refused.ms < 9000 && refused.outcome.unwrap_err().refusal.is_some());
    let plain = world(Failure::OnlyMatrix).contact("dead", dead()).run();
    assert!(plain.ms < 3000 && plain.outcome.unwrap_err().are_most_plain);
}

#[test]
fn a_plain_join_waits_for_no_contact_that_is_down_or_beyond_a_gap_and_briefly_for_a_silent_one() {
    let plain = || failing(Failure::OnlyMatrix, honest(10));
    let down = || failing(Failure::Unreachable("refused".into()), honest(10));
    let silent = || failing(Failure::TimedOut, honest(0));
    let attesting = || {
        let gap = || Some(Failure::BeyondGap);
        Script { fails: [None, gap(), gap()], ..honest(20) }
    };
    let cases = [
        (vec![plain(), down(), down()], 100),
        (vec![plain(), attesting(), attesting()], 100),
        (vec![attesting(), plain(), silent()], 2100),
        (vec![plain(), silent(), silent()], 2100),
    ];
    for (contacts, most_ms) in cases {
        let mut world = World { threshold: 1, ..World::default() }.witness("w", attesting());
        for (number, script) in contacts.into_iter().enumerate() {
            world = world.contact(&format!("c{number}"), script);
        }
        let run = world.run();
        assert!(run.ms < most_ms && run.outcome.unwrap_err().has_plain_contact(), "{}", run.ms);
    }
    let far = World::with_witnesses().contact("plain", plain()).contact("far", honest(1500));
    assert_eq!(far.run().sender(), "far");
    let second = World::with_witnesses().contact("far", honest(3000)).contact("plain", plain());
    assert_eq!(second.run().sender(), "far");
}

#[test]
fn a_needed_witness_is_sent_the_join_only_if_no_matrix_server_is_the_first_choice() {
    let run = |first: Script, witness: Script, threshold| {
        let world = World { threshold, spares_witnesses: true, ..World::default() };
        let world = world.witness("w1", honest(10)).witness("w2", honest(10));
        world.server("helper", honest(10)).contact("first", first).contact("w1", witness).run()
    };
    let plain = || failing(Failure::OnlyMatrix, honest(100));
    let spared = run(plain(), honest(10), 2);
    assert!(spared.ms < 200 && !spared.sent.contains_key("w1"), "{}", spared.ms);
    assert!(spared.outcome.is_err_and(|it| it.has_spared_witnesses && it.has_plain_contact()));

    assert_eq!(run(plain(), honest(10), 1).sender(), "w1");
    assert_eq!(run(plain(), Script { names: vec!["helper"], ..honest(10) }, 2).sender(), "helper");
    assert_eq!(run(honest(100), honest(10), 2).sender(), "first");
    assert_eq!(run(failing(refusal(403), honest(100)), honest(10), 2).sender(), "w1");
    assert_eq!(run(failing(Failure::TimedOut, honest(0)), honest(10), 2).sender(), "w1");
}

#[test]
fn a_witness_is_needed_while_another_is_down() {
    for failure in [Failure::Unreachable("refused".into()), Failure::TimedOut] {
        let world = World { spares_witnesses: true, ..World::with_witnesses() };
        let world = world.contact("first", failing(Failure::OnlyMatrix, honest(10)));
        let run = world.server("w3", failing(failure, honest(10))).contact("w1", honest(10)).run();
        assert!(run.ms < 200 && run.outcome.is_err_and(|it| it.has_spared_witnesses), "{}", run.ms);
    }
}

#[test]
fn witnesses_beyond_a_gap_are_not_waited_for_in_a_room_of_any_size() {
    let attesting = failing(Failure::BeyondGap, honest(20));
    let world = World { threshold: 1, ..World::default() }.witness("w", attesting);
    let run = world.contact("whole", Script { events: 1_000_000, ..honest(10) }).run();
    assert!(run.ms < 1000 && run.histories == 1, "{}", run.ms);
}

/// The witnesses vouch only once the history is due, so both checks of the one contact overlap.
fn with_both_checks(checks: [(u64, Result<(), Failure>); 2]) -> Run {
    (World { threshold: 1, ..World::default() }.witness("w", honest(15_100)))
        .contact("c", Script { checks: Some(checks), ..honest(10) })
        .run()
}

#[test]
fn a_contact_that_fails_one_check_is_refused_at_once_whatever_comes_of_the_other() {
    let forged = || Failure::Invalid("forged".into());
    for checks in [
        [(1, Err(forged())), (500, Ok(()))],
        [(1, Err(forged())), (1_200_000, Err(Failure::TimedOut))],
        [(900, Ok(())), (500, Err(forged()))],
    ] {
        let run = with_both_checks(checks);
        assert_eq!(run.outcome.unwrap_err().contacts, [("c".into(), forged())]);
        assert!(run.histories == 1 && run.ms < 16_000, "{}", run.ms);
    }
}

#[test]
fn contacts_that_stall_their_histories_in_turns_cannot_keep_a_join_open_for_ever() {
    let stalling = |ms| {
        let checks = Some([(1, Ok(())), (ms, Err(Failure::TimedOut))]);
        Script { checks, ..honest(5) }
    };
    let world = World::default().contact("a", stalling(100_000)).contact("b", stalling(170_000));
    let run = world.contact("c", stalling(230_000)).run();
    assert!(run.outcome.is_err());
    assert!(Duration::from_millis(run.ms) <= 2 * Timers::DEFAULT.join.history_check, "{}", run.ms);
}
