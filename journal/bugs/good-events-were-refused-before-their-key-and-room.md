# Good events were refused before their key and room

**How it showed.** Power levels of version 10 were refused for good if they came before both their key and their create event.

**Found by.** A model that tested the order of arrival.

**Cause.** Their ID depends on the room's version, and an entry had only one.

**Fix.** Such an event is parked under all its possible IDs. The answer lists its line in `saved_without_id`, since any ID in `saved` might be wrong. A retry hint was not tried, since a file with its newest events first would never get past it.

**Test.** The scenario `levels-before-create-and-key` in `tools/known-issues`. `parking::every_order_gives_the_same_answers_in_each_version_and_across_refills` shuffles events, keys, restarts and refills.

**Cost.** A further field in the answer.
