# A member falls silent once its witnesses have crossed a gap

**How it shows.** In the gap a user joins and the room is closed. Once the witness and the feeder have crossed it, the member's messages get 403, and later 503.

**Found by.** A model that tested the fixes to gaps.

**Cause.** Beyond a gap no event has a seal, so no feed moves the member's heads. Its events keep their old parents, and [the witness refuses those that would undo something](a-stuck-resident-s-message-lifted-a-ban.md#a-members-message).
We sent a message every four seconds, and watched. Beyond this gap they got 403, and beyond a harmless one 200. In both the member was read-only from the 28th second on. So the refusal costs half a minute, and the silence comes from the missing feed.

**Open.** A member believes only what its witnesses have computed from the create event, and beyond a gap they have computed nothing. None of these was built.

| Option | Why not |
|---|---|
| The witness names new parents in its refusal | The member would sign events on a state that rests on a source which its operator has not chosen. It would still be read-only after 30 seconds |
| Feed attestations in place of seals | The same trust, for every answer. It is a new protocol, since frames are proven by seals |
| Become a resident unasked | Without `assume.from` that resident is stuck behind the same gap |

What ends it is the operator's choice of a source. The 403, the 503 and the status now all say so, where the last two had said that witnesses were out of reach.

**Test.** `member-speaks-again-beyond-a-gap` is expected to fail. `member-that-becomes-a-resident-beyond-a-gap-speaks-and-undoes-no-join` shows the way out.
