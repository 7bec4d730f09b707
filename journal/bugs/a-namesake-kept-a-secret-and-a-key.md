# A namesake kept a deleted cluster's Secret and key

**Found by** a model tester on Kubernetes.

**How it showed.** After `kubectl delete --cascade=orphan` with `deletionPolicy: Delete`, a new cluster of that name was `Available`, and its Secret had the old
cluster's certificate, so every call failed. After a cascading delete the new Secret had the old one's private key.

**Cause.** Three things went by the name alone: whether a Secret was still good, the key in a client's directory, and which row of the fleet an `EtcdCluster` showed.

**Fix.** A Secret is renewed unless its certificate names the object's own cluster. A directory gets a new key when its last certificate was for another
cluster, for `requorum env` too. The fleet's rows have the UID, and an object whose cluster has given way to a namesake says so, is `Unknown`, and changes nothing.

**Not chosen.** To let such an object follow the namesake, as a change of its spec used to. Its `deletionPolicy` would then destroy a cluster that nobody put under it.

**Cost.** After `delete` and `import` under an `EtcdCluster` that stays, a person must create that object again.

**Tests.** `TestASecretThatADeletedClusterLeftGetsANewCertificateAndKey`, `TestAnObjectIsNotGivenANamesakeOfItsCluster`.
