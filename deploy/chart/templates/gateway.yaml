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
      {{- include "requorum.podMetadata" (list .Values.gateway (dict "requorum.dev/part" "gateway" "requorum.dev/serves-tenants" "true")) | nindent 6 }}
    spec:
      {{- include "requorum.pod" . | nindent 6 }}
      serviceAccountName: requorum-gateway
      # Kubernetes fills this in otherwise, and it would outlast a rollback to a chart with no such account.
      serviceAccount: requorum-gateway
      automountServiceAccountToken: false
      nodeSelector: {{ toJson .Values.gateway.nodeSelector }}
      {{- include "requorum.affinity" .Values.gateway | nindent 6 }}
      tolerations: [{operator: Exists}]
      initContainers:
        {{- include "requorum.checkHome" (list $ $.Values.gateway.resources) | nindent 8 }}
        - name: join
          {{- include "requorum.container" . | nindent 10 }}
          command: [requorum, join, /data, --token-file=/join/token, --gateway, --bind=0.0.0.0, --shared-port=2379]
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: join, mountPath: /join, readOnly: true}
        - name: note-zone
          {{- include "requorum.container" . | nindent 10 }}
          command: [requorum-kubernetes, note-zone, /data, "$(NODE)"]
          env: [{name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}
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
        # Whichever of the two starts second only holds the ports, and takes over if the other's container ends.
        - name: standby
          {{- include "requorum.container" . | nindent 10 }}
          command: [requorum, serve, /data]
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts: [{name: data, mountPath: /data}]
      volumes:
        - {name: data, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
        # The gateway itself, which faces clients, gets no token.
        - name: account
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
        - {name: join, secret: {secretName: requorum-join}}
