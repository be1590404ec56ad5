# A repair said that nobody had the power, beside a second creator

**How it showed.** The first creator had left, and the repair had no sender.

**Found by.** A model that tested the offline commands.

**Cause.** Only the create event's sender and the 20 highest listed users were tried, joined or not.

**Fix.** It tries the 20 highest who are joined, all creators, and one user with the default level.

**Test.** The scenario `repair-names-the-second-creator`.

**Cost.** A search that needs a repair goes through the members once.
