# The simulation forgot what a leader had queued

**Found by** a run of 40,000 new seeds, from 7000001, on 1e9c9a64. Only seed 7008914 failed: "a deposed leader has its write in another place".

**How it showed.** A leader said that its term had ended whole, at entry 137. A follower then logged entries 139 to 142 of that term.

**Cause.** The model was wrong, and not the product. The leader had appended those entries while it waited for a save, and Raft had queued them for a follower. The next leader's entries replaced them before they were saved, but the queued message was still sent. A real member notes what it sends as well as what it saves (`noteSent`), and the model noted only what it saved.

**What I checked.** A real member vouches only once Raft's loop has finished the batch that commits the later term. That batch has sent all that was queued.

**Fix.** The model notes what it sends too. The checker is unchanged, and the seed passes on that commit with this change alone.
