# A tenant's own authority

**The problem.** In a trial as a hosting company, every adopted client needed a new certificate from the fleet, and on plain hosts a person had to fetch each again every month. Those clients already had certificates from their own authority.

Whoever runs that authority can write anything into a certificate. Requorum reads a certificate's role from a URI in it, so the simple way, adding the authority to the roots, lets a tenant call itself another tenant of that member, or anything else that the port judges by name.

## Keeping the two kinds apart

| option | verdict |
| --- | --- |
| Add the tenant's roots, and decide by which root a chain ends at | A tenant can name the fleet's own authority, or a root above it. Every other tenant's certificate is then one of its own, and logs in by its common name. A cross-signed copy of the fleet's authority gives chains of both kinds |
| Refuse such authorities when the spec is applied | It needs a list of all that leads to the fleet's, and a lost fleet's authority joins that list later |
| **Decide by the certificate.** One with a Requorum identity is verified again, against the fleet's roots alone. One with none must lead to the tenant's | Chosen. It needs no check of the spec, and all other code can go on believing an identity that it reads. It costs a second verification for a fleet's certificate, only at clusters that have a `clientCA` |

So a fleet's certificates can't be admitted elsewhere by naming its authority as a `clientCA`. That would have opened the cluster to all of that fleet's tenants.

## How it reaches the members

| option | verdict |
| --- | --- |
| As part of etcd's tuning, with a rolling restart | It is the least code. But restarts wait for a sound cluster, so a stolen authority would stay admitted through an outage |
| A file that the agent writes, like the list of revocations | It needs a new call and a new report, for what the limits' path already does |
| **With the limits: in the permit, and by a call to the running member** | Chosen. Members report what they admit, so a late or lost call is mended by the next |

Agents' reports carry only a sum of it. The text is in the cluster's record, which is copied to each volume, so it is limited to 8 KiB.

A member that is cut off from the operators goes on admitting a removed authority until it hears. `apply` does not wait for that.
