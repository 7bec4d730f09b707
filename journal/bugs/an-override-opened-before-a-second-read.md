# An override opened before a volume was read again

**Found by** the seeded simulation, after a change had moved its draws.

**How it showed.** An override opened though a majority was sound and in reach. One of those volumes had had read errors until a moment before.

**Cause.** A failed read is dropped after a second, so that the volume is read again. But the opening waited for that read only as long as for the seals, and that wait had ended long before.

**Fix.** The second read has a wait of its own.

**Test.** `TestAimedBlows`: seed 53 of "survivor is frozen amid a save".
