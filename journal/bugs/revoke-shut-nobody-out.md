# `revoke` shut nobody out

**Found by** a model tester of the manual.

**How it showed.** `revoke admin/dana.lee` printed "Revoked", while `admin/Dana.Lee` went on opening clusters.

**Cause.** Any string was stored, and compared exactly.

**Fix.** Names are compared without letter case. Credentials are issued offline, so an unknown name can't be refused. The command says that nobody has called under it lately, and names the nearest who has.

**Cost.** Two people whose names differ only in case are now revoked together.

**Tests.** `admin` `TestARevocationIgnoresLetterCase`, and `cli` `TestRevokeNamesTheNearestToANameThatNobodyUses`.
