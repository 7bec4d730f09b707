apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: etcdclusters.requorum.dev}
spec:
  group: requorum.dev
  scope: Namespaced
  names: {kind: EtcdCluster, plural: etcdclusters, shortNames: [etcd]}
  versions:
    - name: v1alpha1
      served: true
      storage: true
      subresources: {status: {}}
      additionalPrinterColumns:
        - {name: State, type: string, jsonPath: .status.state}
        - {name: Voters, type: integer, jsonPath: .status.voters}
        - {name: Members, type: integer, jsonPath: .spec.members}
        - {name: Generation, type: integer, jsonPath: .status.generation}
        - {name: Synced, type: string, jsonPath: '.status.conditions[?(@.type=="Synced")].status'}
        - {name: Plan, type: string, jsonPath: .status.plan}
        - {name: Adoption, type: string, jsonPath: .status.adoption.stage, priority: 1}
        - {name: Lag, type: integer, jsonPath: .status.adoption.lag, priority: 1}
        - {name: Endpoint, type: string, jsonPath: .status.endpoint, priority: 1}
        - {name: Age, type: date, jsonPath: .metadata.creationTimestamp}
      schema:
        openAPIV3Schema:
          type: object
          description: An etcd cluster. It gets a Service and a TLS Secret of its name.
          x-kubernetes-validations:
            - rule: self.metadata.name.matches('^[a-z]([a-z0-9-]{0,46}[a-z0-9])?$') && !self.metadata.name.startsWith('requorum')
              message: the name must be up to 48 letters, digits and inner hyphens, and begin with a letter but not with requorum
          properties:
            spec:
              type: object
              default: {}
              properties:
                members: {type: integer, enum: [3, 5], default: 3}
                priority: {type: integer, minimum: -1000000, maximum: 1000000, description: Higher recovers first.}
                labels:
                  type: object
                  maxProperties: 14
                  additionalProperties: {type: string, maxLength: 63}
                  description: The cluster's labels in the fleet, by which the commands and the API select it.
                quota:
                  type: string
                  pattern: '^[0-9]{1,12}(\.[0-9]{1,3})?(Ki|Mi|Gi|k|M|G)?$'
                  description: The most that the database may grow to, such as 8Gi. The default is 16Gi.
                compaction:
                  type: string
                  pattern: '^([0-9]{1,6}(s|m|h))+$'
                  description: How long history is kept, such as 5m. By default the tenant compacts.
                maxRequest:
                  type: string
                  pattern: '^[0-9]{1,12}(\.[0-9]{1,3})?(Ki|Mi|k|M)?$'
                  description: The largest request, from 64Ki to 10Mi. The default is 1.5Mi.
                maxTxnOps: {type: integer, minimum: 1, maximum: 100000, description: The most operations in a transaction. The default is 128.}
                retention:
                  type: string
                  pattern: '^([0-9]{1,6}(s|m|h))+$'
                  description: How far back it can be restored. The default is the fleet's, about a day.
                watchProgress:
                  type: string
                  pattern: '^([0-9]{1,6}(ms|s|m|h))+$'
                  description: How often an idle watch that asks for it is told the revision. The default is 10m.
                gateway: {type: string, enum: [pass, retry], description: "With retry, the gateways end TLS, and send calls again when a member is lost."}
                logLevel: {type: string, enum: [debug, info, warn, error]}
                limits:
                  type: object
                  description: What the cluster's clients may take. A change restarts no member.
                  properties:
                    writesPerSecond: {type: integer, minimum: 1, maximum: 1000000, description: The most writes that the whole cluster takes. By default there is no limit.}
                    bytesPerSecond:
                      type: string
                      pattern: '^[0-9]{1,12}(\.[0-9]{1,3})?(Ki|Mi|Gi|k|M|G)?$'
                      description: The most bytes of writes that the whole cluster takes, from 1Ki to 10Gi. By default there is no limit.
                    connections: {type: integer, minimum: 1, maximum: 1000000, description: The most connections that each member keeps. The default is 30000.}
                    watches: {type: integer, minimum: 1, maximum: 10000000, description: The most watches that each member keeps. The default is 500000.}
                clientCA: {type: string, maxLength: 65536, description: "The PEM certificates of the tenant's own authorities, whose clients the cluster admits too. A change restarts no member."}
                pool: {type: string, maxLength: 20, pattern: '^([a-z0-9]([a-z0-9-]*[a-z0-9])?)?$', description: "One of the chart's pools, whose machines are the only ones that it may use. A change moves its members."}
                layout: {type: array, maxItems: 5, items: {type: string}, description: A zone or node for each first member. By default they are spread.}
                mirror: {type: string, enum: [exposed, all, none]}
                deletionPolicy:
                  type: string
                  enum: [Retain, Delete]
                  default: Retain
                  description: With Retain the cluster runs on when this is deleted, and a new EtcdCluster of its name takes it over.
                adopt:
                  type: object
                  description: A running etcd 3.5 to 3.7 that this cluster takes over from.
                  required: [from]
                  properties:
                    from: {type: array, minItems: 1, maxItems: 9, items: {type: string}, description: Its client URLs.}
                    secretName: {type: string, description: 'A Secret with any of ca.crt, tls.crt, tls.key, peer-ca.crt, peer.crt, peer.key, username and password.'}
                    goal:
                      type: string
                      enum: [Follow, Cutover, Abort]
                      default: Follow
                      description: With Follow, this cluster keeps a copy, and passes its clients' calls to the old one. It also takes back a Cutover that is not yet done.
                    confirmedStopped: {type: boolean, description: Your word that the old members for which the cutover waits are off. Set it only when the status asks for it.}
              x-kubernetes-validations:
                - {rule: '!has(self.layout) || size(self.layout) == self.members || oldSelf.hasValue()', optionalOldSelf: true, message: the layout needs one place for each member}
                - {rule: '!has(self.adopt) || has(oldSelf.adopt)', message: only a new cluster can adopt}
            status:
              type: object
              properties:
                observedGeneration: {type: integer}
                fleet: {type: string, description: The namespace of the fleet that serves it.}
                name: {type: string, description: 'What the commands, the alerts and a DataLossOverride call it.'}
                uid: {type: string}
                state: {type: string}
                generation: {type: integer, description: Each recovery raises it.}
                voters: {type: integer}
                endpoint: {type: string}
                adoption:
                  type: object
                  properties:
                    uid: {type: string}
                    orderedGeneration: {type: integer}
                    stage: {type: string}
                    message: {type: string, description: 'What it is doing, or why it failed.'}
                    refusal: {type: string, description: Why the fleet has not taken the latest goal.}
                    lag: {type: integer, description: How many of the old cluster's entries the copy lacks.}
                    version: {type: string, description: The old cluster's.}
                    revision: {type: integer, description: The old cluster's last.}
                plan: {type: string, description: 'While blocked, the plan that a DataLossOverride must name.'}
                guaranteedIndex: {type: integer}
                guaranteedRevision: {type: integer, description: Every write up to this survives that plan.}
                conditions:
                  type: array
                  x-kubernetes-list-type: map
                  x-kubernetes-list-map-keys: [type]
                  items:
                    type: object
                    required: [type, status]
                    properties:
                      type: {type: string}
                      status: {type: string}
                      reason: {type: string}
                      message: {type: string}
                      observedGeneration: {type: integer}
                      lastTransitionTime: {type: string, format: date-time}
---
apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: datalossoverrides.requorum.dev}
spec:
  group: requorum.dev
  scope: Namespaced
  names: {kind: DataLossOverride, plural: datalossoverrides}
  versions:
    - name: v1alpha1
      served: true
      storage: true
      subresources: {status: {}}
      additionalPrinterColumns:
        - {name: Cluster, type: string, jsonPath: .spec.cluster}
        - {name: Plan, type: string, jsonPath: .spec.plan}
        - {name: Author, type: string, jsonPath: .spec.author}
        - {name: Outcome, type: string, jsonPath: .status.outcome}
        - {name: Age, type: date, jsonPath: .metadata.creationTimestamp}
      schema:
        openAPIV3Schema:
          type: object
          description: A decision to rebuild a blocked cluster, and lose the writes that its plan does not guarantee.
          required: [spec]
          properties:
            spec:
              type: object
              required: [cluster, plan, reason, author]
              x-kubernetes-validations:
                - {rule: self == oldSelf, message: an override can't be changed}
              properties:
                cluster: {type: string, maxLength: 63, description: The status.name of its EtcdCluster.}
                plan: {type: string, maxLength: 80}
                reason: {type: string, minLength: 1, maxLength: 1000}
                author: {type: string, minLength: 1, maxLength: 256, description: Your name in `kubectl auth whoami`.}
                confirmedStopped: {type: boolean, description: 'The missing members are off, and not just paused or cut off.'}
                revokeLeasesSeconds: {type: integer, minimum: 0, maximum: 86400, description: "Shortens the wait for the tenant's leases to this TTL. Needed if `requorum plan` says so."}
            status:
              type: object
              properties:
                outcome: {type: string}
                message: {type: string}
