# The Kubernetes drill never became whole

**Found by** CI, once. A gateway's pod was still not ready five minutes after its zone returned.

**How it showed.** Repeating only that step, on a busy machine, gave it in both of two first tries, for machines' pods too. Their `join` timed out on every
operator's address, at each restart, while other pods of the same node got through.

**Cause.** It was the drill's. It turns a node off by killing its processes, and the node's network namespace lives on. A dead pod's own namespace lasts while one of
its sockets retransmits, which they do when the node is unplugged. Its link then keeps the node's route to its address. The boot forgets which addresses are in use, so a new
pod got that one, and its replies went to the dead link. When that link went, the route went with it.

We first suspected the token, the kubelet's handling of init containers after a boot, and the node controller's mark on pods. The pods' own logs ruled those out,
and the drill had not printed them.

**Fix.** Turning a node off deletes its pods' links, and a boot begins with none of its old cgroups, as real ones do. The drill prints the logs of pods that are not ready.

**Test.** The drill now keeps the dead pods' namespaces of one node alive on purpose, so it meets this order of events in every run.

**The 18 failed requests** of that run were no bug. They were sent within the second after the zone was silenced, on connections to its members, and the gateway
cut those. The drill's clock starts 3 s before its first fault.
