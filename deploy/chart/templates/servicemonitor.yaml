{{- $monitor := .Values.serviceMonitor | default dict }}
{{- if dig "enabled" (.Capabilities.APIVersions.Has "monitoring.coreos.com/v1/ServiceMonitor") $monitor }}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: requorum
  labels: {{ $monitor.labels | default dict | toJson }}
spec:
  selector: {matchLabels: {requorum.dev/part: operator}}
  endpoints:
    - port: metrics
      scheme: https
      interval: {{ $monitor.interval | default "15s" }}
      # The controller makes this Secret, and renews it.
      tlsConfig:
        ca: {secret: {name: requorum-metrics, key: ca.crt}}
        cert: {secret: {name: requorum-metrics, key: tls.crt}}
        keySecret: {name: requorum-metrics, key: tls.key}
      relabelings:
        # An operator's certificate has its Service's address, and not its pod's.
        - {action: replace, sourceLabels: [__meta_kubernetes_service_annotation_requorum_dev_metrics_address], targetLabel: __address__}
        - {action: replace, replacement: requorum, targetLabel: job}
{{- end }}
