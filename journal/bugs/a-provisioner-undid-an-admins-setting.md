# A provisioner undid an admin's setting

**Found by** a model tester of roles and orders.

**How it showed.** A provisioner applied an exported file while an admin changed the fleet's `mirror`. Both exited 0, and the setting was back as in the file.

**Cause.** The role was checked against cached settings, and the write then worked the change out again with no check.

**Fix.** A provisioner's call never writes the settings. A check inside the write would not have been enough: even a write that changes nothing notes its ticket, and an admin's earlier order was then refused as overtaken.

**Test.** `admin` `TestAProvisionersFileTakesNoPartInTheFleetsSettings`, which shows that second form, since it needs no race.
