# The chart let the controller read every Secret by default

**Found by** a model reviewer of the changes since the last release. It was never released.

**How it showed.** A plain `helm upgrade` gave the controller a ClusterRole over the Secrets and Services of every namespace, which a fleet with no tenant's namespace does not need.

**Cause.** The right came with [tenants' namespaces](../decisions/tenants-namespaces.md), and the value `ownNamespaceOnly` took it away.

**Fix.** The value is now `tenantNamespaces`, and grants it. The controller's flag turned round too.

**Option that lost.** To make `ownNamespaceOnly` true by default. `helm upgrade --reuse-values` takes the old chart's defaults, in which the value is missing, and that counted as false.

**Test.** `kubernetes` `TestOnlyAValueThatIsSetGrantsRightsInOtherNamespaces`.
