# After one unusual join, the small certificate held a whole chain of memberships

**How it showed.** A join did not cite the 30,000 earlier ones of its user. Each answer about a state of five entries then took 8.9 MB.

**Found by.** A model that tested the resolver and its certificates.

**Cause.** The budget was an estimate, which did not count the events that leave the auth closure in one step, nor any bytes.

**Fix.** The prover counts the records and the content that it opens. At twice what the estimate allows for it gives up, and the answer falls back on the event's own seal.

**Test.** The scenario `small-certificate-after-long-chain`.

**Cost.** The work up to that point is still done for each such answer.
