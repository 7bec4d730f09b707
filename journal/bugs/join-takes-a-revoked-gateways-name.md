# `join` and `credentials` took a revoked name

**Found by** a model tester of the manual and public reports.

**How it showed.** A reinstalled host joined under the name of its revoked gateway. `join` exited 0, and the gateway served nobody. `credentials` did the same for a revoked person.

**Cause.** Neither looked at who was revoked.

**Fix.** An operator refuses to enrol such a gateway. `credentials` tries what it has made, and removes it if the operators refuse it. It still works while none answers, and can then take 8 s.

**Tests.** `hosts` `TestARevokedGatewaysNameIsNotUsedAgain`, and `cli` `TestARevokedPersonGetsNoCredentials`.
