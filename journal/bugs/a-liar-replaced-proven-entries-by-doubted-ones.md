# A liar replaced proven entries by doubted ones

**How it showed.** A plain member redacted its own rejected power levels. As a contact it then named rejected events in place of the power levels and the ACL.

**Found by.** A model that tried to break the fixes to the module.

**Cause.** The fix for members under redacted power levels doubted every rejected invite that cites any, and took doubted entries of any type.

**Fix.** Only an invite that lacks nothing but the level is doubted. Only a membership that Synapse accepts is taken, and it replaces nothing but its user's own leave.

**Test.** The scenario `contact-replaces-no-proven-entry`.

**Cost.** None.
