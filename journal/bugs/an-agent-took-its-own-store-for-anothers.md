# An agent took its own store for another's

**Found by** a model developer, while rerunning a tester's script on quicker cores.

**How it showed.** A fleet's only operator was paused just after its start. Seconds after it had resumed, `restore --as` was refused because "another installation of this fleet owns its part of the backup store", with the advice to run `store claim`. There was no other installation.

**Cause.** An agent learns its installation's name from the operators, and forgets it when its machine restarts. If none answered, it went on for 10 s with no name, and so took the owner for a stranger. Only a backup asked afresh.

**Fix.** An agent that has no name for that reason asks again when it uses the store for an operator's call, if its last question ended over a second ago. Its own rounds of archiving still wait out the 10 s, so that absent operators don't hold each one up.

**Too eager at first.** It asked at every use. A model tester cut an agent off from the operators in one direction, on hosts that have no name anyway, and a restore took 37 s. It now takes 4 s.

**Wrong guess.** That my change to the catch-up had caused it. The build before did the same.

**Rerun.** The script's restore now succeeds, where it failed in five runs of five.

**Test.** `agent` `TestAnOperatorsCallGetsTheGrantThatNoneWasThereToGive`, which failed without the fix.
