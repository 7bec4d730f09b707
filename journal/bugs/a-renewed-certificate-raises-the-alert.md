# A renewed certificate raised the alert

**Found by** a model tester of roles and orders.

**How it showed.** Machines and gateways renewed on time, and `requorum_certificate_end_timestamp_seconds` kept the old end until it passed.

**Cause.** An operator saw only the certificate that had opened a connection.

**Fix.** The operator that renews a machine's or gateway's certificate reports the new end, and the rule takes the highest. A person or program whose certificate is due is asked to connect again after each call, which costs a handshake until it has renewed.

**Dropped.** Never to lower anybody's end. That would hide a program which uses a stale copy of a directory that is renewed elsewhere.

**Later.** While the operator that signed a renewal was down, the others reported the old end. So a machine or gateway whose connection shows a certificate that is due is asked to connect again too, at most once an hour, and never once that has run out.

**Tests.** `admin` `TestAnOldConnectionHidesNoRenewal` and `TestAnOperatorThatDidNotSignARenewalReportsItsEnd`.
