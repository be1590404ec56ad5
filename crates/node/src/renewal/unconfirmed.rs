//! One renewal for all the failed tries of a request. A client may retry for hours while a room is out of reach.

use std::collections::HashMap;

use parking_lot::Mutex;

use crate::refusals::Digest;

/// The requests for which a renewal is finding out whether their event was made, each with whether it must look again.
#[derive(Default)]
pub(super) struct Unconfirmed(Mutex<HashMap<Digest, bool>>);

impl Unconfirmed {
    /// Whether a failed try needs a renewal of its own. Otherwise the earlier one looks again.
    pub fn begin(&self, request: Digest) -> bool {
        !*self.0.lock().entry(request).and_modify(|again| *again = true).or_default()
    }

    /// Whether that renewal may end. It may not if a try has failed since it last asked.
    pub fn end(&self, request: Digest) -> bool {
        let mut requests = self.0.lock();
        let again = requests.remove(&request) == Some(true);
        requests.extend(again.then_some((request, false)));
        !again
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tries_of_a_request_share_one_renewal_that_looks_after_the_last_of_them() {
        let (unconfirmed, request) = (Unconfirmed::default(), [1; 16]);
        assert_eq!([(); 3].map(|()| unconfirmed.begin(request)), [true, false, false]);
        assert!(unconfirmed.begin([2; 16]));
        assert_eq!([(); 2].map(|()| unconfirmed.end(request)), [false, true]);
        assert!(unconfirmed.begin(request));
    }
}
