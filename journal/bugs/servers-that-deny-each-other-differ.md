# Two servers whose own ACLs deny each other keep different states, and both say that they have caught up

**How it showed.** In a room of two servers, each set an ACL that denied the other while that was down. A minute after both were back, nothing had changed.

**Cause.** Neither asks a server that it denies for anything, or takes anything from it.

**Fix.** None. A denied server that once had the power can write such an ACL afterwards, on a parent from before its own denial. We would be sent the same bytes as by
an honest one. To take it would let that server shut us out in turn. To be in doubt over it would let it keep us from witnessing for good.

**Test.** `servers-that-deny-each-other-say-that-they-differ`, in `tools/known-issues`, is expected to fail.

**Cost.** None.
