apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-coordinator
  labels:
    {{- include "millrace.labels" . | nindent 4 }}
spec:
  # Workers and clients address each coordinator, and find the leader themselves.
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "millrace.labels" . | nindent 4 }}
    app.kubernetes.io/component: coordinator
  ports:
    - {name: https, port: 7400}
    - {name: control, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-coordinator
  labels:
    {{- include "millrace.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "millrace.labels" . | nindent 6 }}
      app.kubernetes.io/component: coordinator
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
  labels:
    {{- include "millrace.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-coordinator
  replicas: {{ .Values.coordinator.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "millrace.labels" . | nindent 6 }}
      app.kubernetes.io/component: coordinator
  template:
    metadata:
      labels:
        {{- include "millrace.labels" . | nindent 8 }}
        app.kubernetes.io/component: coordinator
    spec:
      {{- include "millrace.podOptions" .Values.coordinator | nindent 6 }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              {{- include "millrace.labels" . | nindent 14 }}
              app.kubernetes.io/component: coordinator
      containers:
        - name: coordinator
          image: {{ required "image is required" .Values.image | quote }}
          args:
            - millrace
            - coordinator
            - --id
            - $(POD_NAME)
            - --advertised-host
            - $(POD_NAME).{{ include "millrace.coordinatorDomain" . }}
            - --state-uri
            - {{ required "stateUri is required" .Values.stateUri | quote }}
            {{- include "millrace.commonArguments" . | nindent 12 }}
            {{- include "millrace.settings" .Values.coordinator.settings | indent 12 }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            {{- range .Values.coordinator.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ toJson .Values.coordinator.envFrom }}
          ports:
            - {name: https, containerPort: 7400}
            - {name: control, containerPort: 7401}
          # A standby is ready too, so that an update can replace the leader.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health/live}
          resources: {{ toJson .Values.coordinator.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: keys, mountPath: /etc/millrace/keys, readOnly: true}
      volumes:
        - name: keys
          secret:
            secretName: {{ required "keysSecret is required" .Values.keysSecret | quote }}
            defaultMode: 0440
