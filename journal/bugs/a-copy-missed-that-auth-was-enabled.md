# A copy missed that auth was enabled

**Found by** a model tester of the clients.

**How it showed.** `auth enable` was run on an old cluster while its copy had fallen behind the old log. The copy caught up from a snapshot with auth off. `backup` exited 0, and its restore let any certificate read every key. Only the cutover noticed.

**Cause.** The catch-up compares the users' revision, and gives the adoption up if that differs. Enabling auth is the one change of users that does not raise it. Disabling does.

**Fix.** If the snapshot has auth on, the catch-up begins with a request to enable it. That changes nothing in a copy that has it on already, so the copy need not say how it stands.

**Not chosen.** To give the adoption up, which would need a new field that members of earlier releases don't send.

**Rerun.** In the tester's script the restore now asks for a login, and the cutover succeeds.

**Test.** `etcddb` `TestACopyThatFellBehindLearnsThatAuthIsOn`, which failed without the fix.
