# Blanked state events passed as the room's state, without a word

**How it showed.** A feeder answered a member's request for `m.room.encryption` with the redacted copy, and the member gave
`"content": {}` without a mark. `roomstate verify` said the same of a page with a blank ACL as of the true page.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The state hash fixes an event's ID, which a redacted copy shares. The member took the first chunk that fitted the hash,
and no answer had a field to say that content was missing.

**Fix.** A member asks its witnesses for each redacted copy that no redaction explains, also when it reads its own copy of the
state. What stays blank is marked: `redacted` in an entry, and `redacted_events` in a page and in the output of `verify`, which
checks those marks.

**Test.** `blanking::a_member_takes_the_content_of_an_entry_from_a_witness_when_its_feeder_blanks_it` and
`an_entry_without_content_is_marked_by_the_server_and_by_verify`.

**Cost.** Two new fields in the local API. A range with an entry that was redacted before the member joined is also fetched from
as many witnesses as the threshold, at most once a minute.
