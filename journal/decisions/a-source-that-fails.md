# A source that fails

**Problem.** The freshest volume is sealed and sound, and etcd crashes on it at each start, or it is too full to rewrite.
If another copy holds the certificate's last entry, or the others make a majority, that is the next source. If not,
only this one can bring the cluster back without loss, and the cause may pass.

It used to be tried in a new generation each time, after a rest that doubled from 5 s to 640 s. So a cluster could stay
blocked for ten minutes after the cause had gone. The simulation's checker, which allows 45 s, had been made to excuse that.

| option | against |
| --- | --- |
| Cap the rest at 20 s | Some 3,000 certificates a day for one such cluster, and a plan whose ID changes before a person has read it |
| Graft its log's tail onto another copy's database | New code in the rewrite. It helps only if the database is at fault, and a bad page is found by a full read already |
| **Stay in the generation, and let the agent restart it** | Chosen |

The agent restarts a crashed member at least every 10 s, and a rewrite can be asked for at each pass. Neither writes to the
ledger. The planner reads the other volumes without sealing them, as it does for an open generation with no quorum, and abandons
this one only if they would yield another source. Until then the cluster is `Blocked`, with one plan that a person can accept.

## What failed

A blow that makes each new source fail found the first in 15,000 seeds, and the second came with its fix. A million
ordinary seeds found the first again, and the third.

- **A copy that had failed before was never tried again.** It could not rejoin warm, so it never ran, and its count of crashes
  never fell. It now becomes the source after 20 s.
- **The freshest always won.** The failing source is fresher than the others by its own rewrite. Failed copies are now let
  back in one at a time, the one that was tried longest ago first.
- **`Blocked` was shown in the 5 s before a try.** An override given then stopped the try, went void, and was given again.

- **Two copies that crashed for ever took turns for ever,** a generation every 30 s, and no plan lasted long enough to be
  accepted. Two seeds in 400,000 did that. After three minutes of outage, each turn now waits half the outage's age, up to 15 minutes.

**What is left.** A copy that has been the source of an abandoned generation can't rejoin warm, so the only way to learn whether
it runs again is to give it a generation. That voids the plan. Quick tries and a plan that stays can't both be had, so such a
copy may wait up to 15 minutes for its turn. That takes two failing copies; the checker does not excuse it, but its faults end sooner.
