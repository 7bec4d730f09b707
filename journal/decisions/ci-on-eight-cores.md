# CI on eight cores

**Problem.** CI's machine shrank from 32 cores to 8, and kept its limit of 90 minutes. The whole of `.ci/run` took 23 to 25 minutes on 32 cores. Its fleets ran about twenty at once for 12 minutes, and its seeds took 15 minutes beside them. Eight cores carry five fleets, so we estimated nearly two hours. We did not run the whole on eight cores to confirm that.

| option | verdict |
| --- | --- |
| Run more fleets at once | No. A starved fleet fails for too little traffic, as two did on 32 cores at a load of 340 |
| Run fewer seeds, or shorten the fleets' tests | No. The seeds' tests require that every fault took effect, which a tenth of them can't show |
| Keep in CI all that fits in 90 minutes | It leaves no margin on a slow day, and a change could be checked only twice in an afternoon |
| **Two sets of stages, with every test unchanged** | Chosen |

`.ci/run` keeps lint, the quick and slow tests, the race detector, the weakened rules, the tests with other programs, the drill on hosts and the upgrade. It also keeps the fleets that damage disks, heal clusters and open earlier releases' data. `.ci/run large` has all the seeds, the other fleets and the drill on Kubernetes, and took 15 minutes on 32 cores.

**The cost is real.** A green CI now says nothing of `test/acceptance` or `test/faults/control`, beyond their tests with other programs, and it runs only 200 of the 20,000 seeds. The first change that showed this was a new call between operator and agent. It passed CI's stages, and broke the modelled fleet's test in the large set.

## What the runs found

The first three runs of each set failed, each on other tests. **The large set has not yet passed as a whole,** though its seeds and the drill on Kubernetes passed in both runs that had them. A quiet run of `.ci/run` takes a little over half an hour.

| failure | cause | what was done |
| --- | --- | --- |
| A dripping reply took 122 s of simulated time | The test's drip and the product's look both came on each second, so the scheduler decided how many looks counted | The drip is out of step now, and the bound is 65 s in place of 120 |
| A copy's source kept 64 MiB of writes in memory | Our first guess was garbage that had not been collected. A heap profile showed live entries. Raft's last batch was a slice of the list of all entries, and kept that list until the next write | Fixed in the product. The test had failed 11 times in 20, and then passed 16 of 16 |
| A segment was stored in the clear, in a fleet with a backup key | An agent kept the operators' last answer for 10 s, and the key had just been added | Fixed in the product, with a test that failed without it |
| An archive had a gap after all members were replaced | The VM's disk had less room than a machine's reserve, so logs were not held for the archive. That is inferred from the logs | The large set needs over 20 GiB free, or a small file system of its own |
| An idle cluster's last revision could not be restored by its number | By reading, a segment can be stored under the revision before its last write, and nothing follows it to correct that | Open, and in the known issues |
| A burst of 80 large puts had one refused, under the race detector | Not reproduced. By reading, a call with no time-out is refused only if its wait would pass 30 s, or if writes have been timing out. Seven other tests shared the cores | The test runs by itself now, with every check unchanged |
| Three fleet tests failed on a VM that had lost a third of its CPU | Not traced | Open, and in the known issues |
