# What `audit` and the inspector may claim

**The problem.** Both said more than they knew. `audit` passed a database that had dropped a branch before a gap, and called a sound one
damaged after a purge. Each had a test marked `should_panic`, and an argument that no fix was possible. It also quoted redacted spam, and
advised sending it again. The inspector showed old answers as current: an agreement, a list of resets, the state before the newest event.

**The arguments were right, and beside the point.** No audit can tell those databases apart. It need not, to say so. There is now a third
finding, `cannot_tell`, with exit code 3.

| Option for a branch before a gap | Result |
|---|---|
| Pass it, as before | A false pass |
| Say "cannot tell" for every state event before a gap that the current state lacks | Not built. Every changed display name would give one |
| Merge those branches into the current state, and name the events that would then win | Chosen. If the merge changes nothing, both possible pasts have the stored state, and passing is right |

A merge with any old state can bring back entries from the known past, so only events that lie behind a gap count. The check of
dropped forward extremities needed the same merge, and now shares it.

An event without a child is a lost forward extremity only if no later event lacks a parent. Otherwise that parent may have been its child.

**Redacted content.** A server erases it, apart from the events that the rules need whole, such as invites. Nobody had judged the
redactions of a dump or a database at all. Now all that is quoted or repaired goes through `RoomView::quotable`. Offline, a redaction
counts if it is accepted, and comes from the target's server or has the power by the levels that it cites. The server's stricter
judgement needs an order of arrival, which a dump lacks. Erring this way only hides words.

**The inspector** dates or withdraws whatever it shows about the present. Searching a large room for resets is too costly to repeat
unasked, so that pane says that events have come, and offers to search again.
