# The product shows where its time goes

**Problem.** [The table for release 0.1](where-the-time-goes-in-0.1.md) needed a patch of timers and a dozen scripts. A person with a slow recovery in production had only a line in one operator's log. The drill's own polling was also 16% of the operators' profile during the recoveries that it timed.

## Where the stages are kept

| option | verdict |
| --- | --- |
| In the certificate | It is written in the middle of the recovery, so it could have only the first half. It must not change afterwards |
| In the record, with the opening | That adds bytes to a write on the way to the first client's, and lacks the gate |
| In the operator's log, as before | It is lost with the host, and a drill on other hosts can't read it |
| **Under a key of its own, beside the certificate** | One small write, once no operator has a gate left to open. Release 0.1 never reads that key, so it needs no new version of the fleet |

The price is that an operator which stops within those seconds loses the timeline. All times are from one operator's clock. The members' own parts, such as each sync of a carry, are not in it.

## The drill

The least possible time is counted from a round trip and a sync that the drill times before its traffic starts. It is the bound of the hardware, and not of today's design, which takes 16 round trips and 17 syncs.

Hosts are sampled every 50 ms from `/proc`. Having agents keep such samples would have cost every idle fleet CPU, so other hosts run `drill meter`, and `drill merge` reads their files.

We first meant to stop the drill's polling for a fixed two seconds. That would have hidden the time to a second voter, which can be under one. It now stops only until its clusters take writes. A shard also asks only for its own clusters, where it used to fetch the whole fleet.

