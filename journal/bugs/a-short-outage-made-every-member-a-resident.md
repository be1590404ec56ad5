# Forty seconds offline made a default member fetch the whole history

**How it showed.** A member on a room's notaries lost its own line for 40 seconds, or its notaries were down that long. It then fetched the history and stayed a resident. In a room of 860,000 events that took 514 MiB of disk and 75 seconds of a core.

**Found by.** A model that stressed the servers with outages.

**Cause.** Stage 3 began as soon as the member was read-only, whether or not anybody was in reach, and nothing calls it off.

**Options.**

| Option | Why it was or was not taken |
|---|---|
| Call stage 3 off when the notaries sign again | All members would still begin at once, and a half-fetched room would have to be deleted. |
| Always wait for minutes | If the notaries are gone for good, users would be silent that long, and not for 35 seconds. |
| **Wait for minutes, unless a user wants to send** | Taken. Few members of a large room have a user who sends during a short outage. |

**Fix.** `protocol::join::outage` counts only the time in which a resident is in reach, and gives each member a patience of two to ten minutes. The regular question about a spare notary is repeated if the member is stale, or if the notaries have answered before.

**What failed.** At first only a send cut the wait short. The simulation then found a repeated join that stalled for over five minutes, and a scenario found a member that went on waiting for notaries which had left. Both now count as urgent, and the contacts that a repeated join names count as residents.

**Test.** `outage::tests`, and the scenarios in `outages.py`.

**Cost.** If the notaries are gone and no user sends, the member is stale for up to ten minutes longer. A member whose user does send during a restart of over 33 seconds still becomes a resident.

**What remains.** A newcomer that lacks a notary which it needs still checks the whole history.
