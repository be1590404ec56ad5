//! The entries that one key has had, one in the place of another.

use roomstate_resolve::{Event, History, StateId, World};
use roomstate_room::RoomView;
use roomstate_rules::{Key, check};

use crate::excerpt::predecessor;

/// Whether `newer` took the place of `older`, or of an entry that did, and so on.
pub fn descends(history: &History, newer: Event, older: Event) -> bool {
    lineage(history, newer).find(|&event| event <= older) == Some(older)
}

/// An entry, the one that it replaced, and so on.
pub fn lineage(history: &History, newest: Event) -> impl Iterator<Item = Event> {
    std::iter::successors(Some(newest), |&event| predecessor(history, event))
}

/// The outlier at which an entry's lineage breaks off, if that may have replaced an entry too.
/// Only memberships and power levels cite what they replace.
pub fn loose_end(history: &History, entry: Event) -> Option<Event> {
    let cites_predecessor = history.key_at(entry) == Some(Key::POWER_LEVELS)
        || history.auth_fields_at(entry).membership().is_some();
    let oldest = lineage(history, entry).take_while(|_| !cites_predecessor).last();
    oldest.filter(|&it| history.after(it) == StateId::EMPTY)
}

/// The change that has forbidden `lost`. Of power levels, `cause` may only have kept that change.
/// A change that the branch of `lost` had too is never the one.
pub fn first_to_forbid(room: &mut impl RoomView, cause: Event, lost: Event) -> Event {
    let history = room.events();
    let (fields, cited) = (history.auth_fields_at(lost), history.auth_of(lost));
    let forbids = |&levels: &Event| {
        let mut state = |key| {
            let mut entries = [levels].into_iter().chain(cited.iter().copied());
            entries.find(|&it| history.key_at(it) == Some(key)).map(|it| history.auth_fields_at(it))
        };
        history.key_at(levels) == Some(Key::POWER_LEVELS)
            && check(history.version(), &fields, &mut state).is_err()
    };
    let earlier = Vec::from_iter(lineage(history, cause).take_while(forbids).skip(1));
    if earlier.is_empty() {
        return cause;
    }
    let cited = cited.iter().copied().find(|&it| history.key_at(it) == Some(Key::POWER_LEVELS));
    let own = room.entry(history.before(lost), "m.room.power_levels", "").or(cited);
    let is_news = |&levels: &Event| own.is_none_or(|own| !descends(room.events(), own, levels));
    earlier.into_iter().take_while(is_news).last().unwrap_or(cause)
}
