# A member started without the revocations that its agent could not save

**Found by** the author of [the fix for a full disk](a-full-disk-let-a-revoked-client-in.md), which left it open.

**How it showed.** A member that started while its agent could not write the list served a revoked client, until the agent's next lease.

**Cause.** It read only the file. Its voters can give it a serving lease before its agent has told it more.

**Fix.** The agent passes those that the file lacks in the member's environment, and the member turns them away before it opens a port. A program of an earlier release passes over that variable. Over 64 KiB of them, which is some 1,700 keys, still come with the lease.

**Test.** `agent` `TestAMemberStartsWithTheRevocationsThatItsAgentCouldNotSave` failed without it.
