# A company's authority, and rotating it

A hosting company tried release 0.1 and would not move its tenants, partly because the fleet's root lasted 20 years, lay on every operator and could not be changed. One stolen disk meant a new fleet. The aims were an intermediate of the company's, and a rotation in which no request fails and after which the old key is worthless.

## What the fleet trusts

| option | why not, or why |
| --- | --- |
| The company's root | Anybody with a certificate from any sibling could write `requorum://admin/...` into one |
| The intermediate as it is | Go accepts it as an anchor. OpenSSL does not without a partial chain, which many clients can't turn on. Most have a path length of 0, which forbids both the bridge below and a lost site's voucher. And on the day that it ends nothing could connect, so nobody could rotate it |
| A self-signed certificate with the intermediate's name and key | It won. What the key signs is valid under both, so a client may trust `ca.pem` or the company's root |

The price is that the intermediate's end and name constraints bind only the clients that trust the root. An alert fires before the end.

A fleet's ID was the hash of its issuer's name. A company may give one intermediate to two fleets, most likely to the heir of a lost site, and a renewed intermediate usually keeps its name. So the anchor and each certificate now name the fleet, and every handshake compares that. A fleet's first own authority still issues what 0.1 did.

## How a rotation spreads

**Cross-signing alone** was the first design. The old key signs the new, everybody shows that link, and no stage is needed to spread trust. It lost for three reasons. The parts would have to accept an authority between anchor and certificate, and then the old key can make one that claims the new one's key ID. Every handshake would check two or three signatures. And OpenSSL follows only the first issuer that a server shows, so either the clients with an old `ca.pem` or those that trust the root would fail.

**Stages** won: trust, then clients, then servers, then connections, then retirement. Servers go last, so a client that shows a new certificate has had the new `ca.pem`. That is not quite evidence. etcd's Go client reads its certificate for each connection and `ca.pem` only once, so it can show the new and trust only the old. The link is therefore kept, as a *bridge* that only the client port and the operators show. It also lets a machine that was off verify an operator, and so read a true refusal.

**The state is not in the ledger.** A ledger can be rebuilt or go back, and holders keep parts of it under a key that comes from the authority. So the keys and the stage are one file in the authority's directory, which the key's holder pushes to each operator. Nothing can fetch a key, or the thief could. The cost is that a rotation needs every operator. Putting the stages into the list of revocations was tempting, since that already reaches every part and only grows. But two machines can add to that list in a rebuild, which is harmless for a revocation and fatal for trust.

**The retirement is in that list,** as the name of a key. It thereby gets all that was built for revocations: the machines keep it for a rebuild, members with a dead agent are told, and the store keeps it for a lost site.

## What was nearly missed

- A renewal keeps its key, and an operator shows its certificate to anybody who dials. The stolen disk has that key too, so the thief would have had a valid operator after the retirement. An operator now makes a new key.
- A certificate is retired by the key ID that it claims, and Go does not check that claim. So the handshake does.
- net/http copies its anchors once, and a callback can't check an IP address since it is not told it. The transports now make their own handshakes, and so do etcd's.
- At the retirement every part would have closed all its old connections in the same second. They now go at random over ten seconds, a stage earlier.
- The first advice for an unknown authority always blamed the dialler. An operator that dialled a stale machine then logged that it should be replaced itself. The older certificate is now taken for the stale one.
- A client is known to have moved by its key. The controller's keys don't outlast its pod, and a change of the chart restarts it, so every cluster stayed listed for an hour. It now renews the key that the Secret has.

## What was measured

All of it ran on eight cores of a busy machine. Each client was etcd's Go client, with a watch, a lease of 10 s, and a put and a get every 20 ms that it never repeated. None was restarted.

| fleet | rotation | puts | failed, events missed or leases lost | slowest put and get |
| --- | --- | --- | --- | --- |
| Hosts, 12 clusters, 36 clients | An RSA intermediate to an ECDSA one of the same name | 46,270 | 0 | 0.22 s |
| The same with 22 clusters, one machine off | To the fleet's own key | 62,985 | 0 | 0.15 s |
| Hosts, 10 clusters, 8 with mirrors, three machines off, an operator replaced in the overlap | Between intermediates | 16,879 | 0 | 3.2 s, while other work starved the machine before and after too |
| Kubernetes, 6 clusters, 4 with mirrors, beside a tenant's kube-apiserver | Between intermediates | 28,496 | 0 | 0.17 s |

`rotate` took 0.5 s and `retire` 27 s, or 44 s on the starved machine. Most of that is waiting for the parts' next look, and the ten seconds for connections. `BenchmarkHandshake` went from 1,378 allocations to 1,387. Its CPU time was 2 to 7% higher in three pairs of runs, where the runs of one program differed by 30%. It leaves out the read of `trust.json`, which each side adds to the files that it read already. Nothing was run on more than ten machines.

## What stays

- Until the retirement a thief can renew any certificate into the new authority. No automatic rotation can tell them from the owner. The log has each one.
- What was encrypted under a retired key is still read: what holders keep of the ledger, and an adoption's password. A thief who also controls a holder could forge the former. Refusing it could stop a takeover after a quiet spell, so it was left.
- A simulated fleet can't rotate, since its scheduler, relays and store have certificates that nothing renews.
