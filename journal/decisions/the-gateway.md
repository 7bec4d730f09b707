# When to cut a client off

**Problem.** A dead machine resets nothing, so its clients hang. The first gateway probed each member twice a second, with a 1 s
time-out and 1 s of grace, and so freed them after 2 to 2.5 s. That is more than a whole hot recovery. It also closed the connections
of any member that was not ready, so a survivor's watches ended 2.5 s into every outage, though there was nowhere better to go.

| option | result |
| --- | --- |
| Leave it to the clients | With a 10 s keep-alive, p99 12.2 s. With etcd's defaults, 5 of 12 clusters' clients had not come back after 60 s |
| Probe faster | Not built. Two probes a second already cost 0.95 core for 2,000 members |
| Have the operator say who is silent | Not built. Clusters that keep their quorum would then need the ledger to get their clients back |
| **Each member streams a byte every 250 ms** | p99 1.1 s, and the same with etcd's default client. 0.73 core for 2,000 members |

The times are of `storm-tenth` in the `instant` world with 1 or 2 MB a cluster, seed 1, once each, with `--passive-gateway` and
`--stock-client`. The VM was shared, at a load average of 70 to 150. The costs are from `BenchmarkAGatewayWith500Clusters`, also on a busy VM.

**One rule: close a connection only if another member is better.** It covers the survivor, a cluster whose members are all stalled,
and a gateway that is itself cut off. Counting ticks in place of time does the same for a gateway that is stalled.

**The wrong guess** was that "another member is ready" is enough. When three of five die, one survivor can go on naming the dead
leader for a second after the other has begun to campaign. The second, which may become the source, would lose its clients to a member
that can't answer either. So the other must have *become* ready later, or stay ready for longer than that can last. The same mistake
came back twice: a freeze was timed from the election before it, and a leader that woke from a pause counted as ready all along.

**What is left.** With two survivors, the clients of the one that is not the source are cut when the source opens, and what they had
in flight fails. A member that stalls for 0.75 s or more can lose clients that would have ridden it out. A paused member that
wakes during a recovery says that it is ready for a moment, and can cost a frozen survivor its clients.

## A gateway that stops

**Problem.** Upgrades on Kubernetes failed up to 77 requests of 24,000. Once the drill listed failures by their error, 30 of one run's 46 were
resets within the same 0.4 s, across a dozen clusters: the gateway on the clients' node was being replaced, and closed what it carried.

| option | why not, or why |
| --- | --- |
| Close each connection when it is quiet | The gateway sees only TLS, and a request may already be on its way |
| Hand the sockets to the next process | The next pod has another network namespace |
| End TLS in the gateway | Every node would hold every cluster's keys |
| Have the member stop its gRPC server gracefully, and start another | It tells all clients. A roll of 1,000 gateways would end every watch 1,000 times |
| **Have the member write a GOAWAY on just those connections** | Chosen. gRPC has no call for it, so the member follows the frames that gRPC writes, and puts one between two |

The member then ends that connection's watches, so the client closes it as soon as its last call returns. The gateway only waits for that, and guesses no time.

**The other 16** were time-outs. A machine that stops takes its keeper with it, and the members that it mirrored stall until the operators have missed it. So a machine now
says that it is leaving, and runs on until its mirrors are in force elsewhere.

With both, an upgrade of 60 clusters on twelve machines failed 0 requests of 165,409. From the program before, whose keepers just stopped, it failed 385. The two changes were not measured apart.

**A zone that wakes** once failed 883 requests, and later 704 and 2,077. The wrong guess was that the waking did it. It is also when the lost members are being replaced, which
is the drill's heaviest moment, and each time the trouble began a few seconds before the zone woke. The machine was at a load of 150 to 400, with the ledger or Kubernetes' own etcd stalling too, and all
seven nodes had the CPU weight of one process. On twelve separate machines with 24 clusters nothing failed.

With 60 clusters, on machines at 85% of their CPU, 43 and 47 did, again before the zone woke. Those were the gateway's doing: it cut the clients of a member that was slow, and so failed calls that would have been
answered. It now asks them to redial. In the next run it moved two members' clients and failed nothing; 18 requests failed in one other cluster, whose machine stalled for 2 s.

One more change rests on reasoning, and not on a trace. Two members that wake together say that they are ready until their first write stalls, so a member that has been silent is the last choice for 5 s.
