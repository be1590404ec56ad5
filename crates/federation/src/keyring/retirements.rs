//! Carrying what is known of retired keys through an export and an import.

use roomstate_protocol::keys::RetiredKey;

use super::{KeyDocument, Keyring};

impl Keyring {
    /// A [note](KeyDocument::noting) for each of a server's keys that is known to be retired.
    pub fn notes_of_retirements(&self, server: &str) -> Vec<KeyDocument> {
        let (known, documents) = (self.keys().only_of([server]), self.documents(server, |_| true));
        let note = |(id, &key): (&str, _)| {
            let listed = documents.iter().filter_map(|it| it.key(id)).filter(|it| it.retired);
            let listed = listed.filter(|it| it.key == key).map(|it| it.valid_until_ms).max();
            let expired_ms =
                listed.into_iter().chain(self.retirement_for_events(server, id)).min()?;
            KeyDocument::noting(server, &RetiredKey { id: id.into(), key, expired_ms })
        };
        known.of(server).filter_map(note).collect()
    }

    /// Takes such a note from an import.
    pub fn recall_retirement(&self, note: &KeyDocument) {
        let mut all = self.0.imported_retirements.write();
        for listed in note.keys().iter().filter(|it| it.retired) {
            all.entry(note.server().into())
                .or_default()
                .insert(listed.id.clone(), listed.valid_until_ms);
        }
    }

    /// When a key went out of use for new events, where no fetched document says so. An import may be
    /// anybody's export, so its word does not count against a key that signs requests now.
    pub(super) fn retirement_for_events(&self, server: &str, key_id: &str) -> Option<i64> {
        self.retirement(server, key_id).or_else(|| {
            let expired_ms = *self.0.imported_retirements.read().get(server)?.get(key_id)?;
            self.request_keys(server, key_id).is_empty().then_some(expired_ms)
        })
    }
}
