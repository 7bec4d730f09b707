# A store that hung held five commands for good

- **Found by** a model tester of the operator's tools, with a proxy in front of SeaweedFS that stopped forwarding.
- **How it showed.** `backups`, `backup`, `delete` and both kinds of `restore` were still waiting after 300 s. When the store woke, the deletion and the restore in place were carried out, 294 acknowledged writes later.
- **Cause.** Those calls have no time limit, since a transfer may be large, and nothing ended a call to the store that made no progress.
- **Fix.** Every call to a bucket or a directory is given up after 30 s without progress. Progress is any byte of a request or a reply, so a slow part of an upload is not ended. Time that goes to the throttle
  or the local disk is not counted, and a whole upload gets time for its sync. The five commands now fail after 30 to 91 s, and nothing follows when the store wakes.
- **A first mistake.** What a socket has taken leaves it unseen, so a slow link could pass for a stall. A request now also gets the time that its last 8 MiB need at 64 KiB a second.
- **Not chosen.** A limit on the whole command would end large transfers. A time-out in the HTTP client would be tried three times by the SDK, and does nothing for a mount.
- **Cost.** A call to a mount that hangs can't be ended, so it keeps a thread, up to 1,024 of them. The one write or deletion that the store had been sent may still happen. An upload that is given up leaves its parts in the bucket.
- **Tests.** `backup` `TestEveryCallToAStoreThatHangsFails`, `TestACallToADirectoryThatHangsFails` and `TestNoSlowTransferIsEnded`.
