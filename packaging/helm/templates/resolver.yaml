{{- if .Values.resolver.temporalAddress }}
{{- $labels := include "epochstream.labels" (list . "resolver") -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-resolver
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ .Values.resolver.count }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "epochstream.podSettings" . | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: resolver
          {{- include "epochstream.containerSettings" . | nindent 10 }}
          args:
            - resolver
            - --temporal-address={{ .Values.resolver.temporalAddress }}
            - --token-file=/etc/epochstream/secrets/resolver.token
            {{- include "epochstream.arguments" .Values.resolver.options | indent 12 }}
          env:
            {{- include "epochstream.clientEnv" . | nindent 12 }}
            {{- range .Values.resolver.env }}
            - {{ toJson . }}
            {{- end }}
          resources: {{ toJson .Values.resolver.resources }}
          volumeMounts:
            - { name: temporary, mountPath: /tmp }
            - { name: secrets, mountPath: /etc/epochstream/secrets }
            {{- if .Values.tlsSecretName }}
            - { name: tls, mountPath: /etc/epochstream/tls }
            {{- end }}
      volumes:
        - { name: temporary, emptyDir: {} }
        - name: secrets
          secret: { secretName: {{ required "resolver.secretName must name a Secret with resolver.token" .Values.resolver.secretName }}, defaultMode: 0440 }
        {{- if .Values.tlsSecretName }}
        - name: tls
          secret:
            secretName: {{ .Values.tlsSecretName }}
            items: [{ key: ca.crt, path: ca.crt }]
        {{- end }}
{{- end }}
