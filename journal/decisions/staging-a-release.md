# Staging a release by tenant

**Problem.** A release belonged to a machine. In a trial of 0.1, upgrading one machine of six restarted members of 11 of 23 tenants, and nobody could choose which. Only a crash stopped an upgrade, and no command said which release a cluster ran.

## Where the choice is made

| option | why not, or why |
| --- | --- |
| A `release:` in each cluster's spec, passed in the permit | A rollout matters most before `upgrade finish`, and until then neither a record nor a request may have a field that 0.1 lacks. It would also be 4,000 writes to move a fleet, and 4,000 to undo that |
| Pools as the canary | It moves data to try a program, and needs spare machines |
| The agent asks an operator at each start | It puts the ledger on the path of every cold recovery |
| **One key in the ledger, which agents obey** | Chosen. 0.1 passes over a new key, and over a new field of a lease grant, which names the key's revision |

An agent already said of each member whether "a restart would give it another program", and the planner already restarted those, one at a time and leaders last. A rollout only changes the agent's answer. So the planner, the reconciler and the seeds did not change at all, and an undo is the same mechanism as an upgrade.

The rollout names the release that it comes *from*, and not the one that it goes to. On Kubernetes one `helm upgrade` replaces everything, so the rollout must begin before any part of the new release exists. It also lets a mended build replace a bad one in the middle of a rollout.

## Keeping the last program

The first idea was that every agent always keeps a copy of itself. That is 100 MB for each machine, which is nothing on a host, and 100 GB for a simulated fleet of a thousand. So the copy is made when a rollout starts, and `rollout start` waits for it. An agent of 0.1 copies nothing, but its members outlive it, and its successor copies the program from `/proc/PID/exe`. A pod's members don't outlive it, and the image has no shell, so on Kubernetes the upgrade from 0.1 can't be staged. Fetching the program from another machine would mend that and the case of a machine that joins late. It was left out, because one stolen machine could then run code on the others.

A build is named by the linker's build ID and the file's size. A hash of the whole file would read 100 MB at each start of an agent, and the commit is missing from many builds.

A restarted agent reports no member as outdated until it has had a grant. Otherwise the first agent of 0.2 on a machine would have its members restarted in the moment before it heard of the rollout.

## Waves, and what stops them

If all chosen clusters moved at once, a measurement could only report the damage. So they move in waves of 1, 1, 2, 4 and so on. A cluster enters a wave only once all of its machines have the new release, so that the restarts of agents and pods are over before it is measured. One window serves twice: it judges the wave that has moved, and is the baseline of the next.

Each cluster is compared with its own past. Comparing it with the held clusters too would forgive a busy hour, but a release that starves its neighbours would then hide itself. A wrong stop costs one `resume`, so the simpler rule won. The thresholds are judgement, and were not fitted to data.

Members of 0.1 count no calls. For them the only latency with a past is the members' own wait for the disk, the CPU or an entry, which every report has. That is why it is among the figures.

Pause is not in the agents' copy. They hear of a change only with their next grant, up to 10 s later, so the operators hold the restarts back themselves.

A rebuild drops the key, and takes it back from the agents, paused. An old key could revive a rollout that has ended, and with none at all, one lost ledger would move every tenant.

## The proof

A fleet of 6 machines and 5 clusters on network namespaces, on 8 cores of a busy host, was driven by `requorum exercise` through three releases in one rollout, with `--watch 10s`. The bad ones were builds with a planted fault.

| release | what happened |
| --- | --- |
| Sleeps 60 ms in each save | Stopped after the first cluster: its median write rose from 4 ms to 160 ms. The undo took 22 s, and no request failed |
| Panics 8 s after each start | Stopped after the first cluster, 22 s after its first member was restarted. One request failed |
| Sound | Both canaries moved, and the other clusters' members kept their process IDs throughout. Then all moved |

Of 43,607 acknowledged writes none was lost. While all were moving, 36 requests to one cluster failed within 4 s, around a change of its leader. Package tests were running on the same cores, and the cause was not traced.

On a Kubernetes of seven nodes, one `helm upgrade` replaced every pod during a rollout. Only the canary came up on the new image's program, and the undo took it back. None of 9,154 requests failed, which includes a cluster's move into a new pool. On hosts, a rebuild from three empty ledgers gave the rollout back, paused, and restarted no held member.

That last run found a fault. When the release was given up and the last program was installed again, every held member was restarted at `rollout end`, because an agent took any new file for an upgrade. During a rollout it now compares builds.

The crashing release had reached all three members of its cluster before its second crash. The first wave's tenant therefore has no protection but the undo.
