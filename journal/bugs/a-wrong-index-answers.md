# A wrong index answers until the next full comparison

**Open.** Found by a model reader of the limits.

**How it shows.** One bit of a key's name is flipped in one member's index. That member says that the key does not exist, beside two right voters, for up to 6 hours. A write that depends on the key makes rows differ, and is caught at once.

**Cause.** Voters match their rows. A read also goes through etcd's index, which is only in memory and has no checksum.

**What was done.** The full comparison [now finds it](a-comparison-missed-a-wrong-index.md), and the member mends itself. Before, it could go unseen until a restart.

**Designs that were not built.**

- Check the rows that a read returns against its range. That can't see a key that is missing, which is the usual symptom.
- Keep a second index, and run each read on both. It doubles the largest use of a member's memory, and a bug in etcd would make both wrong.
- Have a second voter run each read. [A prototype](../decisions/what-a-comparison-cannot-close.md) that only asked, and ran nothing, cost an idle read a quarter more. It also needs a form for transactions and streams, and members of earlier releases could not answer.
- Check the index more often. That only shortens the time.

**Test.** `member` `TestAMemberWithAWrongIndexGivesNoWrongAnswer` is the expected failure.
