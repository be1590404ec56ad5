# A create event that Synapse accepts was rejected

**How it showed.** With `@other:host:٣` in `additional_creators`, the room had no state at all.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** Synapse reads the port with Python's `int`, which takes the digits of all scripts. We took only ASCII's.

**Fix.** The port is read by the function that reads power levels, with its table of Unicode 14.

**Test.** `crates/rules/tests/cases/create.txt`, in the case of odd but valid creators.

**Cost.** The verdict of such a create event changes. The rule set's number stays, because raising it would refuse every
data folder and certificate, and no server could hold such a room.
