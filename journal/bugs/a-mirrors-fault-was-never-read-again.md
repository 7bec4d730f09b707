# A mirror's fault was never read again

**Found by** a model tester of the core, in two forms.

**How it showed.** A keeper could not open a mirror's file for a while. An override opened 15 s after it could, without 20 acknowledged writes that the mirror held. And a cluster with no volume left stayed `Blocked` with sound mirrors, until the operators were restarted.

**Cause.** A mirror's testimony had no age. It was taken again only along with a volume's, and here no volume was.

**Fix.** It has its own age. A mirror that is faulty or unsealed is asked again after 5 s. Before an override opens, a fault that may pass stands for 1 s, as a volume's does. A damaged mirror is not waited for.

**Tests.** `TestAnOverrideOpensOnNoOldFailureToReadAMirror`, and the seeded blow "mirrors can be read after an override's decision", with its mutant.

**Cost.** One call to the keeper every 5 s for each such mirror of a cluster that is down. An opening may wait up to 10 s for a keeper that does not answer.
