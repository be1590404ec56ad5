# One judge of redactions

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

A member has no log to search, so its witnesses run the resident's judge, and its own copy of the rule is deleted. With that went the fetching of each redaction's auth events.

Asking about every redaction would have all members turn to the popular witnesses for each frame of a spam wave. So a member does not ask about a user who can only redact its own server's events.
It also keeps the answer about a moderator until an event touches that membership, the cited events change, or a gap opens. This load was not measured.

The price: a member obeys a backdated redaction of an event of the sender's own server, if a reset has made the sender joined. That sender could erase the same event everywhere by redacting it again.

## Three faults of timing

| Symptom | Cause | Change |
|---|---|---|
| A member showed a message whose sender's join had lost to a closed room | Old pages took every sender without a membership for the victim of a reset, on residents too | The newest join rule that does not descend from the join must allow it |
| A replica built on 45 hostile merges, and not on 8 | An unmet origin was charged under its deliverer in place of its name, so its overdrawn name could pay through another deliverer | Both accounts pay |
| A member that had left said `resolved_away` | It looked for its removal only in the last event of its last page | It searches the page, and the heads that it already holds |
