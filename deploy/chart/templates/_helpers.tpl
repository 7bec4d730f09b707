{{- define "requorum.operatorZones" -}}
{{- $zones := .Values.operatorZones | default .Values.zones -}}
{{- if not (has (len $zones) (list 1 3 5)) -}}
{{- fail "set zones, or operatorZones, to 3 or 5 values of topology.kubernetes.io/zone" -}}
{{- end -}}
{{- join "," $zones -}}
{{- end -}}

{{- define "requorum.backupURL" -}}
{{- $url := .Values.backups.claim | empty | ternary .Values.backups.url "/backups" | required "set backups.url, or backups.claim" -}}
{{- if .Values.backups.keySecret -}}
{{- $url = printf "%s%s%skey=/backup-key/backup.key" (hasPrefix "/" $url | ternary "file://" "") $url (contains "?" $url | ternary "&" "?") -}}
{{- end -}}
{{- $url -}}
{{- end -}}

{{- define "requorum.pod" -}}
enableServiceLinks: false
priorityClassName: {{ .Values.priorityClassName | default (print "requorum-" .Release.Namespace) | quote }}
{{- with .Values.imagePullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end -}}

{{/* It takes a part's values, and the labels that the chart itself needs. */}}
{{- define "requorum.podMetadata" -}}
labels: {{ merge (last .) ((first .).podLabels | default dict) | toJson }}
annotations: {{ (first .).podAnnotations | default dict | toJson }}
{{- end -}}

{{- define "requorum.affinity" -}}
{{- with .affinity -}}
affinity: {{ toJson . }}
{{- end -}}
{{- end -}}

{{- define "requorum.container" -}}
image: {{ .Values.image | quote }}
imagePullPolicy: {{ .Values.imagePullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end -}}

{{/* A restored copy keeps what Helm wrote, so a pod asks Kubernetes where it is. */}}
{{- define "requorum.namespace" -}}
{name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
{{- end -}}

{{/* The first init container of each pod that would otherwise join the original's fleet from a copy. It takes the chart and the resources. */}}
{{- define "requorum.checkHome" -}}
- name: check-home
  {{- include "requorum.container" (first .) | nindent 2 }}
  command: [requorum-kubernetes, check-home, /data, /join, "--namespace=$(NAMESPACE)"]
  env: [{{ include "requorum.namespace" . }}]
  resources: {{ toJson (last .) }}
  volumeMounts:
    - {name: data, mountPath: /data}
    - {name: join, mountPath: /join, readOnly: true}
{{- end -}}

{{/* A pod with a disk is never given up on by a timer: its node may only be cut off, and still write. */}}
{{- define "requorum.stateful" -}}
tolerations:
  - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute}
  - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute}
  {{- range .tolerations }}
  - {{ toJson . }}
  {{- end }}
readinessGates: [{conditionType: requorum.dev/rejoined}]
{{- end -}}

{{- define "requorum.storeMounts" -}}
{{- with .Values.backups.secret }}
envFrom: [{secretRef: {name: {{ . | quote }}}}]
{{- end }}
volumeMounts:
  - {name: data, mountPath: /data}
  - {name: tmp, mountPath: /tmp}
  {{- if .Values.backups.claim }}
  - {name: backups, mountPath: /backups}
  {{- end }}
{{- end -}}

{{- define "requorum.storeVolumes" -}}
- {name: tmp, emptyDir: {}}
{{- with .Values.backups.claim }}
- {name: backups, persistentVolumeClaim: {claimName: {{ . | quote }}}}
{{- end }}
{{- end -}}

{{- define "requorum.claim" -}}
- metadata: {name: data}
  spec:
    accessModes: [ReadWriteOncePod]
    {{- with .storageClass }}
    storageClassName: {{ . | quote }}
    {{- end }}
    resources: {requests: {storage: {{ .storage }}}}
{{- end -}}

{{/* An old gateway stays until Kubernetes has led every Service to the new one. A fleet from before release 0.1 may have one for each cluster. */}}
{{- define "requorum.gatewayOverlap" -}}
{{- $services := 0 -}}
{{- range (lookup "v1" "Service" .Release.Namespace "").items -}}
{{- if eq (dig "spec" "selector" "requorum.dev/part" "" .) "gateway" -}}
{{- $services = add1 $services -}}
{{- end -}}
{{- end -}}
{{- add (.Values.gateway.minReadySeconds | default 2) (div $services 10) -}}
{{- end -}}
