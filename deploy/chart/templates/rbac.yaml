{{- range $name, $part := dict "controller" .Values.controller "operator" .Values.operators "machine" .Values.machines "gateway" .Values.gateway }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: requorum-{{ $name }}
  annotations: {{ $part.serviceAccountAnnotations | default dict | toJson }}
---
{{- end }}
{{- range list "controller" "operator" }}
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: requorum-{{ . }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: requorum-{{ . }}}
subjects: [{kind: ServiceAccount, name: requorum-{{ . }}, namespace: {{ $.Release.Namespace | quote }}}]
---
{{- end }}
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: requorum-controller}
rules:
  - {apiGroups: [requorum.dev], resources: [etcdclusters], verbs: [get, list, watch, patch]}
  - {apiGroups: [requorum.dev], resources: [datalossoverrides], verbs: [list, watch]}
  - {apiGroups: [requorum.dev], resources: [etcdclusters/status, datalossoverrides/status], verbs: [update]}
  - {apiGroups: [""], resources: [services, secrets], verbs: [get, list, watch, create, update]}
  - {apiGroups: [""], resources: [services], verbs: [delete]}
  - {apiGroups: [""], resources: [pods], verbs: [list, watch, patch]}
  - {apiGroups: [""], resources: [pods/status], verbs: [update]}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
  - {apiGroups: [events.k8s.io], resources: [events], verbs: [create, patch]}
  - {apiGroups: [apps], resources: [statefulsets], verbs: [list, watch]}
  # To replace an operator that is stuck on a lost node. No machine's pod or disk is among these.
  {{- range splitList "," (include "requorum.operatorZones" .) }}
  - {apiGroups: [""], resources: [pods, persistentvolumeclaims], resourceNames: [requorum-operator-{{ . }}-0, data-requorum-operator-{{ . }}-0], verbs: [delete]}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: requorum-operator}
rules:
  - {apiGroups: [""], resources: [secrets], resourceNames: [requorum-fleet], verbs: [get, update]}
  - {apiGroups: [""], resources: [secrets], resourceNames: [requorum-join], verbs: [get]}
---
# The UID of that namespace tells the fleet from a copy of it in another Kubernetes cluster.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: requorum-installation-{{ .Release.Namespace }}}
rules:
  - {apiGroups: [""], resources: [namespaces], resourceNames: [kube-system], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: requorum-installation-{{ .Release.Namespace }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: requorum-installation-{{ .Release.Namespace }}}
subjects: [{kind: ServiceAccount, name: requorum-operator, namespace: {{ .Release.Namespace | quote }}}]
---
# A gateway prefers the members in its node's zone.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: requorum-zones-{{ .Release.Namespace }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: requorum-zones-{{ .Release.Namespace }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: requorum-zones-{{ .Release.Namespace }}}
subjects: [{kind: ServiceAccount, name: requorum-gateway, namespace: {{ .Release.Namespace | quote }}}]
---
# Bind this to the people who may give up acknowledged writes.
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: requorum-override}
rules:
  - {apiGroups: [requorum.dev], resources: [datalossoverrides], verbs: [create, get, list, watch]}
  - {apiGroups: [requorum.dev], resources: [etcdclusters], verbs: [get, list, watch]}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: requorum-author-{{ .Release.Namespace }}}
spec:
  failurePolicy: Fail
  matchConstraints:
    namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace | quote }}}}
    resourceRules:
      - {apiGroups: [requorum.dev], apiVersions: ["*"], resources: [datalossoverrides], operations: [CREATE]}
  validations:
    - expression: object.spec.author == request.userInfo.username
      messageExpression: "'spec.author must be you: ' + request.userInfo.username"
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: requorum-author-{{ .Release.Namespace }}}
spec:
  policyName: requorum-author-{{ .Release.Namespace }}
  validationActions: [Deny]
