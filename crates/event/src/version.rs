//! The supported room versions, and what sets them apart.

use std::fmt;
use std::str::FromStr;

use crate::{EventError, json};

/// A room version. Ask it for a named flag rather than comparing numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RoomVersion {
    /// Room version 6.
    V6 = 6,
    /// Room version 7.
    V7 = 7,
    /// Room version 8.
    V8 = 8,
    /// Room version 9.
    V9 = 9,
    /// Room version 10.
    V10 = 10,
    /// Room version 11.
    V11 = 11,
    /// Room version 12.
    V12 = 12,
}

impl RoomVersion {
    /// All supported versions, oldest first.
    pub const ALL: [Self; 7] =
        [Self::V6, Self::V7, Self::V8, Self::V9, Self::V10, Self::V11, Self::V12];

    /// The version that a create event, given as JSON, declares.
    pub fn of_create_event(event: &[u8]) -> Result<Self, EventError> {
        let event = json::canonical_with_any_numbers(event)?;
        Self::declared_in(json::get(&event, "content").ok_or(EventError::Missing("content"))?)
    }

    /// The version that a create event's content, as canonical JSON, declares.
    pub fn declared_in(content: &str) -> Result<Self, EventError> {
        match json::get(content, "room_version") {
            Some(version) => json::string(version)
                .ok_or(EventError::Malformed { field: "room_version", must: "be a string" })?
                .parse(),
            None => Err(EventError::UnsupportedVersion("1".into())),
        }
    }

    /// The identifier, as in `content.room_version`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::V6 => "6",
            Self::V7 => "7",
            Self::V8 => "8",
            Self::V9 => "9",
            Self::V10 => "10",
            Self::V11 => "11",
            Self::V12 => "12",
        }
    }

    /// The identifier as a number, for binary formats.
    pub fn number(self) -> u8 {
        self as u8
    }

    /// The inverse of [`number`](Self::number).
    pub fn from_number(number: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|version| version.number() == number)
    }

    /// There are knocks, and the join rule `knock` (MSC2403).
    pub fn knocking(self) -> bool {
        self >= Self::V7
    }

    /// There is the join rule `restricted`, and a join may name an authoriser (MSC3083).
    pub fn restricted_joins(self) -> bool {
        self >= Self::V8
    }

    /// Redaction keeps a join's authoriser (MSC3375).
    pub fn redaction_keeps_authoriser(self) -> bool {
        self >= Self::V9
    }

    /// Whether the rules know this value of `join_rule`. Under any other, nobody can join.
    pub fn has_join_rule(self, rule: &str) -> bool {
        match rule {
            "public" | "invite" => true,
            "knock" => self.knocking(),
            "restricted" => self.restricted_joins(),
            "knock_restricted" => self >= Self::V10,
            _ => false,
        }
    }

    /// Every power level must be a JSON integer (MSC3667).
    pub fn integer_power_levels(self) -> bool {
        self >= Self::V10
    }

    /// Redaction keeps more of the content and fewer top-level fields (MSC2176, MSC3821, MSC3989).
    pub fn updated_redaction(self) -> bool {
        self >= Self::V11
    }

    /// The creator is the create event's sender, not its `content.creator` (MSC2175).
    pub fn creator_is_sender(self) -> bool {
        self >= Self::V11
    }

    /// An identifier of over 255 bytes makes an event invalid, not merely rejected.
    pub fn strict_byte_limits(self) -> bool {
        self >= Self::V11
    }

    /// The room ID is the create event's ID, and `auth_events` leave that event out (MSC4291).
    pub fn room_id_is_create_id(self) -> bool {
        self >= Self::V12
    }

    /// Creators, `additional_creators` among them, outrank every power level (MSC4289).
    pub fn privileged_creators(self) -> bool {
        self >= Self::V12
    }

    /// State resolution is version 2.1 (MSC4297).
    pub fn state_resolution_v2_1(self) -> bool {
        self >= Self::V12
    }
}

impl FromStr for RoomVersion {
    type Err = EventError;

    fn from_str(text: &str) -> Result<Self, EventError> {
        let known = Self::ALL.into_iter().find(|version| version.as_str() == text);
        known.ok_or_else(|| EventError::UnsupportedVersion(text.into()))
    }
}

impl fmt::Display for RoomVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl serde::Serialize for RoomVersion {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> serde::Deserialize<'de> for RoomVersion {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}
