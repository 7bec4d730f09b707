{{- range $zone := required "set zones" (.Values.zones | default nil) }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: requorum-machine-{{ $zone }}
  labels: {requorum.dev/part: machine}
spec:
  replicas: {{ $.Values.machines.perZone }}
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {requorum.dev/part: machine, requorum.dev/zone: {{ $zone | quote }}}
  template:
    metadata:
      {{- include "requorum.podMetadata" (list $.Values.machines (dict "requorum.dev/part" "machine" "requorum.dev/zone" (toString $zone))) | nindent 6 }}
    spec:
      {{- include "requorum.pod" $ | nindent 6 }}
      {{- include "requorum.stateful" $.Values.machines | nindent 6 }}
      serviceAccountName: requorum-machine
      # Kubernetes fills this in otherwise, and it would outlast a rollback to a chart with no such account.
      serviceAccount: requorum-machine
      automountServiceAccountToken: false
      nodeSelector: {{ merge (dict "topology.kubernetes.io/zone" (toString $zone)) ($.Values.machines.nodeSelector | default dict) | toJson }}
      affinity:
        {{- range $kind, $terms := $.Values.machines.affinity }}
        {{ $kind }}: {{ toJson $terms }}
        {{- end }}
        {{- if not ($.Values.machines.affinity).podAntiAffinity }}
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector: {matchLabels: {requorum.dev/part: machine}}
        {{- end }}
      initContainers:
        {{- include "requorum.checkHome" (list $ $.Values.machines.resources) | nindent 8 }}
        # Each pod joins again, since its address is new. Its node is its rack. Only one pod can have
        # the disk, so the last has stopped.
        - name: join
          {{- include "requorum.container" $ | nindent 10 }}
          command: [requorum, join, /data, --token-file=/join/token, --tag, --confirm-stopped]
          args: [--zone={{ $zone }}, "--rack=$(NODE)", "--host=$(POD_IP)", --capacity={{ $.Values.machines.capacity }}]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          resources: {{ toJson $.Values.machines.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: join, mountPath: /join, readOnly: true}
      containers:
        - name: machine
          {{- include "requorum.container" $ | nindent 10 }}
          command: [requorum, serve, /data, --]
          args: {{ $.Values.machines.flags | default list | toJson }}
          resources: {{ toJson $.Values.machines.resources }}
          {{- include "requorum.storeMounts" $ | nindent 10 }}
      volumes:
        - {name: join, secret: {secretName: requorum-join}}
        {{- include "requorum.storeVolumes" $ | nindent 8 }}
  volumeClaimTemplates:
    {{- include "requorum.claim" $.Values.machines | nindent 4 }}
---
{{- end }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: requorum-machines}
spec:
  # All but one. A pod that the controller has labelled counts as unavailable.
  minAvailable: {{ max 0 (sub (mul (len .Values.zones) .Values.machines.perZone) 1) }}
  selector:
    matchLabels: {requorum.dev/part: machine}
    matchExpressions: [{key: requorum.dev/eviction, operator: DoesNotExist}]
---
# These have a voter of a cluster that can spare none.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: requorum-held}
spec:
  minAvailable: {{ mul (len .Values.zones) .Values.machines.perZone }}
  selector: {matchLabels: {requorum.dev/part: machine, requorum.dev/eviction: held}}
