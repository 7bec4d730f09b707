# JSON under etcd's older path was not found

**Found by** a model tester of the clients, who sent 62 raw HTTP requests to a cluster and to stock etcd.

**How it showed.** `POST /v3beta/kv/range` got 404. etcd 3.7 answers it, and clients written for 3.3 use that path.

**Cause.** etcd rewrites the path in a handler of its `embed` package, which the member does not use.

**Fix.** The member rewrites it before anything else looks at the path, so the same limits and the gate apply. `OPTIONS` still gets no CORS headers: a tenant's certificate in a browser should not serve any page that asks.

**Test.** `member` `TestJSONIsAnsweredUnderEtcdsOlderPathToo`.
