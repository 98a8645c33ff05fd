# Three nodes, and a backup that follows them into a bucket. docs/operating/containers.md has the steps.
#
# A node is ready only once it has heard from the others. So all pods start together, and are reachable before they are ready.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: instep }
spec:
  replicas: 3
  serviceName: instep
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: { matchLabels: { app: instep } }
  template:
    metadata: { labels: { app: instep } }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: instep } } }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: instep } }
      containers:
        - name: node
          image: instep
          args:
            - node
            - run
            - --cluster=/etc/instep/map/cluster.toml
            - --key=/etc/instep/node.key
            - --data=/var/lib/instep/data
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:7500
          env: [{ name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }]
          ports: [{ name: instep, containerPort: 7400 }, { name: http, containerPort: 7500 }]
          # A node's budgets follow from this limit.
          resources: { requests: { cpu: "2", memory: 4Gi }, limits: { memory: 4Gi } }
          # A long log may have to be indexed again first.
          startupProbe: { httpGet: { path: /healthz, port: http }, periodSeconds: 5, timeoutSeconds: 6, failureThreshold: 720 }
          livenessProbe: { httpGet: { path: /healthz, port: http }, periodSeconds: 10, timeoutSeconds: 6, failureThreshold: 6 }
          # This only paces upgrades and evictions.
          readinessProbe: { httpGet: { path: /readyz, port: http }, periodSeconds: 5, timeoutSeconds: 6 }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: data, mountPath: /var/lib/instep }
            - { name: map, mountPath: /etc/instep/map }
            - { name: keys, mountPath: /etc/instep/node.key, subPathExpr: $(POD) }
      volumes:
        - { name: map, configMap: { name: instep-map } }
        - { name: keys, secret: { secretName: instep-keys } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: instep }
spec: { maxUnavailable: 1, selector: { matchLabels: { app: instep } } }
---
# For Prometheus. The status pages have no authentication, so this stays inside the cluster.
apiVersion: v1
kind: Service
metadata: { name: instep }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: instep }
  ports: [{ name: instep, port: 7400 }, { name: http, port: 7500 }]
---
apiVersion: v1
kind: Service
metadata: { name: instep-0 }
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: instep-0 }
  ports: [{ name: instep, port: 7400 }]
---
apiVersion: v1
kind: Service
metadata: { name: instep-1 }
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: instep-1 }
  ports: [{ name: instep, port: 7400 }]
---
apiVersion: v1
kind: Service
metadata: { name: instep-2 }
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: instep-2 }
  ports: [{ name: instep, port: 7400 }]
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: instep-backup }
spec:
  # A second writer would be refused.
  strategy: { type: Recreate }
  selector: { matchLabels: { app: instep-backup } }
  template:
    metadata: { labels: { app: instep-backup } }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # It can be killed at any moment.
      terminationGracePeriodSeconds: 1
      securityContext: { runAsNonRoot: true }
      containers:
        - name: backup
          image: instep
          args: [cluster, backup, /etc/instep/backup, $(BACKUP), --follow]
          envFrom: [{ secretRef: { name: instep-bucket } }]
          resources: { requests: { cpu: 250m, memory: 512Mi }, limits: { memory: 2Gi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts: [{ name: key, mountPath: /etc/instep/backup }]
      volumes: [{ name: key, secret: { secretName: instep-backup } }]
