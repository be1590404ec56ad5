# A resident that all its contacts refused called its state the present

**How it showed.** In one of 1,500 seeds of the simulation, a merge undid a resident's join on all the other servers. They refused it for two minutes, and it went on giving other heads with `caught_up: true`.

**Found by.** The simulation.

**Cause.** The refusal of a witness or of a chosen contact counted only if that server had a user in the room, and these were mirrors.

**Fix.** It also counts if that server has never had one.

**Test.** `converging::the_refusal_of_a_contact_without_a_user_puts_a_resident_in_doubt`.

**Cost.** A mirror that the operator has named can put the present in doubt, like any other server that it has named.
