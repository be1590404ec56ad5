use super::*;

const TIMERS: &Timers = &Timers::DEFAULT;

fn at(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

/// One word for each server, which is also its name. Its letters say what it is: `j` joined, `m` a
/// mirror, `w` a witness, `r` a replica, `c` a contact, `d` denied, `a` has power, `s` a Synapse.
/// Its signs are its replies at second 100: `+` nothing new, `x` a refusal, `-` not held, `~`
/// inconclusive, `.` silence. The word `…` stands for more servers.
fn room(servers: &str) -> Hearing {
    let lists_all = !servers.contains('…');
    let facts = Facts { is_serving: true, has_user: true, lists_all, ..Facts::default() };
    let mut hearing = Hearing { facts, ..Hearing::default() };
    for word in servers.split_whitespace().filter(|it| *it != "…") {
        let has = |letter| word.contains(letter);
        let relation = Relation {
            is_replica: has('r'),
            is_witness: has('w'),
            is_contact: has('c'),
            is_joined: has('j'),
            is_mirror: has('m'),
            is_denied: has('d'),
            has_power: has('a'),
            speaks_only_matrix: has('s'),
        };
        hearing.facts.servers.insert(word.into(), relation);
        for sign in word.chars() {
            let reply = match sign {
                '+' => Reply::NothingNew,
                'x' => Reply::Refused,
                '-' => Reply::NotHeld,
                '~' => Reply::Inconclusive,
                '.' => Reply::Silence,
                _ => continue,
            };
            hearing.note(&word.into(), reply, at(100));
        }
    }
    hearing
}

/// For how many seconds after the replies the room is caught up, up to an hour.
fn seconds_caught_up(hearing: &Hearing) -> usize {
    (100..3700).take_while(|&second| hearing.is_caught_up(at(second), TIMERS)).count()
}

const NEVER: usize = 0;
const FOR_NOW: usize = 30;
const FOR_GOOD: usize = 3600;

#[test]
fn the_table() {
    let table = [
        // Only a server that has shown to have nothing new is heard, and not for long.
        ("j+", FOR_NOW),
        ("j+. j. j~ …", FOR_NOW),
        ("j", NEVER),
        ("j. jx j~", NEVER),
        ("…", NEVER),
        // Rule 3: a refusal bars the claim if the operator chose that server, or it could shut us out.
        ("j+ jx", FOR_NOW),
        ("j+ jcx", NEVER),
        ("j+ mcx", NEVER),
        ("jw+ jwx", NEVER),
        ("j+ jax", NEVER),
        ("j+ cx jcdx", FOR_NOW),
        ("j+ jda", NEVER),
        ("j+ jcx+", FOR_NOW),
        // Rule 5: witnesses that hold the room count, and then nobody else does.
        ("jw+ jw. j.", FOR_NOW),
        ("mw+ j.", FOR_NOW),
        ("jw. j+", NEVER),
        ("jw j+", NEVER),
        ("w. j+", FOR_NOW),
        ("jw-. j+", FOR_NOW),
        ("jwd+ j.", NEVER),
        ("jd+ + mc+ j.", NEVER),
        // Rule 6: a replica counts only where there is nobody to pass on.
        ("jr+ j.", NEVER),
        ("jrw+ j.", NEVER),
        ("jr+ …", NEVER),
        ("jr+ r.", FOR_NOW),
        ("jr. r+", NEVER),
        // Rule 7: who is another server of the room.
        ("", FOR_GOOD),
        ("r. c. w. jd", FOR_GOOD),
        ("jda", NEVER),
        ("mw.", NEVER),
        ("j-", FOR_NOW),
        ("j- j.", NEVER),
    ];
    for (servers, expected) in table {
        assert_eq!(seconds_caught_up(&room(servers)), expected, "{servers}");
    }
}

#[test]
fn no_evidence_outweighs_a_loss_a_waiting_event_or_a_removal() {
    let faults: [fn(&mut Facts); 3] =
        [|it| it.is_serving = false, |it| it.waiting = 1, |it| it.is_removed = true];
    for (fault, servers) in faults.into_iter().flat_map(|it| [(it, ""), (it, "jw+")]) {
        let mut hearing = room(servers);
        fault(&mut hearing.facts);
        assert_eq!(seconds_caught_up(&hearing), NEVER, "{:?}", hearing.facts);
    }
}

#[test]
fn a_replica_without_a_user_has_its_witness_s_word_for_as_long_as_the_one_that_heard_it() {
    let mut hearing = room("jwx jr+");
    hearing.facts.has_user = false;
    assert_eq!(seconds_caught_up(&hearing), NEVER);
    hearing.note_passed_on(&"jwx".into(), at(90));
    assert_eq!(seconds_caught_up(&hearing), 20);
    assert_eq!(hearing.heard(at(100), TIMERS), [("jwx".into(), at(90)), ("jr+".into(), at(100))]);
}

#[test]
fn no_number_of_names_makes_a_room_forget_the_refusal_of_its_contact() {
    let mut hearing = room("jcx j+");
    for number in 0..1000 {
        hearing.note(&format!("other{number}").into(), Reply::NothingNew, at(101));
    }
    assert!(hearing.refusing().eq([&ServerName::from("jcx")]));
    assert_eq!(hearing.recorded().count(), MAX_RECORDS + 1);
}

/// Each room has one server that answers. It may have been out of reach, and others have gone since.
#[test]
fn asking_keeps_a_healthy_room_caught_up_with_few_requests() {
    let rooms = [
        ("j", "j", Reply::NothingNew),
        ("js jd", "js", Reply::NothingNew),
        ("jw+ jw+. wj j+", "wj", Reply::NothingNew),
        ("j+ j+. j.", "j.", Reply::NothingNew),
        ("jr r", "jr", Reply::NothingNew),
        ("j", "j", Reply::NotHeld),
    ];
    for (servers, answering, answer) in rooms {
        let (mut hearing, mut requests) = (room(servers), 0);
        for second in 100..700 {
            let is_turn = second % Hearing::pace(TIMERS).as_secs() == 0;
            for name in hearing.whom_to_ask(at(second), TIMERS).iter().filter(|_| is_turn) {
                let reply = if *name == *answering { answer } else { Reply::Silence };
                hearing.note(name, reply, at(second));
                requests += 1;
            }
            assert!(hearing.is_caught_up(at(second), TIMERS), "{servers} at {second}");
        }
        assert!(requests <= 80, "{servers}: {requests}");
    }
    assert!(room("r w c jd").whom_to_ask(at(200), TIMERS).is_empty());
}
