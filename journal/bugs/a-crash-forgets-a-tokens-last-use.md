# A crash forgets a token's last use

**Open.** Found by a model tester of logins.

**How it shows.** A member is killed within 10 s of a token's use. The token then counts as idle from an earlier use, so it ends up to a minute early. Its client gets `invalid auth token`, and etcd's own logs in again. A token also ends early if all the members that knew of its last use are lost or silent.

**Cause.** A token's first use in a minute is told to the others and noted at once. Later ones wait for the next sharing, every 10 s.

**Why it stays.** Take two runs that differ only in a use that was answered just before the crash. Unless that use was stored or sent before its answer, the members that remain can't tell the runs apart. Five minutes after the use before it, they must either end the token in both, which is early in one, or take it in both, which revives it in the other. So a fix needs a sync or a round trip more for each call that has a token, and for each message of its streams.

An allowance of a minute was [the first design](a-restart-ended-a-token-in-use.md), and it let ended tokens work. Telling of each use after 10 s would bring the minute down to 10 s, for six times the calls and notes, and would not close it.

**Test.** `member` `TestAUseJustBeforeACrashKeepsItsTokenLive` is the expected failure.
