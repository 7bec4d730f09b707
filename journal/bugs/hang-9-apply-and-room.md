# hang-9: `apply` overfilled the fleet, and a wide file was slow to refuse

**Found by** a model tester; the record does not say of which part.

**How it showed.** `apply` took far more members than there was room for, and an existing tenant then could not recover from a zone's loss. The time to refuse a
file with many fields grew with their square.

**Cause.** Room was checked against the file's own topology, and not against the fleet. The YAML parser is quadratic in a mapping's size.

**Fix.** `apply` asks the scheduler for its machines, and exits 3 if the members would not fit. A file's shape is checked before it is parsed.

**Tests.** `TestApplyTakesNoMoreMembersThanTheFleetHolds`. `TestAWrongFileGetsItsLineAndCause` has the wide files.
