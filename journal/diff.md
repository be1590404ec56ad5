# Finding where two servers part

**The problem.** When two servers disagree about a room of two million events, their operators need the first event at which they
differ, and need to know which server is wrong, within seconds.

**The decision.** `roomstate diff` compares the seals of the last few events of each page of the log, and lists only a page that
differs. It then redoes the first differing step itself, from an ordinary certificate.

## Comparing pages of the log, and not bisecting

A wrong seal passes to all descendants, so bisection looks natural, and disputes use it. But two servers have different
orders, each may lack events of the other's, and an operator wants those counted. Bisection on one server's order also
needs the frontier of a prefix, which is a pass over the room for every round.

So one side's order is cut into pages of 16,384 events, and only each page's *tips* are looked up on the other: the
events with no child in the page. Equal seals there vouch for the whole page. A page with a difference is listed whole.
That is a search two levels deep, in one pass, and no job is larger than a page. Listing one side of a room with
2,216,895 events over loopback (`GET …/seals` for each page, `tips=true` against `false`):

| | Events | Bytes | Time |
|---|---|---|---|
| Every seal | 2,216,895 | 257 MB | 3.2 s |
| Tips | 168 | 21 kB | 0.2 s |

Looking them up on the other side comes on top, in both directions. A room with very many rejected events that nobody
builds on has more tips, up to all of its events.

## The entries cost more than the search

The first version fetched both states from `/entries`, which was there. It met "seconds" only when the servers agreed:
0.6 s, against 7.6 and 10.9 s when they did not, and 1.5, 10.1 and 14.6 s in a second run (`roomstate-lab bench
explaining --scale 1`, at 096829a). Those pages are proofs, so each server read and checked 600,000 events to tell us
their keys. Now each sends only IDs, from memory, and keys are looked up for the few that differ. That is also all that
Synapse sends, so both kinds of side share the code.

Side by side on the same two servers, one lacking 1,000 events, with identical output: 19.8 and 20.2 s before, 2.7 and
2.2 s after, at a load average of about 70. The benchmark then gave 1.9, 5.1 and 3.8 s, at about 80. Descending the two
state tries would send less than these 28 MB a side, but needs the trie of an old state, and was not built.

## Who is wrong

Asking each server to explain itself shows a damaged store, since its fresh run contradicts what it stored. It does not
show a bug, which agrees with itself. But at the first difference both have the same seals for the parents, and that is
a checkpoint. So the command asks for an ordinary `checkpoint` certificate, takes the step, and holds both seals against
its own. It needed no new endpoint. The tests plant one wrong verdict in a store, and compute the rest of the room on it.

## Without seals

With Synapse a difference can heal, and "differs" is not monotone along any order. The search gallops back and bisects
on our order as a guess, and then asks about the parents, going on from any that differs. So the result is always an
event that differs while its parents do not, though not always the earliest. Against a real Synapse it compared 8 states
to find a planted fault (`roomstate-lab interop --only diff`). Matrix has no request for heads; `make_join` gives them.
