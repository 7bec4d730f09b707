{{- $machines := 0 }}
{{- /* A pool is like the other machines, but for the values that it gives. */}}
{{- $pools := dict "" .Values.machines }}
{{- range $pool, $own := .Values.pools }}
{{- $values := deepCopy $.Values.machines }}
{{- range $key, $value := $own }}{{ $_ := set $values $key $value }}{{ end }}
{{- $_ := set $pools $pool $values }}
{{- end }}
{{- range $pool, $values := $pools }}
{{- range $zone := required "set zones" ($.Values.zones | default nil) }}
{{- $machines = add $machines $values.perZone }}
{{- $labels := dict "requorum.dev/part" "machine" "requorum.dev/zone" (toString $zone) }}
{{- if $pool }}{{ $_ := set $labels "requorum.dev/pool" $pool }}{{ end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: requorum-{{ if $pool }}pool-{{ $pool }}{{ else }}machine{{ end }}-{{ $zone }}
  labels: {requorum.dev/part: machine}
spec:
  replicas: {{ $values.perZone }}
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      {{- include "requorum.podMetadata" (list $values $labels) | nindent 6 }}
    spec:
      {{- include "requorum.pod" $ | nindent 6 }}
      {{- include "requorum.stateful" $values | nindent 6 }}
      serviceAccountName: requorum-machine
      # Kubernetes fills this in otherwise, and it would outlast a rollback to a chart with no such account.
      serviceAccount: requorum-machine
      automountServiceAccountToken: false
      nodeSelector: {{ merge (dict "topology.kubernetes.io/zone" (toString $zone)) ($values.nodeSelector | default dict) | toJson }}
      affinity:
        {{- range $kind, $terms := $values.affinity }}
        {{ $kind }}: {{ toJson $terms }}
        {{- end }}
        {{- if not ($values.affinity).podAntiAffinity }}
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector: {matchLabels: {requorum.dev/part: machine}}
        {{- end }}
      initContainers:
        {{- include "requorum.checkHome" (list $ $values.resources) | nindent 8 }}
        # Each pod joins again, since its address is new. Its node is its rack. Only one pod can have
        # the disk, so the last has stopped.
        - name: join
          {{- include "requorum.container" $ | nindent 10 }}
          command: [requorum, join, /data, --token-file=/join/token, --tag, --confirm-stopped]
          args: [--zone={{ $zone }}, "--rack=$(NODE)", "--host=$(POD_IP)", --capacity={{ $values.capacity }}{{ with $pool }}, --pool={{ . }}{{ end }}]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: join, mountPath: /join, readOnly: true}
      containers:
        - name: machine
          {{- include "requorum.container" $ | nindent 10 }}
          command: [requorum, serve, /data, --]
          args: {{ $values.flags | default list | toJson }}
          resources: {{ toJson $values.resources }}
          {{- include "requorum.storeMounts" $ | nindent 10 }}
      volumes:
        - {name: join, secret: {secretName: requorum-join}}
        {{- include "requorum.storeVolumes" $ | nindent 8 }}
  volumeClaimTemplates:
    {{- include "requorum.claim" $values | nindent 4 }}
---
{{- end }}
{{- end }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: requorum-machines}
spec:
  # All but one. A pod that the controller has labelled counts as unavailable.
  minAvailable: {{ max 0 (sub $machines 1) }}
  selector:
    matchLabels: {requorum.dev/part: machine}
    matchExpressions: [{key: requorum.dev/eviction, operator: DoesNotExist}]
---
# These have a voter of a cluster that can spare none.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: requorum-held}
spec:
  minAvailable: {{ $machines }}
  selector: {matchLabels: {requorum.dev/part: machine, requorum.dev/eviction: held}}
