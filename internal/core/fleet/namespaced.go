package fleet

import "strings"

// A cluster of a tenant's Kubernetes namespace is named requorum-NAMESPACE--NAME. No resource in the fleet's own
// namespace may have that prefix. The name alone gives the cluster's address, so no table of them can be lost.
const namespacedPrefix, namespacedJoint = "requorum-", "--"

// InNamespace names such a cluster. It is not ok if another namespace and name would give the same.
func InNamespace(namespace, name string) (_ ClusterName, ok bool) {
	whole := ClusterName(namespacedPrefix + namespace + namespacedJoint + name)
	_, again, ok := whole.Namespace()
	return whole, ok && again == name
}

// Namespace undoes InNamespace.
func (n ClusterName) Namespace() (namespace, name string, ok bool) {
	rest, prefixed := strings.CutPrefix(string(n), namespacedPrefix)
	joint := strings.LastIndex(rest, namespacedJoint)
	if !prefixed || joint <= 0 {
		return "", "", false
	}
	return rest[:joint], rest[joint+len(namespacedJoint):], true
}
