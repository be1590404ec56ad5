# One judge of redactions, and why members keep their own

**The problem.** A test of a backdated redaction failed when its server was paused. A moderator had kicked the sender, and had then lost its power.
The redaction's old parent put the kick in conflict, the resolution judged the kick without that power, and the sender was joined again.
The judge read only that state, and erased the target. The test usually passed because the sender's leave resolved in the same job of 10 ms.

There were three judges: a resident's, a member's, and the one that a witness ran for a removed member. By reading, all had the fault.
A test without processes showed it for the resident's.

## Options

Only the last was built. The others were dropped by reasoning.

| Option | Why not |
|---|---|
| Also judge against the state from before the job | A message on the old parent, sent first, causes the same reset. After a restart there is no such state |
| Never build on an event that soft-fails | Servers get events in different orders, so they would not agree on the present |
| Ignore all redactions of a user whom a reset has brought back | Resets happen to honest users, who could then never take back their own words |
| Look for the sender's kicks and bans in the log, whatever the state says | |

A removal counts if its own sender had the right in all that does not descend from it, and if the redaction's join does not descend from it.
If one of the redaction's parents already has the user back, it may redact its own server's events. So an event that is itself the merge gains nothing.

## Members

A member has no log to search. The first design (`7891487b`) deleted its own rule, and had its witnesses run the resident's judge for each moderator's redaction. A tester broke it in four ways:

- Lying witnesses could make any user a moderator.
- They could have the owner's redaction ignored.
- A member that reached too few witnesses stood still after a moderator's redaction.
- The resident's judge believed power levels that a banned admin had backdated, since they built on those in force. The member's own rule did not. That fault was old on residents, and is fixed too.

So a member keeps its own rule, and the witnesses' word can only lessen a reach. The second design (`7cdfb07e`) asked them about every moderator among the last 1,024 users whom the member had seen removed since its start.
That was too much and too little. Witnesses could silence a moderator who had long been back, and a restart or a gap got the backdated redaction obeyed.

No proof shows that there is no kick. But one that exists can be proven, and so can a join after it. So the third design asks for evidence, and not for a verdict:

1. The member stores the kicks that it sees, and asks one resident to name any other. A named kick counts only with its seal.
2. A kick is over if it is in the line of the sender's memberships, each proven from the state before the next. So it is if the timeline leads from a new join to it, or from it to the redaction.
3. Only a kick that stays open goes to the witnesses, since it may be backdated itself.

It costs one request for each frame with a moderator's redaction, and a row for each kick. A creator of version 12 costs nothing. These were dropped by reasoning, but for the last:

| Option | Why not |
|---|---|
| Erase only once the gaps are filled | Filling needs the witnesses, so absent ones would hold back every redaction. A kick from before the join stays unseen |
| Hide the target first, and erase it on more evidence | The later decision needs the same evidence, and every reader needs a second kind of copy |
| Let an open kick decide, without witnesses | Any former moderator could silence a moderator with a backdated kick |
| Follow the memberships by `auth_events` alone | A user who is back by a reset can cite its kick in a change of profile |
| Store only the kicks of moderators | A tester demoted the user before the kick, and gave the power back afterwards. One lying resident then got the target erased |

### What remains

- A member that lacks the kick obeys the redaction if the resident that it asks hides that kick. Asking the witnesses too would make every moderator depend on them.
- A member asks nothing about a redaction that reaches only its own server. One earlier message gives its sender that reach on residents too, and asking would let witnesses keep an honest user from taking back its words.
- The proofs end after 16 memberships of a sender and 32 steps for a frame, and a search after 4,096 events. A kick beyond that stays open.
  With one walk for each redaction, a tester's 300 redactions between changes of profile held a feed up for 24 seconds.

## Far branches

The replay of unmerged restrictions excuses a sender who is out, since a moderator may ban and then leave. So a kicked admin's backdated power levels pass it.
A first test of that passed on the old code, since the current state usually overrules the replay at once. It does not if another admin's unmerged power levels win.
Built on those, they made a plain user's redaction erase the owner's message, and a moderator's redaction erase nothing. A merge undoes neither.
The judge now leaves out the restrictions that evade their sender's kick, by the same search as for redactions, and those that pass only with their help. The replay itself is unchanged, since all its other effects end with the merge.

## Three faults of timing

| Symptom | Cause | Change |
|---|---|---|
| A member showed a message whose sender's join had lost to a closed room | Old pages took every sender without a membership for the victim of a reset, on residents too | The newest join rule that does not descend from the join must allow it |
| A replica built on 45 hostile merges, and not on 8 | An unmet origin was charged under its deliverer in place of its name, so its overdrawn name could pay through another deliverer | Both accounts pay |
| A member that had left said `resolved_away` | It looked for its removal only in the last event of its last page | It searches the page, and the heads that it already holds |
