# hang-13: stock clients failed where stock etcd served them

**Found by** a model tester of real applications, and a model reviewer of what the code assumes of etcd.

**How it showed.** Patroni could not start with auth on, and stopped its primary in an outage of 4 s. `etcd grpc-proxy` would not start, and a gRPC client that
also offered HTTP/1.1 could not connect. Clients with auto-sync lost a cluster whose members had all moved. `/livez` failed without a quorum.

**Cause.** The member list needed a login, and gave members' own addresses. The gate refused calls after 1 s and covered every HTTP path. The tenant's
certificate had a common name, and the port preferred HTTP/1.1.

**Fix.** The member list needs no login and gives the stable address. A call waits 7 s and a stream 10 s. The certificate has no common name, both protocols
work, and `/livez` is always answered. See [the gate](../../docs/reference/etcd.md).

**Tests.** `TestAClientThatOffersBothProtocolsGetsEither`, `TestASurvivorIsLiveAndAdvertisesTheStableAddress`,
`TestACertificateLogsInOnlyAsTheUserThatItWasIssuedFor`, `TestAnIdleStreamOutlivesAnOutageWheneverThatBegins` and
`TestNoPatroniPrimaryStopsInAHotRecoveryOrARoll`. `TestStockGRPCProxyTakesATenantsCredentials` writes through the stock proxy.
