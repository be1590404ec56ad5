# A member showed a message that evades a mute, if the power levels changed again

**How it showed.** A member had stored a message. It then got a mute that did not descend from the message, together with later power levels that did. Its timeline went on showing the mute and the message, which residents hide.

**Found by.** The record check, with two changes that were 0.16 s apart.

**Cause.** Both searches of the timeline counted only the present power levels as a restriction. Those descend from the message, so it passed for a goodbye.

**Fix.** Every accepted power-levels event counts, for the messages that the present ones forbid too. A restriction that another has replaced is judged by the witnesses' answer about the first loss, as on a resident.
That goes for a kick that a ban or a leave has replaced as well, whose evaders were hidden only after it had been shown.

**Test.** The scenario `member-shows-no-muted-message-after-further-power-levels`.

**Cost.** One question to the witnesses for each replaced restriction that a stored message may evade.
