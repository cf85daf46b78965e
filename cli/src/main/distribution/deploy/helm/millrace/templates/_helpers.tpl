{{- define "millrace.labels" -}}
app.kubernetes.io/name: millrace
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "millrace.coordinatorDomain" -}}
{{ .Release.Name }}-coordinator.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The coordinators' host names, separated by commas, each between .prefix and .suffix. */}}
{{- define "millrace.coordinatorAddresses" -}}
{{- range $index := until (int .root.Values.coordinator.replicas) }}
{{- if $index }},{{ end }}{{ $.prefix }}{{ $.root.Release.Name }}-coordinator-{{ $index }}.{{ include "millrace.coordinatorDomain" $.root }}{{ $.suffix }}
{{- end }}
{{- end }}

{{/* A map of settings as arguments. Kubernetes would expand $(NAME) in a value, and YAML reads 1000000 as 1e+06. */}}
{{- define "millrace.settings" -}}
{{- range $key, $value := . }}
- --set
- {{ printf "%s=%s" $key (kindIs "string" $value | ternary $value (toJson $value)) | replace "$" "$$" | quote }}
{{- end }}
{{- end }}

{{- define "millrace.commonArguments" -}}
- --set
- coordinators={{ include "millrace.coordinatorAddresses" (dict "root" . "prefix" "" "suffix" ":7401") }}
- --key-directory
- /etc/millrace/keys
- --bind-host
- 0.0.0.0
{{- include "millrace.settings" .Values.settings }}
{{- end }}

{{- define "millrace.podOptions" -}}
enableServiceLinks: false
automountServiceAccountToken: false
serviceAccountName: {{ .serviceAccountName | quote }}
nodeSelector: {{ toJson .nodeSelector }}
tolerations: {{ toJson .tolerations }}
{{- end }}
