# The event with a newcomer's display name undoes a kick

**How it showed.** A moderator on Synapse kicked a user as soon as her join of a public room was answered, as a bot does. She was joined again in 15 of 15 rooms, without having asked.

**Found by.** A model that tested the connectors.

**Cause.** A newcomer's join had no display name. A second join event brought that, and crossed the kick. State resolution applies the kick first, and a public room then allows the join.
Any change of name that crosses a kick does that, also between two Synapses, but here the server made one with every join.

**Fix.** The first join has the client's whole content, which is the name and any `reason`. A second event follows only if the user has changed its name since that join was signed.
Two templates count as the same place whatever the user says in them, so a new name does not make a repeated request sign a further join.

**Test.** The scenario `kick-just-after-a-join-stays`, and `a_client_s_join_is_one_event_with_its_name_and_reason`.

**Cost.** A name that the room's policy server refuses now stands in a join without that server's signature, as it does in a join from Synapse. A join saves two writes of the account and one event.

**What failed.** Sending the name later only moves the moment.

## After an accepted loss

With the name in the first join, whoever had registered a lost account's name could write into that account's rooms (`lost-name-s-new-account-writes-nothing-into-its-rooms`).
So at first an account that was made after a loss joined without a name, and its name followed. That event could still cross a kick.

The template now decides. One that cites only the create event, the power levels and the join rules is of a public room that does not know the name, and one that cites the account's own invite
is of a room that has asked for it. There the first join has the name. Any other join has no words. The name then follows only in a restricted room, where that event has no authoriser and so loses to a kick.
The test is `new-account-joins-a-public-room-with-one-event`.

**Cost.** In a public room in which the name has an earlier entry, such as a declined invite, that account has no display name until it sets one.
The cited events are only counted, so a room without power levels or without join rules passes for one that does not know the name.
