# No long lease was granted in mid-upgrade

**Found by** a model tester of upgrades and maintenance.

**How it showed.** Agents of 9e8158b started members from the new program. Every lease of over 60 s then failed, and the error blamed the ledger.

**Cause.** The member waited for its agent to put the TTL on record, which that agent can't do.

**Fix.** Only that agent passes `--fixed-volumes`. Its members grant any lease and report no bound, as that release's own do. The cluster's bound stays unknown until they are restarted under a newer agent, so an override needs `--revoke-leases` meanwhile.

**Test.** `member` `TestUnderAnAgentThatRaisesNoBoundAnyLeaseIsGrantedAndNoBoundIsClaimed`.
