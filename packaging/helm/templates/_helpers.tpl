{{/* Takes a list of the root context and a component's name. */}}
{{- define "epochstream.labels" -}}
app.kubernetes.io/name: epochstream
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "epochstream.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "epochstream.scheme" -}}
{{ if .Values.tlsSecretName }}https{{ else }}http{{ end }}
{{- end }}

{{/* The addresses of the first nodes, which no valid nodeCount removes. Takes a list of the root context and a prefix. */}}
{{- define "epochstream.seeds" -}}
{{- $root := first . }}
{{- range $index := until (int $root.Values.replicationFactor) }}
{{- if $index }},{{ end }}{{ last $ }}{{ $root.Release.Name }}-{{ $index }}.{{ include "epochstream.domain" $root }}:{{ $root.Values.port }}
{{- end }}
{{- end }}

{{- define "epochstream.clientEnv" -}}
- name: EPOCHSTREAM_URL
  value: {{ include "epochstream.seeds" (list . (printf "%s://" (include "epochstream.scheme" .))) }}
{{- if .Values.tlsSecretName }}
- name: EPOCHSTREAM_TLS_CA
  value: /etc/epochstream/tls/ca.crt
{{- end }}
{{- end }}

{{/* JSON prints a large number without an exponent. */}}
{{- define "epochstream.arguments" -}}
{{- range $name, $value := . }}
- {{ printf "--%s=%s" $name (kindIs "string" $value | ternary $value (toJson $value)) | quote }}
{{- end }}
{{- end }}

{{- define "epochstream.podSettings" -}}
enableServiceLinks: false
serviceAccountName: {{ .Values.serviceAccountName }}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "epochstream.containerSettings" -}}
image: {{ required "image must name the epochstream image" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}
