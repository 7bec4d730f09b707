# Each cluster's Service is another name for this one.
apiVersion: v1
kind: Service
metadata:
  name: requorum-gateway
  labels: {requorum.dev/part: gateway}
spec:
  selector: {requorum.dev/part: gateway}
  internalTrafficPolicy: Local
  ports: [{name: client, port: 2379, targetPort: shared}]
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: requorum-gateway
spec:
  selector: {matchLabels: {requorum.dev/part: gateway}}
  minReadySeconds: {{ include "requorum.gatewayOverlap" . }}
  updateStrategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  template:
    metadata:
      {{- include "requorum.podMetadata" (list .Values.gateway (dict "requorum.dev/part" "gateway")) | nindent 6 }}
    spec:
      {{- include "requorum.pod" . | nindent 6 }}
      automountServiceAccountToken: false
      nodeSelector: {{ toJson .Values.gateway.nodeSelector }}
      tolerations: [{operator: Exists}]
      initContainers:
        {{- include "requorum.checkHome" (list $ $.Values.gateway.resources) | nindent 8 }}
        - name: join
          {{- include "requorum.container" . | nindent 10 }}
          command: [requorum, join, /data, --token-file=/join/token, --gateway, --bind=0.0.0.0, --shared-port=2379]
          # Kubernetes copies this label from the node, from 1.35 on. Before that the gateway has no zone.
          args: ["--zone=$(ZONE)"]
          env: [{name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}]
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: join, mountPath: /join, readOnly: true}
      containers:
        - name: gateway
          {{- include "requorum.container" . | nindent 10 }}
          command: [requorum, serve, /data]
          ports: [{name: shared, containerPort: 2379}]
          # That port opens once it has the routes. Until then the last gateway stays.
          startupProbe: {tcpSocket: {port: shared}, periodSeconds: 1, failureThreshold: 600}
          # Its clients are sent to its successor only once kube-proxy has stopped leading here.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts: [{name: data, mountPath: /data}]
      volumes:
        - {name: data, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
        - {name: join, secret: {secretName: requorum-join}}
