# Limits of access that stay

A model reviewer listed these from the journal and the manual. Each was checked by reading, and none was run again.

| limit | why it stays | where the manual says so |
| --- | --- | --- |
| A machine's credential for the store reaches every backup | It lies in the store's own permissions. [Short-lived credentials would stop the archive](operators-keep-the-backup-key.md) while the operators are away | [Known issues](../../docs/reference/known-issues.md#access) |
| `etcd grpc-proxy` gives cached reads to any user, and runs all watches under one token | [A member never sees those users](../bugs/what-a-proxy-gets-wrong.md) | [The tenants' page](../../docs/reference/etcd.md#through-etcd-grpc-proxy) |
| A member of 9e8158b that joins after a grant of fewer rights keeps the wider ones | The fault is in that release's program, and [no entry that it reads does the change in one step](a-grant-is-one-entry.md). It needs a machine that still runs 9e8158b after all of a cluster's members were upgraded. Members of ddde32ba read the mark | [Further limits](../../docs/reference/limits.md#wrong-copies) |
| A part that reaches no operator hears of no revocation | It can't tell a partition from an outage of the operators, through which clusters must serve | [Promise 8](../../docs/concepts/promises.md#8-a-tenant-reaches-only-its-own-cluster) |
| An agent that lies about time can keep members serving, or stop them | Every promise assumes that no part lies. Such an agent also holds its members' keys | [Further limits](../../docs/reference/limits.md#while-the-operators-are-down) |
| Only a cluster's last 20 changes are listed | [The ledger must stay bounded](an-api-for-platforms.md). Overrides are kept apart, and the operators' logs have every change | [Monitoring](../../docs/tasks/monitor.md) |
| On Kubernetes, records name `kubernetes` and no person | `kubectl exec` tells a program nothing of who ran it, and a name that the caller typed would prove nothing | [Promise 2](../../docs/concepts/promises.md) |

That a rebuild forgot a fresh revocation [was fixed](../bugs/a-rebuild-forgot-a-fresh-revocation.md). One is still lost if fewer than two of the machines that saved it are in reach, since one machine's word must not shut every admin out.
