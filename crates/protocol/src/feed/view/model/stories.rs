//! Rules that the random rooms seldom or never reach.

use super::*;

const BAN_OF_ALICE: Kind = Kind::Ban(0);
const BY_ALICE: Kind = Kind::Message(0);
const BY_BOB: Kind = Kind::Message(1);

/// A member at the create event, whose one witness holds everything.
fn begin() -> Run {
    let mut run = Run::new(0, false, Totals::default());
    (run.view, run.disk.at_hand) = (View::new(ids(1)), Set::MAX);
    run
}

fn add(run: &mut Run, kind: Kind, parents: Set) -> Set {
    let new = run.room.add(kind, parents, 1);
    run.disk.restrictions = run.room.restrictions;
    run.lead.receive(&run.room, new);
    1 << new
}

fn answered(run: &Run, [base, heads, listed]: [Set; 3]) -> (Question, Answer) {
    let question = question(heads, &[base], Span::ALL, listed);
    let answer = run.lead.answer(&run.room, &question).unwrap();
    (question, answer)
}

fn take_move(
    run: &mut Run,
    (question, answer): (Question, Answer),
    is_as_fresh: bool,
) -> Result<(), Refusal> {
    run.view
        .take_move(
            &mut run.disk,
            &Count::of_checked(&question, vec![&answer], 1).unwrap(),
            is_as_fresh,
        )
        .map(drop)
}

fn moves(run: &mut Run, asked: [Set; 3], is_as_fresh: bool) -> Result<(), Refusal> {
    take_move(run, answered(run, asked), is_as_fresh)
}

fn take_page(run: &mut Run, (question, answer): (Question, Answer)) {
    run.view
        .take_page(&mut run.disk, &Count::of_checked(&question, vec![&answer], 1).unwrap())
        .unwrap();
}

#[test]
fn only_heads_that_are_as_fresh_may_leave_a_branch_behind() {
    let run = &mut begin();
    let [ours, other] = [(); 2].map(|()| add(run, BY_BOB, 1));
    moves(run, [1, ours, ours], false).unwrap();
    for asked in [[ours, other, ours | other], [1, other, other]] {
        assert_eq!(moves(run, asked, false), Err(Refusal::Outdated));
    }
    moves(run, [ours, other, ours | other], true).unwrap();
    assert_eq!(run.disk.all_that(Entry::is_merged), other);
}

#[test]
fn heads_that_a_member_has_gone_back_from_are_no_base_any_more() {
    let run = &mut begin();
    let [vanished, other] = [(); 2].map(|()| add(run, BY_BOB, 1));
    moves(run, [1, vanished, vanished], true).unwrap();
    moves(run, [1, other, other], true).unwrap();
    assert_eq!(moves(run, [vanished, vanished | other, other], true), Err(Refusal::Unvouched));
}

#[test]
fn a_page_brings_no_loose_event() {
    let run = &mut begin();
    let [merged, loose] = [(); 2].map(|()| add(run, BY_BOB, 1));
    moves(run, [1, merged, 0], true).unwrap();
    take_page(run, answered(run, [1, merged, merged | loose]));
    assert_eq!(run.disk.all_that(Entry::is_shown), merged);
}

#[test]
fn an_older_page_shows_no_message_on_which_a_later_move_was_undecided() {
    let run = &mut begin();
    let message = add(run, BY_ALICE, 1);
    moves(run, [1, message, 0], true).unwrap();
    let page = answered(run, [1, message, message]);
    let ban = add(run, BAN_OF_ALICE, 1);
    let (question, mut answer) = answered(run, [message, message | ban, message | ban]);
    answer.marks[0] = None;
    take_move(run, (question, answer), true).unwrap();
    take_page(run, page);
    assert_eq!(run.disk.all_that(|it| it.is_stored), message | ban);
    assert_eq!(run.disk.all_that(Entry::is_shown), ban);
}

#[test]
fn a_gap_that_is_given_up_says_limited_and_ends_the_way_back() {
    let run = &mut begin();
    let (ban, other) = (add(run, BAN_OF_ALICE, 1), add(run, BY_BOB, 1));
    moves(run, [1, ban, 0], true).unwrap();
    run.view.give_up_gap(run.view.gaps()[0].to.number);
    assert_eq!((run.view.gaps(), run.view.limitations()), (&[][..], 1));
    assert_eq!(moves(run, [1, other, other], true), Err(Refusal::Unvouched));
}

#[test]
fn witnesses_cannot_give_a_redaction_more_reach_than_its_power_levels() {
    let mark = Some(Decided { judgement: Judgement::RedactsAny, is_in: true, at: 1 });
    let entry = Entry { mark, is_stored: true, is_withheld: false };
    assert_eq!(entry.reach(Judgement::RedactsOwn), Some(Judgement::RedactsOwn));
}

#[test]
fn a_question_about_the_present_heads_brings_loose_messages_and_is_no_move() {
    let run = &mut begin();
    let head = add(run, BY_BOB, 1);
    moves(run, [1, head, head], true).unwrap();
    let (before, message, ban) = (run.view.clone(), add(run, BY_BOB, 1), add(run, BAN_OF_ALICE, 1));
    moves(run, [head, head, message | ban], false).unwrap();
    assert_eq!((&run.view, run.disk.all_that(|it| it.is_stored)), (&before, head | message));
}

#[test]
fn a_removed_member_gets_its_last_events_and_their_effects_by_pages() {
    let run = &mut begin();
    let message = add(run, BY_ALICE, 1);
    moves(run, [1, message, message], true).unwrap();
    let ban = add(run, BAN_OF_ALICE, 1);
    run.view.move_by_gap(&mut run.disk, ids(message | ban));
    assert!(run.view.lacks_events());
    take_page(run, answered(run, [message, message | ban, message | ban]));
    assert_eq!((run.view.lacks_events(), run.disk.all_that(Entry::is_shown)), (false, ban));
}

#[test]
fn a_pending_event_is_lacking_only_if_it_is_not_stored() {
    let run = &mut begin();
    let [vanished, other] = [(); 2].map(|()| add(run, BY_BOB, 1));
    moves(run, [1, vanished, vanished], true).unwrap();
    moves(run, [1, other, other], true).unwrap();
    assert!(!run.view.pending().is_empty() && !run.view.lacks_events());
    let withheld = add(run, BY_BOB, other);
    run.disk.at_hand = 0;
    moves(run, [other, withheld, withheld], true).unwrap();
    assert!(run.view.gaps().is_empty() && run.view.lacks_events());
}

#[test]
fn a_member_whose_operator_gives_up_its_witnesses_may_leave_a_ban_behind() {
    let run = &mut begin();
    let (ban, other) = (add(run, BAN_OF_ALICE, 1), add(run, BY_BOB, 1));
    moves(run, [1, ban, ban], true).unwrap();
    assert_eq!(moves(run, [1, other, other], true), Err(Refusal::MayLackRestriction));
    run.view.forget_restrictions();
    assert_eq!(moves(run, [1, other, other], true), Ok(()));
}

#[test]
fn a_view_is_stored_as_json() {
    let run = &mut begin();
    let ban = add(run, BAN_OF_ALICE, 1);
    let message = add(run, BY_BOB, ban);
    run.disk.at_hand = 0;
    moves(run, [1, message, ban], true).unwrap();
    assert!(!run.view.gaps().is_empty() && !run.view.pending().is_empty());
    assert_eq!(
        serde_json::from_slice::<View>(&serde_json::to_vec(&run.view).unwrap()).unwrap(),
        run.view
    );
}
