# A rebuild opened an override, though the majority was back

**Found by** a model tester of suspected losses.

**How it showed.** An override had rewritten its source, and waited for the store. The ledger was lost. The store and the whole majority returned before the rebuild, and the cluster then opened without 20 of 20 acknowledged writes. `overrides` no longer listed the override, and `salvage` printed nothing.

**Cause.** A rebuild takes a generation that may have opened for opened. That is the safe mistake for every generation but an override's, which begins without some writes. An old copy of the ledger that had the decision did the same, since a rebuild drops what a lapse needs.

**Fix.** An override's generation shows in the history number of its databases, or in the record. If no record, backup or archive shows that history open, the store decides:

| the store | the rebuild |
| --- | --- |
| Has the record from before the override | Lets the override lapse, if a copy from before it is in reach. The source speaks as the member that it set aside, and the planner puts that back |
| Can't be read, or has no such record | Blocks the cluster, and looks again |
| Has the opening | Takes it for opened, with its loss on record |

The store used to be told before the bridge's upload, which can take minutes. It is now told last. The list of overrides gets an entry for one whose order was lost, unless the store gives the real one back.

**Not chosen.** Carrying the override on. Its order may be lost, and an old copy of the record may be from before a lapse. A lapse loses nothing in either case.

**Cost.** If the majority is still away, the override must be given again. A restore or a `keep` that had not opened lapses too. Volumes that were made for it are kept.

**What must remain.** The ledger is lost between the word to the store and its own write of the opening. A volume whose disk is full opens with no note of it, so the disks then hold what they would if clients had read the new history. To lapse would take their revisions back.

**Tests.** `restate` `TestAnOverrideThatTheStoreHasNotHeardOfLapses` and `TestAnOverrideThatMayHaveOpenedNeverLapses`; `ledger` `TestAnOverrideThatARebuildLetLapseIsListedOnce`; the blow "ledger lost before an override opens", with a weakened form under rule 16. `TestEveryKeySaysWhatARebuildDoesToIt` now makes each new key of the ledger answer the same question.
