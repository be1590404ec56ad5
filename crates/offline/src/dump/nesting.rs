//! A bound on the nesting of JSON5, whose parser has none and recurses for each level.

use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};

/// More than an event may have, with a scenario around it.
const MAX_NESTING: usize = 300;

/// Parses JSON5, unless it is nested too deeply.
pub fn parse_json5(text: &str) -> Result<serde_json::Value, json5::Error> {
    LevelsLeft(MAX_NESTING).deserialize(&mut json5::Deserializer::from_str(text))?;
    json5::from_str(text)
}

/// Skips a value, and fails if it has more levels than this.
#[derive(Clone, Copy)]
struct LevelsLeft(usize);

impl LevelsLeft {
    fn descend<E: Error>(self) -> Result<Self, E> {
        self.0.checked_sub(1).map(Self).ok_or_else(|| E::custom("it is nested too deeply"))
    }
}

impl<'de> DeserializeSeed<'de> for LevelsLeft {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<(), D::Error> {
        input.deserialize_any(self)
    }
}

macro_rules! skip {
    ($($visit:ident($($value:ty)?)),*) => {
        $(fn $visit<E>(self $(, _: $value)?) -> Result<(), E> { Ok(()) })*
    };
}

impl<'de> Visitor<'de> for LevelsLeft {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a JSON value")
    }

    skip!(visit_unit(), visit_bool(bool), visit_str(&str));
    skip!(visit_i64(i64), visit_u64(u64), visit_f64(f64));

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let inner = self.descend()?;
        while elements.next_element_seed(inner)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        let inner = self.descend()?;
        while members.next_key::<IgnoredAny>()?.is_some() {
            members.next_value_seed(inner)?;
        }
        Ok(())
    }
}
