# A proxy's URL crashed every operator

**Found by** a model tester of upgrades.

**How it showed.** `adopt start` was given a member's URL and that of etcd's `grpc-proxy`. Each operator that took the adoption up then panicked, until an abort got through.

**Cause.** The proxy lists itself as the only member, with no peer URL, and the adopter took each member's first. Calls go to the URLs in turn, so the check at the start could meet the member alone.

**Fix.** Such a list is an error wherever it is read, at client and peer ports alike, so a record that has a proxy already only fails a step. `adopt start` also asks each URL by itself, and refuses a proxy with exit 3.

**The same kind.** A reading of the adopter found five more replies that it would have panicked at, none of which stock etcd is known to give: a peer URL that can't be parsed, a list of seats alone, a status or a page with no header, and an empty page with more to come. Each is now an error (`TestAnOldClustersOddReplyIsAnError`, which failed first in each case). An attempt does not recover from a panic, since it holds locks and seats.

**Test.** `adopter` `TestAProxyIsNotTakenForAnOldMember`, which failed first. The tester's script now passes.

**Cost.** `adopt start` takes 3 s longer if one URL is silent.

**Not covered.** A proxy that is down during `adopt start` is not refused, and nor is a plain TCP balancer, which passes a member's own list on. etcd's own client and transport read watches and Raft's messages in their own goroutines, and trust their form.
