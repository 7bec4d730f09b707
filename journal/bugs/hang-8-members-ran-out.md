# hang-8: members ran out of files, memory or room

**Found by** a model reviewer of what the code assumes of Linux, model testers, and a model that tried the product as a new user.

**How it showed.** A client's leaked connections crashed members. A file that the agent had inherited got each of them killed. Memory grew to several times the
quota, the database to three times, and each crash in a defragmentation left a copy behind.

**Cause.** Connections had no cap. The agent took any open file outside the volume for lost data. Entries in memory were bounded by count, and the quota saw
only what the database had committed, every 3 s. etcd 3.7 does not remove those copies.

**Fix.** Connections stop 150 short of the limit on files, and members inherit no file. Entries in memory and a database's commits are bounded in bytes too. A
start removes the copies.

**Tests.** `TestAMemberInheritsNoFileThatItsAgentWasStartedWith`, `TestEntriesInMemoryAreBoundedInBytes` and `TestTheQuotaIsKept`.
`TestASurvivorIsLiveAndAdvertisesTheStableAddress` plants a copy. `TestLeakedConnectionsLeaveAMemberFilesToOpen` has the cap.
