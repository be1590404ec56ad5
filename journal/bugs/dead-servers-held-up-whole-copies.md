# A resident kept redacted copies for minutes, while it asked dead servers for their state

**How it showed.** Two minutes after the last fault, a resident still lacked the content of 45 events that the others had whole. A restart mended it.

**Found by.** The outside check of `12a2ac47`, seed 47101. At `de0c3db4` that seed showed it in one of two runs: a resident kept 16 such copies for 188 seconds.

**Cause.** The copies are legitimate. A server that has lost its room [hands out redacted copies](../../docs/protocol/caught-up.md#when-a-resident-is-stuck) of what its operator has posted, and by
reading that is how dozens reach all residents at once. Until it is back, nobody can give them whole. A round that fell into that time went on to
[ask Matrix servers for the state](a-plain-join-left-the-state-blank.md): eight joined servers, one after the other, with five minutes allowed for each. Those of a generated room do not exist.
No resident was asked again until all had failed. So any member that hangs could do the same.

The first guess was the pause of up to a minute between rounds. The record refuted it: after 188 seconds twelve copies became whole at once, and the four that stayed were all messages, which no state has.

**Fix.** Matrix servers are asked beside the rounds, for what the residents have not given. Between the rounds, a resident is asked as soon as a sync shows that it is back.
A liar can seem to be back at every sync. So only eight are asked in one pause, and that takes no place or turn from a round.

**Test.** `blanking::a_server_that_never_gives_its_state_keeps_no_resident_from_being_asked_for_content` and `a_resident_that_has_restarted_is_asked_for_content_between_the_rounds`.

**Cost.** A room with content that nobody has makes up to twice as many requests for it. Matrix servers are still asked one after the other, since a state is large.
So dead ones delay content that only Synapse has.
