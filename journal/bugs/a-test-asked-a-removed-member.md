# A test asked a removed member whether it had been removed

**Found by** CI, at a load average of about 400.

**How it showed.** `TestALeaderCanRemoveItself` waited a minute, and failed. The leader's log ended with its removal, and its reply was an error with the body cut off.

**Cause.** The test was wrong. The removal worked, and the process ended under the call that had asked for it. The test then asked that dead process for its membership. An operator never relies on this reply: it reads the members again.

**Fix.** The test takes the outcome from a member that stays. Its checks of the write and of the membership are the same.
