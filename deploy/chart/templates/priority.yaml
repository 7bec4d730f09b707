{{- if not .Values.priorityClassName }}
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata: {name: requorum-{{ .Release.Namespace }}}
value: 1000000
description: Requorum's pods are evicted after the ordinary ones, which may be their clients.
{{- end }}
