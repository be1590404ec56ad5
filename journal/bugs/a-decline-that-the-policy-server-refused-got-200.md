# A decline that the policy server refused got 200

**How it showed.** A user declined an invite with a reason that the policy server took for spam. The client got 200, and the room kept the invite.

**Found by.** A model that tested the connectors.

**Cause.** An inviter that refuses must not keep a user invited, so every refusal of a decline was swallowed.

**Fix.** The policy server's refusal of a decline with a reason is passed on, and so is a reason that is too long. Without a reason the invite is still hidden whatever the answer, so that nobody is kept invited.

**Test.** The scenario `decline-whose-reason-is-spam-is-refused-or-made`.

**Cost.** Such a user has to decline twice.
