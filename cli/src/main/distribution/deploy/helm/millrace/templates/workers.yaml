{{- range $name, $overrides := .Values.pools }}
{{- range $key, $_ := $overrides }}
{{- if not (or (eq $key "replicas") (hasKey $.Values.worker $key)) }}
{{- fail (printf "pools.%s.%s is not a key of worker" $name $key) }}
{{- end }}
{{- end }}
{{- $pool := mergeOverwrite (deepCopy $.Values.worker) (deepCopy (default dict $overrides)) }}
{{- if $pool.zone }}
{{- $_ := set $pool.nodeSelector "topology.kubernetes.io/zone" $pool.zone }}
{{- end }}
{{- /* Each slot's heap and as much for its child processes, and 2 GiB for the worker and the JVMs. */}}
{{- $memory := printf "%dMi" (add 2048 (mul 2 $pool.slots $pool.taskMemoryMib)) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels:
    {{- include "millrace.labels" $ | nindent 4 }}
spec:
  {{- if not (kindIs "invalid" $pool.replicas) }}
  replicas: {{ $pool.replicas }}
  {{- end }}
  selector:
    matchLabels:
      {{- include "millrace.labels" $ | nindent 6 }}
      app.kubernetes.io/component: worker-{{ $name }}
  template:
    metadata:
      labels:
        {{- include "millrace.labels" $ | nindent 8 }}
        app.kubernetes.io/component: worker-{{ $name }}
    spec:
      {{- include "millrace.podOptions" $pool | nindent 6 }}
      terminationGracePeriodSeconds: {{ $pool.noticeSeconds }}
      securityContext:
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: {{ $.Values.image | quote }}
          # Root opens the cluster's secret. The worker and its tasks then run as a user that cannot.
          args:
            - sh
            - -c
            - exec setpriv --reuid 7400 --regid 7400 --clear-groups millrace worker --secret-from-stdin "$@" </etc/millrace/secret/cluster.secret
            - sh
            - --id
            - $(POD_NAME)
            - --advertised-host
            - $(POD_IP)
            - --port
            - "7402"
            - --data-directory
            - /var/lib/millrace/worker
            - --slots
            - {{ $pool.slots | quote }}
            - --task-memory
            - {{ int $pool.taskMemoryMib }}m
            {{- include "millrace.commonArguments" $ | nindent 12 }}
            {{- $timeoutSeconds := max (sub $pool.noticeSeconds 5) (div $pool.noticeSeconds 2) }}
            {{- $settings := dict "worker.reclaimable" $pool.reclaimable "worker.decommission-timeout" (printf "%ds" $timeoutSeconds) }}
            {{- if $pool.zone }}
            {{- $_ := set $settings "worker.zone" $pool.zone }}
            {{- end }}
            {{- include "millrace.settings" $settings | indent 12 }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            {{- range $pool.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ toJson $pool.envFrom }}
          ports:
            - {name: shuffle, containerPort: 7402}
          resources:
            requests: {cpu: {{ $pool.slots }}, memory: {{ $memory }}, ephemeral-storage: {{ int $pool.diskGib }}Gi}
            limits: {memory: {{ $memory }}}
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            # KILL lets the container's first process forward SIGTERM.
            capabilities: {drop: [ALL], add: [SETUID, SETGID, KILL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/millrace}
            - {name: keys, mountPath: /etc/millrace/secret, readOnly: true}
            - {name: keys, mountPath: /etc/millrace/keys/cluster.crt, subPath: cluster.crt, readOnly: true}
      volumes:
        - name: data
          emptyDir: {}
        - name: keys
          secret:
            secretName: {{ $.Values.keysSecret | quote }}
            items:
              - {key: cluster.secret, path: cluster.secret, mode: 0400}
              - {key: cluster.crt, path: cluster.crt, mode: 0444}
{{- end }}
