# hang-21: a refused certificate counted as a running member

**Found by** a model tester of the control plane.

**How it showed.** A machine came back with a certificate that had run out, so its member could not start. It was not replaced, and after one more machine died
the cluster stayed down, with a sound majority in reach.

**Cause.** The planner takes a refused certificate as proof that the member's machine is alive, and had no limit on that.

**Fix.** A member that only a refusal speaks for is replaced after 60 s, if the others are a well majority: their answers show that the operator's own
certificate is good. With no quorum, such members excuse a lack of commits only if they are a majority by themselves, since any other quorum has a voter that
the operator can ask. Their volumes are still never taken from a machine that answers.

The fault script had passed before this, with [limits on the planner's waits](../decisions/every-wait-ends.md), though its own output said that the member was not replaced.

**Tests.** `TestAMemberBehindARefusedCertificateIsReplaced` and `TestARefusedCertificateDoesNotHoldUpARecovery`. `TestAMajorityBehindRefusedCertificatesIsLeftAlone`
and `TestAMemberThatShowsItRunsOutlastsARefusedCertificate` hold the other side.
