//! A typed view into an event's content. Hostile content can have any shape at any place.

use std::borrow::Cow;

use roomstate_event::{Pdu, json};

/// One value in canonical JSON.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Json<'a>(pub &'a str);

impl<'a> Json<'a> {
    pub(crate) fn content_of(pdu: &'a Pdu) -> Json<'a> {
        Json(pdu.content())
    }

    /// The member of this name, if this is an object that has one.
    pub(crate) fn get(self, name: &str) -> Option<Json<'a>> {
        json::get(self.0, name).map(Json)
    }

    /// Several members in one pass.
    pub(crate) fn pick<const N: usize>(self, names: [&str; N]) -> [Option<Json<'a>>; N] {
        let mut values = [None; N];
        for (name, value) in json::members(self.0) {
            if let Some(at) = names.iter().position(|&wanted| wanted == name) {
                values[at] = Some(Json(value));
            }
        }
        values
    }

    /// The names and values, if this is an object.
    pub(crate) fn members(self) -> Option<impl Iterator<Item = (Cow<'a, str>, Json<'a>)>> {
        let members = json::members(self.0).map(|(name, value)| (name, Json(value)));
        self.0.starts_with('{').then_some(members)
    }

    /// The elements, if this is an array.
    pub(crate) fn elements(self) -> Option<impl Iterator<Item = Json<'a>>> {
        self.0.starts_with('[').then(|| json::elements(self.0).map(Json))
    }

    pub(crate) fn as_str(self) -> Option<Cow<'a, str>> {
        json::string(self.0)
    }

    pub(crate) fn is_true(self) -> bool {
        self.0 == "true"
    }

    pub(crate) fn is_collection_or_string(self) -> bool {
        self.0.starts_with(['{', '[', '"'])
    }
}
