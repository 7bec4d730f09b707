# One failed read condemned a mirror

**Found by** a model tester of disk faults.

**How it showed.** A keeper's disk failed one read during a recovery. The cluster stayed blocked until that agent was restarted.

**Cause.** Any error from reading a tail, or from undoing a failed save, was recorded as damage. One from loading the mirror was never tried again.

**Fix.** Only wrong or missing bytes are damage. After any other error the mirror is `unchecked`, and what failed is tried again whenever the mirror is asked for.

**Wrong guess.** Just returning the error would have a disk that keeps failing chosen as the donor for ever.

**Cost.** None.

**Tests.** `keeper/unread_test.go`.
