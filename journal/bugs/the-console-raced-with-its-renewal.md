# The console raced with its renewal

**Found by** the race detector, in a rehearsal of CI. `TestACommandThatRunsOnOrFailsRenewsItsCertificate/console` failed once.

**Cause.** A command's certificate is renewed in the background from its start. The console then told the same client to stay with one operator, by a plain field that had to be set before any call.

**Fix.** The field is atomic, and may be set at any time.

**Test.** That test shows it under `-race`, but only when the renewal's call falls between the two.
