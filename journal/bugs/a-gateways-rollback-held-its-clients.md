# A gateway's rollback held its clients

**Found by** a model tester of upgrades, with the script `a-gateways-rollback-stops-its-clients-for-10-s`.

**How it showed.** A gateway that was restarted on release 9e8158b logged `address already in use`, and its clients hung for 10 s.

**Cause.** A gateway that stops leaves its ports with a holder. It ran that holder from `/proc/self/exe`, so the ports were held even when the installed program could neither take nor bind them.

**Fix.** The holder is now the program at the path that the gateway was started by. One that is too old has no such command and exits, which closes the ports. The gateway also closes its own end of the meeting before it sends, so that it does not wait for a holder that has gone.

**A wrong guess.** This was left open for a while, in the belief that a fix had to ask the installed program for its release, which would be code kept only for older programs.

**Cost.** If the program's file is missing when a gateway stops, its ports are closed until the next one starts. The messages between a gateway and its holder now cross releases in both directions, and not only in one.

**Test.** `cli` `TestAGatewaysPortsAreHeldByTheProgramThatIsInstalledNow` failed before the fix. In the script, the longest wait for a write fell from over 10 s to 0.2 s at most.
