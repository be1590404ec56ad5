# The contact counted as a witness that an event is redacted

**How it showed.** A contact on the list of witnesses stripped the topic, and the other witness failed after it had signed. The join was verified with an empty topic.

**Found by.** A model that tested the Synapse module.

**Cause.** Only the function that collects signatures left the contact out.

**Fix.** The proof names its contact, and one function chooses the witnesses for every question.

**Test.** The scenario `contact-is-no-witness-of-a-redaction`.

**Cost.** None.
