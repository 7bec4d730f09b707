# Defragmentations counted on the same room

**Found by** a model tester of stress and disk faults, who had five tenants of 80 MB run `etcdctl defrag` at once, with 230 MB free.

**How it showed.** The disk filled to its last byte, and a neighbour's members crashed.

**Cause.** Each member looked at the free room once, under a lock of its own process.

**Fix.** A defragmentation takes a turn of its machine before it looks. One that would fit 128 times takes none, so that a small tenant's call does not time out behind a large one's.

**Cost.** Large defragmentations on one machine run one after the other.

**Test.** `TestADefragmentationOnAShortDiskWaitsForItsNeighbours`.
