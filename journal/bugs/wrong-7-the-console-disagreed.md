# wrong-7: the console disagreed with the commands

**Found by** a model that read the console in a browser.

**How it showed.** It left out a blocked cluster's guaranteed index, suggested a command that exited 2, and showed no incident while a cluster refused writes.

**Cause.** The page worded its own summary and advice, and no test compared them with the commands'.

**Fix.** It shows the words of `status`, `explain` and `plan`.

**Test.** `TestTheConsoleAgreesWithTheCommands`.
