# One failed request made the module drop a ban, and say "verified"

**How it showed.** While Synapse fetched the members, a merge came with one parent in a gap. The witness was behind, and the contact was down for some seconds. The banned user was then joined again. A stock Synapse kept the ban.

**Found by.** A model that tested the Synapse module.

**Cause.** If the one server that was asked gave no state at the gap, the module stored the state of the other parents alone. That was meant to stop a contact from keeping the room partial with an event that only it knows.

**Fix.** `gaps.py` fails, so that Synapse tries again, while the witnesses may catch up. After 30 seconds it asks up to three of the room's servers. If none answers, it resolves the other parents with the state that Synapse had stored when the event came, which has the ban. The room is called `unverified` if that adds anything to a parent's state.

**What failed.** Failing until the witnesses sign was ruled out on paper. A witness that is behind and a contact that withholds a parent look the same, so that contact could keep the room partial for ever, which `test_an_event_that_only_the_contact_knows_cannot_keep_the_room_partial` forbids. So one state that no witness has signed can still be stored: the one that a stock Synapse would have.

**Test.** The scenario `one-failed-request-drops-no-ban`.

**Cost.** Such a room stays partial 30 seconds longer.

## The unsigned state

**How it showed.** The contact could leave a ban out of that state, also under `unverifiable: refuse`.

**What failed.** We then tried it: without the deadline that scenario holds, since the room stays partial. The test above no longer ends. Any member can send an event whose parent it keeps from the witnesses, so any member could keep the room partial for ever, also under `unverifiable: refuse`.

No module can both finish and keep the ban. In one run the gap has a ban, and in the other only messages. If the witnesses never get it and the contact gives the same state in both, the module sees the same. It must finish in the second, and so finishes without the ban in the first.
Keeping the bans from the contact's first answer would pass the scenario, in which it changes its story, and stop no contact that lies both times.

A model that had written none of this agrees that no module can both finish and keep the ban there. But that is a choice between a wait and a wrong state, and the proof does not show that the wait is worse.

**Fix.** The operator makes that choice with `unverifiable`. Under `refuse` there is no deadline, and the room stays partial until the witnesses sign. The other values keep Synapse's own behaviour, and the label `unverified`.

**Test.** The scenario `module-takes-no-unsigned-state-at-a-gap`, and `test_under_refuse_the_room_stays_partial_at_a_gap_that_the_witnesses_lack`. The test that forbids the wait now runs with the default setting.

**Cost.** Under `refuse`, a member that withholds one event from the witnesses during a join keeps that room partial.
