# wrong-4: alarms went unseen

**Found by** a model tester, with stock etcd's directories.

**How it showed.** `rescue` and `import` reported success for data with a `CORRUPT` or `NOSPACE` alarm, and the result refused writes. In a fleet, such a
cluster was listed as healthy and writable.

**Cause.** Alarms are rows of the database. They were copied with the rest, and played no part in a verdict or a cluster's state.

**Fix.** The tools name alarms and drop them, and a member that `CORRUPT` accuses does not count. In a fleet `CORRUPT`
[shuts the cluster](../decisions/detect-and-never-choose.md), and one over its quota is `Full`.

**Tests.** `TestAlarmsAreNamedAndNotInherited`, `TestEveryWordOfADifferenceShutsTheCluster` and `TestStatusIsNotCalmAboutAClusterThatRefusesPuts`.
