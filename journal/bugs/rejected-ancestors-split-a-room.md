# A long chain of rejected ancestors split a room for ten minutes and more

**How it showed.** A resident built on a message that had 20 MB of rejected ancestors. The others answered 409 for all that followed.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A pull set rejected events aside until something cited them, and forgot them after 8 MiB. The rest had to wait, newest first,
within the honest leader's allowance.

**Fix.** A pull from a server in the room sets 64 aside, and stores further ones as they come, oldest first. So every pull gets further,
whatever the chain's length. A scratch file would not have done: a pull ends after one turn, or after eight fetches that store nothing.

**Test.** `odd_inputs::a_pull_gets_past_rejected_ancestors_of_any_size`.

**Cost.** A hostile server in the room can have a pull store rejected events that nothing cites, within its budget. It always could by
citing them with one valid event.
