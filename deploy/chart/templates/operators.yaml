{{- range $zone := splitList "," (include "requorum.operatorZones" .) }}
apiVersion: v1
kind: Service
metadata:
  name: requorum-operator-{{ $zone }}
  labels: {requorum.dev/part: operator}
  # The ledger and every machine know the operator by this Service's address.
  annotations: {helm.sh/resource-policy: keep}
spec:
  selector: {requorum.dev/part: operator, requorum.dev/zone: {{ $zone | quote }}}
  publishNotReadyAddresses: true
  ports:
    - {name: calls, port: 7300}
    - {name: ledger, port: 7301}
    - {name: metrics, port: 7302}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: requorum-operator-{{ $zone }}
  labels: {requorum.dev/part: operator}
spec:
  replicas: 1
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {requorum.dev/part: operator, requorum.dev/zone: {{ $zone | quote }}}
  template:
    metadata:
      {{- include "requorum.podMetadata" (list $.Values.operators (dict "requorum.dev/part" "operator" "requorum.dev/serves-tenants" "true" "requorum.dev/zone" (toString $zone))) | nindent 6 }}
    spec:
      {{- include "requorum.pod" $ | nindent 6 }}
      {{- include "requorum.stateful" $.Values.operators | nindent 6 }}
      serviceAccountName: requorum-operator
      nodeSelector: {{ merge (dict "topology.kubernetes.io/zone" (toString $zone)) ($.Values.operators.nodeSelector | default dict) | toJson }}
      {{- include "requorum.affinity" $.Values.operators | nindent 6 }}
      initContainers:
        {{- include "requorum.checkHome" (list $ $.Values.operators.resources) | nindent 8 }}
        - name: prepare
          {{- include "requorum.container" $ | nindent 10 }}
          command: [requorum-kubernetes, prepare-operator, /data, operator-{{ $zone }}]
          args:
            - --namespace=$(NAMESPACE)
            - --clocks={{ $.Values.clocks }}
            - {{ print "--backup-url=" (include "requorum.backupURL" $) | quote }}
          env: [{{ include "requorum.namespace" $ }}]
          resources: {{ toJson $.Values.operators.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
      containers:
        - name: operator
          {{- include "requorum.container" $ | nindent 10 }}
          command: [requorum, serve, /data, --]
          args: {{ toJson $.Values.operators.flags }}
          ports: [{name: metrics, containerPort: 7302}]
          resources: {{ toJson $.Values.operators.resources }}
          {{- include "requorum.storeMounts" $ | nindent 10 }}
            {{- if $.Values.backups.keySecret }}
            - {name: backup-key, mountPath: /backup-key, readOnly: true}
            {{- end }}
      volumes:
        - {name: join, secret: {secretName: requorum-join}}
        {{- include "requorum.storeVolumes" $ | nindent 8 }}
        {{- with $.Values.backups.keySecret }}
        - {name: backup-key, secret: {secretName: {{ . | quote }}}}
        {{- end }}
  volumeClaimTemplates:
    {{- include "requorum.claim" $.Values.operators | nindent 4 }}
---
{{- end }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: requorum-operators}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {requorum.dev/part: operator}}
