# What an assumption may do

## The problem

Testers found six faults in rooms that had [crossed a gap](across-gaps.md). A source's forward extremity that was forged in
our user's name was shown, and a forged redaction obeyed. A redaction that only an assumed state allowed erased its target for
good. After a withdrawal, a removed server read on, and our undelivered messages were skipped. A join rule from behind
a gap replaced ours. A badly signed whole copy was marked as checked when a good redacted one came.

All had one cause. Assumed events got positions like any others, and so all the powers of resolved ones, although they can be
wrong and can be taken back.

## The rules

1. **A source's word gives states, and never events.** An unchecked copy is an entry or an auth event, and nothing more.
2. **Nothing is destroyed on an assumption.** Such a redaction hides its target.
3. **A withdrawal gives nobody a right that the assumed state had denied it.** At first that covered a removed server's reading alone. A tester had such a server join and redact,
   and then had strangers enter a room that was closed beyond the gap. So the assumed join rule, history visibility and ACL go on restricting too, until one of our users sets another.
4. **What we have and the source lacks is kept.** The source is asked, where the events cannot tell.

## Options that lost

- *Refuse an extremity that cannot be checked.* One stranger with a lost key would stop a quiet room until somebody spoke.
- *Fetch erased content again after a withdrawal.* That was the behaviour. It fails when every other server has obeyed too.
- *Filter hidden content in each reader.* The room has three ways to read a stored event, and the server has dozens of readers.
  The price of hiding is that redacted words stay on the disk of a room with assumptions. So our own users, who are promised
  that a redaction erases, still erase their own events.
- *Refuse a withdrawal while the gap is open.* The operator could not get rid of a source that lies.
- *After a withdrawal, allow only the servers that could read before.* A room whose gap is never crossed again could take no newcomer.
- *Send the source all our waiting events.* Synapse would take purged messages for new ones.
- *Let the resolver choose between our join rule and the assumed one.* If theirs follows ours, as it mostly does, that merge
  can bring ours back, which is a state reset.

## A wrong guess

The kept join rule vanished if somebody had just asked for a template. We first blamed parents that lagged behind the assumption, and
reading all forward extremities changed nothing. The commit of the withdrawal had published the present before the room was read again.
The assumed rule still had its verdict then, and so passed for judged anew.
