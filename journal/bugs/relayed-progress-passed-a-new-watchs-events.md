# Relayed progress passed a new watch's events

**Found by** a model tester of the clients.

**How it showed.** Before a cutover, a Go client asked for progress and then opened a watch from revision 2 on the same stream. About 2% of such watches got the earlier request's answer before any event. If the cutover ended the stream just then, the client resumed after that revision, and missed events with no error.

**Cause.** Stock etcd sends replies to creations and answers about progress from two queues, in either order. Requorum's own members close that race inside etcd. The relay passed it on, and then ended every stream itself.

**Fix.** The relay counts the requests for progress that were unanswered when a creation was sent, and leaves that many answers out. It also leaves out any that come while a creation awaits its reply. For each it asks again. An answer whose revision is past the latest creation's must have followed it, and clears the count.

**Not chosen.** To judge by revision alone: an idle cluster gives the same one before and after. To hold a creation until every request is answered: stock etcd answers none while a watch is behind.

**What that first fix broke.** A model tester of it found two faults. Requests that etcd had ignored were counted without bound, so after 400 of them a quiet watch missed its last progress at the cutover. And the one repeat met the new watch while it was behind, so the client's request was never answered.

**Second fix.** The count holds an answer back only at the creation's own revision, and only if a new watch does not begin just past that. It is capped at the 129 responses that etcd can queue, and the new watch's first event clears it. A request is repeated for up to 2 s, until an answer has passed.

**Cost.** After a watch of the past that has no event, on an idle cluster, an answer can take up to 129 round trips if as many requests were ignored before.

**Rerun.** The first script gave no false progress in 11,078 watches, and none in 2,932 after the second fix. The other tester's two scripts pass.

**Tests.** `oldetcd` `TestNoProgressPassesANewWatchsEvents`, which failed without the fix, and `TestRequestsThatGotNoAnswerHoldProgressBackOnlyForAWhile`.
