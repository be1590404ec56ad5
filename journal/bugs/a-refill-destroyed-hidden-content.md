# A refill destroyed the content that an assumed redaction only hid

**How it showed.** Two replicas were refilled in turn. After the assumption was withdrawn, the message had no words on either.

**Found by.** A model that tested the replicas.

**Cause.** A replica got the copy that any reader gets.

**Fix.** A replica gets the stored copy, and hides it by its own judgement.

**Test.** The scenario `refill-destroys-nothing-on-an-assumption`.

**Cost.** None.
