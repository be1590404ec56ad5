//! Who must sign an event, and whether they have.

use std::borrow::Cow;

use smallvec::SmallVec;

use super::{MEMBER, Pdu, Span, append};
use crate::{
    EventError, KeyHint, Keys, Signature, SignatureError, SigningKey, VerifyingKey, base64, json,
    server_of,
};

/// How many signatures a stored copy keeps of each required signer, and of all others together.
/// Any relay can add more, and each repeats its server's name in the packed form.
const MAX_KEPT_SIGNATURES: usize = 4;

/// The key ID under which a room's policy server signs. That key is in the room's state.
pub const POLICY_KEY_ID: &str = "ed25519:policy_server";

#[derive(Clone)]
pub(super) struct StoredSignature {
    server: Span,
    key_id: Span,
    bytes: [u8; 64],
    pub hint: KeyHint,
}

impl Pdu {
    /// The signatures on this copy, in order of server and key ID.
    pub fn signatures(&self) -> impl ExactSizeIterator<Item = Signature<'_>> {
        self.signatures.iter().map(|stored| Signature {
            server: self.str(stored.server),
            key_id: self.str(stored.key_id),
            bytes: &stored.bytes,
            hint: stored.hint,
        })
    }

    /// The servers that must have signed this copy, each once: the sender's, except on an invite
    /// that comes from a third-party invite, and on a restricted join the authoriser's too.
    pub fn required_signers(&self) -> impl Iterator<Item = Cow<'_, str>> {
        let origin = (!self.is_invite_by_third_party()).then(|| Cow::Borrowed(self.origin()));
        let authoriser = self.authorising_server().flatten().filter(|name| name != self.origin());
        origin.into_iter().chain(authoriser)
    }

    /// Checks that every required signer has signed.
    pub fn verify(&self, keys: &Keys) -> Result<(), SignatureError> {
        self.check_signatures(keys, VerifyingKey::verify)
    }

    /// Checks that one server has signed, whether it had to or not.
    pub fn verify_signer(&self, server: &str, keys: &Keys) -> Result<(), SignatureError> {
        self.check_signer(server, keys, &self.signed_bytes(), &mut VerifyingKey::verify)
    }

    /// This copy with one more signature, unless that takes it over the size limit. Servers sign
    /// with this, so that they never make an event which others cannot read.
    pub fn try_sign(&self, key: &SigningKey) -> Result<Pdu, EventError> {
        let signed = self.sign(key);
        signed.check_size().map(|()| signed)
    }

    /// Like [`try_sign`](Self::try_sign), whatever the size. It is for tests and generated rooms.
    #[must_use]
    pub fn sign(&self, key: &SigningKey) -> Pdu {
        let mut copy = self.clone();
        copy.set_signature(key.server(), &[key.key_id()], key.sign(&self.signed_bytes()));
        copy
    }

    /// This copy with one more signature, which is not checked.
    #[must_use]
    pub fn with_signature(mut self, server: &str, key_id: &str, bytes: [u8; 64]) -> Pdu {
        self.set_signature(server, &[key_id], bytes);
        self
    }

    /// This copy with the signatures of another copy of the same event, in place of its own.
    #[must_use]
    pub fn with_signatures_of(&self, other: &Pdu) -> Pdu {
        let mut copy = self.unsigned_copy();
        other.signatures().for_each(|it| copy.set_signature(it.server, &[it.key_id], *it.bytes));
        copy.signatures.iter_mut().zip(&other.signatures).for_each(|(it, of)| it.hint = of.hint);
        copy
    }

    /// This copy without any signatures.
    #[must_use]
    pub fn unsigned_copy(&self) -> Pdu {
        let mut copy = self.clone();
        copy.signatures.clear();
        copy
    }

    /// This copy with only the signatures whose server and key ID `keep` accepts.
    #[must_use]
    pub fn retain_signatures(mut self, mut keep: impl FnMut(&str, &str) -> bool) -> Pdu {
        let mut signatures = std::mem::take(&mut self.signatures);
        signatures.retain(|stored| keep(self.str(stored.server), self.str(stored.key_id)));
        self.signatures = signatures;
        self
    }

    /// The copy to store of an event that [`verify`](Self::verify) has passed under `keys`. Each
    /// required signature gets the [`KeyHint`] of its key. Those that were passed over for want of
    /// a key are dropped: anybody can add one, and whoever learnt that key would refuse the copy.
    /// A policy server's stays, since it can spoil no copy. Of the rest, only a few are kept.
    #[must_use]
    pub fn verified_copy(mut self, keys: &Keys) -> Pdu {
        let hint_of = |signature: Signature| {
            if !self.required_signers().any(|signer| signer == signature.server) {
                return Some(KeyHint::NONE);
            }
            let hint = keys.candidate(signature, || self.signed_bytes()).ok().map(KeyHint::of);
            hint.or((signature.key_id == POLICY_KEY_ID).then_some(KeyHint::NONE))
        };
        let mut hints = SmallVec::<[_; 2]>::from_iter(self.signatures().map(hint_of)).into_iter();
        self.signatures
            .retain(|stored| hints.next().flatten().map(|hint| stored.hint = hint).is_some());
        self.drop_surplus_signatures(MAX_KEPT_SIGNATURES);
        self
    }

    /// Keeps `most_required` signatures of each required signer, and a few of the others: first
    /// those of the sender's server and of an invited user's.
    pub(super) fn drop_surplus_signatures(&mut self, most_required: usize) {
        if self.signatures.len() <= MAX_KEPT_SIGNATURES {
            return;
        }
        let (all, mut kept) = (Vec::from_iter(self.signatures().enumerate()), Vec::new());
        let required = Vec::from_iter(self.required_signers());
        let mut others = Vec::new();
        for by_server in all.chunk_by(|a, b| a.1.server == b.1.server) {
            let (first, server) = (by_server[0].0, by_server[0].1.server);
            if required.iter().any(|signer| signer == server) {
                kept.extend(by_server.iter().take(most_required).map(|(index, _)| *index));
                continue;
            }
            let is_party =
                server == self.origin() || Some(server) == self.state_key().and_then(server_of);
            others.extend(by_server.iter().map(|(index, _)| (!is_party, index - first, *index)));
        }
        others.sort_unstable();
        kept.extend(others.iter().take(MAX_KEPT_SIGNATURES).map(|(_, _, index)| *index));
        kept.sort_unstable();
        self.signatures = kept.into_iter().map(|index| self.signatures[index].clone()).collect();
    }

    /// This copy with a [`KeyHint`] only where `keys` has several keys with the signature's ID.
    #[must_use]
    pub fn without_needless_hints(mut self, keys: &Keys) -> Pdu {
        for index in 0..self.signatures.len() {
            let StoredSignature { server, key_id, hint, .. } = self.signatures[index];
            if hint != KeyHint::NONE && keys.with_id(self.str(server), self.str(key_id)).len() < 2 {
                self.signatures[index].hint = KeyHint::NONE;
            }
        }
        self
    }

    /// [`verify`](Self::verify), with `check` judging each key, message and signature.
    pub(crate) fn check_signatures(
        &self,
        keys: &Keys,
        mut check: impl FnMut(&VerifyingKey, &[u8], &[u8; 64]) -> bool,
    ) -> Result<(), SignatureError> {
        let message = self.signed_bytes();
        let mut outcome = Ok(());
        for server in self.required_signers() {
            match self.check_signer(&server, keys, &message, &mut check) {
                // Only worth reporting if learning keys could help, so look at the others first.
                unknown @ Err(SignatureError::UnknownKey { .. }) => outcome = outcome.and(unknown),
                other => other?,
            }
        }
        outcome
    }

    fn check_signer(
        &self,
        server: &str,
        keys: &Keys,
        message: &[u8],
        check: &mut impl FnMut(&VerifyingKey, &[u8], &[u8; 64]) -> bool,
    ) -> Result<(), SignatureError> {
        let by_server = || self.signatures().filter(|signature| signature.server == server);
        // Copies keep a policy server's signature unchecked, so it counts only where no other does.
        let is_ordinary = |it: &Signature| it.key_id != POLICY_KEY_ID;
        match keys.check_signatures(server, message, by_server().filter(is_ordinary), &mut *check) {
            Err(SignatureError::Missing { .. }) => {
                keys.check_signatures(server, message, by_server(), check)
            }
            // Any relay can add a false one, which must not end the search for the other key.
            unknown @ Err(SignatureError::UnknownKey { .. }) => {
                keys.check_signatures(server, message, by_server(), check).or(unknown)
            }
            outcome => outcome,
        }
    }

    fn is_invite_by_third_party(&self) -> bool {
        self.state_key.is_some()
            && self
                .rare_field("third_party_invite")
                .and_then(|invite| json::get(invite, "signed"))
                .is_some_and(|signed| signed.starts_with('{'))
            && self.membership() == Some(r#""invite""#)
    }

    /// A field of the content whose name needs no escape. Searching for that name costs far less than
    /// going over thousands of fields, which a large event would pay at each reading.
    fn rare_field(&self, name: &str) -> Option<&str> {
        self.content().contains(name).then(|| json::get(self.content(), name))?
    }

    /// `Some` for a join that names an authoriser, with that user's server if it has one.
    pub(super) fn authorising_server(&self) -> Option<Option<Cow<'_, str>>> {
        let may_name_one = self.event_type() == MEMBER && self.version.restricted_joins();
        if !may_name_one || self.usual_membership().is_some() {
            return None;
        }
        let user = self.rare_field("join_authorised_via_users_server")?;
        (self.membership()? == r#""join""#).then(|| match json::string(user)? {
            Cow::Borrowed(user) => server_of(user).map(Cow::Borrowed),
            Cow::Owned(user) => server_of(&user).map(|server| server.to_owned().into()),
        })
    }

    /// Adds or replaces a signature. The key ID comes in pieces.
    pub(super) fn set_signature(&mut self, server: &str, key_id: &[&str], bytes: [u8; 64]) {
        let new = StoredSignature {
            server: append(&mut self.text, &[server]),
            key_id: append(&mut self.text, key_id),
            bytes,
            hint: KeyHint::NONE,
        };
        let names = |stored: &StoredSignature| (self.str(stored.server), self.str(stored.key_id));
        match self.signatures.binary_search_by_key(&names(&new), names) {
            Ok(index) => self.signatures[index] = new,
            Err(index) => self.signatures.insert(index, new),
        }
    }

    /// The value of `signatures`.
    pub(super) fn signatures_json(&self) -> String {
        let signatures: Vec<_> = self.signatures().collect();
        json::object(signatures.chunk_by(|a, b| a.server == b.server).map(|by_server| {
            let by_key = by_server.iter().map(|signature| {
                (signature.key_id, ["\"", &base64::encode(signature.bytes), "\""].concat())
            });
            (by_server[0].server, json::object(by_key))
        }))
    }
}
