{{- if not (has (int .Values.replicationFactor) (list 1 3 5)) }}
{{- fail (printf "replicationFactor is %v, but must be 1, 3 or 5" .Values.replicationFactor) }}
{{- end }}
{{- if lt (int .Values.nodeCount) (int .Values.replicationFactor) }}
{{- fail (printf "nodeCount is %v, but must be at least replicationFactor, %v" .Values.nodeCount .Values.replicationFactor) }}
{{- end }}
{{- if not (or .Values.tlsSecretName .Values.trustedNetwork) }}
{{- fail "set tlsSecretName, or set trustedNetwork if the network protects the traffic" }}
{{- end }}
{{- $labels := include "epochstream.labels" (list . "node") }}
{{- $caOption := .Values.tlsSecretName | empty | ternary "" " --tls-ca=/etc/epochstream/tls/ca.crt" }}
{{- $scheme := include "epochstream.scheme" . | upper -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.nodeCount }}
  # No node is ready before a majority runs. With this policy an update waits only for the pods
  # that it has replaced, so the preStop hook waits for the others.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "epochstream.podSettings" . | nindent 6 }}
      # Bounds the preStop hook. The node itself stops within 60 s.
      terminationGracePeriodSeconds: 86400
      affinity:
        # Each pod counts as a machine, so two must not share one.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      initContainers:
        # A node reads the permission to found a cluster only at its start.
        - name: wait-for-cluster
          {{- include "epochstream.containerSettings" . | nindent 10 }}
          command:
            - bash
            - -c
            - |
              [[ $POD_NAME == *-0 ]] || exit 0
              until [[ -d /var/lib/epochstream/data ]] || /opt/epochstream/bin/epochstream token claims; do
                echo "The volume is empty: waiting for the job {{ .Release.Name }}-init, or for a node of an existing cluster"
                sleep 1
              done
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            {{- include "epochstream.clientEnv" . | nindent 12 }}
          resources: {{ toJson .Values.resources }}
          volumeMounts: &volumeMounts
            - { name: data, mountPath: /var/lib/epochstream }
            - { name: temporary, mountPath: /tmp }
            - { name: secrets, mountPath: /etc/epochstream/secrets }
            {{- if .Values.tlsSecretName }}
            - { name: tls, mountPath: /etc/epochstream/tls }
            {{- end }}
      containers:
        - name: node
          {{- include "epochstream.containerSettings" . | nindent 10 }}
          args:
            - server
            - --data-dir=/var/lib/epochstream/data
            - --host=0.0.0.0
            - --port={{ .Values.port }}
            - --advertise=$(POD_NAME).{{ include "epochstream.domain" . }}:{{ .Values.port }}
            - --join={{ include "epochstream.seeds" (list . "") }}
            - --zone=$(POD_ZONE)
            - --cluster-secret-file=/etc/epochstream/secrets/cluster.secret
            - --token-secret-file=/etc/epochstream/secrets/token.secret
            - {{ printf "--token-audience=%s" (required "tokenAudience must name the aud claim of this cluster's tokens" .Values.tokenAudience) | quote }}
            {{- if .Values.tlsSecretName }}
            - --tls-certificate=/etc/epochstream/tls/tls.crt
            - --tls-key=/etc/epochstream/tls/tls.key
            - --tls-ca=/etc/epochstream/tls/ca.crt
            {{- else }}
            - --trusted-network
            {{- end }}
            {{- include "epochstream.arguments" .Values.options | indent 12 }}
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: POD_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - { name: epochstream, containerPort: {{ .Values.port }} }
          lifecycle:
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - |
                    # Waits while this node is healthy, and another one with replicas is not.
                    address=$POD_NAME.{{ include "epochstream.domain" . }}:{{ .Values.port }}
                    export JAVA_OPTS="${JAVA_OPTS:-} -Xms32m -Xmx256m" EPOCHSTREAM_TOKEN
                    failure_count=0
                    while ((failure_count < 3)); do
                      # The name does not resolve if all other pods are stopping too, as in an uninstall.
                      if getent hosts {{ .Release.Name }}-ready.{{ .Release.Namespace }}.svc &&
                        EPOCHSTREAM_TOKEN=$(/opt/epochstream/bin/epochstream token create --action=admin --prefix= \
                          --token-secret-file=/etc/epochstream/secrets/token.secret \
                          --url={{ include "epochstream.scheme" . }}://$address{{ $caOption }}) &&
                        status=$(/opt/epochstream/bin/epochstream cluster status --json \
                          --url={{ include "epochstream.scheme" . }}://$address{{ $caOption }}); then
                        failure_count=0
                        unhealthy_nodes=$(grep -o '"address":[^{]*"replicaCount":[1-9]' <<<"$status" |
                          grep -vE '"health":"UP","diskState":"(OK|LOW)"')
                        [[ -n $unhealthy_nodes && $unhealthy_nodes != *"\"$address\""* ]] || exit 0
                      else
                        failure_count=$((failure_count + 1))
                      fi
                      sleep 2
                    done
          startupProbe:
            httpGet: { path: /healthz, port: epochstream, scheme: {{ $scheme }} }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 150
            terminationGracePeriodSeconds: 60
          livenessProbe:
            httpGet: { path: /healthz, port: epochstream, scheme: {{ $scheme }} }
            timeoutSeconds: 5
            failureThreshold: 6
            terminationGracePeriodSeconds: 60
          readinessProbe:
            httpGet: { path: /readyz, port: epochstream, scheme: {{ $scheme }} }
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson .Values.resources }}
          volumeMounts: *volumeMounts
      volumes:
        - { name: temporary, emptyDir: {} }
        - name: secrets
          secret: { secretName: {{ required "secretName must name a Secret with cluster.secret and token.secret" .Values.secretName }}, defaultMode: 0440 }
        {{- if .Values.tlsSecretName }}
        - name: tls
          secret: { secretName: {{ .Values.tlsSecretName }}, defaultMode: 0440 }
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.storage.size }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
