# What an override waits for

An override gives up members that may be alive, and goes back in time. Three faults came from treating it as
a recovery with a wait in front.

## A lease is a fence only if its clock runs

**Problem.** Two of three members were paused with their clocks stopped, as a VM's are, and an override waited out their 15 s lease.
Resumed, they acknowledged 9 to 50 writes beside the new generation, and 345 when their agents stayed out of reach.

| option | for | against |
| --- | --- | --- |
| Read the wall clock too | No new setting | A guest's wall clock stops as well, until something steps it. The writes came in the first 2 s |
| Make every write ask the ledger | No clock at all | Tenants would go down with the operators |
| Always require a person's word | Simple | People who must always type a flag stop reading it |
| **The fleet says whether clocks run** | A sealed majority needs no clock in either case | One more field. It defaults to the unsafe kind of clock wherever the platform is not the simulation |

The rule became one pure function, `core/fence`, because `plan`, `override` and deletion must agree on it. It takes memberships from the
ledger and not from the logs: when a cluster is blocked, the freshest log is the one that is missing. The 4.4 s wait of
[late replies](late-replies.md) went with the 4 s proof. It guarded only a reply to a call that had arrived before the seal.

## Locks come back

**Problem.** A Patroni pair switched over in writes that an override then lost. The old leader key came back with a live lease. In 14 of 14
pairs the former primary took over again, and in 6 both took writes. With the leases revoked first, 5 of 5 kept their primary.

| option | against |
| --- | --- |
| Revoke every lease | Kubernetes' events have leases of an hour. To wait that long is an outage, and not to wait gives a lock two holders |
| Revoke those shorter than the outage | A cut-off majority renews a 30 s lock 59 s into it. And after a quick restore nothing is revoked |
| **Revoke up to a limit, and stay shut for the longest** | A lock above the limit comes back, so `plan` lists those keys |

The planner has to learn the longest TTL, and a backup's leases are not known until it is restored.

| where from | cost |
| --- | --- |
| Assume the limit | 66 s more for every override, though most clusters have no lease |
| The rewrite's reply | Lost with an operator or a time-out, and a repeated rewrite finds no lease left. Each would fall back on 66 s |
| **A row in the database's meta bucket** | None. Joiners and later sources are made from that database, so any member that proves a quorum reports it |

The row names the generation that was given up, so the rewrite after an abandoned generation keeps the figure, and the next override starts afresh.

`plan` lists keys without copying the database. It walks from the newest revision back for at most 10 s, and says if it stopped early. It can't run a
transaction in the log's tail, so it takes the puts of both branches: a key too many is the safe mistake in a warning.

## An override that waits must not outlive its outage

**Problem.** An override was given on a paused cluster. Its zone came back and it served, with no worker looking. At the next outage the override ran.

Refusing overrides on paused clusters was not enough: a pause, or the death of every operator, can come a moment later. A time limit would have been
one more clock. So the plan records the latest entry that anyone was seen to hold, and a commit beyond it ends the override. That needs nobody to have
watched. Reports that a paused cluster serves end it too, so that the list of overrides is right at once.

The first idea compared revisions. But a survivor's revision rises with no commit at all, when its database is flushed. The log of a volume that arrives late
is left out too: in a large outage many arrive after the override, a little ahead of their floors, and each would have sent a person back to the plan.

## The guarantee of an old copy

A test copied every volume 2 s into a run, rolled them all back, and expected a guaranteed revision above 1. It failed when the copy came before the
database's first commit, and had been made to wait for that. The fault was the product's: the log had those writes committed, and the plan did not count them. To
apply the tail would take a copy of the database at each look. The plan now counts the plain puts that no lease, alarm or permission could have
refused, which is a lower bound and costs one pass over the tail, for blocked clusters only.
