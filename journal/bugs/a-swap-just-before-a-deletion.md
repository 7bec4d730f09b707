# A swap just before a deletion

**Found by** the seeded simulation, disaster 4662. The checker then [excused it](../decisions/counting-excuses.md).

**How it shows.** An agent clears a volume for deletion, a person puts another tenant's directory in its place, and the scheduler destroys that. The excuse said that nothing can check later. That was wrong.
The checker also looked only as the call was made, and so missed the longer time for which it is under way.

**Cause.** The check and the removal were two steps on one path.

**Fix.** A `Delete` names its owner. The machine renames the directory out of its place, reads the manifest and the log there, and puts it back if either is another cluster's. A crash in between leaves it in `unchecked/`, and the next start puts it back.
This covers a volume that was not mounted when it was looked at, too, which had no check at all.

**Tests.** The platform contract's "a deletion spares another cluster's data", on plain hosts and the simulation, and `TestACrashBeforeADeletionsCheckLosesNothing`.
The seeded checker has lost its excuse, and checks as the volume is destroyed. Its weakened form is "only the agent checks whose data a deletion destroys".

**Cost.** Two small reads. A machine of an earlier release still has only its agent's check.
