# One old server without power had the joins of all later servers withdrawn for good

**How it showed.** The second server of a room refused the three that came after it, once the room's maker had left or was down. All three withdrew their joins and said
`caught_up: false`, although they shared every event with each other. Banning the liar changed nothing.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** [Any older server could deny a join](a-join-that-no-server-of-the-room-took-stood.md), and only older ones could vouch for it. A denied server vouches for nobody, so the denial
passed from each server to the next. Nothing but a yes ended it, and nobody was left to give one.

**Fix.** While another server of the room shares with a resident, a no counts only from its contact, its witness, or a server that could ban its user anyway.
The join records who has denied it, and holds again once that server no longer counts.

**Test.** `lost_joins::an_older_server_without_power_is_believed_only_while_no_other_shares_the_room` and `a_moderator_s_denial_ends_with_its_ban`.

**Cost.** Newcomers that have lost together keep their joins until a contact, a witness or a moderator's server answers. That cannot be helped. In one run the room has closed behind them, and
an old server without power says so. In another it lies, while the moderators are down. It may show them nothing in either, so they look the same. The first demands that they withdraw, and the
second that one hostile server stops nobody. `newcomers-that-have-lost-together-learn-of-it`, in `tools/known-issues`, is expected to fail.
A contact, a witness or a moderator's server that lies [is still believed](a-join-that-no-server-of-the-room-took-stood.md) while no honest older server answers: `lying-contact-has-no-sound-join-withdrawn` is expected to fail too.

## Why no design can tell the liar

B and C join through L, and share the room with each other. The room's maker A is down. Now take two runs.

1. A had closed the room beside those joins, and L has learnt of that. L is honest: it refuses B and C, and says that their users are not in.
2. Nothing has happened. L lies, and sends the same bytes at the same times.

B and C have the same events in both runs and hear the same, so they do the same. The first run demands that they withdraw, and the second that they do not. The same holds with a witness or a moderator's server for L,
since every other one is down in both runs. Three ways out were weighed:

- **L could prove its no.** The winning event alone proves nothing, since it may itself have lost. A proof has the branch that B and C may not read, and anybody who joins on an old parent could ask for it.
  A contact that speaks only Matrix has none to give.
- **They could keep the joins, and only say `caught_up: false`.** In the first run their users would then talk to nobody for as long as A is away, in a join that still counts as verified.
- **They could disbelieve L**, which undoes the fix for [a join that stood](a-join-that-no-server-of-the-room-took-stood.md). In the first run they would say `caught_up: true` of a state that the room does not have, with no liar at all.

So the withdrawal stays. It needs a liar that the operator has named or that could ban the user anyway, and the silence of every honest older server. It loses no event, and ends by itself with the first yes, or with the liar's ban.
