apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: requorum-gateway
spec:
  selector: {matchLabels: {requorum.dev/part: gateway}}
  minReadySeconds: 2
  updateStrategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  template:
    metadata:
      labels: {requorum.dev/part: gateway}
    spec:
      {{- include "requorum.pod" . | nindent 6 }}
      automountServiceAccountToken: false
      nodeSelector: {{ toJson .Values.gateway.nodeSelector }}
      tolerations: [{operator: Exists}]
      initContainers:
        {{- include "requorum.checkHome" (list $ $.Values.gateway.resources) | nindent 8 }}
        - name: join
          {{- include "requorum.container" . | nindent 10 }}
          command: [requorum, join, /data, --token-file=/join/token, --gateway, --bind=0.0.0.0]
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: join, mountPath: /join, readOnly: true}
      containers:
        - name: gateway
          {{- include "requorum.container" . | nindent 10 }}
          command: [requorum, serve, /data]
          # Its clients are sent to its successor only once kube-proxy has stopped leading here.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts: [{name: data, mountPath: /data}]
      volumes:
        - {name: data, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
        - {name: join, secret: {secretName: requorum-join}}
