use super::*;
use crate::{Attestation, Link, Roots, Statement};

const SOURCE: &str = "source.test";

fn id(byte: u8) -> EventId {
    EventId::from_bytes([byte; 32])
}

fn key(server: &str) -> SigningKey {
    SigningKey::from_seed(server, "ed25519:1", [server.as_bytes()[0]; 32])
}

fn keys() -> Keys {
    let mut keys = Keys::default();
    for key in ["a", "b"].map(key) {
        keys.insert(key.server(), key.key_id(), key.verifying_key());
    }
    keys
}

fn question() -> Question {
    Question {
        create: id(1),
        heads: vec![id(5), id(6)],
        bases: vec![vec![id(2)], vec![id(2), id(5)]],
        span: Span { from: Some(PageKey { timestamp: -1, id: id(3) }), until: None },
        events: Vec::from_iter((3..7).map(|it| Listed { id: id(it), state_hash: Hash([20; 32]) })),
    }
}

fn words(question: &Question, signer: &str) -> [Word; 2] {
    let (create, state_hash) = (question.create, Hash([21; 32]));
    let freshness = Freshness { complete_until_ms: 7, restrictions_until_ms: 8 };
    let parents = question.heads.iter().map(|&id| Link { id, seal: Hash([22; 32]) }).collect();
    let roots = Roots { state: state_hash, closure: Hash([23; 32]), entries: 4 };
    let statement = Statement { create, claim: Claim::Resolution { parents, roots } };
    let (heads, members, sources) =
        (question.heads.clone(), Hash([24; 32]), [SOURCE.into()].into());
    let attestation = Attestation { create, heads, state_hash, members, entries: 4, sources };
    [
        Word::Statement(statement.sign_with(freshness, &key(signer))),
        Word::Attestation(attestation.sign(freshness, &key(signer))),
    ]
}

fn answer(word: Word) -> Answer {
    let levels = [(Level::Safe, true), (Level::Whole, false)].map(|(level, is_far)| BaseLevel {
        level,
        is_far,
        is_crossed: !is_far,
    });
    let mark = |judgement, is_in, new_for| Some(Mark { judgement, is_in, new_for });
    let marks = vec![
        mark(Judgement::Rejected, true, 3),
        None,
        mark(Judgement::RedactsAny, true, 1),
        mark(Judgement::Wait, false, 3),
    ];
    Answer { word, levels: levels.into(), marks }
}

fn checked(question: &[u8], signed: &[u8]) -> Result<(Question, Answer), Invalid> {
    let (question, signed) = (Question::from_bytes(question)?, SignedAnswer::from_bytes(signed)?);
    signed.check(&question, &keys(), &[SOURCE.into()]).map(|_| (question, signed.answer))
}

#[test]
fn no_changed_bit_makes_another_question_or_answer_count() {
    for word in words(&question(), "a") {
        let said = (question(), answer(word));
        let bytes =
            [said.0.to_bytes(), said.1.clone().sign(&said.0, vec![id(9)], &key("a")).to_bytes()];
        assert_eq!(checked(&bytes[0], &bytes[1]).unwrap(), said);
        for (part, bit) in
            (0..2).flat_map(|part| (0..8 * bytes[part].len()).map(move |it| (part, it)))
        {
            let mut changed = bytes.clone();
            changed[part][bit / 8] ^= 1 << (bit % 8);
            assert!(
                checked(&changed[0], &changed[1]).ok().is_none_or(|it| it == said),
                "bit {bit} of {part}"
            );
        }
    }
}

#[test]
fn the_word_must_be_the_signer_s_own_and_about_the_question_s_heads_and_room() {
    let (other_heads, other_room) =
        (Question { heads: vec![id(5)], ..question() }, Question { create: id(0), ..question() });
    let wrong = [words(&question(), "b"), words(&other_heads, "a"), words(&other_room, "a")];
    for word in wrong.into_iter().flatten() {
        let signed = answer(word).sign(&question(), Vec::new(), &key("a"));
        assert!(signed.check(&question(), &keys(), &[SOURCE.into()]).is_err(), "{signed:?}");
    }
}

#[test]
fn an_attested_answer_counts_only_for_a_verifier_that_names_its_sources() {
    let counts = words(&question(), "a").map(|word| {
        let signed = answer(word).sign(&question(), Vec::new(), &key("a"));
        signed.check(&question(), &keys(), &[]).is_ok()
    });
    assert_eq!(counts, [true, false]);
}

#[test]
fn an_answer_needs_a_level_for_each_base_and_a_mark_for_each_event() {
    let [word, _] = words(&question(), "a");
    let whole = answer(word);
    for short in
        [Answer { levels: Vec::new(), ..whole.clone() }, Answer { marks: Vec::new(), ..whole }]
    {
        assert!(
            short
                .sign(&question(), Vec::new(), &key("a"))
                .check(&question(), &keys(), &[])
                .is_err()
        );
    }
}
