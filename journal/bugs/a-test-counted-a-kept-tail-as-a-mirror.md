# A test counted a kept tail as a mirror

**Found by** a rehearsal of CI. `TestAnAgentCrashesAroundEveryHotStep/the_top-up` waited for eight minutes for a cluster that was whole.

**Cause.** The test wanted every mirror on record to be in force. A crash had made the recovery a cold one, and an old leader had rejoined with entries that nobody else had. Those are now kept on purpose, as a sealed mirror that stays until a person lets it go.

**Fix.** The test was wrong. It now leaves out a mirror that is kept for its tail, and still refuses any other that is left over, or that holds missed writes.

[A review](../decisions/a-fourth-review-of-changed-tests.md) then narrowed that to a tail which the certificates do not rule out.
