# A resident that Synapse had kicked behind a gap stayed joined

**How it showed.** While a resident was down, a Synapse's user spoke and kicked its only user. Synapse restarted, and so sent only the kick. A minute later the resident showed its user as joined with `caught_up: true`,
acknowledged a message, and answered a new join with the old one.
After a first fix it still did so if anybody had spoken after the kick, or if it had been refilled from its replica.

**Found by.** A tester of what clients see, and a tester of the first fix.

**Cause.** The kick waited for its parent, and Synapse gives no history to a server that is out of the room. Nothing looked at a waiting event, or at that refusal.
Synapse catches a server up with the room's forward extremities, so the kick itself often never comes.

**Fix.** The door notes a waiting kick or ban of one of our users, in the room's table `waiting removals`. It counts if it cites that user's present join, the rules allow it in the present state, and the ACL allows its server.
Once every joined user of this server and its replicas has one, the room says `caught_up: false`, the join is withdrawn as `removed`, and new events get 503. A join with `via` is then made anew, after which the gap can be read.
That ends too when the event resolves, when its sender loses the power, and with `roomstate accept-loss`. No resolved state changes.
A kick that comes while the room is partial is judged once it is whole.

A Matrix server's `M_FORBIDDEN` for `backfill` is noted in the same table, against each of our own users whom a joined user of that server may kick or ban. An event that this server has itself delivered must be waiting,
so one that has yet to hear of our join does not count. Nor does one with a waiting leave of its own user, since a Synapse that is out of the room refuses everybody. The note also ends when that server answers again.

**Test.** The tests `a_kick_behind_a_gap_…` and `…_refusal_of_a_gap_…` in `serve/matrix_servers.rs`. Three of them show what must stop nothing, such as a kick or a refusal without power.

**Cost.** A moderator can stop a server's sends with kicks whose parents do not exist, until a new join. It could have kicked those users openly.
So can its server, by a refusal. If that server has itself been removed inside the gap, our sends get 503 until another server fills the gap, or until `roomstate accept-loss`.

## Still open

In these cases the server still says `caught_up: true`, with an event counted in `waiting`, and acknowledges messages. A join by `POST …/membership` with `via` asks the other server in any case.

- **The kick's sender has got its power inside the gap.** Any member can write the same event, citing power levels that do not exist, and refuse the history. No design can tell the two apart by what this server is sent.
- **The kick is inside the gap, and the leave of another user of that server comes.** That server would send and refuse the same if the gap held its moderator's leave in place of our kick. Counting such a refusal [stopped an honest resident for good](a-synapse-that-left-stopped-a-resident.md).
- **The server has replicas, and the kick itself does not come.** A refusal speaks only of the server that has asked, since Synapse always refuses a replica without a user. So that replica goes on as before, and so do both if both had users.
  Replicas would have to tell each other of their refusals. That needs a new field between them, and has not been tried.

All are in `tools/known-issues/gaps.py`. These were only read, and have no test. A refusal is missed if the moderator's power comes from `users_default`, or after a refill until that server sends again.
A waiting kick is missed if it cites an earlier join of the user, overtakes the join or the promotion, or came before the upgrade or before a restart in the middle of a refill, unless it comes again or its server refuses us. An ACL behind a gap counts only through a refusal.
