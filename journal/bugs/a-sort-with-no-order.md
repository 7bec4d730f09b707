# A sort with no order gave the wrong keys

**Found by** a model tester of unusual requests.

**How it showed.** `etcdctl get --prefix --sort-by=MODIFY --limit=1` gave a key that was not the oldest. With `--stream`, 100 keys came back as 132 rows of 98 keys.

**Cause.** etcd takes "no order" for the keys' own order when it applies the limit and when it accepts a stream, and for ascending when it sorts. Stock etcd does the same.

**Fix.** The gate spells the order out, in transactions too. Such a read now sorts the whole range, which costs what the same read with an order does. A stream of it is refused, like any sorted stream.

**Test.** `member` `TestASortWithNoOrderIsOfEveryKey`.
