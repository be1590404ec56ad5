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

**What remains.** With the name in the first join, whoever had registered a lost account's name could write into that account's rooms (`lost-name-s-new-account-writes-nothing-into-its-rooms`).
So an account that is made after an accepted loss joins another server's room without a name or a reason, and its name follows once the room has cleared it. That event can still cross a kick.
