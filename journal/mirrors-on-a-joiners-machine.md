# Two mirrors stayed on a joiner's machine

**Found by** a model tester of the placement of new clusters. It is open, and costs availability only.

**How it showed.** With two of a zone's three machines dead, one new cluster in four had both of its first mirrors on its third member's machine.

**Cause.** A keeper is ranked by its distance from voters and learners before joiners are counted, so the joiner's zone looks empty. Nothing moves the mirror later.

**Not tried.** To count joiners in the rank. That moves every draw of the seeded simulation.
