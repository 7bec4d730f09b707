# The shared port failed TLS on plain hosts

**Found by** a model tester of the manual and public reports.

**How it showed.** A client that dialled `billing.etcd.svc:2379` at a gateway with `--shared-port` found no such name in the certificate.

**Cause.** A member's certificate has the host of the fleet's endpoint, and `init` refused an endpoint with `{cluster}` or a fixed port.

**Fix.** `init` takes `{cluster}.DOMAIN:PORT`, as the chart has always used. The manual has the steps. A fleet that was made with another endpoint keeps it.

**Tests.** `cli` `TestInitTakesAnEndpointThatTellsClustersApart`.
