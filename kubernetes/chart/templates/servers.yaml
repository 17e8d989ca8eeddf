{{- $labels := include "tailblame.labels" (list . "server") }}
{{- $servers := .Values.servers }}
{{- $disk := hasKey .Values.fleet "disk" }}
{{- $kind := ternary "StatefulSet" "Deployment" $disk }}
{{- range $zone := .Values.zones }}
{{- $name := printf "%s-server-%s" $.Release.Name (lower $zone) }}
{{- if $disk }}
{{- $name = replace "." "-" $name }}
{{- end }}
apiVersion: apps/v1
kind: {{ $kind }}
metadata:
  name: {{ $name }}
spec:
  {{- if $disk }}
  # A server keeps its name and its disk through a deploy.
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  volumeClaimTemplates:
    - metadata: {name: tailblame-disk}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $servers.disk.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ required "fleet.disk needs servers.disk.size: a tenth more, such as 141Gi for 128GB" $servers.disk.size | quote }}
  {{- else }}
  # A new server takes its keys from its peers, and an old one hands its own over, one at a time.
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  {{- end }}
  selector:
    matchLabels:
      {{- $labels | nindent 6 }}
      tailblame/zone: {{ quote $zone }}
  template:
    metadata:
      labels:
        {{- merge (fromYaml $labels) (default dict $servers.podLabels) | toYaml | nindent 8 }}
        tailblame/release: {{ quote $.Release.Name }}
        tailblame/zone: {{ quote $zone }}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: {{ quote $zone }}}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      terminationGracePeriodSeconds: 60
      enableServiceLinks: false
      {{- if $disk }}
      securityContext: {fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      {{- end }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      {{- if $servers.app }}
      containers: {{- toYaml $servers.app | nindent 8 }}
      # A sidecar is ready before the app starts, and stops after it.
      initContainers:
        - restartPolicy: Always
      {{- else }}
      automountServiceAccountToken: false
      containers:
        # The Service needs a moment to stop sending new connections.
        - lifecycle: {preStop: {sleep: {seconds: 5}}}
      {{- end }}
          {{- include "tailblame.container" (dict "Values" $.Values "http" 7301 "cache" true "disk" $disk) | nindent 10 }}
          args:
            - server
            - /etc/tailblame/fleet.yaml
            - --id=$(POD)
            - --zone={{ $zone }}
            - --listen={{ if $servers.app }}127.0.0.1{{ else }}0.0.0.0{{ end }}:6380
            {{- with $servers.balancer }}
            - --balancer={{ . }}
            {{- end }}
            - --peer-listen=0.0.0.0:7300
            - --http=0.0.0.0:7301
            - --state={{ if $disk }}/var/cache/tailblame{{ else }}/tmp{{ end }}/state
            - --shared-memory=/run/tailblame
            {{- if $disk }}
            - --disk=/var/cache/tailblame
            {{- end }}
          ports:
            - {name: tailblame-http, containerPort: 7301}
          resources: {{ toJson $servers.resources }}
      volumes:
        {{- include "tailblame.volumes" $ | nindent 8 }}
        # The cache outlives a crash of the container here. It counts against the memory limit.
        - {name: tailblame-cache, emptyDir: {medium: Memory}}
        {{- with $servers.volumes }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: {{ $kind }}, name: {{ $name }}}
  minReplicas: {{ $servers.minReplicas }}
  maxReplicas: {{ $servers.maxReplicas }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ $servers.targetCpuPercent }}}
  # Each server that leaves takes its memory with it, which must not reach the backends all at once.
  behavior:
    scaleDown:
      policies: [{type: Pods, value: 1, periodSeconds: 120}]
---
{{- end }}
{{ include "tailblame.oneAtATime" (list . "server") }}
{{- if not $servers.app }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: {{- $labels | nindent 4 }}
  trafficDistribution: PreferClose
  ports: [{name: redis, port: 6380}]
{{- end }}
