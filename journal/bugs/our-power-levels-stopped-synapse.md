# Our own power levels made Synapse fail on every later message

**How it showed.** In room version 9, power levels with `"notifications": []` were acknowledged. Synapse took them, then did not store our next message, and answered its own user's with 500.
So it did with `"events": []`, and with a notification level of `"-99999999999999999999999"`.

**Found by.** A tester of what clients see, and a developer who tried eleven such values against Synapse.

**Cause.** Before room version 10 the rules accept those values, and Synapse fails when it uses them.

**Fix.** We make no such event, and answer 400: `events` and `notifications` must be objects, and a notification level that is a string has at most 18 bytes. Those of other servers are accepted as before.

**Test.** `power_levels_on_which_synapse_fails_are_not_made` in `serve/matrix_servers.rs`.

**Cost.** None.
