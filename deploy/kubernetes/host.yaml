# A host of three members. Replace example.com, the image and the settings; see docs/procedures.md.
apiVersion: v1
kind: ConfigMap
metadata: {name: mumble-host}
data:
  MUMBLE_PUBLIC_URL: https://host.example.com
  MUMBLE_DIRECTORY: https://plc.example.com
  MUMBLE_RELAY: https://relay-a.example.com,https://relay-b.example.com
  MUMBLE_VIEW: https://view.example.com
  MUMBLE_ARCHIVE: s3://my-bucket/mumble
  # Relays and clients learn these URLs, and fail over between them, so they are public.
  MUMBLE_MEMBER: https://mumble-host-0.example.com,https://mumble-host-1.example.com,https://mumble-host-2.example.com
  # The addresses of the ingress controller's pods. Any other pod in this range can choose the address of its rate limits.
  MUMBLE_TRUSTED_PROXY: 10.244.0.0/16
  MUMBLE_LOG_FORMAT: json
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: mumble-host}
spec:
  serviceName: mumble-host-members
  replicas: 3
  # No member is ready before all have started once.
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector: {matchLabels: {app: mumble-host}}
  template:
    metadata: {labels: {app: mumble-host}}
    spec:
      # The variables of Services would start with MUMBLE_, as those of flags do.
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: mumble-host}}}
      containers:
        - name: mumble
          image: registry.example.com/mumble:0.2.0
          args:
            - host
            - --data-dir=/data/host
            - --member-url=https://$(POD_NAME).example.com
            - --witness-dir=/witness/host
            - --group-secret-file=/secrets/group-secret
            - --archive-key-file=/secrets/archive-key
          env: [{name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          envFrom: [{configMapRef: {name: mumble-host}}, {secretRef: {name: mumble-bucket}}]
          ports: [{name: http, containerPort: 8080}]
          # There is no liveness probe: a node exits after a fatal error, and a restore can take long before it listens.
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 2}
          resources: {requests: {cpu: "1", memory: 2Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: witness, mountPath: /witness}
            - {name: secrets, mountPath: /secrets, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        # It outlives a crash of the container. After the replacement of a pod, the archive shows that the disk is current.
        - {name: witness, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
        - {name: secrets, secret: {secretName: mumble-host}}
        - {name: temporary, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 50Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: mumble-host}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: mumble-host}}
---
apiVersion: v1
kind: Service
metadata: {name: mumble-host}
spec:
  selector: {app: mumble-host}
  ports: [{name: http, port: 80, targetPort: http}]
---
apiVersion: v1
kind: Service
metadata: {name: mumble-host-members}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: mumble-host}
  ports: [{name: http, port: 8080}]
---
apiVersion: v1
kind: Service
metadata: {name: mumble-host-0}
spec:
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: mumble-host-0}
  ports: [{name: http, port: 80, targetPort: http}]
---
apiVersion: v1
kind: Service
metadata: {name: mumble-host-1}
spec:
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: mumble-host-1}
  ports: [{name: http, port: 80, targetPort: http}]
---
apiVersion: v1
kind: Service
metadata: {name: mumble-host-2}
spec:
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: mumble-host-2}
  ports: [{name: http, port: 80, targetPort: http}]
---
# The controller must meet the requirements of docs/operations.md, "Behind a TLS proxy", and should hide /metrics.
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata: {name: mumble-host}
spec:
  tls:
    - secretName: mumble-host-tls
      hosts: [host.example.com, "*.host.example.com", mumble-host-0.example.com, mumble-host-1.example.com, mumble-host-2.example.com]
  rules:
    - host: host.example.com
      http: {paths: [{path: /, pathType: Prefix, backend: {service: {name: mumble-host, port: {name: http}}}}]}
    - host: "*.host.example.com"
      http: {paths: [{path: /, pathType: Prefix, backend: {service: {name: mumble-host, port: {name: http}}}}]}
    - host: mumble-host-0.example.com
      http: {paths: [{path: /, pathType: Prefix, backend: {service: {name: mumble-host-0, port: {name: http}}}}]}
    - host: mumble-host-1.example.com
      http: {paths: [{path: /, pathType: Prefix, backend: {service: {name: mumble-host-1, port: {name: http}}}}]}
    - host: mumble-host-2.example.com
      http: {paths: [{path: /, pathType: Prefix, backend: {service: {name: mumble-host-2, port: {name: http}}}}]}
