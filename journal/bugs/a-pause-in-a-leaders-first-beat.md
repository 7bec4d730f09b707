# A pause in a leader's first beat ended leases

**Found by** a model reader, when `TestNoTenantLeaseRunsOutWhileTheClusterIsPaused` failed once: a lease went 0.3 s after an 11 s pause.

**Cause.** The first beat of a term was skipped, since an election starts leases afresh. A pause between the election and that beat
was so never repaid. By reading, nor was one that came while a beat was at work.

**Fix.** The first beat counts like any other, and a beat is due at most one period after the last (`member/tenantleases.go`).

**Test.** The same one. It meets the fault only when its cluster forms within one beat: 3 of 12 runs failed before, and none after. An attempt to stage the second case, by slowing each beat, showed nothing.
