//! Reading an answer that lists events, one event at a time.
//!
//! Other servers do not answer in canonical JSON. Their escapes can make an event six times as large, so the
//! size of a whole answer says little about the memory that its events need.

use std::time::Duration;

use roomstate_event::MAX_INPUT_BYTES;
use roomstate_federation::{ClientError, Request};
use tokio::time::timeout;

/// A longer name of a field is cut off, since no caller asks for it.
const MAX_NAME_BYTES: usize = 64;
/// How many names of fields are reported.
const MAX_FIELDS: usize = 64;

/// Sends a request whose answer is a JSON object, and returns the names of its fields.
///
/// `take` gets each element of each field that is an array, and the value of each other field, with that field's
/// name. A value that is too large to be an event comes as `null`. Nothing in a value has been checked.
pub(crate) async fn read(
    request: Request,
    (max_bytes, patience): (usize, Duration),
    mut take: impl FnMut(&str, &str),
) -> Result<Vec<String>, ClientError> {
    let reading = async {
        let mut response = request.timeout(patience).max_response_bytes(max_bytes).send().await?;
        let mut splitter = Splitter::default();
        while let Some(chunk) = response.chunk().await? {
            chunk
                .iter()
                .try_for_each(|byte| splitter.push(*byte, &mut take))
                .ok_or_else(malformed)?;
        }
        (splitter.place == Place::End).then_some(splitter.fields).ok_or_else(malformed)
    };
    // The request's own deadline comes first, since it also drops the connection.
    timeout(patience + patience / 20, reading).await.map_err(|_| ClientError::TimedOut)?
}

fn malformed() -> ClientError {
    ClientError::BadResponse("the answer is no JSON object".into())
}

#[derive(Default)]
struct Splitter {
    place: Place,
    name: String,
    fields: Vec<String>,
    /// The name or the value that is being read.
    text: Vec<u8>,
    /// How many brackets are open in it.
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Place {
    #[default]
    Start,
    Name,
    Value,
    Element,
    AfterArray,
    End,
}

impl Splitter {
    /// Returns `None` if the answer cannot be an object.
    fn push(&mut self, byte: u8, take: &mut impl FnMut(&str, &str)) -> Option<()> {
        if self.is_in_string || self.depth > 0 {
            return self.keep(byte);
        }
        self.place = match (self.place, byte) {
            (_, b' ' | b'\t' | b'\n' | b'\r') => return Some(()),
            (Place::Start, b'{') | (Place::AfterArray, b',') => Place::Name,
            (Place::Name | Place::AfterArray, b'}') if self.text.is_empty() => Place::End,
            (Place::Start | Place::AfterArray | Place::End, _) => return None,
            (Place::Name, b':') => {
                let name = std::mem::take(&mut self.text);
                let name = String::from_utf8_lossy(&name[..name.len().min(MAX_NAME_BYTES)]);
                self.name = name.trim_matches('"').into();
                self.fields.extend((self.fields.len() < MAX_FIELDS).then(|| self.name.clone()));
                Place::Value
            }
            (Place::Value, b'[') if self.text.is_empty() => Place::Element,
            (Place::Value, b',') => self.hand_over(take, Place::Name),
            (Place::Value, b'}') => self.hand_over(take, Place::End),
            (Place::Element, b',') => self.hand_over(take, Place::Element),
            (Place::Element, b']') => self.hand_over(take, Place::AfterArray),
            _ => return self.keep(byte),
        };
        Some(())
    }

    fn keep(&mut self, byte: u8) -> Option<()> {
        match (self.is_in_string, byte) {
            (true, _) if self.is_escaped => self.is_escaped = false,
            (true, b'\\') => self.is_escaped = true,
            (_, b'"') => self.is_in_string = !self.is_in_string,
            (false, b'{' | b'[') => self.depth += 1,
            (false, b'}' | b']') => self.depth = self.depth.checked_sub(1)?,
            _ => {}
        }
        if self.text.len() <= MAX_INPUT_BYTES {
            self.text.push(byte);
        }
        Some(())
    }

    fn hand_over(&mut self, take: &mut impl FnMut(&str, &str), next: Place) -> Place {
        let text = str::from_utf8(&self.text).ok().filter(|it| it.len() <= MAX_INPUT_BYTES);
        if text != Some("") {
            take(&self.name, text.unwrap_or("null"));
        }
        self.text.clear();
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split(json: &str) -> Option<Vec<String>> {
        let (mut splitter, mut values) = (Splitter::default(), Vec::new());
        let mut take = |name: &str, value: &str| values.push(format!("{name}={value}"));
        json.bytes().try_for_each(|byte| splitter.push(byte, &mut take))?;
        (splitter.place == Place::End).then_some(values)
    }

    #[test]
    fn each_element_and_each_other_value_comes_whole_with_its_field_s_name() {
        let json = r#" { "a": [ {"x": ["]", "\"},\\"]} , [1, 2], "ж, ]" ], "none": [], "b" : {"c": [1]}, "d":7 } "#;
        let expected =
            [r#"a={"x": ["]", "\"},\\"]}"#, "a=[1, 2]", r#"a="ж, ]""#, r#"b={"c": [1]}"#, "d=7"];
        assert_eq!(split(json).unwrap(), expected);
        assert_eq!(split("{}"), Some(Vec::new()));
        for end in (0..json.len() - 1).filter(|it| json.is_char_boundary(*it)) {
            assert_eq!(split(&json[..end]), None, "{end}");
        }
        for other in ["[]", "null", "{}{}", r#"{"a":]}"#, r#"{"a":[}]}"#, r#"{"a":[]x}"#] {
            assert_eq!(split(other), None, "{other}");
        }
    }

    #[test]
    fn a_value_that_is_too_large_costs_no_other() {
        let json = format!(r#"{{"a":[1,"{}",2]}}"#, "x".repeat(MAX_INPUT_BYTES));
        assert_eq!(split(&json).unwrap(), ["a=1", "a=null", "a=2"]);
    }
}
