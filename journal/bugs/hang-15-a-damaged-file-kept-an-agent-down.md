# A damaged file kept an agent down (hang-15)

**Found by** a model tester of grey failures.

**How it showed.** With `floors.json` cut short, the agent exited at each start, and its machine was lost to the fleet until a person deleted the file.

**Cause.** Refusing to start was the only alternative to taking the file for empty.

**Fix.** The file is set aside, and what it held is unknown. The members that the agent inherits run on, but need a permit for their next start, since a
restart is checked against seals, floors and mirrors that the agent no longer has. A lost floor of the ledger vouches for nothing for 30 s.

**Cost.** Such a member's first crash waits for an operator.

**Wrong guess.** Ending the agent's watch of those members looked simplest, but the watch is also what gets them their leases.

**Test.** `TestAnAgentWhoseSealsAreLostRestartsNoMemberWithoutAPermit`.
