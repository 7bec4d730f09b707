# A rebuilt ledger's first places lacked the store

**Found by** a model tester, once, with no cause known. The model that fixed it showed it in 2 of 2 runs on real processes.

**How it showed.** A site had one machine in each of three zones. Two of them died just after `ledger rebuild` returned, and no order was accepted in the next 80 s. Three seconds later, the same deaths stopped nothing.

**Cause.** A rebuild drops the places, and the first new set has only the holders that have taken a floor. The machines were asked for that, and the store was not. It joined a second later, but a change needs two places of the old set.

**Fix.** A rebuilt ledger asks the store too before it chooses, and waits for it as long as any later call does. The first fix waited only as long as for a machine, so a store that took over a second still joined late.

**Cost.** A store that hangs delays a rebuild by 15 s.

**Test.** `ledger` `TestTheStoreIsAmongARebuiltLedgersFirstPlaces`, which fails without either fix. It reads the first set that was ever written.

**A second reader** found 567e5f3e looser. Its five tries let three tests pass though four rebuilds in five were refused with the store in reach, and two of those tests make no handshake with a store. The rebuild has one try again. The race was in the first handshake with the stand-in store, so the set-up now waits for that connection.
