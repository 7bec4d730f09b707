# What hot recovery promises

Commit 391ada4 brought mirrors, wardens, checksums and the archive. These are the promises that it added to those of the release, 2d3517c, in its own words then.
A model tester compiled them from the manual, as a list to test against. Being listed does not mean that one was tested. [Promises](../../docs/concepts/promises.md) has today's.

Brackets name the page of `docs/` (or the README or changelog), and its rule, promise or section. The pages on commands, the ledger, hosts, Kubernetes, healing, the agent, the runbook,
the gateway and upgrades were not read for this list.

## Promises

- N1. A mirror is a synchronous copy of a member's log: no ack, vote or floor counts until volume and every mirror have synced it. [safety: 12]
- N2. Evidence is a volume, a frozen member or a sealed mirror; a member counts once. Every write is on two disks, even with one voter. [promises: 1; safety: 13, 15]
- N3. A majority lost with mirrors in force recovers hot in 1 to 2 s: same process, IDs, streams, watches, leases. Waiting writes are proposed again and only delayed. [tenants: outage; gate: carry]
- N4. `mirror: exposed` covers the loss of any one machine, rack or zone; `all` lets any one running member do. [mirrors]
- N5. A dead keeper stalls its member about 1 s, until the ledger releases the mirror. An empty, old or damaged mirror is no evidence and is replaced. [mirrors; safety: 12]
- N6. A generation opens on two voters, or one with a mirror on another machine. A lone voter's last mirror is replaced, never released; when it is full (1 GiB) writes get ResourceExhausted. [safety: 15]
- N7. A lost lone voter recovers from its mirror plus any old volume, or the archive. [safety: 15]
- N8. With every volume lost and mirrors for a majority, the cluster is rebuilt from snapshot, archive and mirrors with no person; revisions, history, leases and watches go on. [backups: When every volume is lost]
- N9. No clock decides a read: each waits for a commit begun after it arrived, also on a paused VM. [safety: 8]
- N10. With no ledger, a cluster with a quorum serves while it reaches most wardens; a whole one anyway. [promises: 3; safety: 11]
- N11. An override waits for nothing once a majority is sealed, else 1.1 leases from when the wardens hold the fence, else needs --confirm-stopped; `clocks: may-stop` is stricter. [safety: 11]
- N12. An override lapses if the cluster serves first or can be recovered losslessly; its outcome is recorded. [promises: 2]
- N13. An override revokes leases of up to 60 s with their keys and stays shut 1.1 x the longest, so no such lock has two holders. [promises: 6]
- N14. A lease is revoked only by a leader that hears a quorum after it ran out; it starts afresh after an outage or pause; one with over a minute left goes on from the last whole minute. A dead client's lease runs out under load. [promises: 6; gate; CHANGELOG]
- N15. Calls wait up to 7 s; streams outlast 10 s and end within about 13 s with no quorum. `there is no connection available` still means that the write never reached etcd. [gate]
- N16. A damaged row is never served; sound copies are compared every 5 s; if they differ nobody answers until `keep`. Copies never outvote; none is deleted or overwritten before it is compared. [sums]
- N17. Rule 7's window is about 1 s (1.6 s at most; 10 s with only the checkpoint). The log's end is rewritten before each start. [promises: 1; safety: 7]
- N18. A ledger put back from a copy stops before it acts. A rebuild takes nothing unread for absent; the next generation is +1000. [safety: 16, 17]
- N19. `restore` gives the keys at any revision or time that `backups` lists, exactly, and refuses any other; `backup` returns once all acknowledged writes are stored; the archive is about 7 s behind. [promises: 9; backups]
- N20. `delete` takes a last backup and keeps all; a namesake starts 10^9 revisions on. [backups]
- N21. Login tokens work on every member, across restarts and recoveries, and end with the password or after 5 idle minutes. A certificate alone is not root. [gate: Who a client is]
- N22. A quota change, drain, shrink or SIGTERM makes no gap: calls finish. A lost leader is replaced in about 1 s. [tenants; gate]
- N23. Members are defragmented by themselves; NOSPACE ends by itself; state `Full`. [tenants: Space]
- N24. No volume is taken from a machine that answers. A zone away under 30 s keeps its members where mirrors cover. [promises: 2; CHANGELOG]
- N25. `revoke`, `machines remove`; backups encrypted with `key=`; plain hosts and Kubernetes; upgrade from 2d3517c by down and up. [CHANGELOG]

## Stated limits that fall short of the project's goals

[What is open](open-in-hot-recovery.md) has the state of each.

- Y1. Storage that undoes its last 1 to 10 s, or a ledger copy that lacks 0.25 s (or whose holders are away 30 s), can lose writes. [promises: 1]
- Y2. A sound but wrong copy answers about 5 s, or longer if the others are away. [promises: 1]
- Y3. A false --confirm-stopped or `clocks: run` gives two writers; a held-up reply may acknowledge a write that an override gave up; Status and /livez always answer. [promises: 2, 3]
- Y4. `--fixed-volumes` allows stale reads where volumes can move. [promises: 5]
- Y5. A pause of over 1 s can cost a generation. [promises: 7]
- Y6. Blocks though a majority's logs exist: no database or archive to build on (lone voter lost in its first 3 s); a whole log with a damaged database is no evidence; a hung disk on a machine that answers. [promises: 2]
- Y7. With no ledger a member whose keeper died stalls, no stopped member starts, and a degraded cluster shuts without most wardens. [promises: 3]
- Y8. The known loss is a lower bound; an override never uses the archive; a deposed survivor's timed-out writes take the revisions of lost ones; longer leases come back alive. [promises: 2, 6]
- Y9. The source is by last entry, and need not be the freshest copy (it is topped up). [safety: 4, 14]
- Y10. The full fleet missed its 2.5 s target and ran with 1 to 64 MB a cluster. [README: Speed, Limits]
