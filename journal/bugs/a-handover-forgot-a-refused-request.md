# A refused send without a `txn_id` was doubled once the member had become a resident

**Found by.** A model that tested the fixes to retries.

**Cause.** A member remembers which event a refusal has named, and so does a resident. The handover did not pass that on.

**Fix.** It does. One memory for both was weighed: a later membership would then meet events that it cannot read, and fail each equal request.

**Test.** The scenario `equal-request-continues-after-a-handover`.

**Cost.** None. A request that is refused in the very moment of the handover is still forgotten.
