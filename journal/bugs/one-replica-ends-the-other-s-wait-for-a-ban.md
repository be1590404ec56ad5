# A replica that does not wait for a lost ban ends the wait of the other

**How it showed.** A was restored from a backup that lacks a ban, and the honest resident was silent. Its replica B had been emptied, or was restored and had missed the ban or lost its notes.
Within 10 seconds A gave the banned user as joined, with `caught_up: true`, and the banned server read a new message.

**Found by.** A tester of the fix that has replicas note removals. The bug is older.

**Cause.** A believes a replica at which the room is whole, and B got there on less evidence than A needed. Either B had no note of the ban, or its room had never been whole in the new folder. Such a room
forgot its note, and took the word of the first resident.

**Fix.** A replica tells the others its `awaited_removals`. No other recovers on a resident's word while it lacks one, unless it has noted that one too, and so waits by the same rule. A server gives up its own lost removal first, or two would wait for each other.
A room that has never been whole keeps its own note too. After a loss that no replica has made good, it also gives the residents their 10 seconds, and hears the witnesses, before a resident's word makes it whole.

It was tried to have such a room wait for any replica that is recovering. But that replica may have no user in the room, and then no resident shares with it.
A could instead have waited for its noted bans whatever B says. But B would have served the old state, and a ban that was lost before its copy was made would stop A beside an intact replica.

**Test.** In `cli/tests/serve/vouching.rs`: `an_emptied_replica_does_not_take_a_room_on_the_word_of_a_banned_server` and `a_replica_without_a_note_of_a_lost_ban_waits_with_the_one_that_has_it`.
`replicas_give_up_together_a_ban_that_no_remaining_server_has` guards what already held. At first a replica said only that it was waiting, which held up the other even if that had the same note, or the ban itself:
`so_they_do_if_one_has_no_user_in_the_room` and `a_replica_that_is_given_up_while_it_awaits_a_ban_holds_up_nobody_who_has_that`.

**Cost.** A replica that has only a part of the room, or with which no resident shares, does not give up a noted removal by itself.
While such a loss is listed, a server with replicas takes at least 10 seconds to become the resident of a room that it joins.

## What that fix left

If a ban is lost everywhere, and the only replica with a user in the room was emptied or has no note of it, all wait until `accept-loss` is run at each server that has the note. Before the fix they went on, also if a silent resident had the ban.
That has been mended since, and the scenario `emptied-server-and-its-replica-give-up-a-lost-ban` holds.
