//! Which of a room's notaries speak with one voice.

use std::collections::{BTreeMap, BTreeSet};

use roomstate_event::{Keys, ServerName};

/// For each notary, the keys of the create event that it goes back to. Any notary can appoint more, so two
/// that share such a key are not a second opinion on each other.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NotaryFamilies(BTreeMap<ServerName, BTreeSet<String>>);

impl NotaryFamilies {
    /// From the create event's keys, and the appointments as `[by, appointed]`, each after that of its signer.
    pub fn new(named: &Keys, appointments: impl IntoIterator<Item = [ServerName; 2]>) -> Self {
        let mut roots = BTreeMap::<ServerName, BTreeSet<String>>::new();
        for (server, _, key) in named.iter() {
            roots.entry(server.into()).or_default().insert(key.to_string());
        }
        for [by, appointed] in appointments {
            // Otherwise a liar could adopt an honest notary, which would then not be waited for.
            if named.servers().all(|server| appointed != *server) {
                let inherited = roots.get(&by).cloned().unwrap_or_default();
                roots.entry(appointed).or_default().extend(inherited);
            }
        }
        Self(roots)
    }

    /// Whether two servers are neither the same, nor notaries of one family.
    pub fn are_independent(&self, one: &str, other: &str) -> bool {
        one != other && self.0.get(one).zip(self.0.get(other)).is_none_or(|(a, b)| a.is_disjoint(b))
    }

    /// Whether any one of these servers could fail, and leave a notary and a feeder outside its family.
    pub fn can_spare_any(&self, notaries: &[ServerName], others: &[ServerName]) -> bool {
        let all = || notaries.iter().chain(others);
        let has_pair_without = |failed: &ServerName| {
            notaries.iter().filter(|it| *it != failed).any(|notary| {
                all().any(|feeder| feeder != failed && self.are_independent(notary, feeder))
            })
        };
        !notaries.is_empty() && all().all(has_pair_without)
    }
}

#[cfg(test)]
mod tests {
    use roomstate_event::SigningKey;

    use super::*;

    #[test]
    fn appointees_and_names_for_one_key_are_a_family_that_can_adopt_no_named_notary() {
        let mut named = Keys::default();
        for (name, seed) in [("a", 1), ("alias", 1), ("b", 2)] {
            let key = SigningKey::from_seed(name, "k", [seed; 32]);
            named.insert(name, key.key_id(), key.verifying_key());
        }
        let appointments = [["a", "child"], ["child", "grandchild"], ["a", "b"]];
        let families = NotaryFamilies::new(&named, appointments.map(|it| it.map(Into::into)));
        let others = ["a", "alias", "child", "grandchild", "b", "resident"];
        let expected = [false, false, false, false, true, true];
        assert_eq!(others.map(|it| families.are_independent("grandchild", it)), expected);
        assert!(!families.are_independent("resident", "resident"));

        let names = |all: &str| Vec::from_iter(all.split_whitespace().map(ServerName::from));
        for (notaries, others, can) in [
            ("", "x y", false),
            ("a", "x y", false),
            ("a b", "", false),
            ("a b", "x", true),
            ("a child grandchild", "x", false),
            ("a child b", "", false),
            ("a child", "x y", true),
        ] {
            assert_eq!(families.can_spare_any(&names(notaries), &names(others)), can, "{notaries}");
        }
    }
}
