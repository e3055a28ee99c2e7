# An aggregator's node of committee 0. README.md creates the secrets and sets the image.
---
# The HTTP API stays inside the organization: it shows which members ask and which are absent.
apiVersion: v1
kind: Service
metadata:
  name: nilhaven-aggregator
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: nilhaven-aggregator}
  ports:
    - {name: https, port: 8400}
---
# The address in the manifest. A node becomes ready only after its peers have reached it.
apiVersion: v1
kind: Service
metadata:
  name: nilhaven-aggregator-public
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  # Avoids a hop through another host.
  externalTrafficPolicy: Local
  selector: {statefulset.kubernetes.io/pod-name: nilhaven-aggregator-0}
  ports:
    - {name: consortium, port: 7400}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: nilhaven-aggregator
spec:
  serviceName: nilhaven-aggregator
  replicas: 1
  # No node becomes ready alone. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: nilhaven-aggregator}
  template:
    metadata:
      labels: {app.kubernetes.io/name: nilhaven-aggregator}
    spec:
      automountServiceAccountToken: false
      # Service links would define NILHAVEN_* variables.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 64740
        runAsGroup: 64740
        fsGroup: 64740
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # The kubelet creates the host's directory for root, and applies no fsGroup to it.
        - name: prepare-runtime-directory
          image: nilhaven
          command: [chown, "64740:64740", /run/nilhaven]
          env: &environment
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
          volumeMounts:
            - &runtime-mount
              {name: runtime, mountPath: /run/nilhaven, subPathExpr: $(POD_NAMESPACE)/$(POD_NAME)}
          securityContext:
            runAsNonRoot: false
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN]}
        # Settings and keys stay in memory. The data and the manifest chain go on the volume.
        - name: unpack-node-directory
          image: nilhaven
          command:
            - sh
            - -euc
            - |
              umask 077
              cd /node
              rm -rf ./*
              tar --extract --gzip --strip-components=1 --file "/secrets/node/$POD_NAME.tar.gz"
              mkdir -p /volume/data
              if [ -d manifests ] && [ ! -d /volume/manifests ]; then
                rm -rf /volume/new && cp -r manifests /volume/new && sync /volume/new/*
                mv /volume/new /volume/manifests
              fi
              until [ -d /volume/manifests ]; do echo "waiting for /volume/manifests"; sleep 5; done
              for file in manifests/[0-9]*.json; do
                if [ -f "$file" ] && [ ! -e "/volume/$file" ]; then
                  cp "$file" /volume/new.json && sync /volume/new.json
                  mv /volume/new.json "/volume/$file"
                fi
              done
              rm -rf data manifests
              ln -s /volume/data /volume/manifests .
              nilhaven config check --config node.toml
          env: *environment
          volumeMounts:
            - {name: node-archives, mountPath: /secrets/node, readOnly: true}
            - &tls-mount {name: http-tls, mountPath: /secrets/http, readOnly: true}
            - &node-mount {name: node, mountPath: /node}
            - &volume-mount {name: volume, mountPath: /volume}
          securityContext: &unprivileged
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
      containers:
        - name: aggregator
          image: nilhaven
          args: [aggregator, --config, /node/node.toml]
          env: *environment
          ports:
            - {name: consortium, containerPort: 7400}
            - {name: https, containerPort: 8400}
          # See docs/sizing.md. There is no CPU limit, because a throttled node misses deadlines.
          resources:
            requests: {cpu: 8, memory: 8Gi}
            limits: {memory: 8Gi}
          startupProbe:
            httpGet: &health {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          # Never /readyz: a node that waits for others would begin its recovery again.
          livenessProbe: {httpGet: *health, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          volumeMounts: [*runtime-mount, *tls-mount, *node-mount, *volume-mount]
          securityContext: *unprivileged
      volumes:
        # The host's /run is a tmpfs: the attestation marker outlives the pod, and is in no backup.
        - {name: runtime, hostPath: {path: /run/nilhaven, type: DirectoryOrCreate}}
        - {name: node, emptyDir: {medium: Memory, sizeLimit: 64Mi}}
        # 288 is mode 0440.
        - {name: node-archives, secret: {secretName: nilhaven-aggregator, defaultMode: 288}}
        - {name: http-tls, secret: {secretName: nilhaven-aggregator-tls, defaultMode: 288}}
  volumeClaimTemplates:
    - metadata: {name: volume}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
