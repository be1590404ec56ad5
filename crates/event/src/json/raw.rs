//! JSON that is carried as text, inside a request, an answer or a stored row.

use std::fmt;

use serde::de::{Deserialize, Deserializer, Visitor};
use serde::ser::{Serialize, SerializeStruct, Serializer};

/// The name under which [`from_str`](super::from_str) hands over the text of a value.
pub(super) const RAW: &str = "$roomstate::Raw";
/// The name under which `serde_json` writes text as it is.
const VERBATIM: &str = "$serde_json::private::RawValue";

/// The text of one JSON value, such as an event or a key document, which nothing looks into.
///
/// `serde_json` cannot carry every event: its `RawValue` refuses one key, and its `Value` unwraps
/// that key and stops at 128 levels. So it only writes a `Raw`. Whatever holds one is read with
/// [`from_slice`](super::from_slice), and not below `#[serde(flatten)]` or `#[serde(untagged)]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Raw(Box<str>);

/// A [`Raw`] that is borrowed from the text that was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RawRef<'a>(&'a str);

impl Raw {
    /// The JSON of a value.
    pub fn of(value: &impl Serialize) -> serde_json::Result<Self> {
        serde_json::to_string(value).map(|json| Self(json.into()))
    }

    /// Text that is known to be one JSON value.
    pub(crate) fn trusted(json: String) -> Self {
        Self(json.into())
    }

    /// The text.
    pub fn get(&self) -> &str {
        &self.0
    }
}

impl<'a> RawRef<'a> {
    /// The text.
    pub fn get(&self) -> &'a str {
        self.0
    }
}

impl fmt::Display for Raw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Serialize for Raw {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut verbatim = serializer.serialize_struct(VERBATIM, 1)?;
        verbatim.serialize_field(VERBATIM, &*self.0)?;
        verbatim.end()
    }
}

impl<'de> Deserialize<'de> for Raw {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        RawRef::deserialize(deserializer).map(|raw| Self(raw.0.into()))
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for RawRef<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(RAW, Text).map(Self)
    }
}

struct Text;

impl<'de> Visitor<'de> for Text {
    type Value = &'de str;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("to be read by `roomstate_event::json::from_slice`")
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<&'de str, E> {
        Ok(text)
    }
}
