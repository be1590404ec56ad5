# A member never gave a message whose ban had lost

**How it showed.** A message came hidden, since it evaded a ban. The ban then lost to a concurrent demotion. Pages had the message, and a client that followed the timeline never got it.

**Found by.** A model that tested the client API.

**Cause.** Nothing listed the messages that a frame had hidden.

**Fix.** They are listed. After each merged restriction, the witnesses judge those again whose senders have the cited join back, and whose mute the power levels do not follow. They then come late.

**Test.** The scenario `member-gives-a-hidden-message-late-only-if-its-ban-has-lost`.

**Cost.** A proof for each sender of a hidden message, after each batch of restrictions. Only the newest 1,024 hidden messages can come late.
