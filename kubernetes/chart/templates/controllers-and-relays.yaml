{{- range $role, $port := dict "controller" 7400 "relay" 7500 }}
{{- $settings := get $.Values (print $role "s") }}
{{- $labels := include "tailblame.labels" (list $ $role) }}
{{- /* `tailblame status` looks for a controller on the port after its links'. */}}
{{- $http := ternary 7401 7301 (eq $role "controller") }}
{{- if $settings.replicas }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  # The name stands for every pod's address. Controllers must find each other before they are ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: links, port: {{ $port }}}
    - {name: http, port: {{ $http }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  serviceName: {{ $.Release.Name }}-{{ $role }}
  replicas: {{ $settings.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels:
        {{- $labels | nindent 8 }}
        tailblame/release: {{ quote $.Release.Name }}
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      containers:
        - args:
            - {{ $role }}
            - /etc/tailblame/fleet.yaml
            - --id=$(POD)
            - --listen=0.0.0.0:{{ $port }}
            - --http=0.0.0.0:{{ $http }}
          {{- include "tailblame.container" (dict "Values" $.Values "http" $http) | nindent 10 }}
          ports:
            - {name: tailblame-http, containerPort: {{ $http }}}
          resources: {{ toJson $settings.resources }}
      volumes: {{- include "tailblame.volumes" $ | nindent 8 }}
---
{{ include "tailblame.oneAtATime" (list $ $role) }}
{{- end }}
{{- end }}
