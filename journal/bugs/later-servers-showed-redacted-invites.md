# Servers that joined later showed the words of redacted invites

**How it showed.** A moderator redacted an invite's reason, or a display name in room version 8. The clients of a member server or a Synapse that joined afterwards got those words in `/sync`, `/state` and `/members`.

**Found by.** A model that compared roomstate with other homeservers.

**Cause.** The rules need such events whole, so residents hand them out whole, and nothing said that they were redacted.

**Options for members.**

| Option | Why it was or was not taken |
|---|---|
| Send each redaction with its entry, and prove it | It takes three round trips for each redacted entry, and chunks, pages and the whole state would each need it. |
| Store a list from the witnesses | The room would obey it after a handover, on their word alone, and every member would ask the popular witnesses. |
| **One list from a resident, in memory** | Taken. It serves every way to a client. Witnesses are asked only if it is not empty, and can contradict it as they can a blank entry. |

**Options for Matrix servers.**

| Option | Why it was or was not taken |
|---|---|
| Put the redaction into `auth_chain` | The specification has only state events there, and other homeservers may refuse the whole answer. Not tried. |
| Push the redaction after the join | It would be an old event that nobody asked for, and it would come after the words. |
| Always strip | A Synapse would reject a version 8 join without its authoriser, and shut everybody out under an empty ACL. |
| **Strip unless the rules read what would go** | Taken, in `send_join`, `state`, `event_auth`, `event`, `backfill` and `get_missing_events`. |

**Test.** The scenarios in `redacted_entries.py`, and `after_redaction::tests`.

**Cost.** One request for each room in which a member's users read such an event, and again after a gap or a restart. A roomstate server that joins through such a Synapse gets a stripped invite, and needs the whole one from another server. That was so already if the Synapse had seen the redaction.

**What remains.** The events that `docs/protocol/redactions.md` lists reach a later Synapse whole.
