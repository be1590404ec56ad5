# A member can make a server say `caught_up: false` by naming a removal that is long over

**How it showed.** B's only user was kicked and joined again. Later the only other resident, which had no power, refused B and named that kick. B had every
event, and said `caught_up: false`. A refusal that named nothing raised no doubt.

**Cause.** A refusal counts as backed by a kick that once left us without a user, [whether or not it is in force](an-old-kick-put-a-server-in-doubt.md).

**Fix.** None has been tried yet. An honest server that has missed our return would say the same. So
ignoring every old removal could hide a real difference.

**Test.** `removal-that-is-long-over-raises-no-doubt`, in `tools/known-issues`, is expected to fail.

**Cost.** None.
