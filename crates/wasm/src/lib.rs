//! roomstate's verifier as a WebAssembly module, for the inspector.
//!
//! The page and the module share one buffer. The page has it [`resize`]d, writes a question in JSON
//! and then a certificate into it, and calls [`check`], which leaves its answer there.

use std::cell::RefCell;
use std::error::Error;

use roomstate_certificate::{At, Checkpoint, Trust, verify};
use roomstate_event::{EventId, Keys};
use serde::Deserialize;
use serde_json::{Value, json};

thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });

/// What the verifier brings of its own.
#[derive(Deserialize)]
struct Question {
    at: EventId,
    /// The text of a `KEYS` file.
    keys: String,
    checkpoint: Option<Checkpoint>,
}

/// Gives the buffer this length, and returns where it is.
#[unsafe(no_mangle)]
pub extern "C" fn resize(length: usize) -> *mut u8 {
    BUFFER.with_borrow_mut(|buffer| {
        buffer.resize(length, 0);
        buffer.as_mut_ptr()
    })
}

/// Replaces the buffer with what the certificate proves, or with an `error`. Returns its length.
#[unsafe(no_mangle)]
pub extern "C" fn check(question_length: usize) -> usize {
    let input = BUFFER.take();
    let (question, certificate) = input.split_at(question_length.min(input.len()));
    let answer =
        answer(question, certificate).unwrap_or_else(|it| json!({"error": it.to_string()}));
    BUFFER.set(answer.to_string().into());
    BUFFER.with_borrow(Vec::len)
}

fn answer(question: &[u8], certificate: &[u8]) -> Result<Value, Box<dyn Error>> {
    let question: Question = serde_json::from_slice(question)?;
    let (at, (keys, _)) = (At::Event(question.at), Keys::read_file(question.keys.as_bytes())?);
    let trust = Trust { checkpoint: question.checkpoint.as_ref(), ..Trust::new(&at, &keys) };
    let verified = verify(certificate, trust)?;
    Ok(json!({
        "room_id": verified.finding.room.room_id,
        "status": if verified.finding.accepted { "accepted" } else { "rejected" },
        "state_hash": verified.finding.state_hash.to_string(),
        "entries": verified.finding.entries,
        "basis": verified.basis.name(),
        "assumes": verified.basis.assumes(),
    }))
}
