use roomstate_event::{RoomVersion, Template};
use serde_json::{Value, json};

use super::*;

const ADA: &str = "@ada:a";
const BOB: &str = "@bob:b";
const REGISTERED_TS: i64 = 1000;
/// How an event from before the loss is dated under a right clock, and under one that was behind at the registration.
const DATES: [i64; 2] = [REGISTERED_TS - 1, REGISTERED_TS + 1];
const LATER: i64 = REGISTERED_TS + 2;

fn event(sender: &str, content: Value, depth: u64, origin_server_ts: i64) -> Pdu {
    let template = Template {
        room_id: "!room:b".into(),
        sender: sender.into(),
        event_type: "m.room.member".into(),
        state_key: Some(ADA.into()),
        content: content.to_string(),
        depth,
        origin_server_ts,
        ..Template::default()
    };
    template.build(RoomVersion::V11).unwrap()
}

fn plain(sender: &str, membership: &str, ts: i64) -> Pdu {
    event(sender, json!({"membership": membership}), 5, ts)
}

fn tag(invites: &[&Pdu]) -> Tag {
    Tag { id: "own".into(), invites: invites.iter().map(|it| it.id()).collect() }
}

fn own_join(invites: &[&Pdu]) -> Pdu {
    event(ADA, json!({"membership": "join", FIELD: tag(invites)}), 10, LATER)
}

fn account(open_invites: &[&Pdu]) -> Account {
    Account { user: ADA.into(), registered_ts: REGISTERED_TS, tag: Some(tag(open_invites)) }
}

fn past(account: &Account, line: &[Pdu]) -> NamesPast {
    account.past_in(&plain(BOB, "", 0), line, Vec::new(), None)
}

#[test]
fn a_join_without_the_tag_opens_no_room_under_any_date() {
    for ts in DATES {
        let of_a_lost_account =
            event(ADA, json!({"membership": "join", FIELD: {"id": "x"}}), 5, ts);
        for old in [plain(ADA, "join", ts), of_a_lost_account] {
            let invite = plain(BOB, "invite", LATER);
            let left = plain(ADA, "leave", LATER);
            for line in [
                vec![old.clone()],
                vec![own_join(&[]), old.clone()],
                vec![own_join(&[&invite]), invite.clone(), left, old.clone()],
            ] {
                let past = past(&account(&[]), &line);
                assert_eq!(past.admission, Some(Admission::OlderJoin));
                assert_eq!(past.has_acted, ts < REGISTERED_TS);
            }
        }
    }
}

#[test]
fn a_tagged_join_is_the_accounts_own_under_any_date() {
    for ts in DATES {
        let join = event(ADA, json!({"membership": "join", FIELD: tag(&[])}), 5, ts);
        let own = NamesPast { admission: Some(Admission::Other), ..NamesPast::default() };
        assert_eq!(past(&account(&[]), &[plain(ADA, "join", LATER), join]), own);
    }
}

#[test]
fn an_invite_counts_only_if_it_was_noted_as_new_or_carries_the_tag() {
    let [old, new] = DATES.map(|ts| plain(BOB, "invite", ts));
    let local = event("@cy:a", json!({"membership": "invite", FIELD: tag(&[])}), 5, LATER);
    for (invite, noted, counts) in [
        (&new, &[][..], false),
        (&new, &[&old], false),
        (&new, &[&new], true),
        (&old, &[&old], false),
        (&local, &[], true),
    ] {
        assert_eq!(past(&account(noted), std::slice::from_ref(invite)).is_invited, !counts);
        let admission = past(&account(&[]), &[own_join(noted), invite.clone()]).admission;
        assert_eq!(admission, Some(if counts { Admission::Other } else { Admission::OlderInvite }));
    }
}

#[test]
fn a_power_counts_only_after_a_tagged_join_or_from_the_accounts_own_inviter() {
    let invite = plain(BOB, "invite", LATER);
    let (joined, invited) = ([own_join(&[])], [own_join(&[&invite]), invite.clone()]);
    let was_invited_before = [own_join(&[]), invite.clone()];
    let create = event(BOB, json!({"predecessor": {"room_id": "!old:b"}}), 1, 0);
    let copied = || Some(Power::CopiedFrom("!old:b".into()));
    for (line, giver, depth, ts, is_first, expected) in [
        (&[][..], BOB, 11, LATER, false, Some(Power::Older)),
        (&joined, BOB, 9, LATER, false, Some(Power::Older)),
        (&joined, BOB, 11, LATER, false, None),
        (&joined, BOB, 11, DATES[0], false, Some(Power::Older)),
        (&joined, ADA, 1, LATER, true, None),
        (&joined, BOB, 3, LATER, true, copied()),
        (&joined, BOB, 3, DATES[0], true, Some(Power::Older)),
        (&invited, BOB, 3, LATER, true, None),
        (&invited, "@cy:b", 3, LATER, false, Some(Power::Older)),
        (&was_invited_before, BOB, 3, LATER, false, Some(Power::Older)),
    ] {
        let grant = Grant { event: event(giver, json!({}), depth, ts), is_first };
        let past = account(&[]).past_in(&create, line, Vec::new(), Some(&grant));
        assert_eq!(past.power, expected, "{giver} {depth} {ts}");
    }
}

#[test]
fn an_account_of_an_earlier_version_goes_by_dates() {
    let account = Account { tag: None, ..account(&[]) };
    for (ts, admission) in DATES.into_iter().zip([Admission::OlderInvite, Admission::Other]) {
        let line = [plain(ADA, "join", LATER), plain(BOB, "invite", ts)];
        assert_eq!(past(&account, &line).admission, Some(admission));
    }
}

#[test]
fn a_tagged_join_has_words_only_where_the_template_shows_that_they_do_no_harm() {
    let [levels, rules, entry] = [1, 2, 3].map(|ts| plain(BOB, "invite", ts));
    let words = r#"{"displayname":"Ada","membership":"join"}"#;
    for (content, cited, has_words) in [
        (words.into(), &[&levels, &rules, &entry][..], true),
        (tag(&[]).put_into(words), &[&levels, &rules], true),
        (tag(&[&entry]).put_into(words), &[&levels, &rules, &entry], true),
        (tag(&[]).put_into(words), &[&levels, &rules, &entry], false),
    ] {
        let said = content_on_template(&content, &tag(cited).invites, 2);
        assert_eq!(said.contains("Ada"), has_words, "{content}");
        assert_eq!(said.contains(FIELD), content.contains(FIELD));
    }
}
