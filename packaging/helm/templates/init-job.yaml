{{- /* The completed job outlives the volumes and the release, and so prevents a second founding. See journal/founding.md. */}}
{{- $name := printf "%s-init" .Release.Name }}
{{- if and .Values.createCluster .Release.IsInstall (not (lookup "batch/v1" "Job" .Release.Namespace $name)) }}
{{- $labels := include "epochstream.labels" (list . "init") -}}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep
spec:
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "epochstream.podSettings" . | nindent 6 }}
      restartPolicy: OnFailure
      affinity:
        # Only pods of one machine can share a ReadWriteOnce volume.
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  statefulset.kubernetes.io/pod-name: {{ .Release.Name }}-0
      containers:
        - name: init
          {{- include "epochstream.containerSettings" . | nindent 10 }}
          command:
            - bash
            - -ec
            - |
              cd /var/lib/epochstream
              [[ ! -d data ]] || exit 0
              rm -rf data.new
              /opt/epochstream/bin/epochstream cluster init --data-dir=data.new "$@"
              mv -T data.new data
              sync .
            - init
          args:
            - --replication-factor={{ .Values.replicationFactor }}
            - --nodes={{ .Values.nodeCount }}
            {{- include "epochstream.arguments" .Values.initOptions | indent 12 }}
          env: {{ toJson .Values.env }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/epochstream }
            - { name: temporary, mountPath: /tmp }
      volumes:
        - { name: temporary, emptyDir: {} }
        - name: data
          persistentVolumeClaim: { claimName: data-{{ .Release.Name }}-0 }
{{- end }}
