//! Asking about events that never come leaves nothing behind.

use roomstate_room::{MemoryLog, Room};
use roomstate_testkit::hostile;

#[test]
fn a_question_about_an_event_changes_no_answer_and_keeps_none_of_its_names() {
    let mut forgotten = 0;
    for seed in 0..60 {
        let pdus = hostile::room_of(seed).pdus;
        let [mut asked, mut plain] =
            [(); 2].map(|()| Room::create(pdus[0].clone(), MemoryLog::default()).unwrap());
        for (index, pdu) in pdus.iter().enumerate().skip(1) {
            let state = asked.state_after(&asked.heads()).unwrap();
            for later in pdus[index..].iter().rev().step_by(7) {
                let _ = asked.check_against(state, later);
                asked.auth_events_for(state, later);
                let is_known = plain.has_heard_of(later.origin());
                assert_eq!(asked.has_heard_of(later.origin()), is_known);
                forgotten += usize::from(!is_known);
            }
            assert_eq!(asked.insert(pdu).unwrap(), plain.insert(pdu).unwrap());
            assert_eq!(asked.answer(&pdu.id()).unwrap(), plain.answer(&pdu.id()).unwrap());
        }
    }
    assert!(forgotten > 0);
}
