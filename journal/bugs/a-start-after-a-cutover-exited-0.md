# A start after a cutover exited 0

**Found by** the fixer of [a second adoption that adopted nothing](a-second-adoption-adopted-nothing.md), as what that left.

**How it showed.** A cluster was adopted and moved back to stock etcd at its old address. With that etcd down, or out of reach of the given keys, the same `adopt start` and `adopt cutover` exited 0. The fleet's cluster lacked all that the etcd had taken since.

**Cause.** The old members exit at a cutover, so a true repeat meets silence too. No question can tell the two apart, and any result for one is the result for the other.

**Fix.** The command says what is known. If the adoption was decided before the order and is the same one after it, `adopt start` exits 3 and says that it has copied nothing. A start that comes before the decision, and any repeat of `cutover`, exit 0 as before.

**Not chosen.** To have the operator refuse. An `EtcdCluster` that is made again takes its adopted cluster over by that answer, also under an earlier controller.

**Cost.** A script that runs `start` again after its cutover now gets exit 3. With `-f`, the file's other clusters still go on. Each start makes one more call.

**On Kubernetes.** That fix left a new `EtcdCluster` saying `Adopted` in the same case. The operator now refuses every such start, and the controller takes the cluster over under the stage `TakenOver`, with a message that nothing was copied. So whoever waits for `Following` or `Adopted`, as the manual says, is never told to move clients. The other way was to refuse the object until a person edits it. That lost, because restoring a namespace from its manifests would then leave every adopted cluster without its Secret. The tests are `adopter` `TestAnEtcdThatCannotBeAskedIsNotTakenForFenced` and `kubernetes` `TestOnlyTheSameManifestTakesAnAdoptedClusterOver`.

**Tests.** `cli` `TestAStartAfterTheCutoverSaysThatItCopiedNothing`, which failed first, and `TestAfterACutoverTheOldMembersAnswerNobody` on real processes.
