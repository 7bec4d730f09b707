# A cancelled lock call wrote behind a shut gate

**Found by** a model reader of the member's code.

**How it showed.** A waiting `Lock` or `Campaign` that ended deleted its key without asking the gate. So a member whose serving lease had run out still proposed a write. Five tries could also end inside one outage, and the key then stayed for as long as its lease.

**Cause.** The deletion runs after its call has left the gate.

**Fix.** Each try waits for an open gate, however long that takes. A late deletion is safe, since it compares the key's last put.

**Cost.** A cancelled call keeps a goroutine while the gate is shut.

**Test.** `TestACancelledCallLeavesItsQueueOnlyThroughAnOpenGate` failed without the fix.
