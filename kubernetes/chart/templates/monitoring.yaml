apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels: {grafana_dashboard: "1"}
data:
  tailblame.json: {{ .Files.Get "grafana.json" | quote }}
{{- if .Values.podMonitor }}
{{- if hasKey .Values.fleet "tls" }}
{{- fail "with fleet.tls, write a PodMonitor of your own, with a tlsConfig that trusts the certificate" }}
{{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
spec:
  selector:
    matchLabels:
      tailblame/release: {{ quote .Release.Name }}
  podMetricsEndpoints:
    - port: tailblame-http
      interval: 5s
      authorization:
        credentials: {name: {{ quote .Values.secret }}, key: TAILBLAME_SECRET}
{{- end }}
