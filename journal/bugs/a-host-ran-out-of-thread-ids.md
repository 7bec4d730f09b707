# A host ran out of thread IDs

**Found by** a full run of CI, beside which three storms of an independent check and ten fault scripts ran on the same host.

**How it showed.** Two stages failed. In the drill that upgrades from 9e8158b, zone a was started again, and two of its four agents refused connections for good. Every part still ran that release then, and no write was lost. At about the same time, `TestASurvivorBecomesTheNextGenerationWithEveryWrite` could not start a member: `fork/exec: resource temporarily unavailable`.

**Cause.** The host allows 32,768 threads and processes in all, and the other limits that give that error are far higher. The storms ran in just those minutes. A Go program ends if it can't start a thread, which would explain the agents. That part is inferred, since the drill printed only the operators' logs, and nobody counted the threads.

**Fix.** None in the product. CI needs the host to itself. A failed drill now also prints the logs of silent machines.

**Wrong guess.** Before the second failure was known, I took the first for a crash of 9e8158b. Twenty more returns of a zone on that release did not repeat it. I had the drill start an earlier release's part again, as its systemd unit would, and that passed. I took it out, since nothing shows that the drill was wrong.
