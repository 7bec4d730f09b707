# A renewed certificate raised the alert

**Found by** a model tester of roles and orders.

**How it showed.** Machines and gateways renewed on time, and `requorum_certificate_end_timestamp_seconds` kept the old end until it passed.

**Cause.** An operator saw only the certificate that had opened a connection.

**Fix.** The operator that renews a machine's or gateway's certificate reports the new end, and the rule takes the highest. A person or program whose certificate is due is asked to connect again after each call, which costs a handshake until it has renewed.

**Dropped.** Never to lower anybody's end. That would hide a program which uses a stale copy of a directory that is renewed elsewhere.

**What remains.** While the operator that signed a renewal is down, the others may report the old end.

**Tests.** `admin` `TestAnOldConnectionHidesNoRenewal`.
