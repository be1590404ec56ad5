# Members under attack

**The problem.** A [member server](../docs/protocol/members.md) asked another resident whenever it doubted one. But it
learns of residents from its contact, and a hostile contact can invent any number of them.

**The decision.** Where an answer cannot be proven, only witnesses count. A member gives its events to its feeder and
its witnesses alone, and gives one up only when `threshold` witnesses have refused it. All work that a request causes is
charged to its sender.

Each attack ran against real servers before its fix, and is a test in `crates/cli/tests/serve/prying.rs`.

| Attack | Before | Now |
|---|---|---|
| A contact and the residents that it names refuse every delivery | The user got a false 403, and no witness was asked | A witness takes the event |
| The resident that took the join stops feeding, as a banned one must | It still got the member's next message | It gets none |
| A kicked moderator backdates a redaction, and 400 messages after it | The member erased the target, and the resident kept it | Both keep it |
| A stranger to a world-readable room names a bystander as its witness | The resident questioned the bystander | Only servers in the room are asked |
| A stranger sends a member 3 MiB of junk as `send_leave` | Four watched residents got 12 MiB from the member | 413. Smaller requests are charged for each resident |
| A stranger delivers 64 signed events, over 48 connections | 16 CPU-seconds in 8 s, and no 429 in 5,146 requests | It is charged before the signatures are checked |
| Two names ask for the same old heads again and again | Only a member that was alone paid for its frame | They share the cost |

These guesses were wrong: that [step frames](sealed-and-step-frames.md) would carry hidden messages whole (they are
redacted), that a banned server could read past its ban by mixing old heads with new events, and that empty or repeated
lists would panic a resident.

The price of the first fix is that a refused event holds up a member's later ones while too few witnesses answer. The
price of the third is that a member misses the redactions of a moderator who has left during the same gap. Judging a
gap's page as a new frame would close the whole class, but would hide all that anybody said before leaving. That was not
built.

## A banned feeder, a second time

Any server that sent heartbeats counted as the feeder, and got the member's messages. Now it must have proven fresh
heads. That is not enough in a quiet room, where the ban is itself the fresh head, and its target may read it. A member
cannot look up whether a *server* is in the room, since the state is keyed by user. Distrusting each server that has had
a user banned would, in time, distrust every large one. So after such an event the member's next event goes to the
witnesses alone, and a feed that brings it back has shown that it may read the room.

Believing an empty page only from a witness was considered and not built. A new member gets an empty page whenever a
frame cites an event from before its join, so that would send much of a storm's paging to the most popular witnesses.

[SECURITY.md](../SECURITY.md#what-it-can-do-to-a-member) lists what is still open. Those points come from reading the code.
