# A restore counted on what the last release never had

**Found by** a model tester of upgrades, before either feature was released.

**How it showed.** `restore --authority` let in a client that a lost fleet of ddde32ba had revoked. And with new operators and old machines, `restore --all` failed on an unknown field.

**Cause.** An empty list of revoked clients was taken for a whole one. A field that only saves a download was sent to every agent.

**Fix.** A fleet marks its list as kept, and `--authority` is refused without that mark. An agent that can't read a request is asked again without the new fields. It is then given the archive's last time, and its result counts only if it ends at the last entry.

**Tests.** `cli` `TestALostFleetsClientsAreLetInOnlyIfItListedThoseThatItRevoked` and `TestAnAgentOfTheLastReleaseRestoresTheLatestOrNothing`.
