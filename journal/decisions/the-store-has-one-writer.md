# The store has one writer, and only founding or a person marks it

**The problem.** Five fixes had each added an inference about whether a place was the fleet's store: the age of the oldest cluster against the backup period, the rules named in its first certificate,
a probe of 32 clusters' folders, a probe above the URL's path, and a list of stores that a rebuild doubted. Three cases were still open, two with expected failures:

- A young fleet of release 2d3517c marked a missing mount.
- Two copies of such a fleet both wrote one store.
- So did a copy in another Kubernetes cluster whose Services had the same addresses.

The inferences could not end these. An empty store and a bare mount point look the same, and so do a copy and its original when each shows the other's backups.

**The design.** Two rules replace them.

1. A place is marked only by a fleet that can have no backup anywhere, or by `store claim`. A fleet can have none if it has never marked a store, its ledger was never rebuilt, and no cluster is of 2d3517c, the one release that wrote under no mark.
2. The store names one installation of each fleet as owner. Every write and deletion checks that, in the two functions that they all pass through.

The owner's name is in an object's key, and not in its content. One listing then shows it, and no conditional write is needed, which not every S3 server or mount has. Two installations that take a free part at the same moment
both see two owners, and both stop. A writer trusts a listing for a minute, so 1,000 agents add 17 requests a second. Checking before each segment would have added 570.

| option | why not |
| --- | --- |
| One owner for the whole store | A new fleet must start on a lost one's store with no command, and fleets that share a store would stop |
| A token that the ledger and the store roll forward together | It needs no help from the platform. But whichever of the two rolls first wins, so a rehearsal would lock the original out |
| Kubernetes: the namespace's or the Secret's UID | It refuses the restore of a namespace that is gone. A copy in the same cluster is refused already, by its Services' addresses |
| Kubernetes: a hash of `kube-root-ca.crt` | It needs no ClusterRole, but a rotation of that authority would stop the backups |
| Stop a copy's operators | A mistaken claim would then take the operators of a live fleet down |
| Mark a place that shows the fleet's backups | It saves 2d3517c's fleets a command, but a copy sees the same backups. It is kept only for a store inside a local fleet's directory, which no copy shares |

**Agents** learn the installation from the operators, and keep it on disk so that archiving outlasts an outage and a restart. A copy of that disk would then write as the original, until it reached its own operators.
So the saved name counts only under the same boot of the kernel, and in the same directory by device and inode. The cost is that a machine which reboots while all operators are away archives nothing until one is back.

**What it costs people.** A move to a new URL took no command, and now takes one. That was the same blind marking: a mistyped URL became an empty store.
A fleet of 9e8158b needs nothing, since its store has a mark and no owner. `doubtedStores` stays in the settings' type, unread, because an operator refuses a stored field that it does not know.

**What no design can tell.** On plain hosts, a clone of every disk that runs at the same addresses gives each process the same inputs as the original. Any rule that lets the original write after a restart lets the clone write.
Only an input from outside the disks separates them, which `--installation` takes. The same holds for a Kubernetes cluster that was restored from its own etcd, which keeps every UID.
