{{- if .Values.tenantNamespaces }}
# The controller serves each namespace that has the label requorum.dev/fleet={{ .Release.Namespace }}.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: requorum-controller-{{ .Release.Namespace }}}
rules:
  - {apiGroups: [""], resources: [namespaces], verbs: [get, list, watch]}
  - {apiGroups: [requorum.dev], resources: [etcdclusters], verbs: [get, list, watch, patch]}
  - {apiGroups: [requorum.dev], resources: [etcdclusters/status], verbs: [update]}
  - {apiGroups: [""], resources: [services, secrets], verbs: [get, list, watch, create, update]}
  - {apiGroups: [events.k8s.io], resources: [events], verbs: [create, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: requorum-controller-{{ .Release.Namespace }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: requorum-controller-{{ .Release.Namespace }}}
subjects: [{kind: ServiceAccount, name: requorum-controller, namespace: {{ .Release.Namespace | quote }}}]
---
# Whoever may edit or view a namespace may do the same to its EtcdClusters. None may write a status, or give an override.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: requorum-edit-{{ .Release.Namespace }}
  labels: {rbac.authorization.k8s.io/aggregate-to-edit: "true"}
rules:
  - {apiGroups: [requorum.dev], resources: [etcdclusters], verbs: [create, update, patch, delete, deletecollection]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: requorum-view-{{ .Release.Namespace }}
  labels: {rbac.authorization.k8s.io/aggregate-to-view: "true"}
rules:
  - {apiGroups: [requorum.dev], resources: [etcdclusters], verbs: [get, list, watch]}
{{- end }}
