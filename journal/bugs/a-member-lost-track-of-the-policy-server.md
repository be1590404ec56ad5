# A member showed refused spam, and stopped its timeline, in a room with a policy server

**How it showed.** It showed spam if the policy entry lay in a gap, or once it had become a resident after the policy server's removal. One unread event of a vanished
branch gave its whole timeline 503.

**Found by.** A model that tested the clients and connectors.

**Cause.** A feeder announced a policy entry only when a feed opened. A handover dropped the refusals. And residents refuse a question about any event that they lack.

**Fix.** A feeder announces the entry before the first update that has it. The room gets the refusals. Events of a left branch that cannot be judged are left out, with
`limited`.

**Test.** The scenarios `member-obeys-a-policy-server-that-was-set-in-a-gap`, `refusal-outlasts-becoming-a-resident` and `member-is-read-after-it-has-changed-sides`.

**Cost.** None.
