# A console let its certificate run out

**Found by** a model tester of roles and orders.

**How it showed.** `console` and `status --watch` ran through the end of their certificate. Only the authority's holder could then replace it.

**Cause.** A command renewed only after it had ended well. So a daily `status` that exits 1 renewed nothing either.

**Fix.** Every command renews while it runs, and after it, unless no operator answered or the certificate was refused.

**Tests.** `cli` `TestACommandThatRunsOnOrFailsRenewsItsCertificate`.
