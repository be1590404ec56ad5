# A resident that Synapse had kicked behind a gap stayed joined

**How it showed.** While a resident was down, a Synapse's user spoke and kicked its only user. Synapse restarted, and so sent only the kick. A minute later the resident showed its user as joined with `caught_up: true`,
acknowledged a message, and answered a new join with the old one.

**Found by.** A tester of what clients see.

**Cause.** The kick waited for its parent, and Synapse gives no history to a server that is out of the room. Nothing looked at a waiting event.

**Fix.** The door notes a waiting kick or ban of one of our users, in the room's table `waiting removals`. It counts if it cites that user's present join, the rules allow it in the present state, and the ACL allows its server.
Once every joined user of this server and its replicas has one, the room says `caught_up: false`, the join is withdrawn as `removed`, and new events get 503. A join with `via` is then made anew, after which the gap can be read.
That ends too when the event resolves, when its sender loses the power, and with `roomstate accept-loss`. No resolved state changes.

**Test.** The four tests `a_kick_behind_a_gap_…` in `serve/matrix_servers.rs`. Two of them show that a kick without power, and the ban of one of two users, stop nothing.

**Cost.** A moderator can stop a server's sends with kicks whose parents do not exist, until a new join. It could have kicked those users openly.

## Still open

In these cases the server still says `caught_up: true`, with the kick counted in `waiting`, and acknowledges messages. A join by `POST …/membership` with `via` asks the other server in any case.

- **The kick's sender has got its power inside the gap.** Any member can write the same event, citing power levels that do not exist, and refuse the history. No design can tell the two apart by what this server is sent.
- **The server had two users, and one's removal is inside the gap.** The kick that arrives looks like the kick of one user. No fix has been tried. A 403 for the history might count, if it comes from the server of a moderator who could remove all our users.

Both are in `tools/known-issues/gaps.py`. These were only read, and have no test: an ACL behind a gap is not noted, nor is a kick that cites an earlier join of the user, or one that was waiting before the upgrade, unless it comes again.
