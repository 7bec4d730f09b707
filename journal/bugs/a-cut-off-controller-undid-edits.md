# A controller that was cut off undid later edits

**Found by** a model tester of Kubernetes and the API.

**How it showed.** A retention of 720 h went back to 1 h, while the object said `Synced`.

**Cause.** A controller that had lost the API server could not note that it had applied a spec, so it applied its cached one again on every pass, beside its successor.

**Fix.** An apply draws its ticket, and then reads the object from the API server. Any later edit's order has a later ticket.

**Cost.** Two reads for each apply.

**Test.** `kubernetes` `TestAControllerThatIsCutOffAppliesNothing`.
