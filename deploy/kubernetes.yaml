# Three aggregators. Setup: docs/deployment.md, "Run under Kubernetes".
apiVersion: v1
kind: Service
metadata:
  name: protoblend
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: protoblend}
  ports:
    - {name: api, port: 7443}
    - {name: node, port: 7444}
    - {name: etcd-client, port: 7445}
    - {name: etcd-member, port: 7446}
---
apiVersion: v1
kind: Service
metadata:
  name: protoblend-sites
spec:
  type: LoadBalancer
  selector: {app: protoblend}
  ports:
    - {name: api, port: 7443}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: protoblend
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: protoblend}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: protoblend
spec:
  serviceName: protoblend
  replicas: 3
  # A new cluster waits for all of its aggregators, and a stopped one for a majority.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: protoblend}
  template:
    metadata:
      labels: {app: protoblend}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        # On a file system without birth times, a node takes a recursive chown for a copied disk.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: protoblend}
      # A node rewrites its keys, so its bundle is on its volume, and not in a Secret.
      initContainers:
        - name: wait-for-bundle
          image: protoblend
          command: [sh, -c, "until [ -d /volume/node ]; do sleep 1; done"]
          securityContext: &restrictions
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts: &mounts
            - {name: volume, mountPath: /volume}
      containers:
        - name: node
          image: protoblend
          args: [node, run, /volume/node]
          # Without it, each new container compiles the kernel before it computes a blend.
          env: [{name: NUMBA_CACHE_DIR, value: /volume/kernels}]
          securityContext: *restrictions
          volumeMounts: *mounts
          ports:
            - {name: api, containerPort: 7443}
            - {name: probes, containerPort: 7447}
          # Sized for 4,000 sites. For other fleets, see docs/performance.md, "Sizing".
          resources:
            requests: {cpu: "2", memory: 4Gi}
          startupProbe:
            httpGet: {path: /healthz, port: probes}
            periodSeconds: 5
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: probes}
            timeoutSeconds: 5
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /readyz, port: probes}
            periodSeconds: 5
            timeoutSeconds: 5
  volumeClaimTemplates:
    - metadata:
        name: volume
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
