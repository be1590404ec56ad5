# The module joined unverified through its only witness

**How it showed.** With the default settings such a join went ahead, although no witness had said that it lacks the room.

**Found by.** A model that tested the clients and connectors.

**Cause.** The contact is not asked. All of no other witnesses then counted as lacking the room.

**Fix.** Such a join is refused. A room that was joined so before still gets its members.

**Test.** The scenario `module-refuses-a-join-that-no-witness-was-asked-about`. The unit test `test_the_only_witness_as_second_contact_excuses_no_other_template` expected the witness's template to be used, and now expects a refusal.

**Cost.** With one witness, a room that only it holds cannot be joined without a second witness or `unverifiable: join`.
