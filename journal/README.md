# The journal

Each file in [`decisions`](decisions) records one design decision: the problem, the options with their numbers, why one won, and the wrong guesses.
Each file in [`bugs`](bugs) records one bug: how it showed, its cause, its fix and its test. A bug's file name says what went wrong.

An entry describes the code of its own day, and is not kept up to date. [The manual](../docs) describes today's product.

To follow the main job, read [its number](decisions/main-job.md), [a survivor that keeps running](decisions/a-survivor-that-keeps-running.md),
[judging racks and zones](decisions/judging-places.md), [the path of a recovery](decisions/the-path-of-a-recovery.md) and [the runs at full size](decisions/the-real-sizes.md).

## The job and its first design

- [The main job, and its number](decisions/main-job.md). What is measured, and why that number.
- [What other systems do after losing a quorum](decisions/other-systems.md). How other databases pick a survivor.
- [Why the members are real etcd](decisions/real-etcd.md). Embedding etcd, against forking it or running its binary.
- [The first version, and the syncs that choked it](decisions/first-version.md). What the first recovery did, and what it cost.
- [Why the source is the freshest log, and not the highest commit index](decisions/freshest-log.md). Why the last term and index decide, and not the revision.
- [How a volume is sealed](decisions/the-seal.md). Proving that no process can still write.
- [Rewriting a data directory](decisions/rewrite.md). Giving a directory new IDs and one voter.
- [Reading a data directory with our own readers](decisions/reading-a-directory.md). Why etcd's own readers are not used.
- [Getting floors off the machine](decisions/floors.md). Noticing a volume that has gone back in time.
- [Opening on one copy or two](decisions/copies-to-open.md). How many copies a cluster needs before it takes writes.
- [A source that fails](decisions/a-source-that-fails.md). What to do when the freshest volume crashes etcd.
- [Detaching a volume from a live member](decisions/forced-detach.md). Taking a volume from a machine that may be alive.
- [A call is for one volume, from one machine](decisions/namesakes.md). Keeping a late call away from a new cluster of the same name.
- [Limits of access that stay](decisions/limits-of-access-that-stay.md). What a credential still reaches, and why.
- [What we assume of etcd, bbolt, gRPC, the file system and S3](decisions/assumptions.md). What the rules rest on, read against the source.
- [Every irreversible step](decisions/every-irreversible-step.md). What must be known before anything is deleted.

## Recovering without a boot

- [A survivor that keeps running](decisions/a-survivor-that-keeps-running.md). Mirrors, against moving a volume.
- [How a mirror is kept equal to its member](decisions/mirror-design.md). Keeping a second copy of a log.
- [What a keeper costs](decisions/the-keeper.md). Many mirrors on one disk.
- [Where keepers go, and when they move](decisions/where-keepers-go.md). Placing mirrors.
- [A keeper that is late](decisions/a-keeper-that-is-late.md). How long a recovery waits for a mirror.
- [With no ledger, a keeper's restart stalls its members until the ledger is back](decisions/a-keeper-needs-the-ledger.md). A limit, with its proof.
- [A start tops its volume up from its mirror](decisions/topping-up-a-volume.md). A mirror that is ahead of its volume.
- [The source is a base and a tail](decisions/base-and-tail.md). Starting from a running member whose log is not the freshest.
- [A lone voter has two mirrors](decisions/a-lone-voter-has-two-mirrors.md). What protects a cluster just after a recovery.
- [No two voters run on one machine](decisions/two-voters-on-one-machine.md). Counting machines, and not disks.
- [A second survivor rejoins as a learner](decisions/a-second-survivor.md). The other running member of a cluster of five.
- [Every running member is carried into the new generation](decisions/every-member-is-carried.md). Making a false alarm cheap.
- [Wills](decisions/wills.md). A survivor that recovers its own cluster: the design, verdicts in the ledger, the measurements, the seeds, and what remains.
- [An heir's path](decisions/an-heirs-path.md). Eleven syncs folded into six, and the second survivor's clients.
- [What hot recovery promises](decisions/promises-of-hot-recovery.md). The promises, as first written.
- [What hot recovery left open](decisions/open-in-hot-recovery.md). The gaps that the first design admitted.

## Noticing failures

- [Liveness per machine](decisions/liveness-per-machine.md). One report for a machine, against one for each member.
- [What it costs to hear a fleet](decisions/report-streams.md). What reports cost an operator.
- [How early to suspect](decisions/suspect-early.md). The wait for one silent machine.
- [One detector](decisions/one-detector.md). Six detectors made one.
- [Judging racks and zones](decisions/judging-places.md). A verdict on a rack or zone in 150 ms.
- [Acting sooner where a mistake is cheap](decisions/acting-sooner.md). One machine, one process, one disk, and the budget for being wrong.
- [Leaving a sick zone](decisions/leaving-a-sick-zone.md). Packet loss and delay.
- [No write waits for one slow machine](decisions/slow-machines.md). A member that steps aside, and a verdict against the fleet's median.
- [Hosts that are starved at random](decisions/starved-hosts.md). Why one silent machine closed generations, and why half of the fleet was slow.
- [Seeing a bad leader](decisions/bad-leaders.md). A leader that is alive and useless.
- [Health is progress, and every wait ends](decisions/every-wait-ends.md). Members that are slow or hung, and not dead.
- [Work on a long entry is progress](decisions/a-long-entry-is-progress.md). Telling a busy member from a hung one.
- [A majority that is cut off looks dead](decisions/a-cut-off-majority-looks-dead.md). What an operator can't tell apart.
- [An operator that is short of CPU must not blame the fleet](decisions/operator-overload.md). An operator that is itself the slow part.
- [A rack that keeps coming back](decisions/a-flapping-rack.md). A rack that dies five times.
- [A partition that outlasts itself](decisions/after-a-partition.md). Connections that stay dead after the network is back.

## The speed of a recovery

- [The figures before hot recovery](decisions/before-hot-recovery.md). Every step from the first storm to 19 s.
- [Shortening a member's boot and join](decisions/boot-and-join.md). etcd's own waits.
- [Pacing the scheduler's calls](decisions/admission.md). The cloud's rate limits.
- [Moving the fewest volumes first](decisions/fewest-moves.md). Which volumes to move.
- [Warm learners against empty ones](decisions/warm-learners.md). Reusing old volumes, against copying.
- [Time on two voters](decisions/two-voters.md). The time that a cluster spends on two voters.
- [The last ten clusters of a storm](decisions/the-last-ten.md). What made the tail of a storm.
- [The ledger's election is on the way to every recovery](decisions/ledger-failover.md). The ledger's election.
- [One look for a whole recovery](decisions/no-look-between-steps.md). Taking every step on one look.
- [Why 10,000 clusters took twice as long as 4,000](decisions/fewer-looks.md). Looking at fewer clusters.
- [The path of a hot recovery](decisions/the-path-of-a-recovery.md). Its syncs and commits, one by one.
- [Where a storm spends its time](decisions/where-a-storm-spends-its-time.md). A profile of 60 recoveries at once.
- [A storm on one disk](decisions/a-storm-on-one-disk.md). The slowest clusters' timelines, and a disk that stays jammed.
- [What slowed the storm](decisions/a-second-look-slowed-the-storm.md). A regression, and its cause.
- [What the fixes cost a storm](decisions/what-the-fixes-cost-a-storm.md). The price of the safety fixes.
- [A rack dies ten seconds after the zone](decisions/a-second-fault.md). A rack that dies after the zone.
- [Where the time went when the last voters failed](decisions/the-last-voters.md). Waits that added up.
- [Second outages beside large clusters](decisions/second-outages.md). Small clusters beside large ones.

## Large fleets and large databases

- [One active operator against shares](decisions/shares.md). Dividing clusters among operators.
- [Ten times the fleet](decisions/tenfold.md). 40,000 modelled clusters.
- [A storm of six thousand](decisions/a-storm-of-six-thousand.md). 6,000 hot recoveries.
- [The operators of a large fleet](decisions/operators-of-a-large-fleet.md). The queues after a verdict, the cost of beats, and an idle operator.
- [A quieter burst after a verdict](decisions/a-quieter-burst.md). A signed word for each rack, fewer reports and entries, and why `tenfold` did not start.
- [Running the full fleet](decisions/full-fleet.md). The first 17,000 real members.
- [Hot recovery on separate machines](decisions/hot-recovery-at-scale.md). The first hot recoveries on separate machines.
- [What broke at 2 and 8 GB](decisions/real-sizes.md). The first databases of 2 and 8 GB.
- [Aged databases on many hosts](decisions/aged-databases-on-many-hosts.md). Three runs with cold files and little memory, and what held the copies back.
- [A quarter of the fleet, after the work on starved hosts](decisions/a-quarter-on-starved-hosts.md). Whether needless recoveries and moving mirrors are gone.
- [The whole fleet, with wills](decisions/the-whole-fleet-with-wills.md). The first valid run of 4,000 clusters with wills, phase by phase, and what stands in the way of each target.
- [Where the fleet breaks](decisions/where-the-fleet-breaks.md). Whom the later waits are for, starved hosts that passed for a sick network, and six times the traffic.
- [The tail on starved hosts](decisions/no-voter-to-spare.md). Which machines a write waits for after a recovery, and what made a standby late.
- [The storm at real sizes, and the full fleet](decisions/the-real-sizes.md). `storm-real` and `harborline`, every run.
- [Where the time goes in release 0.1](decisions/where-the-time-goes-in-0.1.md). The full fleet and real sizes, phase by phase, beside the hardware's limit.
- [Where the time goes with wills](decisions/where-the-time-goes-with-wills.md). A run of the full fleet on starved VMs that was not valid, its phases, and what stands in the way.
- [From a verdict to wills in effect](decisions/from-verdict-to-will.md). A split vote in the ledger, pieces that waited for each other, and racks that looked like deafness.
- [An heir's certificate](decisions/an-heirs-certificate.md). How a generation that no operator recorded keeps its evidence.
- [The full fleet again](decisions/the-full-fleet-again.md). What clients waited for, and how many members one host carries.
- [A copy must not own the disk](decisions/pacing-repairs.md). Sharing a disk between a copy and tenants' writes.
- [Filling joiners before they join](decisions/filling-joiners.md). Who is copied first, and from where.
- [A copy in one pass](decisions/a-copy-in-one-pass.md). Proving, indexing and passing on a database while it arrives.
- [What held large copies back](decisions/what-held-large-copies-back.md). Reads that were added to writes, seats, a joiner's memory, and the size of a compaction's step.
- [A log that stays near its archive](decisions/a-log-that-stays-near-its-archive.md). Why a bulk writer is not held to its store's pace.
- [One budget for a machine's disk](decisions/one-budget-for-a-disk.md). Shares for tenants and bulk work, and an archive that stays close in bytes.
- [A key store of our own](decisions/a-key-store-of-our-own.md). An index on disk, so that a member starts without reading its database.
- [A recovery that reads no row](decisions/a-recovery-that-reads-no-row.md). Why a volume with a damaged row still counts by its log.
- [What a large member still paid for](decisions/what-a-large-member-still-paid-for.md). Free pages, the kept log, the checksums' memory and defragmentation.
- [Reading a database in its file's order](decisions/reading-in-the-files-order.md). Why an old database was copied at a ninth of its disk's speed.
- [A compaction that reads little, and one pace for a machine](decisions/a-compaction-that-reads-little.md). Compacting a database that is not in memory.
- [Drills with old data and little memory](decisions/drills-with-old-data.md). Making a benchmark's database behave as one in service.
- [A boot that makes progress](decisions/a-boot-that-makes-progress.md). Telling a slow boot from one that hangs.
- [Stalls during a repair](decisions/stalls-during-a-repair.md). Comparisons, mirrors' backlogs, backups and slow appliers.
- [A zone that returns is not copied again](decisions/a-zone-that-returns.md). Catching old volumes up from the log.
- [Filling a rack](decisions/seats.md). Placement in a nearly full rack.
- [Placing by bytes](decisions/placing-by-bytes.md). Disk and memory, against counts, and seats that settle before a volume is made.
- [The order of looks](decisions/the-order-of-looks.md). Why lone voters waited 42 s for a second database.
- [Who gives way when a shared disk runs short](decisions/sharing-a-disk.md). Who is refused when a disk runs short.
- [Bounding a member's memory](decisions/sharing-memory.md). Bounding replies.

## What a call costs a tenant

- [What proves a quorum](decisions/quorum-proof.md). The first proof behind a read.
- [No clock decides a read](decisions/no-clock-decides-a-read.md). Why that proof was dropped.
- [Reads with no commit](decisions/polls.md). Reads that need no commit, and a faster form that was unsafe.
- [Later waits in the storm](decisions/later-waits-with-wills.md). The one disk fills up, in release 0.1 too. What it is asked for, and what sets the first outage.
- [Asking only the quickest voters](decisions/asking-only-the-quickest.md). Fewer syncs for a read, and what spreading the clients costs.
- [A company's authority, and rotating it](decisions/rotating-the-authority.md). What the fleet trusts, and how an old key becomes worthless while no request fails.
- [A tenant's own authority](decisions/a-tenants-own-authority.md). Admitting its certificates, while they can name no part of the fleet.
- [The write p99 under load](decisions/gate-tail.md). Where the write p99 came from.
- [Proposing a lost write again](decisions/proposing-again.md). Saving the writes that a dead leader took.
- [Cheaper syncs](decisions/cheaper-syncs.md). Writing ahead, fewer commits, and why there is no shared log, shared process or Raft loop of our own.
- [The cost of a quiet member](decisions/quiet-members.md). What an idle member costs.
- [What a fleet costs before the fault](decisions/cost-under-load.md). What a fleet costs before the fault.
- [Only a request or trouble gives a member work](decisions/density.md). Each change to a member's CPU and memory.
- [When to cut a client off](decisions/the-gateway.md). When a client is moved.
- [A gateway that ends TLS](decisions/a-gateway-that-ends-tls.md). Tickets, a gateway with no keys, and which gateway is better for whom.
- [A gateway of two processes](decisions/a-gateway-of-two-processes.md). Keeping the ports open through a crash or a hang.
- [Which member a client gets](decisions/which-member-a-client-gets.md). The leader, against the nearest member.
- [What the gateway costs](decisions/what-the-gateway-costs.md). Its share of a call.
- [A follower counts itself](decisions/a-follower-counts-itself.md). Writes that are as quick at a follower as at the leader.
- [Calls that waited for nothing](decisions/calls-that-waited-for-nothing.md). Overlapping polls, bursts, and the limit for a new watch.
- [A gateway on every host](decisions/a-gateway-on-every-host.md). A cost that follows its own clients.
- [Logins of clients that move](decisions/logins-of-clients-that-move.md). Avoiding a storm of logins.
- [What a tenant sees of restarts that it never asked for](decisions/tenants-and-restarts.md). Planned restarts that fail no call.
- [A grant of a permission is one entry](decisions/a-grant-is-one-entry.md). Replacing a role's permission.
- [Busy is not dead](decisions/busy-is-not-dead.md). How an agent tells them apart, and why repeated recoveries back off.
- [A crowd in the storm](decisions/a-crowd-in-the-storm.md). What thousands of connected clients cost a recovery, and what is not known of why.
- [Admitting work at a member's own pace](decisions/admitting-work.md). Queues for calls and handshakes, and when a call is refused.
- [Repairing within the headroom](decisions/repairing-within-the-headroom.md). Why third voters take turns on busy machines, and what says that clients suffer.
- [Limits for a tenant](decisions/limits-for-a-tenant.md). How three members share one allowance without talking.
- [Defragmenting without a person](decisions/defragmenting.md). Giving space back.

## The operators and their ledger

- [One pure planner, and what it may remember](decisions/one-planner.md). Decisions as a pure function.
- [An explicit record, and a planner whose questions change nothing](decisions/an-explicit-record-and-a-planner-that-only-asks.md). Rebuilding a record of 223 fields.
- [One reconciler, for the operator and the seeds](decisions/one-reconciler.md). The same code in the operator and in the seeded simulation.
- [Who vouches for the ledger's own disks](decisions/ledger-old-disks.md). A replica that returns with an old disk.
- [The ledger's floor](decisions/the-ledgers-floor.md). Noticing that every replica has gone back.
- [The backup store holds the ledger's floor](decisions/the-store-holds-the-ledgers-floor.md). The store as a witness.
- [No time-out confirms a ledger](decisions/places.md). Two places for every decision.
- [Conditional writes in the backup store](decisions/conditional-writes.md). The store as a tie-breaker.
- [One operator takes the ledger over](decisions/the-ledger-takes-itself-over.md). Going on with one operator of three.
- [A ledger that goes back](decisions/a-ledger-that-goes-back.md). Undoing what a takeover left behind.
- [Counting rebuilds](decisions/counting-rebuilds.md). No generation number is used twice.
- [An operator on a new disk or host](decisions/an-operator-on-a-new-host.md). Coming back by one command.
- [What a rebuild may assume](decisions/what-a-rebuild-may-assume.md). Absent, against unseen.
- [The store and a running majority rule out a later generation](decisions/the-store-proves-a-running-majority.md). Fewer blocked clusters after a rebuild.
- [A survey remembers what it saw](decisions/a-survey-remembers.md). Volumes that are seen one at a time.
- [Serving with no ledger](decisions/wardens.md). Serving while every operator is down.

## Overrides and wrong copies

- [What an override waits for](decisions/what-an-override-waits-for.md). Fencing members that may be alive.
- [An override gives way until it opens](decisions/an-override-gives-way.md). A majority that returns in time.
- [An override ends every lease](decisions/an-override-ends-every-lease.md). Locks that come back from the past.
- [Two things that no override can know](decisions/what-no-override-can-know.md). Two limits, with their proofs.
- [A reply that an override has overtaken](decisions/late-replies.md). A reply that arrives after an override.
- [Histories have numbers](decisions/histories-have-numbers.md). Naming a history, against inferring it.
- [A bridge into a new history](decisions/a-bridge-into-a-new-history.md). Backups across an override.
- [Forty overrides without a wildcard](decisions/overrides-from-a-file.md). Forty overrides at night.
- [One list of copies, and none destroyed unread](decisions/one-list-of-copies.md). Destroying nothing unread.
- [Each copy proves itself](decisions/each-copy-proves-itself.md). Checksums for bbolt's rows.
- [Comparing by checksums, and scrubbing apart](decisions/comparing-by-checksums.md). What must be read before a spare copy goes.
- [A copy is not a witness](decisions/copies-are-not-witnesses.md). Voting among copies, which was replaced.
- [Copies in dispute answer nobody](decisions/disputed-copies.md). Copies that differ, which was replaced too.
- [Detect a difference, and never choose](decisions/detect-and-never-choose.md). What replaced both.
- [The last right copy](decisions/the-last-right-copy.md). A wrong leader and its followers.
- [What no comparison closes](decisions/what-a-comparison-cannot-close.md). A limit, with its proof.

## Backups

- [What a backup's name says](decisions/backups-by-name.md). Retention that needs no download.
- [The archive](decisions/the-archive.md). Restoring to any moment.
- [Times are in the log](decisions/times-in-the-log.md). Where an entry's time comes from.
- [The log is held until the archive has it](decisions/holding-the-log-for-the-archive.md). A bulk load that outruns the upload.
- [A store that stays small and cheap](decisions/a-small-cheap-store.md). Requests, bytes and cost.
- [The store has one writer, and only founding or a person marks it](decisions/the-store-has-one-writer.md). Two fleets on one bucket.
- [One journal for each cluster, and a branch for each owner](decisions/one-journal-and-branches.md). Writing a history down, instead of inferring it.
- [Only the operators have the backup key](decisions/operators-keep-the-backup-key.md). What one machine can read.
- [A new fleet on a lost one's store](decisions/a-new-fleet-on-a-lost-ones-store.md). A name that the store already has.
- [A lost site, and backups that are known to work](decisions/a-lost-site-and-trial-restores.md). Restoring everything, and knowing that it works.
- [A standby cluster in another region](decisions/a-standby-in-another-region.md). Keeping a source shut that would recover by itself.

## Running a fleet

- [One driver for hosts and Kubernetes](decisions/real-platforms.md). Plain hosts and Kubernetes.
- [Clusters in tenants' own namespaces](decisions/tenants-namespaces.md). Names, rights and the controller on Kubernetes.
- [Rolls and drains on Kubernetes](decisions/rolls-and-drains-on-kubernetes.md). Stopping a bad release, and the disruption budget.
- [Adopting a running cluster](decisions/adoption.md). Moving a live etcd in.
- [An adoption and a rebuilt ledger](decisions/an-adoption-and-a-rebuilt-ledger.md). An old record could leave two writable copies.
- [What a client that has moved can rely on](decisions/clients-of-an-adoption.md). Watches and logins through the relay.
- [What stock directories can be believed about](decisions/stock-directories.md). What a stock data directory proves.
- [Turning a rack off on purpose](decisions/maintenance.md). Turning a rack off.
- [An API for platforms](decisions/an-api-for-platforms.md). HTTP, roles and a Go client.
- [What an older part does with something newer](decisions/versions.md). Old parts and new formats.
- [One fleet version that only rises](decisions/one-fleet-version.md). When the way back ends, and what waits for that.
- [Staging a release by tenant](decisions/staging-a-release.md). Two programs on a machine, and waves that stop on harm.
- [Pools of machines](decisions/pools.md). Why other pools look drained, and which pools are refused.
- [An operator that moves to another zone](decisions/operators-in-new-zones.md). How its zone spreads, and why their number is still fixed.
- [Ping every operator, then call one](decisions/finding-a-live-operator.md). Commands that answer while an operator is dead.
- [The console runs where the person is](decisions/console-is-local.md). Where the console is served.
- [Who times an outage](decisions/what-report-knows.md). Who times an outage.
- [Estimating the time left](decisions/time-left.md). The estimate in `status`.
- [Seeing copies, calls and usage](decisions/seeing-the-work.md). Figures that operators ask for, a write's time in four parts, and accounts that count nothing twice.
- [A write that proves a cluster and leaves nothing](decisions/verify-without-a-trace.md). A test write that leaves no key.

## Testing and measuring

- [The seeded simulation](decisions/seeded-simulation.md). Faults between any two steps.
- [Judging a history that has an outage in it](decisions/history-checker.md). Checking clients' records.
- [A check from outside](decisions/independent-check.md). Promises checked by a model that wrote none of the code.
- [A check of polls, verdicts and writes that are proposed again](decisions/a-check-of-polls-and-verdicts.md). The same, for reads with no commit and quick verdicts.
- [A check of offers, backlogs and streamed copies](decisions/a-check-of-offers-and-backlogs.md). The same again, with a review of the tests that were changed.
- [A check of heirs, branches, rotations and rollouts](decisions/a-check-of-heirs-branches-and-rotations.md). The same, with heirs that die unrecorded, claims back and forth, and retired certificates.
- [A check of the key store and of admission](decisions/a-check-of-the-key-store-and-admission.md). A twin of stock etcd, real power cuts and floods, and the two faults that they found.
- [A check of release 0.2](decisions/a-check-of-0.2.md). Wills with overrides and rebuilds, standby clusters and the gateway that retries, and the second writer that it found.
- [A review of changed tests](decisions/a-review-of-changed-tests.md). Which tests became looser as bugs were fixed.
- [A second review of changed tests](decisions/a-second-review-of-changed-tests.md). The same, for later fixes.
- [A third](decisions/a-third-review-of-changed-tests.md), [a fourth](decisions/a-fourth-review-of-changed-tests.md), [a fifth](decisions/a-fifth-review-of-changed-tests.md) and [a sixth](decisions/a-sixth-review-of-changed-tests.md). The same again.
- [Independent scripts whose set-up no longer holds](decisions/scripts-whose-set-up-no-longer-holds.md). Which, why, and what tests each case now.
- [Faults in the control plane](decisions/control-plane-faults.md). Faults in real operators.
- [Bad volumes, pauses and overrides on real processes](decisions/disk-and-pause-faults.md). Faults in real volumes.
- [Cutting the power](decisions/power-cuts.md). Dropping unsynced writes.
- [A dead machine must be silent](decisions/a-silent-death.md). Why SIGKILL is too kind.
- [Limits that bound only the contenders](decisions/a-truer-world.md). Limits that the simulation lacked.
- [Keeping the simulation's own cost out of the number](decisions/simulation-overhead.md). Keeping the simulation out of the figure.
- [Giving the contenders their best case](decisions/fair-contenders.md). What the alternatives are given.
- [The product shows where its time goes](decisions/timelines.md). Timelines, and the drill's table for the storm.
- [Earlier runs](decisions/earlier-runs.md). Figures of older commits.
- [Figures on the way to 0.2](decisions/figures-on-the-way-to-0.2.md). The runs between release 0.1 and 0.2, in detail.
- [The targets of 0.2](decisions/the-targets-of-0.2.md). Each target beside its latest figure.
- [Tests that were eased before the release](decisions/eased-tests.md). Tests that had been weakened, and their repair.
- [What intermittent failures were hiding](decisions/intermittent-failures.md). What flaky tests were hiding.
- [A faster CI](decisions/a-faster-ci.md). From 38 minutes to 15.
- [CI on eight cores](decisions/ci-on-eight-cores.md). What stayed in CI, what needs a larger machine, and what that costs.
- [Tests in simulated time](decisions/tests-in-simulated-time.md). A network and a clock that tests replace, five minutes on two cores, and CI's stages in turn.
- [The tests on two cores](decisions/two-cores.md). The tests on a small machine.
- [One writer of a cluster's record](decisions/one-writer-of-a-record.md). Pauses and findings as the planner's inputs.
- [Splitting the large packages](decisions/splitting-the-large-packages.md). Packages by job.
