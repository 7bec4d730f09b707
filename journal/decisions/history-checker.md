# Judging a history that has an outage in it

## The problem

The drill has to prove that no acknowledged write was lost and that reads were linearizable, from what clients saw. A general
linearizability search is exponential in the requests that overlap, and a recovery makes two kinds of overlap:

- Writes that time out. Each may have happened, at any later time. A 12 s demo has about 460 of them, and a
  50 s run of ten clusters about 900.
- Requests that wait for a connection or at a shut gate, and are all answered in the same few milliseconds.

A search that runs out of time proves nothing, so it fails the run. The checker therefore has to be quick on sound
histories and on broken ones.

## What we chose

**Every value is unique and names its write.** It is a token, a length, and a slice of fixed noise that the token picks. So a read says which
write it saw, every byte can be checked, and the record keeps 8 bytes for a 32 KB value.

**Unknown writes are settled before the search.** One that nothing ever saw can be ordered last, so it is left out. One that was seen has a
known revision, and took effect before the first sighting.

**Lost writes are found in the cluster's own log.** After the traffic, a new watch replays every revision. Comparing final values is not
enough: under Zipf 0.99 a lost write to a hot key is soon overwritten. A last write marks the end of the record,
because a write that timed out can still land while the cluster is being read.

**Order across keys is checked from revisions,** without a search: no reply may carry a lower revision than one that arrived before the request was sent.
The same pass, ranking by generation, finds two writable copies.

**The search is guided.** We first guessed that settling the unknown writes was enough, and gave porcupine a plain register for each key. It
passed the demo and the first runs of ten clusters. Then a run with an override timed out. Its hottest key had only 115 answered requests, but 36 overlapped:
5 writes, 13 reads and 18 failed swaps, all released when the gate opened.

| model | that history |
| --- | --- |
| A plain register | not decided in 60 s |
| Writes only in revision order, each after every read of the one before; of the reads of one write, only the first to end and the last to begin | 5 ms, with all the other checks |

Neither change alters the verdict. Revisions are unique and must rise, so every linearization already has that order; and a key holds one content
between two reads that saw it, so the reads in between fit too. Without the first, the search takes a write too early and then tries every subset of the later
reads before it finds out. Without the second, it would do the same among one write's reads whenever a history is really broken.

## How we know that it can fail

- A table of spoiled histories has at least one for each finding, beside sound ones with unknown results and overrides.
- On 20,000 random small histories, some spoiled, the guided model agrees with the plain one.
- Real systems trip it. In a run of ten clusters, restoring from a backup taken 5 s before the fault lost 337 acknowledged writes, and the checker reported those, revisions going
  back and watch gaps. Stock etcd with no fault at all is caught serving stale serializable reads from followers.

## What it can't see

- A cluster that ends blocked can't be read back.
- After an override, history is compacted. A discarded write whose key was written again before the cut leaves no trace, so the rule that only a suffix goes rests mostly on
  the probes, which each have a key of their own.
- Leases, locks and multi-key transactions are not in the traffic.
