# One import into an emptied folder hid the loss of the whole disk

**How it showed.** The notes of the folder's age were intact, and no loss was named. A banned user could send, another room's event got 404, and a backup without that room got 200.

**Found by.** A model that tested the operator's tools.

**Cause.** Rooms in a folder on which no server had run excused any sign of an earlier one.

**Fix.** If the notes of that very path have seen a later folder, the loss is listed until it is accepted. An imported room waits if its notes name other residents. One without any serves at once, since nobody has more of it.

**Test.** `age::tests`, and the scenario `import-into-an-emptied-folder-keeps-the-loss`.

**Cost.** A move that reuses the old path takes `accept-loss`. The guide's move uses a new one.
