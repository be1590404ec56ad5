# A member obeyed other redactions than the residents

**How it showed.** A kicked moderator erased messages on members with a backdated redaction that had a state key. A member that had been
down kept what a since demoted moderator had redacted, and erased what a since promoted user had no right to.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The member judged by the current power levels, and not by those that the redaction cites. A frame showed a state event unless its
sender was banned, and a redaction erases with or without a state key.

**Fix.** A frame judges every redaction as a message. It reaches as far as its cited power levels allow. A later demotion or removal cuts
that down unless it descends from the redaction, which the member asks its witnesses (`POST ancestry`).

**Test.** `member_timelines::a_member_obeys_a_moderator_who_has_lost_that_rank_since`,
`a_member_ignores_the_redaction_of_a_user_who_has_been_promoted_since` and `a_member_ignores_a_former_moderator_s_backdated_redaction`.

**Cost.** A new endpoint, and a frame with such a redaction proves other entries than before. A redaction that cites older power levels
holds its frame up for up to three requests.
