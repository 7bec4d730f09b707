# A survey remembers what it saw

**Problem.** While a record is unproved, the ledger surveys its volumes every three seconds, and each survey began from nothing. One seed in some thousands lost writes by that. A survey saw a sealed mirror, and blocked
the cluster, since a later generation might have opened on the one volume that was out of reach. The keeper's disk then went back to before the seal. The next survey saw an unsealed majority, and let the old generation go on.

The seal was one case of three. A mirror of a later generation, and a mirror with a commit that no volume had, were forgotten as soon as their keeper fell silent, which takes no rollback at all.
So was whatever had made an operator hold the record, before the first survey.

| option | verdict |
| --- | --- |
| Never lift a block until every volume is read | Simple. But a block for a store that was down, or a keeper that was late, would need a person whenever one disk is destroyed |
| Mark the mirror as sealed in the record | Fixes the one seed |
| **Keep the three facts that count against the volumes: seals, the latest generation and the latest commit** | Each only grows, so a second survey changes nothing, and they end with the doubt |

**What must remain.** A keeper that goes back before anyone has looked. Let two members run on in a zone that is cut off, while the third goes on alone from itself and a sealed mirror. The ledger is then lost, the third's machine is off, and the keeper is
put back to before the seal. Every disk in reach holds, bit for bit, what it would if the third had merely died and nothing had been recovered. To block that would block every mirrored cluster that has one member down at a rebuild.
The store would tell the two apart if it had each generation before it opened, but then a zone's loss would wait for the store. It has the next backup.

**Tests.** `restate` `TestWhatASurveySawIsNotForgotten`; the blow "a seal that a survey saw is undone", with a weakened form under rule 16.
