# A change of labels hid a shorter retention

**Found by** a model tester of roles and orders.

**How it showed.** One call changed a label and cut `retention` to an hour. Neither the event nor the log named retention.

**Cause.** The text was cut at 400 characters, and began with all the labels, twice.

**Fix.** It names only the labels that changed, and each field is bounded by itself. An event may have 1,200 characters, which holds every field.

**Test.** `admin` `TestLabelsCrowdNoOtherChangeOutOfAnEvent`.
