# A rack that keeps coming back

**Problem.** In `storm-flapping-rack` a rack dies five times in 52 s. Each cluster needs one volume moved out of it, and there are enough
tokens for that by the third death. Yet the p99 was 39 to 40 s, and the slowest clusters had gone down in the fourth.

The operators' logs showed two faults of ours.

| fault | fix |
| --- | --- |
| A volume that was detached while the rack was dead was attached in the same rack once it was back. Its member still wanted the place that the layout had given it | The layout holds only until a member has run |
| A machine came back while its volume's detach was in flight. The planner sealed that volume, started it and opened a generation on it, and the detach then took the cluster down again | The planner ignores what an agent says of a volume that is being detached |

We first meant to have placement avoid machines that had lately been silent. That needs new state and a new wait. Spreading over zones and racks, which
placement does anyway, was enough.

`requorum drill scenarios/storm-flapping-rack.yaml --seed 1`, once each, on a busy 32-core AMD EPYC VM:

| | p50, s | p99, s | scheduler calls | copied, MB | writes lost |
| --- | --- | --- | --- | --- | --- |
| 370854b | 17.8 | 40.4 | 559 | 21 | 0 |
| b696570 | 15.7 | 24.7 | 450 | 0 | 0 |

A detach can't be withdrawn, so a cluster whose members wake by themselves can still lose them to one that is in flight.
