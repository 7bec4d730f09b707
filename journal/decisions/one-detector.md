# One detector

**Problem.** Failure detection was in `contact`, `liveness`, `plan` and four files of the operator. A machine could be late, overdue, suspect, silent
or cut off. "Suspect" had two meanings, and "overdue" was both a length of time and a state. The waits were separate constants, so there was no one
thing to turn for faster detection. The seeded simulation ran none of it, since half of it read the clock.

| option | for | against |
| --- | --- | --- |
| Keep the pure rules for one machine, and let each caller do the rest | No change | The sweep, the allowance and the other operators' word are where the bugs were, and the seeds would need a copy of them |
| A judge with no lock, behind one lock in the operator | The plainest | At 10,000 machines 20,000 reports a second would queue behind the sweep. The operator had already given up one lock for that reason |
| **A judge with a lock for each machine, that is told the time** | The operator and the seeds run the same code | `core` imports `sync` in one file |

`detect.Judge` has four states in one order: heard, late, suspect and silent. Being cut off is not one of them, since it is about the operator's own way to
a live machine. A place's health is a second, separate verdict ([leaving a sick zone](leaving-a-sick-zone.md)). `detect.SurveyOf` sums up a cluster's reports,
and has the questions that the reconciler asks of them.

The waits are constants, and multiples of `detect.Timeout`. We first meant to make that a field of `Timing`. But members and agents have no such setting, so an operator
that shortened its own waits would only have suspected them between two beats. `Timing` has what an operator can really choose: when a machine is given up, and
whether reports are sparse.

The move changed one thing: a machine that was never heard is now suspect too once it is silent. It was not meant to gain speed, and we did not compare that.

## A leader that stutters

**Problem.** A leader that was stopped for 400 ms in every 500 kept its place for 3 to over 30 s. A member judged its own pauses by how late a 500 ms timer fired.
The stops kept step with that timer, so it was late by anything from 0 to 400 ms, depending on their phase, and by about the same each time. It took 300 to count.

| option | for | against |
| --- | --- | --- |
| A quicker timer | Simple | It would wake each of 17,000 idle members more often |
| The gaps between Raft's ticks | They come every 100 ms anyway | A slow sync holds the ticks up too, and would count twice |
| The followers time the leader's heartbeats | They see what clients see | They can't tell its pauses from their own, or from the network's |
| **The ticks, with a timer that each tick puts off** | The timer fires only while Raft waits, and then shows that the process runs | |

That alone would not have been enough. The waits after it added up to between 5.5 and 7 s on paper: two pauses, a report, 1 s before a routine look, the look, 1 s
of grace, another look and the hand-over. Three long pauses in 4 s are as good as that grace, so a leader that says it has had them gets none.

| build | until another member leads, on a shared 32-core host |
| --- | --- |
| 9e8158b, ten runs | 3 to over 30 s |
| The ticks, and no grace; four runs | 2.4 to 2.9 s |
| And no wait before the first look; twelve runs | 1.9 to 2.4 s |
