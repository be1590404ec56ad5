# The event with a newcomer's display name undoes a kick

**How it showed.** A moderator on Synapse kicked a user as soon as her join of a public room was answered, as a bot does. She was joined again in 15 of 15 rooms, without having asked.

**Found by.** A model that tested the connectors.

**Cause.** A newcomer's join is signed before anything of the room is known, and has no display name. A second join event brings that, and crosses the kick. State resolution applies the kick first, and a public room then allows the join.
Any change of name that crosses a kick does that, also between two Synapses, but here the server makes one with every join.

**Still open.** The scenario is `kick-just-after-a-join-stays`. A ban is not undone, nor is a kick from a closed room. The name would have to go into the first join, which was not attempted. Sending it later only moves the moment.
