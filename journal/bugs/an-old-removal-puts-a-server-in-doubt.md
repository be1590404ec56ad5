# A member can make a server say `caught_up: false` by naming a removal that is long over

**How it showed.** B's only user was kicked and joined again. Later the only other resident, C, which had no power, refused B and named that kick. B had every
event, and said `caught_up: false`. A refusal that named nothing raised no doubt.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A refusal counts as backed by a kick that once left us without a user, [whether or not it is in force](an-old-kick-put-a-server-in-doubt.md).

**Fix.** None is possible. Take a second run, in which C is honest. It was cut off when B's user came back, or has lost that with its disk, and a moderator has given it
a join rule that closes the room, on top of the kick. C refuses B's join, as it must, and the last event that B may read there is the kick. So B gets the same refusal with the same
event in both runs. In the second its state is wrong, since the rule beats its join, and it must not sign that state as fresh.

| What B or C might do | Why it fails |
|---|---|
| B ignores a removal that a join of its own descends from | It says `caught_up: true` in the second run, for good |
| B ignores it if C has no power | C needs none. The rule is a moderator's |
| B ignores it if C has shared the room since the return | C may have gone back to a backup |
| B ignores it if an event of C descends from the return | That would be sound, but a hostile C sends none, or joins under another name on an old parent |
| C names the rule by its ID | Anybody can invent an ID |
| C shows the rule, or whatever else beats the join | B must check it, and so needs its auth events too. A server that is removed would read from after its removal, whenever it offers a backdated join |
| C shows only a moderator's signature on the rule's ID | That moderator may have been appointed after the kick. A hostile C invents one, and only the power levels that B may not read can tell |

A zero-knowledge proof of the resolution could tell the two runs apart in principle. Every honest server would have to give one, so the refusal of any that cannot would hide a real difference.

So B takes the side on which it gives no wrong answer. It takes a server that was removed once, and no other resident that shares the room with it. Any such resident ends
the doubt, and so does removing C, or `roomstate accept-loss`.

**Test.** `removal-that-is-long-over-raises-no-doubt`, in `tools/known-issues`, is expected to fail. The second run is
`converging::a_server_is_in_doubt_if_one_that_has_missed_its_return_names_its_old_kick`.

**Cost.** None.
