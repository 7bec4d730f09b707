# A flipped bit in a mirror's last save passed for a torn write

**Found by** the model that was fixing hang-19, from the keeper's own test, which allowed it.

**How it showed.** A keeper that started on a segment whose last frame had one wrong bit cut that frame off, and testified without it. The save had been
answered, so with the member's volume lost an acknowledged write could go.

**Cause.** Any bad frame at the end was taken for torn.

**Fix.** A torn write ends early, or has a sector of zeros. Any other bad frame is damage, and the mirror counts for nothing. A frame's own zeros
are [masked](zeros-in-a-mirrors-last-save.md).

**Tests.** `TestNoAlteredByteLosesASaveUnnoticed` and `TestATornSaveIsCutOff`.
