# Salvage of a named volume

A model tester ran `salvage --volume` on each kept volume after an override under load. For a follower that had lagged, it left out
41 acknowledged writes and exited 0. After a restore in place with one member away, it left out all 20.

The command dropped every other volume from its list before it judged the result, so neither a fresher one nor unread voters counted.
It now reads the named volume, judges by all that the same override gave up, and exits 3 with the name of the one that goes further.

Positions are compared, not writes, so it also exits 3 if the other volume's further entries are only the gate's.

`TestSalvageReadsWhatHoldsMostOfTheLostHistoryAndSaysWhatMayBeMissing` shows it.
