apiVersion: apps/v1
kind: Deployment
metadata:
  name: requorum
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector: {matchLabels: {requorum.dev/part: controller}}
  template:
    metadata:
      {{- include "requorum.podMetadata" (list .Values.controller (dict "requorum.dev/part" "controller")) | nindent 6 }}
    spec:
      {{- include "requorum.pod" . | nindent 6 }}
      serviceAccountName: requorum-controller
      nodeSelector: {{ toJson .Values.controller.nodeSelector }}
      {{- include "requorum.affinity" .Values.controller | nindent 6 }}
      tolerations:
        - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute, tolerationSeconds: 10}
        - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute, tolerationSeconds: 10}
        {{- range .Values.controller.tolerations }}
        - {{ toJson . }}
        {{- end }}
      containers:
        - name: controller
          {{- include "requorum.container" . | nindent 10 }}
          command: [requorum-kubernetes, controller, /tmp/fleet]
          args:
            - --namespace=$(NAMESPACE)
            - {{ print "--operator-zones=" (include "requorum.operatorZones" .) | quote }}
            - --tenant-namespaces={{ .Values.tenantNamespaces | default false }}
            - --release-cluster-ips={{ .Values.gateway.releaseClusterIPs | default false }}
            {{- with (.Values.authority).secret }}
            - {{ print "--authority-secret=" . | quote }}
            {{- end }}
            {{- with (.Values.authority).rotations }}
            - --authority-rotations={{ int . }}
            {{- end }}
            {{- with .Values.fleetVersion }}
            - {{ print "--fleet-version=" . | quote }}
            {{- end }}
          env: [{name: REQUORUM_DIR, value: /tmp/fleet}, {{ include "requorum.namespace" . }}]
          resources: {{ toJson .Values.controller.resources }}
          volumeMounts: [{name: tmp, mountPath: /tmp}]
      volumes:
        - {name: tmp, emptyDir: {medium: Memory}}
