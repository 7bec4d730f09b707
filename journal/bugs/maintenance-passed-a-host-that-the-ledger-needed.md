# Maintenance passed a host that the ledger needed

**Found by** a model tester of upgrades and maintenance.

**How it showed.** With one operator down, `maintenance begin` refused a zone, and passed that zone's only machine. Turning it off took a second operator too.

**Cause.** The check lost an operator only by its name or its zone.

**Fix.** It also loses each operator that shares a host with the machines, unless that host has other machines, and so stays on. `whatif` itself still needs the operator named.

**Test.** `admin` `TestAnOperatorGoesOffWithTheMachinesOfItsHost`.
