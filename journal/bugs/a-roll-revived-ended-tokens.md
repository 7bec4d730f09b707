# A roll revived tokens that had ended

**Found by** a model tester of the clients.

**How it showed.** All three members refused a token that had been idle for 370 s. A new quota restarted them one at a time, and the token then wrote at all three.

**Cause.** For its first five minutes a member can't know which tokens were in use, and a token of which nobody knows is taken. A roll left no member that was old enough to know.

**Fix.** A member that starts asks the others for the tokens in use, and for how far back they know. It takes each to have been used for the whole minute in which a use needs no telling, so none ends early.

**Limit.** If all members restart together, nobody is left to ask. Any token is then taken for five minutes, since tokens must outlive restarts. Members of earlier releases don't answer the question.

**Test.** `member` `TestARollRevivesNoToken` failed before the fix, and `TestInheritedLoginsEndNoTokenEarly` has the bounds. The tester's script passes.
