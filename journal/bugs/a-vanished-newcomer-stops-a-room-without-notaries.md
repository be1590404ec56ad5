# A room without notaries stops at the key of a newcomer that has vanished

**How it showed.** N joins through A while B is down, and is gone before B is back. B resolves nothing after that join until its operator approves the key.

**Found by.** The fault tests.

**Cause.** Only A has the key, and B's settings name nobody to believe about keys.

**Fix.** None is possible without more trust. Take a second history in which N never existed, or is merely down, and A has made up the key and the join. B gets the same bytes in both, and can ask nobody else. If it takes the join in the first, any resident can forge any silent server in the second. Nor can B go round the join: its state must equal A's, which has that member.

**What else was weighed.** Believing the contact through which B joined is the same choice: naming a contact has never meant trusting it. [Borrowing](../lost-disks-and-keys.md) from a replica, the witnesses or a notary covers every operator who has named one.

**Test.** The scenario `vanished-newcomer-stops-no-resident` is expected to fail.

**Cost.** None. The status prints the command that ends the wait.
