# One old server without power had the joins of all later servers withdrawn for good

**How it showed.** The second server of a room refused the three that came after it, once the room's maker had left or was down. All three withdrew their joins and said
`caught_up: false`, although they shared every event with each other. Banning the liar changed nothing.

**Cause.** [Any older server could deny a join](a-join-that-no-server-of-the-room-took-stood.md), and only older ones could vouch for it. A denied server vouches for nobody, so the denial
passed from each server to the next. Nothing but a yes ended it, and nobody was left to give one.

**Fix.** While another server of the room shares with a resident, a no counts only from its contact, its witness, or a server that could ban its user anyway.
The join records who has denied it, and holds again once that server no longer counts.

**Test.** `lost_joins::an_older_server_without_power_is_believed_only_while_no_other_shares_the_room` and `a_moderator_s_denial_ends_with_its_ban`.

**Cost.** Newcomers that have lost together keep their joins until a contact, a witness or a moderator's server answers. That cannot be helped. In one run the room has closed behind them, and
an old server without power says so. In another it lies, while the moderators are down. It may show them nothing in either, so they look the same. The first demands that they withdraw, and the
second that one hostile server stops nobody. `newcomers-that-have-lost-together-learn-of-it`, in `tools/known-issues`, is expected to fail.
A contact, a witness or a moderator's server that lies [is still believed](a-join-that-no-server-of-the-room-took-stood.md) while no honest older server answers: `lying-contact-has-no-sound-join-withdrawn` is expected to fail too.
