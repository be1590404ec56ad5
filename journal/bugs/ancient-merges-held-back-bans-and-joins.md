# Merges with ancient parents cut honest residents off from each other, so that bans and joins did not arrive

**How it showed.** Four members without power gave each of two residents another chain of such merges, for three seconds. A ban that one
resident made 40 s later was not in force on the other 90 s after that, and the queue would have lasted over an hour. While such an attack
went on, every verified join was late, by up to 27 s.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Only the merge itself was held back. Honest servers built on its plain child, so each one's events waited on the others for all
the merges that it had been sent. Among a server's merges the newest went first, which starved the ancestors of the ban.

**Fix.** Whatever descends from a costly merge is held back with it, whoever has signed it, and also after a restart. Each event is released
ten minutes after the last costly merge below it was worked out, so a supply of new merges does not keep the events between them out. Their
parents stand in for them, so they hide nothing. A restriction among them is obeyed and merged as any other. A server's oldest merge goes
first.

**Test.** `exhausting::no_event_builds_on_the_child_of_an_ancient_merge`, the three tests from
`nobody_builds_on_a_descendant_of_a_costly_merge_and_it_hides_no_event` on in `crates/protocol/src/parents/tests.rs`, and
`a_payer_s_oldest_merge_goes_first`.

**Cost.** A server that does build on such a merge, as a Synapse does, has its events left unmerged for up to ten minutes. They are
resolved, shown and part of the current state meanwhile. The same goes for the other side of a partition if it holds such a merge, or
differs from ours by more than `limits.ancient_entries` entries and has merged first.

## What stays

The events of a server that builds on a costly merge wait here until that merge has been worked out. No design avoids that. Their states and verdicts are functions of the merge's result:
a topic on it is accepted if the merge keeps its sender's power, and rejected if not. Before the work a server cannot tell those two runs apart, so any earlier answer would be a guess.
The wait is for one merge of each other address at most, for each merge below the event (`a_merge_waits_for_one_merge_of_each_other_payer_at_most`).

That those events then stay unmerged is the price of the fix above. If we built on them, our own bans would wait for that merge at every resident that has yet to get to it. No promise
depends on their being merged: they are shown, and a restriction among them is built on (`exhausting::what_a_moderator_builds_on_an_ancient_merge_is_shown_and_its_ban_is_built_on`).
