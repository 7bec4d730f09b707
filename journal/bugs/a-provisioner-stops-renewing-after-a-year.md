# Nobody was told that a provisioner stops renewing after a year

**Found by** a model tester of roles and orders.

**How it showed.** The manual said that a daily `status` keeps a portal's certificate alive. After a year it did not.

**Cause.** The limit is meant for every role that can change things. The manual and `credentials` gave it only to admins.

**Fix.** Both now say so, and `credentials` asks the same rule as the authority. The limit itself is unchanged.

**Dropped.** To renew for ever, as the manual had promised. A stolen certificate that can delete clusters would then never end by itself.

**Tests.** `cli` `TestCredentialsSayWhetherTheyEndInAYear`.
