# Until the controller has put its finalizer on, a deletion would take the object and leave the data.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: requorum-deletions-{{ .Release.Namespace }}}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - {apiGroups: [requorum.dev], apiVersions: ["*"], resources: [etcdclusters], operations: [DELETE]}
  validations:
    - expression: >-
        oldObject.?status.?fleet.orValue('') != '{{ .Release.Namespace }}' || !has(oldObject.status.uid) || oldObject.spec.deletionPolicy != 'Delete' ||
        has(oldObject.metadata.deletionTimestamp) || 'requorum.dev/delete-data' in oldObject.metadata.?finalizers.orValue([])
      message: the controller has yet to see that the deletionPolicy is Delete. Try again once it runs, or set Retain
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: requorum-deletions-{{ .Release.Namespace }}}
spec:
  policyName: requorum-deletions-{{ .Release.Namespace }}
  validationActions: [Deny]
