# An event on a quiet watch revived a token

**Found by** a model tester of the clients.

**How it showed.** A token and its watch were left idle for 375 s, and every member refused the token. After somebody else wrote the watched key, every member took it again.

**Cause.** Each message of a stream noted its token as in use, without asking whether it had ended.

**Fix.** A message keeps only a live token live. The watch itself goes on, as in stock etcd.

**Test.** `member` `TestAnEventOnAQuietWatchRevivesNoToken`.
