{{/*
The labels that select a role's pods. Takes the root and the role.
Where servers.podLabels gives one of the usual keys another value, ours moves to a key of our own.
*/}}
{{- define "tailblame.labels" -}}
{{- $theirs := ternary (first .).Values.servers.podLabels dict (eq (last .) "server") | default dict -}}
{{- $labels := dict -}}
{{- range $name, $value := dict "name" "tailblame" "instance" (first .).Release.Name "component" (last .) -}}
{{- $key := print "app.kubernetes.io/" $name -}}
{{- $taken := and (hasKey $theirs $key) (ne (get $theirs $key) $value) -}}
{{- $_ := set $labels (ternary (print "tailblame/" $name) $key $taken) $value -}}
{{- end -}}
{{- toYaml $labels -}}
{{- end }}

{{/* What every container of ours has. Takes the values, its HTTP port, and whether it has a cache and a disk. */}}
{{- define "tailblame.container" -}}
{{- $scheme := ternary "HTTPS" "HTTP" (hasKey .Values.fleet "tls") -}}
name: tailblame
image: {{ .Values.image | quote }}
env:
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
envFrom:
  - secretRef: {name: {{ .Values.secret | quote }}}
startupProbe:
  httpGet: {path: /ready, port: {{ .http }}, scheme: {{ $scheme }}}
  periodSeconds: 2
  failureThreshold: 90
readinessProbe:
  httpGet: {path: /ready, port: {{ .http }}, scheme: {{ $scheme }}}
  periodSeconds: 2
  timeoutSeconds: 2
livenessProbe:
  httpGet: {path: /health, port: {{ .http }}, scheme: {{ $scheme }}}
  timeoutSeconds: 5
  failureThreshold: 6
securityContext:
  runAsNonRoot: true
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
  seccompProfile: {type: RuntimeDefault}
volumeMounts:
  - {name: tailblame-fleet, mountPath: /etc/tailblame}
  - {name: tailblame-tmp, mountPath: /tmp}
  {{- if .cache }}
  - {name: tailblame-cache, mountPath: /run/tailblame}
  {{- end }}
  {{- if .disk }}
  - {name: tailblame-disk, mountPath: /var/cache/tailblame}
  {{- end }}
  {{- if .Values.files }}
  - {name: tailblame-files, mountPath: /run/secrets/tailblame}
  {{- end }}
{{- end }}

{{- define "tailblame.volumes" -}}
- {name: tailblame-fleet, configMap: {name: {{ .Release.Name }}-fleet}}
- {name: tailblame-tmp, emptyDir: {}}
{{- with .Values.files }}
- {name: tailblame-files, secret: {secretName: {{ quote . }}}}
{{- end }}
{{- end }}

{{/* Takes the root and a role. */}}
{{- define "tailblame.oneAtATime" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ (first .).Release.Name }}-{{ last . }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "tailblame.labels" . | nindent 6 }}
{{- end }}
