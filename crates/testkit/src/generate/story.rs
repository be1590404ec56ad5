//! The course of a room's history: its founding, and the upheavals that the recipe asks for.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use serde_json::json;

use super::content;
use super::life::{ADMINS, CREATOR, FOUNDERS, Life};
use super::population::Servers;
use super::recipe::Recipe;
use super::script::{Act, MAX_PARENTS, Script, Subject};
use super::timeline::{Line, Membership, Timeline, View};

const FOUNDED_AT_MS: i64 = 1_750_000_000_000;

/// A room's drafts, and where its chapters are.
pub struct Story<'a> {
    pub script: Script<'a>,
    pub partition: Option<Partition>,
    pub heads: Vec<Line>,
}

pub struct Partition {
    /// Each side's lines, and its heads after them.
    pub sides: [(Range<Line>, Vec<Line>); 2],
    pub heal: Range<Line>,
}

/// Drafts the whole room.
pub fn tell<'a>(recipe: &'a Recipe, servers: &'a Servers) -> Story<'a> {
    let mut life = Life::new(Script::new(recipe, servers));
    let mut timeline = found(&mut life);
    let until = |life: &mut Life, timeline: &mut Timeline, state_events: usize| {
        life.pass(timeline, state_events.saturating_sub(life.script.state_events));
    };
    let mut partition = None;
    if recipe.conflicts > 0 {
        let aftermath = recipe.state_events / 200 + 3 * recipe.competing_merges;
        until(
            &mut life,
            &mut timeline,
            recipe.state_events.saturating_sub(recipe.conflicts + aftermath),
        );
        partition = Some(split_and_heal(&mut life, &mut timeline));
    }
    if recipe.concurrent_forks > 0 {
        until(&mut life, &mut timeline, recipe.state_events / 2);
        fan_out(&mut life, &mut timeline);
    }
    for merge in 1..=recipe.far_merges {
        until(&mut life, &mut timeline, recipe.state_events * merge / (recipe.far_merges + 1));
        reach_back(&mut life, &mut timeline);
    }
    until(&mut life, &mut timeline, recipe.state_events);
    Story { script: life.script, partition, heads: timeline.now().heads.to_vec() }
}

/// Creates the room, with its founders in it.
fn found(life: &mut Life) -> Timeline {
    let recipe = life.script.recipe;
    let mut timeline = Timeline::new(FOUNDED_AT_MS);
    for server in [0, 0, 1, 2] {
        life.script.new_user(server);
    }
    let mut create = json!({ "room_version": recipe.version.to_string() });
    if !recipe.version.creator_is_sender() {
        create["creator"] = life.script.user_id(CREATOR).into();
    }
    if !recipe.notaries.is_empty() {
        let notaries = serde_json::from_str(&recipe.notaries.to_json());
        create["org.roomstate.notaries"] = notaries.expect("a keys file is JSON");
    }
    let state = |event_type, content: serde_json::Value| {
        Act::new(CREATOR, Subject::Room(event_type), content.to_string())
    };
    let join_rule = if recipe.invite_chain { "invite" } else { "public" };
    let mut acts = vec![
        state("m.room.create", create),
        life.join(CREATOR),
        life.power_levels(
            CREATOR,
            BTreeMap::from([CREATOR, ADMINS[0], ADMINS[1]].map(|user| (user, 100))),
        ),
        state("m.room.join_rules", json!({ "join_rule": join_rule })),
        state("m.room.history_visibility", json!({ "history_visibility": "shared" })),
        state("m.room.name", json!({ "name": "Open Harbor" })),
    ];
    for user in 1..FOUNDERS {
        let invited = Subject::Member(user, Membership::Invited);
        acts.extend([Act::new(CREATOR, invited, content::membership("invite")), life.join(user)]);
    }
    for act in acts {
        send_up_to_date(life, &mut timeline, act);
    }
    timeline.settle();
    timeline
}

fn split_and_heal(life: &mut Life, timeline: &mut Timeline) -> Partition {
    let side_of = |user: usize| Servers::side(life.script.homes[user]);
    let mut parts = [0, 1].map(|side| timeline.split(side, side_of));
    let sides = parts.each_mut().map(|part| {
        let start = life.script.drafts.len();
        // However small the room, each side changes the power levels and moderates.
        part.settle();
        let power_change = life.power_change(part);
        life.script.send(part, power_change);
        if let Some(sanction) = (0..20).find_map(|_| life.moderation(part)) {
            life.script.send(part, sanction);
        }
        life.pass(part, life.script.recipe.conflicts / 2);
        (start..life.script.drafts.len(), part.now().heads.to_vec())
    });
    let start = life.script.drafts.len();
    let merges = compete(life, &mut parts);
    let drafts = &life.script.drafts;
    let is_own = |line: Line| matches!(drafts[line].subject, Subject::Member(user, _) if user == drafts[line].sender);
    *timeline = Timeline::reunite([&parts[0], &parts[1]], is_own);
    for line in merges {
        timeline.advance(line, &drafts[line].prev_events, 1);
    }
    gather(life, timeline);
    Partition { sides, heal: start..life.script.drafts.len() }
}

/// Servers hear from the other side one by one, and each merges what it has at that moment.
/// Meanwhile both sides live on, so hardly any two merges have the same parents.
fn compete(life: &mut Life, parts: &mut [Timeline; 2]) -> Vec<Line> {
    parts.iter_mut().for_each(Timeline::settle);
    // The merges are kept out of the sides' timelines, so that nothing builds on them yet.
    let mut elsewhere = Timeline::new(0);
    let mut merges = Vec::new();
    for merge in 0..life.script.recipe.competing_merges {
        let side = merge % 2;
        let meanwhile = life.script.random.random_range(0..4);
        life.pass(&mut parts[side], meanwhile);
        let lag = life.script.random.random_range(0..16);
        let mut view = View::union(parts[side].now(), parts[1 - side].view(lag, 0));
        view.heads.truncate(MAX_PARENTS);
        let user = life.newcomer(&parts[side]);
        let join = life.join(user);
        merges.push(life.script.send_from(&mut elsewhere, join, &view).last);
    }
    merges
}

/// Thousands of servers build on the same heads, unaware of each other.
fn fan_out(life: &mut Life, timeline: &mut Timeline) {
    let start = timeline.now().clone();
    for _ in 0..life.script.recipe.concurrent_forks {
        let regular = life.joined_user(timeline);
        let untouched = timeline.member(regular).line <= Some(start.last) && regular >= FOUNDERS;
        let user = if untouched { regular } else { life.newcomer(timeline) };
        let mut view = start.clone();
        for _ in 0..life.script.random.random_range(1..3) {
            let join = life.join(user);
            view = life.script.send_from(timeline, join, &view);
        }
    }
    gather(life, timeline);
}

/// Merges all heads. Each message takes the one before it and nine more.
fn gather(life: &mut Life, timeline: &mut Timeline) {
    while timeline.now().heads.len() > 1 {
        let message =
            Act::new(CREATOR, Subject::Message, content::message(&mut life.script.random));
        send_up_to_date(life, timeline, message);
    }
    timeline.settle();
}

/// A message whose parents are the heads and an event from the first tenth of the history.
fn reach_back(life: &mut Life, timeline: &mut Timeline) {
    let mut view = timeline.now().clone();
    let ancient = life.script.random.random_range(0..=life.script.drafts.len() / 10);
    view.heads.push(ancient);
    let message = life.message(timeline);
    life.script.send_from(timeline, message, &view);
}

fn send_up_to_date(life: &mut Life, timeline: &mut Timeline, act: Act) {
    let view = timeline.now().clone();
    life.script.send_from(timeline, act, &view);
}
