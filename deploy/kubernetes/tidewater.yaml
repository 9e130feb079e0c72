# Four relays and four builders in one namespace. docs/operations.md says how to make their keys and genesis.
apiVersion: v1
kind: Service
metadata: {name: peers} # it gives each pod its address in the roster, such as relay-0.peers:7700
spec:
  clusterIP: None
  publishNotReadyAddresses: true # a node gets ready only once its peers can reach it
  selector: {app: tidewater}
  ports:
    - {name: peers, port: 7700, targetPort: peers}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: relay}
spec:
  replicas: 4
  serviceName: peers
  podManagementPolicy: Parallel # no node is ready alone, so the default would never start the second
  selector:
    matchLabels: {app: tidewater, role: relay}
  template:
    metadata:
      labels: {app: tidewater, role: relay}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7400"}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # their variables can have the names of settings
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tidewater, role: relay}
      containers:
        - name: node
          image: tidewater
          args: [relay]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TIDEWATER_GENESIS, value: /genesis/genesis.json}
            - {name: TIDEWATER_KEY, value: /key/node.key}
            - {name: TIDEWATER_DIR, value: /data/node}
            - {name: TIDEWATER_API, value: ":7400"}
            - {name: TIDEWATER_LISTEN, value: ":7700"}
            - {name: TIDEWATER_LOG_FORMAT, value: json}
          ports:
            - {name: api, containerPort: 7400}
            - {name: peers, containerPort: 7700}
          resources: # the node goes by these limits
            limits: {cpu: "2", memory: 512Mi}
          startupProbe: # it serves nothing while it opens its folder
            httpGet: {path: /livez, port: api}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /livez, port: api}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 3
          readinessProbe:
            httpGet: {path: /readyz, port: api}
            periodSeconds: 1
            timeoutSeconds: 3
            failureThreshold: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: genesis, mountPath: /genesis, readOnly: true}
            - {name: keys, mountPath: /key/node.key, subPathExpr: $(POD).key, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: genesis, configMap: {name: tidewater-genesis}}
        - {name: keys, secret: {secretName: tidewater-keys, defaultMode: 288}} # 0440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 5Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: relay}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidewater, role: relay}
---
apiVersion: v1
kind: Service
metadata: {name: relays} # for clients
spec:
  selector: {app: tidewater, role: relay}
  sessionAffinity: ClientIP
  ports:
    - {name: api, port: 7400, targetPort: api}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: builder}
spec:
  replicas: 4
  serviceName: peers
  podManagementPolicy: Parallel # no node is ready alone, so the default would never start the second
  selector:
    matchLabels: {app: tidewater, role: builder}
  template:
    metadata:
      labels: {app: tidewater, role: builder}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7400"}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # their variables can have the names of settings
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tidewater, role: builder}
      containers:
        - name: node
          image: tidewater
          args: [builder]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TIDEWATER_GENESIS, value: /genesis/genesis.json}
            - {name: TIDEWATER_KEY, value: /key/node.key}
            - {name: TIDEWATER_DIR, value: /data/node}
            - {name: TIDEWATER_API, value: ":7400"}
            - {name: TIDEWATER_LISTEN, value: ":7700"}
            - {name: TIDEWATER_LOG_FORMAT, value: json}
          ports:
            - {name: api, containerPort: 7400}
            - {name: peers, containerPort: 7700}
          resources: # the node goes by these limits
            limits: {cpu: "2", memory: 2Gi}
          startupProbe: # it serves nothing while it opens its folder
            httpGet: {path: /livez, port: api}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /livez, port: api}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 3
          readinessProbe: # an update or a drain then stops the next builder only once this one votes and has its batches
            httpGet: {path: /syncz, port: api}
            periodSeconds: 1
            timeoutSeconds: 3
            failureThreshold: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: genesis, mountPath: /genesis, readOnly: true}
            - {name: keys, mountPath: /key/node.key, subPathExpr: $(POD).key, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - {name: genesis, configMap: {name: tidewater-genesis}}
        - {name: keys, secret: {secretName: tidewater-keys, defaultMode: 288}} # 0440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 20Gi}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: builder}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidewater, role: builder}
---
apiVersion: v1
kind: Service
metadata: {name: builders} # for clients
spec:
  selector: {app: tidewater, role: builder}
  sessionAffinity: ClientIP
  ports:
    - {name: api, port: 7400, targetPort: api}
