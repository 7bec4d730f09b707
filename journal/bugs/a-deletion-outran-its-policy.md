# A deletion outran its policy

**Found by** a model tester of Kubernetes and the API.

**How it showed.** `deletionPolicy: Delete` was set, and the object deleted 0.1 s later. The cluster ran on, and the next object of its name read its keys.

**Cause.** The finalizer came with the controller's next pass. A controller that watches has it on within milliseconds, but not while it is away.

**Fix.** The chart's admission policy refuses to delete an object that has a cluster, says `Delete`, and lacks the finalizer.

**Option that lost.** A finalizer on every object. None could then be deleted after `helm uninstall`, nor could its namespace.

**Test.** The policy was tried on a real API server, with the controller stopped and then running. No Go test evaluates it.
