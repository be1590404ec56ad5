# A reader never got a message whose ban had lost before its member became a resident

**How it showed.** A ban hid a message on a member, and a reader passed it. The ban lost while the member had no feed. After the handover the reader got neither the message nor `limited`.

**Found by.** A model that tested members.

**Cause.** The handover erased the list of hidden messages. The room notices a message that counts again only from the handover on.

**Fix.** The handover says `limited` if that list has any hidden event.

**Test.** The scenario `handover-tells-of-a-ban-that-has-lost-meanwhile`.

**Cost.** Readers of such a member are told `limited` once, also if every ban still stands.
