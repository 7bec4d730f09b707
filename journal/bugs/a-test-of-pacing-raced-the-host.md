# A test of pacing raced the host

**Found by** CI under load, and explained by a model that audited the tests.

**How it showed.** `TestCopiesThatRunAheadOfTheHostAreHeldBack` sometimes saw two copies end in under 2 s.

**Cause.** The test was wrong. Its senders wrote at loopback's speed until the simulated host noticed them, so the result measured how soon that process was scheduled.

**Fix.** A sender takes a fixed head start, a quarter of its bytes, and sends the rest once its socket is paced. The host must still catch a copy that is under way. The bound rises from 2 s to 2.7 s, of the 3 s that the rest should take.
