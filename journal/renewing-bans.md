# Whoever removes a moderator sends its bans again

**The problem.** State resolution judges a ban again whenever a fork puts it in conflict, and drops it if its sender has lost the power by then.
So banning or demoting a moderator lifted that moderator's bans. Five scenarios showed it: a crowd of 6,000 forward extremities, a branch that lags by 9,000 entries,
a member's user who could send no event that merges, and a late message after a demotion, against a ban and against an ACL.

**The decision.** After the removal, its sender sends the moderator's bans, ACL and join rules again. The code is `node/src/renewal/`, for residents and members alike.

## Options

| Option | Result |
|---|---|
| Merge the branches that lack a ban before the removal (`3609784e`) | It had five limits, and banned `@nobody:roomstate.invalid` where no dummy event was allowed. All five scenarios failed. It cannot be completed, since the fork can come after the removal |
| Renew before the removal | Not built. It needs no stored row, and leaves no moment without the bans. But a rogue could put off its own removal by having many bans, and a member's ban would have to wait for its witnesses' lists. And a renewal that does not descend from the original loses to it, since the lower power is applied last |
| **Renew after the removal, from a stored row** | Chosen. All five hold. Beside 6,000 extremities, the ban of a moderator with one ban makes 2 events. It made 257 beside 5,500, and lost the ban |

We had written that no design keeps those bans against a hostile server. That was wrong: it assumed that the ban had to stay the same event.

## What makes it safe to interrupt

- The removal can undo the bans at once, so the heads from before it are stored first. Bans are listed there, and in the state before the removal, which has those that came in between.
- No progress is stored. Each entry is compared with the present: one that the moderator no longer holds needs nothing, unless the resolution has dropped it.
- To tell a dropped ban from a lifted one, the user's memberships are followed back through their `auth_events`. An unban cites a ban, and a join that has won by a reset does not.
  So a retry a week later bans nobody who was let back in. Transaction IDs for the renewals would have done that too, at the price of a plan on the replicas for each ban.
- The row was not copied to replicas at first, since the retry of a request starts from the state before its removal. [Clients do not retry](bugs/a-stop-and-a-lost-disk-ended-a-renewal.md), so now it is.

A member cannot list bans, since the state's trie is ordered by hash. Reading the whole state for each removal was ruled out by its size. It asks `threshold` witnesses, takes the
union of their lists, and checks each entry against its proof.

## What it costs

- One event for each ban, under the remover's name. On a busy machine, in a development build and one run each, a resident took 0.7 s for 1,000 bans and 20 s for 20,000.
  A member, which sends them one by one, took 43 s for 1,000. A message of its user took 31 ms meanwhile.
- If the removal itself undoes the bans, they are lifted until their renewal, and a state reset may be reported.
- A moderator's kicks, unbans and power levels are not renewed: a kick that is sent again can lift a concurrent ban.
- Nothing is renewed after a demotion on Synapse, or one that the moderator makes itself, and no ban that the remover's server has not seen.

## A wrong guess: that renewing replaces merging

`d2176f6e` deleted the merges before a removal altogether, and its ported tests asked only whether the user was still banned. A reader who had
written none of it then ran three attacks that `3609784e` stopped. In each the victim leaves 300 sibling messages behind, and all three succeeded:

- It is kicked, and joined again once its moderator is banned.
- It is banned, and the moderator demotes itself.
- It is banned, and the moderator is demoted. That undoes the ban, so the renewal replaces the *join*, and the server may read up to the renewal: all that was said since its first ban.

So the merges are back, in `author/before_removal.rs`, without the search for endangered restrictions and without `@nobody`. They merge every
extremity that is there, whether or not it is at odds with anything. That costs up to 256 dummy events where the search would have found few. A crowd
of more than about 4,800 still has the effects above, as it had before, except that the ban now comes back.
