# Clusters in tenants' own namespaces

An `EtcdCluster` had to live in the fleet's namespace. Whoever could read its Secret there could usually read `requorum-fleet` too, and with it every tenant's data.

## The name

A cluster's name is one DNS label, and three parts turn it into an address: the operator for a member's certificate, the member for its member list, and the gateway for a TLS hello. All three must agree on `NAME.NAMESPACE.svc`.

| option | why not, or why |
| --- | --- |
| `NAMESPACE-NAME` | `a-b` with `c` is `a` with `b-c`. Either would also take over an `a-b-c` of the fleet's own namespace, since a new resource takes over a cluster of its name |
| A hash of the two | It has no limit of length, but can't be undone. The address would need a field in the record and in the routes. An older operator gives up its share when it meets a new field, and a rebuilt ledger could lose it |
| **`requorum-NAMESPACE--NAME`** | Every part derives the address, with nothing stored. The schema has always refused names that begin with `requorum`, so no existing resource can collide |

The price is 52 characters for the two names together. The name is split at the last `--`, so namespaces may have one, as those of hosted control planes often do, and clusters' names may not.

## Who may have what

A resource has no field that names another cluster, so most of the isolation comes from the name. Two holes were left.

**A namespace's name can be used again.** `Retain` leaves the cluster running, and the next team to be given that name would have taken it over. So the cluster has its namespace's UID as a label, and a resource that is not yet bound must match it. A missing label refuses too. The same goes for data that a lost fleet left in the store, which a dry run of the apply reveals.

**Adoption dials what the tenant names,** from the operators' network, and ends by fencing it. A stock etcd that only a network policy protects could have been read and stopped by any tenant. A list of allowed URLs would not do, since the adopter also follows the member list that the first URL returns.

Both now need an annotation on the Namespace, which the roles `edit` and `admin` can't change. A second resource for grants would have said the same with more to learn.

## Which namespaces

A list in the chart's values allows a Role for each, but costs a `helm upgrade` and a controller's restart for each new tenant. A label costs the controller the right to read Secrets everywhere, because RBAC can't select by label. The label won, since a fleet is meant for thousands of tenants. `ownNamespaceOnly` leaves that right out.

## Labels

The fleet's labels are `spec.labels`. Passing on `metadata.labels` looks more natural, but nearly every resource has some from Helm or Argo CD. Those can be more or longer than the fleet allows, so a resource that had worked would have been refused. So would every apply that met an operator of 9e8158b.

## controller-runtime

The controller had walked every resource each second, through its own informers. It now has four reconcilers: statuses, deletions, adoptions and overrides. The fleet can't be watched, so one loop still asks it each second, and wakes only the clusters whose rows changed.

Two things had been true only because a pass looked first and acted afterwards:

- A reconciler can now run on a look that is older than its own apply, and would have taken the cluster for gone. With `Delete`, it would have let the object go and left the data. It asks the ledger before it believes that.
- Its own write of a status wakes it. With an adoption's lag in the status, that would spin, so a change of status alone wakes it a second later.

It elects no leader. A manager that loses its lease exits, and this pod is where people run commands.
