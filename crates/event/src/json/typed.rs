//! Reading JSON into Rust's types, so that the events inside it stay [text](super::Raw).
//!
//! This walks only the arrays and objects that the type asks for. `serde_json` reads the strings
//! and numbers, and finds the end of what is passed over, at any depth and without recursion.

use std::borrow::Cow;

use serde::de::value::MapAccessDeserializer;
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, Error as _, Visitor};
use serde_json::{Error, Number, Result};

use super::MAX_ENVELOPE_NESTING;
use super::raw::{RAW, Raw};

/// Reads a JSON text that may hold events or key documents.
pub fn from_slice<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T> {
    from_str(str::from_utf8(json).map_err(Error::custom)?)
}

/// Like [`from_slice`].
pub fn from_str<'a, T: Deserialize<'a>>(json: &'a str) -> Result<T> {
    let mut reader = Reader { rest: json, depth: 0 };
    let value = T::deserialize(&mut reader)?;
    if reader.peek().is_none() { Ok(value) } else { Err(Error::custom("trailing characters")) }
}

/// The texts of the JSON values that follow one another in a file.
pub fn split_values(json: &str) -> Result<Vec<&str>> {
    let mut reader = Reader { rest: json, depth: 0 };
    std::iter::from_fn(|| reader.peek().map(|_| reader.take_value())).collect()
}

impl std::str::FromStr for Raw {
    type Err = Error;

    fn from_str(json: &str) -> Result<Self> {
        from_str(json)
    }
}

struct Reader<'de> {
    rest: &'de str,
    depth: usize,
}

impl<'de> Reader<'de> {
    /// The next byte that is not white space.
    fn peek(&mut self) -> Option<u8> {
        self.rest = self.rest.trim_start_matches([' ', '\t', '\n', '\r']);
        self.rest.bytes().next()
    }

    fn expect(&mut self, byte: u8) -> Result<()> {
        if self.peek() != Some(byte) {
            return Err(Error::custom(format_args!("expected `{}`", char::from(byte))));
        }
        self.rest = &self.rest[1..];
        Ok(())
    }

    /// Splits off a whole value, whose syntax is checked.
    fn take_value(&mut self) -> Result<&'de str> {
        self.peek();
        let mut values = serde_json::Deserializer::from_str(self.rest).into_iter();
        let _: de::IgnoredAny =
            values.next().ok_or(super::JsonError::Truncated).map_err(Error::custom)??;
        let value;
        (value, self.rest) = self.rest.split_at(values.byte_offset());
        Ok(value)
    }

    fn take_string(&mut self) -> Result<Cow<'de, str>> {
        let quoted = self.take_value()?;
        if quoted.contains('\\') {
            serde_json::from_str(quoted).map(Cow::Owned)
        } else {
            Ok(Cow::Borrowed(&quoted[1..quoted.len() - 1]))
        }
    }

    /// Has `visit` read the items of the array or object that comes next.
    fn enter<T>(
        &mut self,
        [opener, closer]: [u8; 2],
        visit: impl FnOnce(Items<'_, 'de>) -> Result<T>,
    ) -> Result<T> {
        if self.depth == MAX_ENVELOPE_NESTING {
            return Err(Error::custom(super::JsonError::TooDeep));
        }
        self.expect(opener)?;
        self.depth += 1;
        let value = visit(Items { reader: self, closer, is_first: true })?;
        self.depth -= 1;
        self.expect(closer).map(|()| value)
    }
}

impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.peek() {
            Some(b'[') => self.enter(*b"[]", |items| visitor.visit_seq(items)),
            Some(b'{') => self.enter(*b"{}", |items| visitor.visit_map(items)),
            // Given the visitor, `serde_json` would compile a second reader of every struct.
            Some(b'"') => match self.take_string()? {
                Cow::Borrowed(text) => visitor.visit_borrowed_str(text),
                Cow::Owned(text) => visitor.visit_str(&text),
            },
            _ => match self.take_value()? {
                "null" => visitor.visit_unit(),
                word @ ("true" | "false") => visitor.visit_bool(word == "true"),
                number => number.parse::<Number>()?.deserialize_any(visitor),
            },
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.peek() {
            Some(b'n') => self.take_value().and_then(|_| visitor.visit_none()),
            _ => visitor.visit_some(self),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        match name {
            RAW => visitor.visit_borrowed_str(self.take_value()?),
            _ => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        if self.peek() == Some(b'{') {
            return self.enter(*b"{}", |it| visitor.visit_enum(MapAccessDeserializer::new(it)));
        }
        let mut variant = serde_json::Deserializer::from_str(self.take_value()?);
        variant.deserialize_enum(name, variants, visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.take_value().and_then(|_| visitor.visit_unit())
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf unit
        unit_struct seq tuple tuple_struct map struct identifier
    }
}

/// The inside of an array or an object. Keys are strings, and are not read as numbers.
struct Items<'a, 'de> {
    reader: &'a mut Reader<'de>,
    closer: u8,
    is_first: bool,
}

impl Items<'_, '_> {
    /// Moves to the next item, and says whether there is one.
    fn advance(&mut self) -> Result<bool> {
        let has_more = self.reader.peek() != Some(self.closer);
        if has_more && !std::mem::take(&mut self.is_first) {
            self.reader.expect(b',')?;
        }
        Ok(has_more)
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.advance()?.then(|| seed.deserialize(&mut *self.reader)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        if !self.advance()? {
            return Ok(None);
        }
        if self.reader.peek() != Some(b'"') {
            return Err(Error::custom("key must be a string"));
        }
        seed.deserialize(&mut *self.reader).map(Some)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        self.reader.expect(b':')?;
        seed.deserialize(&mut *self.reader)
    }
}
