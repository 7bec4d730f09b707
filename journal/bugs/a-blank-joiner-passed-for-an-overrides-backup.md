# A blank joiner passed for an override's backup

**Found by** the seeded simulation, under a new blow. It was not shown on real processes.

**How it showed.** An override chose a backup. Its source kept crashing, and a person gave a second override. The next generation then began from a joiner that had started and had yet to get any data, so it lacked all that the plan guaranteed.

**Cause.** A volume counted as what an override chose if its log ended where that origin's did. A backup's origin has no log, and nor has a blank joiner.

**Fix.** That match is not made for an override from a backup. The rules of evidence are now version 10. A certificate that made this mistake no longer passes `audit`, which is right.

**Test.** Seed 1023 of "ledger lost with its list of machines", as a weakened form under rule 10.
