{{- $ours := dict "fleet" (printf "%s.%s" .Release.Name .Release.Namespace) "secret" "${TAILBLAME_SECRET}" }}
{{- range $role, $port := dict "controller" 7400 "relay" 7500 }}
{{- if (get $.Values (print $role "s")).replicas }}
{{- $_ := set $ours (print $role "s") (list (printf "%s-%s.%s.svc:%d" $.Release.Name $role $.Release.Namespace $port)) }}
{{- end }}
{{- end -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-fleet
data:
  fleet.yaml: |
    {{- merge (deepCopy .Values.fleet) $ours | toYaml | nindent 4 }}
