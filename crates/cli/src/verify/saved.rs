//! A server's JSON answer, held against what a certificate has proven.
//!
//! Each check takes its fields out of the answer. Whatever is left at the end is reported as
//! unchecked, so a field that a server adds or invents is never passed over in silence.

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use roomstate_certificate::chunk::{self, Range};
use roomstate_certificate::{At, Finding, Invalid};
use roomstate_event::codec::DecodeError;
use roomstate_event::json::{self, Raw};
use roomstate_event::{EventId, Pdu};
use roomstate_resolve::{state_hash, state_path};
use serde::Deserialize;
use serde::de::{self, DeserializeOwned, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::Value;

use crate::entries::ProvenEntry;
use crate::output::Entry;

/// The fields that must equal those of the verified answer, and be absent where it has none.
const FINDING_FIELDS: [&str; 6] =
    ["room_id", "event_id", "heads", "status", "state_hash", "entries"];
/// The parts of an event that no hash covers.
const UNHASHED_FIELDS: [&str; 2] = ["signatures", "unsigned"];

/// The fields of an answer that have not been checked yet.
pub struct SavedAnswer {
    /// Each in canonical JSON.
    fields: BTreeMap<String, Raw>,
    has_given_certificate: bool,
}

/// What there is to say of an answer that nothing contradicts.
#[derive(Default)]
pub struct Checked {
    /// The entry that it proves, if it is about one.
    pub entry: Option<ProvenEntry>,
    /// The events of a page that are redacted copies.
    pub redacted_events: Vec<EventId>,
    /// The names of the fields that nothing proves.
    pub unchecked: Vec<String>,
}

impl SavedAnswer {
    pub fn parse(json: &[u8]) -> Result<Self, Invalid> {
        let canonical = json::canonical_with_any_numbers(json).unwrap_or_default();
        let fields = json::from_str(&canonical);
        let fields = fields.map_err(|_| DecodeError("the answer is not a JSON object"))?;
        json::from_slice::<WithoutRepeats>(json)
            .map_err(|_| DecodeError("the answer has a field twice"))?;
        Ok(Self { fields, has_given_certificate: false })
    }

    pub fn take_certificate(&mut self) -> Result<Vec<u8>, Invalid> {
        let Ok(Some(text)) = self.take::<String>("certificate") else {
            return Err(DecodeError(
                "the answer has no certificate: verify the one at its `history` link, with --answer",
            )
            .into());
        };
        self.has_given_certificate = true;
        from_base64(text.as_bytes())
    }

    /// Gives an [`Invalid`] if a field contradicts `finding`. `proven` is the verified answer in JSON.
    pub fn check(mut self, finding: &Finding, proven: &Value) -> Result<Checked> {
        let mut same = Vec::from(FINDING_FIELDS);
        same.extend(self.has_given_certificate.then_some("basis"));
        // The `history` basis computes no seal, so it neither proves nor refutes an event's.
        let has_no_seal = matches!(finding.at, At::Heads(_));
        same.extend((has_no_seal || proven.get("seal").is_some()).then_some("seal"));
        for field in same {
            let (claimed, proven) = (self.fields.remove(field), Raw::of(&proven[field])?);
            agrees(field, claimed.is_none_or(|claimed| claimed == proven))?;
        }
        let mut checked = Checked::default();
        if ["entry", "event"].iter().any(|field| self.fields.contains_key(*field)) {
            self.check_entry(finding, &mut checked)?;
        } else if self.fields.contains_key("range") {
            self.check_page(finding, &mut checked)?;
        }
        if !self.fields.contains_key("range") {
            self.check_whole_state(finding)?;
        }
        let says_nothing = |field: &str, value: &Raw| {
            value.get() == "null" && matches!(field, "certificate" | "basis")
        };
        let rest = self.fields.into_iter().filter(|(field, value)| !says_nothing(field, value));
        checked.unchecked.extend(rest.map(|(field, _)| field));
        checked.unchecked.sort_unstable();
        checked.unchecked.dedup();
        Ok(checked)
    }

    /// One entry or its absence. The answer must name the entry, since a proof of absence does not.
    fn check_entry(&mut self, finding: &Finding, checked: &mut Checked) -> Result<()> {
        let (event_type, state_key): (String, String) =
            (self.required("type")?, self.required("state_key")?);
        let proof = from_base64(self.required::<String>("proof")?.as_bytes())?;
        let event =
            chunk::check_entry(&proof, &finding.room, finding.state_hash, &event_type, &state_key)
                .context("the answer's `proof`")?;
        let id = self.take::<Option<EventId>>("entry")?;
        agrees("entry", id.is_none_or(|id| id == event.as_ref().map(Pdu::id)))?;
        match (self.fields.remove("event"), &event) {
            (None, _) => {}
            (Some(claimed), Some(event)) => check_event("event", claimed, event, checked)?,
            (Some(claimed), None) => agrees("event", claimed.get() == "null")?,
        }
        let is_redacted = event.as_ref().is_some_and(|event| !event.is_whole());
        agrees("redacted", self.take::<bool>("redacted")?.is_none_or(|it| it == is_redacted))?;
        checked.entry = Some(ProvenEntry::new(event_type, state_key, event)?);
        Ok(())
    }

    /// One range of the state. Without its `proof`, all of that stays unchecked.
    fn check_page(&mut self, finding: &Finding, checked: &mut Checked) -> Result<()> {
        let Some(proof) = self.take::<String>("proof")? else { return Ok(()) };
        let range: Option<Range> = self.required::<String>("range")?.parse().ok();
        let range = range.ok_or(Invalid::WrongAnswer).context("the answer's `range`")?;
        let proof = from_base64(proof.as_bytes())?;
        let events = chunk::check(&proof, &finding.room, finding.state_hash, range)
            .context("the answer's `proof`")?;
        let entry =
            |it: &Pdu| (it.event_type().into(), it.state_key().unwrap_or("").into(), it.id());
        let state = self.take::<Vec<Entry>>("state")?;
        agrees("state", state.is_none_or(|state| state.into_iter().eq(events.iter().map(entry))))?;
        checked.redacted_events = events.iter().filter(|it| !it.is_whole()).map(Pdu::id).collect();
        let marked = self.take::<Vec<EventId>>("redacted_events")?;
        agrees("redacted_events", marked.is_none_or(|marked| marked == checked.redacted_events))?;
        let Some(claimed) = self.take::<Vec<Raw>>("events")? else { return Ok(()) };
        agrees("events", claimed.len() == events.len())?;
        claimed
            .into_iter()
            .zip(&events)
            .try_for_each(|(it, event)| check_event("events", it, event, checked))
    }

    /// A `state` that names no range is all of the state, and so must have its hash.
    fn check_whole_state(&mut self, finding: &Finding) -> Result<()> {
        let Some(state) = self.take::<Vec<Entry>>("state")? else { return Ok(()) };
        let leaves = state.iter().map(|(kind, state_key, id)| (state_path(kind, state_key), *id));
        let leaves = Vec::from_iter(leaves);
        let paths: HashSet<_> = leaves.iter().map(|(path, _)| path.0).collect();
        agrees("state", paths.len() == leaves.len() && state_hash(leaves) == finding.state_hash)
    }

    fn take<T: DeserializeOwned>(&mut self, field: &str) -> Result<Option<T>> {
        let value = self.fields.remove(field).map(|it| json::from_str(it.get())).transpose();
        let value = value.map_err(|_| Invalid::from(DecodeError("it has the wrong shape")));
        value.with_context(|| format!("the answer's `{field}`"))
    }

    fn required<T: DeserializeOwned>(&mut self, field: &str) -> Result<T> {
        Ok(self.take(field)?.ok_or_else(|| Invalid::Incomplete(format!("the field `{field}`")))?)
    }
}

pub fn from_base64(text: &[u8]) -> Result<Vec<u8>, Invalid> {
    Ok(BASE64_STANDARD
        .decode(text)
        .map_err(|_| DecodeError("a certificate or proof is not base64"))?)
}

fn agrees(field: &str, holds: bool) -> Result<()> {
    if holds {
        return Ok(());
    }
    Err(Invalid::WrongAnswer).with_context(|| format!("the answer's `{field}`"))
}

/// Compares JSON and not IDs, because changed content leaves an event's ID as it is.
fn check_event(field: &str, claimed: Raw, event: &Pdu, checked: &mut Checked) -> Result<()> {
    let (claimed, proven) = (claimed.get(), event.to_json());
    for part in UNHASHED_FIELDS {
        if json::get(claimed, part).or(json::get(&proven, part)).is_some() {
            checked.unchecked.push(format!("{field}.{part}"));
        }
    }
    let hashed = |event| json::without_members(event, &UNHASHED_FIELDS);
    agrees(field, hashed(claimed) == hashed(&proven))
}

/// Any JSON in which no object has a field twice. Parsers differ on which of two counts, so a
/// reader might see another value than the one that was checked.
struct WithoutRepeats;

impl<'de> Deserialize<'de> for WithoutRepeats {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

/// Implements the visitor's methods for values that hold no others.
macro_rules! accept {
    ($($method:ident($($value:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $value)?) -> Result<Self, E> {
            Ok(self)
        })*
    };
}

impl<'de> Visitor<'de> for WithoutRepeats {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JSON")
    }

    accept!(visit_unit(), visit_bool(bool), visit_str(&str));
    accept!(visit_u64(u64), visit_i64(i64), visit_f64(f64));

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self, A::Error> {
        while items.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self, A::Error> {
        let mut seen = HashSet::new();
        while let Some((field, Self)) = fields.next_entry::<String, Self>()? {
            if !seen.insert(field) {
                return Err(de::Error::custom("a field is repeated"));
            }
        }
        Ok(self)
    }
}
