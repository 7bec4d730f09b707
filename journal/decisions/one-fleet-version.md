# One fleet version that only rises

**Problem.** Until release 0.1, every upgrade kept its way back open for ever, and any earlier program could turn up beside the new one. Nothing said when the last old program had gone. That had three costs.

- New states hid in old fields, because an old operator stops at a field that it does not know. "This deletion owes its last writes" was `Baseless == MaxUint32`. Every other reader of `Baseless` then had to be right about that value by luck: a rebuild could assign the field, and `triedArchive` took it for a generation.
- Operators found out what another part could do by trying it. Before an override, every agent in the fleet was sent a rewrite of a volume that could not exist. Before a deletion, every operator was asked whether it had an unrelated call. Commands, the adopter and gateways repeated requests in older terms when they were refused.
- Of the 391 bugs that were found between the last two releases, 18 were about earlier programs, and six of the known issues were.

The next changes, such as a recovery that an agent carries out, can't hide in old fields at all.

## The options

| option | why not, or why |
| --- | --- |
| Go on hiding states, and probing | It has the costs above, and each release adds to them |
| Each part lists its capabilities, and each feature checks the parts that it involves | A cluster's record is read by any operator, and its volumes can move to any machine, so "the parts involved" is the whole fleet. It also never ends the way back, so no old form could ever be dropped |
| Raise the version by itself once every part is new | The way back would end at the moment of the last restart, which is just when a person may want it |
| **One version, raised by a command** | Chosen. It is what CockroachDB and etcd do. There is one question to ask, and a person chooses when the way back ends |

Only the last release's programs may run beside this one. Data is another matter: samples of all four releases are opened by tests.

## Where it is kept

It is a field of the ledger's settings, absent at 0.1. That choice also stops old operators for free, since they refuse settings with an unknown field. A new fleet's replicas note in their manifests that they were founded at 0.2, and the ledger's first start writes the settings in the same transaction. We first meant to infer "new" from a ledger with no starts, but the first release recorded no starts either.

Agents keep it beside their copy of the policy, and every copy of a record carries it. A rebuild takes the highest that it finds, and one witness is enough, though the policy needs two. A version that is wrongly high only ends the way back, and one that is wrongly low drops fields. If every witness is away at the rebuild, the operators raise it again when the first machine returns. A separate marker in the backup store was considered and left out: whatever the store has in the new form already says so itself.

**A trap.** The encoder takes the version from the operator's cache, which can lag. An operator could read a record linearizably just after another had written a new field, and then write it back in the old form, without that field. So while a fleet's version is behind, a read that bypasses the cache reads the settings too. The version in memory also never falls when the cache is emptied.

## One encoder

`fleet.Cluster` must not have an `UnmarshalJSON`, since the ledger's strict decoding does not reach through one. So the old form is a copy of the same type with the new fields moved or cleared, in `core/fleet/oldform.go`. Copies of a record go to volumes, to the store and into requests, so they carry their version and encode themselves. A test fills every field by reflection, encodes the old form, and compares its field names with a list that was generated from 0.1's own types. A forgotten field therefore fails a unit test, and not a customer's rollback.

| hidden state | now |
| --- | --- |
| `Baseless == MaxUint32` | `Deletion.LastWritesOwed`. The encoder writes the old form until the version is raised |
| The epoch and the count of rebuilds, in a start's ID | `fleet.StartID` has them as fields. Its text is the same at every version, since holders compare IDs that were written years apart, and a second form would give each ID two spellings |
| A capability in a heartbeat's vote field | Nobody reads it, since every member of 0.1 has the capability. Leaders still write it, for followers of 0.1 |

## Knowing when every part is new

`upgrade finish` asks each operator and agent afresh, and does not trust reports, which may be old. An agent answers for its members, because a member outlives the agent that started it, and a paused cluster's members are never restarted. Gateways have no port to ask at. So each call now names its caller's release in a header, which 0.1 ignores, and operators remember their gateways' last calls for 15 s. A gateway that is off can't be seen at all. That does no harm, since a gateway only reads replies.

A part that is silent stops the raise, unless a person adds `--confirm-stopped`. Always refusing would be simpler, but a fleet of a thousand machines nearly always has one off.

That makes an old machine possible after the raise. We considered having the agent write a file that 0.1 can't read, so that it would not start. But a machine that was off for the raise has no such file. So the operators refuse its calls. That alone was not enough: the machine would still answer their probes, and count as alive. A probe of such a machine therefore counts as unanswered.

Releases before 0.2 don't name themselves, so one probe remains, in `control/upgrade`: it tells 0.1 from the earlier ones, in order to refuse those with a useful message. An operator exits only if every other operator that answers is that old. If one were enough, a single stale operator could keep the good ones from restarting.

## What it costs, and the proof

While the version is behind, each operator asks every part once in 5 s. Afterwards nobody asks. That was not measured on a large fleet.

`FROM=35b5c1e1 scripts/hosts-drill` runs under load through all of this: a zone's death at 0.1, half an upgrade with a frozen zone, the rest of it, the way back, a zone's death under 0.1 on what 0.2 had written, a second upgrade, the raise, and another zone's death. It checks every request.

It first passed with 6 clusters on 12 machines, on four cores of a busy host. Of 32,395 acknowledged writes none was lost, and no request failed outside the four faults. The longest wait in a step of the upgrade or of the way back was 0.5 s. `test/acceptance/upgrade_test.go` runs the real programs of 0.1 and of the release before it through the refusals, and goes back after a restore, a deletion and a rebuild.

On Kubernetes, a fleet of 0.1 was upgraded and rolled back under load, once. That run was stopped during its second upgrade, so the chart's value has not yet been seen to raise a real fleet's version.

## What went wrong

- The first test of the trap above passed without the fix, because the cache was never behind. It now holds the cache up.
- The chart's schema listed both `"0.1"` and `0.1` in one enumeration. Helm takes those for equal, and refused the whole chart. No unit test runs helm, so only the Kubernetes drill showed it.
- The simulated store has a gateway's role, and was at first named as a gateway that had to be upgraded. Only calls for routes count now.
- One sample keeps a deletion half done by a pause, and its test relied on that pause. The test failed an hour later, when the pause ran out.
