# Zeros in a mirror's last save hid damage

**Found by** the model that fixed the flipped bit in a last save, as what its fix left.

**How it showed.** In a package test, a save with 1,100 zeros in its value had one byte altered. The keeper cut it off as torn, and testified without it, though it had been answered.

**Cause.** A sector of zeros was taken for one that was never written, and a tenant's value can hold one.

**Fix.** A save's payload is masked on disk with a fixed pad. Segments have format 2. One of format 1, which no release wrote, counts as damaged.
It costs two copies and a checksum for each save, which was not measured. Searching the checksum for one flipped bit would have needed no new format, but finds no other damage.

A whole sector of zeros still passed for torn. [The fix for that](a-zeroed-sector-passed-for-torn.md) made the mask needless.

**Test.** `keeper` `TestZerosInASaveDoNotMakeDamagePassForATornWrite`.
