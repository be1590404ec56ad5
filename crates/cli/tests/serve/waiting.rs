//! Stage 1 of the join, when those that it waits for fall silent, or come back.

use std::future::pending;
use std::slice::from_ref;

use serde_json::{Value, json};

use crate::rogue::{Cast, Rogue, room_of};
use crate::settling::not_now;

/// A contact that never answers a join, a witness, and the resident that the templates of both name.
fn with_silent_contact() -> Cast {
    let cast = Cast::new(room_of(20), 1, &[None; 3]);
    let [contact, witness, referral] = &cast.rogues[..] else { panic!() };
    contact.on("join", |_| pending());
    [contact, witness].into_iter().for_each(|rogue| refer(rogue, from_ref(referral)));
    cast
}

fn refer(rogue: &Rogue, to: &[Rogue]) {
    let residents = Value::from_iter(to.iter().map(|it| it.name.as_str()));
    rogue.on("make_join", move |exchange| {
        let residents = residents.clone();
        exchange.changed(async move |bytes| {
            let mut offer: Value = serde_json::from_slice(bytes).unwrap();
            offer["residents"] = residents;
            *bytes = offer.to_string().into();
        })
    });
}

fn stay_away_until_a_history_is_asked_of(witness: &Rogue, senders: &[Rogue]) {
    // A join on its template would come with a question of its own.
    witness.on("make_join", |_| pending());
    let senders = Vec::from_iter(senders.iter().map(|sender| sender.script.clone()));
    witness.on("statement", move |exchange| {
        let is_back = senders.iter().any(|sender| !sender.asked("history").is_empty());
        async move { if is_back { exchange.answer().await } else { not_now() } }
    });
}

#[test]
fn a_referral_finishes_the_join_of_a_contact_that_falls_silent_after_its_template() {
    let cast = with_silent_contact();
    let [contact, witness, referral] = &cast.rogues[..] else { panic!() };
    let node = cast.newcomer(&[&witness.name], 1);
    let status = cast.join(&node, &[&contact.name], "verified");
    assert_eq!((&status["sender"], &status["basis"]), (&json!(referral.name), &json!("witnesses")));
    cast.assert_right(&status, "verified");
}

#[test]
fn no_referral_stands_in_for_a_contact_that_has_never_answered_unless_the_witnesses_vouch() {
    let cast = with_silent_contact();
    let [contact, witness, referral] = &cast.rogues[..] else { panic!() };
    contact.on("make_join", |_| pending());
    witness.on("statement", |_| pending());
    let node = cast.newcomer(&[&witness.name], 1);
    let reply = cast.ask_to_join(&node, &[&contact.name], "verified");
    reply.assert_error(502, "M_UNABLE_TO_AUTHORISE_JOIN");
    assert!(reply.json["error"].as_str().unwrap().contains(&contact.name));
    // A join was made of the witness's template, and only the contact was given it.
    assert!(!contact.script.asked("join").is_empty() && referral.script.asked("join").is_empty());
}

#[test]
fn witnesses_that_come_back_cut_the_check_of_a_history_short() {
    let cast = Cast::new(room_of(20), 1, &[None; 2]);
    let [contact, witness] = &cast.rogues[..] else { panic!() };
    contact.on("history", |_| pending());
    stay_away_until_a_history_is_asked_of(witness, from_ref(contact));
    let node = cast.newcomer(&[&witness.name], 1);
    let status = cast.join(&node, &[&contact.name], "verified");
    assert_eq!(
        (&status["basis"], &status["witnesses"]),
        (&json!("witnesses"), &json!([witness.name]))
    );
    cast.assert_right(&status, "verified");
}

/// A liar can name any number of its fellows, and each can spin a history out for twenty minutes.
#[test]
fn referrals_get_one_history_checked_at_a_time() {
    let cast = Cast::new(room_of(20), 0, &[None; 4]);
    let [contact, witness, fellows @ ..] = &cast.rogues[..] else { panic!() };
    refer(contact, fellows);
    contact.on("join", async |_| not_now());
    fellows.iter().for_each(|fellow| fellow.on("history", |_| pending()));
    stay_away_until_a_history_is_asked_of(witness, fellows);
    let node = cast.newcomer(&[&witness.name], 1);
    assert_eq!(cast.join(&node, &[&contact.name], "verified")["basis"], "witnesses");
    assert_eq!(fellows.iter().flat_map(|fellow| fellow.script.asked("history")).count(), 1);
}
