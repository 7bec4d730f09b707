# `explain` spoke of an override that never was

**Found by** a model tester, after it exchanged the contents of two volumes. `explain` said that the writes which an override gave up may be on one, and pointed to `salvage`, which had nothing to print.

**Cause.** It had one sentence for every kept volume, from when only an override kept any.

**Fix.** It asks what `salvage` asks: whether a loss on record, or in the first release's certificates, names the volume. For any other it prints why that was retired and kept. The console shares the words.

**Test.** `cli` `TestExplainNamesAnOverrideOnlyForTheVolumesThatOneGaveUp`.
