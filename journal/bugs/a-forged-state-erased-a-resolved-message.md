# A source could erase any message for good by forged power levels

**How it showed.** An assumed state promoted a former moderator. Its redaction on an old parent erased a message, which stayed erased after the withdrawal.

**Found by.** A model that tested rooms shared with Synapse.

**Cause.** Only a redaction that was itself assumed counted as resting on an assumption. This one was resolved, and judged by the assumed present.

**Fix.** A judgement in a room with assumptions is stored as provisional, unless it goes by the redaction's own `auth_events` alone. It only hides, also on a replica that adopts it, and a withdrawal has it made again. Looking at which entries were read would not do, since a forged state can name old, real ones.

**Test.** The scenario `forged-state-erases-nothing` in `tools/known-issues`.

**Cost.** A bit in the judgement's record, in store format 6.
