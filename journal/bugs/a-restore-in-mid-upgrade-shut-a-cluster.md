# A restore in the middle of an upgrade shut a healthy cluster

**Found by** a model tester of upgrades.

**How it showed.** With the operators upgraded from 9e8158b and the machines not, a restore in place sealed every member. The agents then refused its rewrite, and the cluster served nothing. An override hung in the same way.

**Cause.** The rewrite has a field that those agents don't know, and nothing asked them before the seal.

**Fix.** Before either order is taken, each agent in reach is sent such a rewrite for a volume that can't exist. One that can't read it has the order refused.

**Not chosen.** Comparing releases. They have no order, and a restore beside agents of ddde32ba works.

**Cost.** One call to each machine, and up to 2 s if one hangs. An old machine that is silent then, or too slow, is not noticed.

**Test.** `admin` `TestAnOrderThatAnAgentIsTooOldForSealsNothing`.
