# A retired volume's log went unread for want of its database

**Found by** a model that read [every irreversible step](../decisions/every-irreversible-step.md), and shown on real processes by a model fixer.

**How it showed.** A recovery went on without some acknowledged writes, inside rule 7's window. The one volume that had them came back with its database missing, and was deleted, though its log was whole.

**Cause.** The commit that is [held against the recovery](an-old-log-went-unread.md) came from the volume's testimony. That has no log if the database can't be opened or the manifest is lost, and none past a bad record.

**Fix.** For such a volume the operator asks the agent for the log's last commit alone, which is read past any hole. With no manifest, that entry's term names the generation. A log that can't be read keeps the volume. The same run then kept it.

**Not chosen.** Keeping every volume whose database can't be opened. Each would hold its place until its cluster is deleted, and stop a drain on plain hosts.

**Cost.** One more read of such a volume's log, and a new call, `agent/commit`.

**Tests.** `operator` `TestARetiredVolumesLogIsReadWithoutItsDatabaseOrManifest`, which failed without the fix, `agent` `TestAVolumeThatLostItsDatabaseShowsWhatItsLogCommitted`, and `etcddir` `TestALogShowsItsLastCommitPastDamageAndWithNoDatabase`.
