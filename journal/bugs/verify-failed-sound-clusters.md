# `verify` blamed sound clusters

**Found by** model testers of adoption and of the manual.

**How it showed.** While a cluster was being adopted, `verify` said that another etcd cluster had answered. On a computer with no gateway it showed "0/3" equal copies and a time-out, and pointed to `explain`.

**Cause.** A copy passes its clients' calls to the old cluster, whose ID is then in the reply. And etcd's client reports a refused connection only as a time-out.

**Fix.** A copy is asked for its own answer, and is not written to. After a failure the stable address is dialled. If nothing is there, `verify` says so and checks the members at their own addresses.

**Choice.** With no gateway it still exits 1, since it can't tell a host that never had one from a host whose gateway has died.

**Tests.** `acceptance` `TestVerifyBlamesNeitherACopyNorAClusterWithNoGateway`.
