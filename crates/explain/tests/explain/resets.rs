//! The classic state resets, and merges that look like one and are none.

use std::collections::BTreeSet;

use roomstate_certificate::At;
use roomstate_event::{EventId, RoomVersion, Template};
use roomstate_explain::{
    Contest, Explanation, Loss, Outcome, Question, Repair, Reset, ResetKind, RollbackKind,
    TieBreak, explain, resets,
};
use roomstate_room::{MemoryLog, Room, RoomView};
use roomstate_testkit::fixture::Fixture;
use roomstate_testkit::hostile;
use serde_json::{Value, json};

use roomstate_testkit::script::{ALICE, BOB, MEMBER, POWER_LEVELS, Script};

const CAROL: &str = "@carol:b.test";
const TOPIC: &str = "m.room.topic";
const JOIN_RULES: &str = "m.room.join_rules";

/// Bob is a moderator, and Carol a member.
fn room(version: RoomVersion) -> Script {
    let mut script = Script::new(version);
    script.join(BOB);
    script.join(CAROL);
    set_level(&mut script, 50);
    script
}

fn set_level(script: &mut Script, of_bob: i64) -> EventId {
    let mut users = json!({BOB: of_bob});
    if !script.fixture.room.version().privileged_creators() {
        users[ALICE] = 100.into();
    }
    set(script, ALICE, POWER_LEVELS, "", json!({"users": users}))
}

fn set(script: &mut Script, sender: &str, event_type: &str, key: &str, content: Value) -> EventId {
    script.add(script.state(sender, event_type, key, content))
}

fn merge(script: &mut Script, parents: &[EventId]) -> Explanation {
    let at = At::Event(script.add(script.message(parents)));
    explain(&mut script.fixture.room, Question { at, key: None, limit: 10 }).unwrap()
}

#[track_caller]
fn contest<'a>(explanation: &'a Explanation, event_type: &str, key: &str) -> &'a Contest {
    let mut keys = explanation.merge.as_ref().unwrap().keys.iter();
    keys.find(|it| it.event_type == event_type && it.state_key == key).unwrap()
}

fn rollback(contest: &Contest) -> Option<(RollbackKind, EventId)> {
    contest.rollback.as_ref().map(|it| (it.kind, it.lost))
}

#[test]
fn a_slow_clock_brings_an_old_topic_back() {
    for version in RoomVersion::ALL {
        let mut script = room(version);
        let old = set(&mut script, BOB, TOPIC, "", json!({"topic": "old"}));
        let mut change = script.state(BOB, TOPIC, "", json!({"topic": "new"}));
        change.origin_server_ts = 0;
        let new = script.add(change);
        let explanation = merge(&mut script, &[old, new]);
        let topic = contest(&explanation, TOPIC, "");
        assert_eq!((topic.winner, rollback(topic)), (Some(old), Some((RollbackKind::Reset, new))));
        assert_eq!(topic.candidates[0].tie_break, Some(TieBreak::Timestamp));

        // Much later, somebody asks where the new topic went.
        let at = script.head;
        for number in 0..40 {
            script.join(&format!("@u{number}:a.test"));
        }
        let question =
            Question { at: At::Event(script.head), key: Some((TOPIC.into(), "".into())), limit: 1 };
        let entry = explain(&mut script.fixture.room, question).unwrap().entry.unwrap();
        assert_eq!((entry.event_id, entry.lost), (Some(old), Some(Loss { event_id: new, at })));
    }
}

/// The reset that room version 12 was made to end (MSC4297): a server with a stale state has the
/// old join rules in conflict with the new, and their sender has since left on both branches.
#[test]
fn join_rules_vanish_because_their_sender_has_left_unless_the_room_is_of_version_12() {
    for version in RoomVersion::ALL {
        let mut script = room(version);
        let fork = set(&mut script, BOB, JOIN_RULES, "", json!({"join_rule": "knock"}));
        let closed = set(&mut script, BOB, JOIN_RULES, "", json!({"join_rule": "invite"}));
        script.head = fork;
        let left = set(&mut script, BOB, MEMBER, BOB, json!({"membership": "leave"}));
        let merged = merge(&mut script, &[closed, left]);
        assert_eq!(contest(&merged, JOIN_RULES, "").winner, Some(closed));

        let parents = [script.head, left];
        let explanation = merge(&mut script, &parents);
        let rules = contest(&explanation, JOIN_RULES, "");
        if version.state_resolution_v2_1() {
            assert_eq!((rules.winner, rollback(rules)), (Some(closed), None));
            continue;
        }
        assert_eq!((rules.winner, rollback(rules)), (None, Some((RollbackKind::Reset, closed))));
        for candidate in &rules.candidates {
            assert_eq!(candidate.step.failed.as_ref().unwrap().rule, "6");
            assert_eq!(candidate.read.last().unwrap().event_id, Some(left));
        }
    }
}

#[test]
fn a_ban_or_a_demotion_on_the_other_branch_is_no_reset() {
    for (version, bans) in RoomVersion::ALL.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut script = room(version);
        let old = set(&mut script, BOB, TOPIC, "", json!({"topic": "old"}));
        let verdict = match bans {
            true => set(&mut script, ALICE, MEMBER, BOB, json!({"membership": "ban"})),
            false => set_level(&mut script, 0),
        };
        script.head = old;
        let new = set(&mut script, BOB, TOPIC, "", json!({"topic": "new"}));
        let kick = set(&mut script, BOB, MEMBER, CAROL, json!({"membership": "leave"}));
        let explanation = merge(&mut script, &[kick, verdict]);

        let (topic, carol) =
            (contest(&explanation, TOPIC, ""), contest(&explanation, MEMBER, CAROL));
        assert_eq!(rollback(carol), Some((RollbackKind::Overruled, kick)));
        let refused = topic.candidates.last().unwrap();
        assert_eq!((refused.step.event_id, refused.outcome), (new, Outcome::Refused));
        assert!(refused.read.iter().any(|read| read.event_id == Some(verdict)));
        // The old topic was set long before, and falls with the new one. That is a reset.
        assert_eq!((topic.winner, rollback(topic)), (None, Some((RollbackKind::Reset, old))));
    }
}

#[test]
fn two_changes_at_once_are_no_reset() {
    let mut script = room(RoomVersion::V12);
    let fork = set(&mut script, BOB, TOPIC, "", json!({"topic": "old"}));
    let first = set(&mut script, BOB, TOPIC, "", json!({"topic": "one"}));
    script.head = fork;
    let second = set(&mut script, ALICE, TOPIC, "", json!({"topic": "two"}));
    let explanation = merge(&mut script, &[first, second]);
    let topic = contest(&explanation, TOPIC, "");
    assert_eq!((topic.winner, rollback(topic)), (Some(second), None));
    assert_eq!(explanation.merge.unwrap().resets, 0);
}

/// A rename wins that neither parent has, because the ban that followed it is refused.
#[test]
fn a_newer_entry_that_no_parent_has_is_no_reset() {
    for version in RoomVersion::ALL {
        let mut script = room(version);
        let (fork, demotion) = (script.head, set_level(&mut script, 0));
        script.head = fork;
        let renamed = set(
            &mut script,
            CAROL,
            MEMBER,
            CAROL,
            json!({"membership": "join", "displayname": "C"}),
        );
        let ban = set(&mut script, BOB, MEMBER, CAROL, json!({"membership": "ban"}));
        let explanation = merge(&mut script, &[ban, demotion]);
        let carol = contest(&explanation, MEMBER, CAROL);
        assert_eq!(
            (carol.winner, rollback(carol)),
            (Some(renamed), Some((RollbackKind::Overruled, ban)))
        );
        assert_eq!(carol.rollback.as_ref().unwrap().by, Some(demotion));
        let read = &carol.candidates.last().unwrap().read;
        assert_eq!(read.iter().find_map(|read| read.sender_power), Some(0));
    }
}

pub fn all_resets(room: &mut Room<MemoryLog>) -> Vec<Reset> {
    let (ids, heads) = (room.heads(), Vec::from_iter(room.events().heads()));
    let present = room.state_after(&ids).unwrap();
    resets(room, &heads, present).unwrap()
}

#[test]
fn the_list_of_a_room_s_resets_is_what_explaining_every_merge_finds() {
    let mut total = 0;
    for seed in 0..150 {
        let events = hostile::room_of(seed).pdus;
        let mut room = Fixture::of(events.clone(), Default::default()).room;
        // The accepted events and their ancestors.
        let mut built_on = BTreeSet::new();
        for at in room.all_positions().collect::<Vec<_>>().into_iter().rev() {
            if room.verdict_at(at).is_ok() || built_on.contains(&at) {
                built_on.extend(room.prev_events_at(at).chain([at]));
            }
        }
        let places = built_on.into_iter().map(|at| At::Event(room.id_at(at)));
        let places = Vec::from_iter(places.chain([At::heads(room.heads())]));
        // Where several parents lose their entries of one key, an explanation names only the worst.
        let (mut expected, mut allowed) = (BTreeSet::new(), BTreeSet::new());
        for at in places {
            let merge = explain(&mut room, Question { at, key: None, limit: 200 }).unwrap().merge;
            for key in merge.into_iter().flat_map(|merge| merge.keys) {
                let Some(rollback) = key.rollback else { continue };
                expected.insert((rollback.lost, key.winner));
                allowed.extend(key.held.iter().flatten().map(|&held| (held, key.winner)));
            }
        }
        let listed = all_resets(&mut room);
        let found = BTreeSet::from_iter(listed.iter().map(|it| (it.lost, it.winner)));
        assert_eq!(found.len(), listed.len(), "seed {seed}");
        assert!(expected.is_subset(&found) && found.is_subset(&allowed), "seed {seed}");
        total += expected.len();
    }
    assert!(total > 100, "only {total} resets");
}

#[test]
fn a_reset_says_who_lost_what_and_its_repairs_pass_the_rules() {
    let mut script = room(RoomVersion::V11);
    let (fork, dave) = (script.head, "@dave:b.test");
    let closed = set(&mut script, ALICE, JOIN_RULES, "", json!({"join_rule": "invite"}));
    script.head = fork;
    let join = script.join(dave);
    let at = script.add(script.message(&[closed, join]));

    let [reset] = &all_resets(&mut script.fixture.room)[..] else { panic!("not one reset") };
    let why = "@dave:b.test's join was undone, because @alice:a.test set the join rule to invite \
               on another branch. Nothing takes its place.";
    assert_eq!((reset.at, reset.because_of, reset.why.as_str()), (Some(at), Some(closed), why));
    assert!(reset.in_effect && reset.repairs.len() == 2, "{reset:?}");
    for Repair { sender, event_type, state_key, content } in reset.repairs.clone() {
        let content = serde_json::from_str(content.get()).unwrap();
        let id = set(&mut script, &sender.unwrap(), &event_type, &state_key, content);
        let room = &script.fixture.room;
        assert_eq!(room.verdict_at(room.position(&id).unwrap()), Ok(()));
    }
    assert!(!all_resets(&mut script.fixture.room)[0].in_effect);
}

#[test]
fn a_merge_of_more_heads_than_an_event_may_cite_is_explained_and_audited() {
    let mut script = room(RoomVersion::V12);
    let fork = script.head;
    for number in 0..25 {
        script.head = fork;
        script.join(&format!("@u{number}:a.test"));
    }
    script.head = fork;
    set(&mut script, ALICE, JOIN_RULES, "", json!({"join_rule": "invite"}));
    let room = &mut script.fixture.room;
    let question = Question { at: At::heads(room.heads()), key: None, limit: 10 };
    assert_eq!(explain(room, question).unwrap().merge.unwrap().refused, 25);
    let lost = all_resets(room);
    assert!(lost.len() == 25 && lost.iter().all(|it| it.at.is_none() && it.in_effect));
}

/// Bob does something and is demoted. Returns that deed, and the parents whose merge undoes it.
fn deed_and_demotion(
    script: &mut Script,
    deed: impl FnOnce(&mut Script) -> EventId,
) -> (EventId, [EventId; 2]) {
    let (old, deed) = (script.head, deed(script));
    (deed, [old, set_level(script, 0)])
}

fn set_carol(script: &mut Script, sender: &str, membership: &str) -> EventId {
    set(script, sender, MEMBER, CAROL, json!({"membership": membership}))
}

fn reset_of(script: &mut Script, lost: EventId) -> Option<Reset> {
    all_resets(&mut script.fixture.room).into_iter().find(|it| it.lost == lost)
}

#[test]
fn a_reset_at_a_rejected_merge_counts_once_an_accepted_event_descends_from_it() {
    let mut script = room(RoomVersion::V10);
    let (ban, parents) = deed_and_demotion(&mut script, |it| set_carol(it, BOB, "ban"));
    let by_outsider = |script: &mut Script, parents: &[EventId]| {
        script.add(Template { sender: "@outsider:b.test".into(), ..script.message(parents) })
    };
    let merge = by_outsider(&mut script, &parents);
    let next = by_outsider(&mut script, &[merge]);
    assert_eq!(reset_of(&mut script, ban), None);

    script.add(script.message(&[next]));
    let reset = reset_of(&mut script, ban).expect("the ban is undone");
    assert_eq!((reset.at, reset.in_effect), (Some(merge), true));
}

#[test]
fn an_undone_ban_or_kick_stays_in_effect_although_its_user_joins_again() {
    for membership in ["ban", "leave"] {
        let mut script = room(RoomVersion::V10);
        let (lost, parents) = deed_and_demotion(&mut script, |it| set_carol(it, BOB, membership));
        script.add(script.message(&parents));
        for _ in 0..2 {
            set_carol(&mut script, CAROL, "join");
            let reset = reset_of(&mut script, lost).unwrap();
            assert!(reset.in_effect, "{reset:?}");
            assert_eq!(
                reset.repairs[0].content.get(),
                json!({"membership": membership}).to_string()
            );
        }
        set_carol(&mut script, CAROL, "leave");
        assert_eq!(reset_of(&mut script, lost).unwrap().in_effect, membership == "ban");
        for (sender, later) in [(ALICE, "ban"), (ALICE, "leave"), (CAROL, "join")] {
            set_carol(&mut script, sender, later);
            assert!(!reset_of(&mut script, lost).unwrap().in_effect, "after the {later}");
        }
    }
}

#[test]
fn a_redacted_copy_gives_no_repair_unless_it_is_a_membership() {
    let acl = ("m.room.server_acl", "", json!({"allow": ["*"]}), 0);
    let ban = (MEMBER, CAROL, json!({"membership": "ban", "reason": "spam"}), 1);
    for (event_type, key, content, repairs) in [acl, ban] {
        let mut script = room(RoomVersion::V10);
        let (lost, parents) = deed_and_demotion(&mut script, |script| {
            let event = script.finish(script.state(BOB, event_type, key, content));
            script.insert(event.redacted())
        });
        script.add(script.message(&parents));
        let reset = reset_of(&mut script, lost).unwrap();
        assert_eq!((reset.in_effect, reset.repairs.len()), (true, repairs), "{reset:?}");
    }
}

#[test]
fn a_reset_is_found_however_many_heads_there_are() {
    for have_own_states in [false, true] {
        let mut script = room(RoomVersion::V10);
        let (ban, [old, _]) = deed_and_demotion(&mut script, |it| set_carol(it, BOB, "ban"));
        for number in 0..300 {
            script.head = old;
            match have_own_states {
                true => script.join(&format!("@u{number}:a.test")),
                false => script.add(script.message(&[old])),
            };
        }
        let reset = reset_of(&mut script, ban).expect("the ban is undone");
        assert_eq!((reset.at, reset.in_effect, reset.repairs.len()), (None, true, 1));
        assert_eq!(reset.why.contains("too many"), have_own_states, "{}", reset.why);
    }
}

#[test]
fn a_ban_or_kick_that_gives_way_to_its_user_s_own_backdated_event_is_undone() {
    for (removal, own) in [("ban", "join"), ("ban", "leave"), ("leave", "join")] {
        for heads in [0, 300] {
            let mut script = room(RoomVersion::V10);
            let (lost, [old, demotion]) =
                deed_and_demotion(&mut script, |it| set_carol(it, BOB, removal));
            for number in 0..heads {
                script.head = old;
                script.join(&format!("@u{number}:a.test"));
            }
            script.head = old;
            set_carol(&mut script, CAROL, "leave");
            set_carol(&mut script, CAROL, "join");
            let backdated = set_carol(&mut script, CAROL, own);
            if heads == 0 {
                let explanation = merge(&mut script, &[backdated, demotion]);
                assert_eq!(rollback(contest(&explanation, MEMBER, CAROL)).unwrap().1, lost);
            }
            let reset = reset_of(&mut script, lost).expect("the removal is undone");
            assert_eq!((reset.winner, reset.in_effect), (Some(backdated), true));
            assert_eq!(reset.repairs[0].content.get(), json!({"membership": removal}).to_string());
        }
    }
}

#[test]
fn a_removal_that_another_branch_has_made_too_is_not_undone() {
    let others: [(_, &[_]); 4] = [
        ("ban", &[(ALICE, "ban")]),
        ("ban", &[(ALICE, "ban"), (ALICE, "leave"), (CAROL, "join")]),
        ("leave", &[(ALICE, "leave"), (CAROL, "join")]),
        ("leave", &[(CAROL, "leave")]),
    ];
    for (removal, other) in others {
        let mut script = room(RoomVersion::V10);
        let (lost, [old, demotion]) =
            deed_and_demotion(&mut script, |it| set_carol(it, BOB, removal));
        script.head = old;
        for (sender, membership) in other {
            set_carol(&mut script, sender, membership);
        }
        script.add(script.message(&[script.head, demotion]));
        assert_eq!(reset_of(&mut script, lost), None, "{removal} beside {other:?}");
    }
}

#[test]
fn a_kick_is_not_undone_while_its_user_stays_out() {
    for (other, heads) in [("invite", 0), ("invite", 300), ("ban", 0), ("ban", 300)] {
        let mut script = room(RoomVersion::V10);
        let old = script.head;
        let kick = set_carol(&mut script, ALICE, "leave");
        for number in 0..heads {
            script.head = old;
            script.join(&format!("@u{number}:a.test"));
        }
        script.head = old;
        set_carol(&mut script, CAROL, "leave");
        set_carol(&mut script, BOB, other);
        assert_eq!(reset_of(&mut script, kick), None, "{other} beside {heads} joins");
    }
}

#[test]
fn a_former_moderator_s_backdated_ban_and_unban_do_not_hide_an_undone_ban() {
    let mut script = room(RoomVersion::V10);
    let (lost, [old, demotion]) = deed_and_demotion(&mut script, |it| set_carol(it, BOB, "ban"));
    script.head = old;
    for (sender, membership) in [(BOB, "ban"), (BOB, "leave"), (CAROL, "join")] {
        set_carol(&mut script, sender, membership);
    }
    script.add(script.message(&[script.head, demotion]));
    assert!(reset_of(&mut script, lost).is_some_and(|it| it.in_effect));
}

#[test]
fn a_demotion_from_before_the_fork_is_not_the_cause() {
    let mut script = room(RoomVersion::V10);
    let fork = set_level(&mut script, 0);
    set_level(&mut script, 50);
    let ban = set_carol(&mut script, BOB, "ban");
    script.head = fork;
    let users = json!({"users": {ALICE: 100, "@zed:b.test": 10}});
    let other = set(&mut script, ALICE, POWER_LEVELS, "", users);
    let explanation = merge(&mut script, &[ban, other]);
    assert_eq!(contest(&explanation, MEMBER, CAROL).rollback.as_ref().unwrap().by, Some(other));
    let reset = reset_of(&mut script, ban).unwrap();
    assert_eq!(reset.because_of, Some(other));
    assert!(!reset.why.contains("demoted"), "{}", reset.why);
}

#[test]
fn power_levels_that_are_blamed_never_led_to_the_state_before_what_lost() {
    let mut causes = 0;
    for seed in 0..300 {
        let mut room = Fixture::of(hostile::room_of(seed).pdus, Default::default()).room;
        for reset in all_resets(&mut room).into_iter().filter(|it| it.kind == ResetKind::Overruled)
        {
            let [lost, cause] =
                [reset.lost, reset.because_of.unwrap()].map(|id| room.with_state(&id).unwrap());
            let (before, pdu) = (room.events().before(lost), room.pdu(cause).unwrap());
            if pdu.event_type() != POWER_LEVELS {
                continue;
            }
            let own = RoomView::entry(&mut room, before, POWER_LEVELS, "");
            let mut replaced = std::iter::successors(own, |it| room.events().replaced_by(*it));
            assert!(replaced.all(|it| it != cause), "seed {seed}: {reset:?}");
            causes += 1;
        }
    }
    assert!(causes > 100, "only {causes} causes");
}

#[test]
fn the_demotion_is_the_cause_although_the_power_levels_have_changed_again() {
    let mut script = room(RoomVersion::V12);
    let (fork, ban) = (script.head, set_carol(&mut script, BOB, "ban"));
    script.head = fork;
    let demotion = set_level(&mut script, 0);
    let later = set(&mut script, ALICE, POWER_LEVELS, "", json!({"users": {"@zed:b.test": 10}}));
    let explanation = merge(&mut script, &[ban, later]);
    assert_eq!(contest(&explanation, MEMBER, CAROL).rollback.as_ref().unwrap().by, Some(demotion));
    let reset = reset_of(&mut script, ban).unwrap();
    assert_eq!(reset.because_of, Some(demotion));
    assert!(reset.why.contains(&format!("demoted {BOB}")), "{}", reset.why);
}
