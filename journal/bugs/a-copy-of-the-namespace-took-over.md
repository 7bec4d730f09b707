# A copy of the namespace took the original's machines over

**Found by** a model tester of Kubernetes.

**How it showed.** A namespace was restored under another name, with its Secrets and copies of its disks. Within a minute the original's fleet had all six machines at the copy's addresses.
Three of five clusters were blocked, and the other two read `Healthy`.

**Cause.** The copy has the original's authority, token and operators' addresses, and a Service's address works from any namespace. A machine's pod joins with `--confirm-stopped`, which is
true only as long as one claim has its disk. The copy's operators had the original's identities. If it was installed with Helm, its controller was an admin of the original's fleet, with the
original's deletion policies.

**Fix.** No two Services have one address. So the controller starts only if a Service of its own namespace has an operator's, and then names that namespace in the Secret `requorum-join`.
Every other pod first compares that with its own. Pods learn their namespace from Kubernetes, since a restore keeps what Helm wrote. A copy of the disks alone founds a fleet of its own, so an
operator also compares its disk's authority with the Secret's, as `join` does for a machine.

| option | why not |
| --- | --- |
| The namespace's name on each disk | A copy without the disks would still add its machines to the original's fleet, and take their members along when it is deleted |
| The namespace's UID | It would refuse the restore of a namespace that is gone |

**Cost.** One more init container in each pod.

**Test.** `kubernetes` `TestNothingRunsInACopyOfTheNamespace`, and a step of `scripts/kubernetes-drill` for the chart.
