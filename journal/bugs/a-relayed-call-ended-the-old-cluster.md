# A relayed call ended the old cluster

**Found by** a model tester of the clients.

**How it showed.** Before an adoption's cutover, a client at the new address added a user whose name had 40,000 bytes. The old members died, and some again at each start.

**Cause.** The gate refuses calls that etcd would not survive, but the relay stands before the gate.

**Fix.** The relay makes the same check.

**Test.** `member` `TestACallThatWouldEndTheOldClusterIsNotPassedOn`.
