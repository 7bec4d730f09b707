# Relayed progress passed a new watch's events

**Found by** a model tester of the clients.

**How it showed.** Before a cutover, a Go client asked for progress and then opened a watch from revision 2 on the same stream. About 2% of such watches got the earlier request's answer before any event. If the cutover ended the stream just then, the client resumed after that revision, and missed events with no error.

**Cause.** Stock etcd sends replies to creations and answers about progress from two queues, in either order. Requorum's own members close that race inside etcd. The relay passed it on, and then ended every stream itself.

**Fix.** The relay counts the requests for progress that were unanswered when a creation was sent, and leaves that many answers out. It also leaves out any that come while a creation awaits its reply. For each it asks again. An answer whose revision is past the latest creation's must have followed it, and clears the count.

**Not chosen.** To judge by revision alone: an idle cluster gives the same one before and after. To hold a creation until every request is answered: stock etcd answers none while a watch is behind.

**Cost.** The repeated request gets no answer if the new watch is still behind, as any request does in stock etcd. Requests that were never answered cost a round trip each after a creation, until the cluster's next write.

**Rerun.** The tester's script gave no false progress in 11,078 watches.

**Tests.** `oldetcd` `TestNoProgressPassesANewWatchsEvents`, which failed without the fix, and `TestRequestsThatGotNoAnswerHoldProgressBackOnlyForAWhile`.
