# A plan did not say that its copy had lost a dispute

**Found by** a model tester of the operator's tools.

**How it showed.** A person kept one copy. Later every current volume was lost, with the store down. `plan` marked a copy that had been turned down, and said only that it was from before an override.
The override then left the cluster `Disputed`, with no warning.

**Cause.** The plan did not look at the record of the loss in which its volume was given up.

**Fix.** It says that the copy lost a dispute, that its values may be wrong, and that it may take a `keep`.

**Not chosen.** Offering nothing, though it may be the last copy. And clearing its alarm, which would serve values that a person had ruled wrong, on no new word about them.

**Test.** `cli` `TestAPlanSaysThatItsSurvivorLostADispute`, which failed without the fix.
