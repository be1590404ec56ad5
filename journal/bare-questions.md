# A member asks about ancestry with bare events

**Problem.** Checked moves replace `POST ancestry` with `POST marks`. A listed event needs the hash of the state before it, and a member mostly has only the ID: a head, a parent, an entry, or the tip in a client's token.
Its own events have no state hash until a witness has resolved them.

| Option | Cost |
|---|---|
| Fetch each hash from a resident first | One more round trip for each question, and a resident can spoil it. The witness also judges every event and searches every base for nothing. |
| Make the other set of events the question's heads | Those sets are not always heads: one event may lead to another, which makes a costly merge, and a state that the room has never had. |
| Keep `ancestry` | A second, unsigned way to ask, with its own counting and its own second notary. |
| **Bare events** | One reserved state hash. The witness walks its cache of ancestors, gives the judgement `wait` and the level `none`, and so can move no member. |

None was measured. The last one let `parents.rs`, `owed.rs`, `delivery.rs` and `sending.rs` stay as they were.

## Old events

Scrolling back first had the witnesses mark every event of a page. A client could then not fill a `limited` sync while the witnesses were out of reach, although the timeline had marks for all those events.
Now only the others are asked about, and without witnesses a page ends where the timeline does.

The state at an old event used to fall back on a `checkpoint` certificate from a stored record. Rows have no records now, so the fallback is a way down from the present heads, of 1,024 records at most.

## A wrong guess

A member that was banned beside its second join never filled its last gap, since every resident refused the page. The first guess was that its heads had passed all that it may read, and a special case for that changed nothing.
It could read up to two events, its old leave and the ban, and the access rule refused whatever followed either. Now only the last removals count.

## No proof of a false mark

The design sketched a *contradiction*: a witness's answer, with the records that show another verdict. It is not built, since no conviction is lost without it. Disputes begin only from statements, at a join or for a resident's certificate,
and no feeder or member has ever begun one. What is new is that `threshold` liars can give a timeline a false verdict without signing a false seal. `GET state/{event}` still rests on seals alone.
