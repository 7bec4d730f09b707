# Two remainders of login tokens

**Open.** Found by a model tester of the fixes that keep an ended token ended, and that tell a member of a login which it missed. No further fix was tried, and neither has a test, since each case takes over six minutes.

**An ended token revives.** It had idled for between 5 and 7 minutes when all members were killed. A member notes ended tokens once a minute, and only once they are a minute past their end. A refusal is noted at once, but only by the member that refused.

**A fresh token ends.** A member stalled during a login. The one that took the login restarted before it had told that one, and a zone's death then left only the stalled member. What is owed to a member is kept only in memory. A member that was away could instead fetch the logins when its gate opens again.
