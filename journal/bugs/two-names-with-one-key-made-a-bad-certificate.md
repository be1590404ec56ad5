# A member gave a certificate that did not verify, because two of its witnesses had one key

**How it showed.** Two of three witnesses were names of one operator, with one key file. With the third away, the member answered about an old event, and
`roomstate verify` refused the certificate.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A verifier counts names that share a key as one witness. The server counted names, when it asked witnesses and when it took the seals of unmerged
events.

**Fix.** A statement that has already come under the same key is passed over, and seals are counted by key too.

**Test.** `unmerged::a_member_gives_no_certificate_that_rests_on_two_witnesses_with_one_key`, and `two_names_with_one_key_are_one_witness` in
`certificate/src/seals.rs`.

**Cost.** Such a member answers 503 until a witness with another key is back.
