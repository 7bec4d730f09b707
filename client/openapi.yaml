openapi: 3.1.0
info:
  title: Requorum
  version: "1"
  description: >-
    Creates, changes and deletes the etcd clusters of a fleet. Any operator answers. The caller's TLS
    certificate gives its role: a viewer reads, a provisioner also changes clusters, and an admin also
    gets certificates that open them. Later releases may add paths and fields, and change none.
servers:
  - url: https://{operator}/api/v1
    variables:
      operator: {default: "localhost", description: An operator's host and port}
security: [{certificate: []}]
paths:
  /clusters:
    get:
      operationId: listClusters
      parameters:
        - name: label
          in: query
          description: KEY=VALUE, or KEY for any value. A cluster must have them all.
          schema: {type: array, items: {type: string}}
      responses:
        "200":
          description: The clusters, in order of name.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterList"}}}
        default: {$ref: "#/components/responses/Error"}
  /clusters/{name}:
    parameters: [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: getCluster
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putCluster
      description: Creates the cluster, or replaces its spec. It does not wait for the members.
      parameters: [{$ref: "#/components/parameters/Ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Spec"}}}
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteCluster
      description: Takes a last backup, and begins to destroy the cluster. Its state is Deleting until it is gone.
      parameters:
        - {name: uid, in: query, required: true, description: The cluster's UID., schema: {type: string}}
        - {$ref: "#/components/parameters/Ticket"}
      responses:
        "200":
          description: It is being deleted, or is gone already.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /clusters/{name}/certificates:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: certify
      description: Certifies a key for this cluster's clients. Only an admin may.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CertificateRequest"}}}
      responses:
        "200":
          description: The endpoints and the certificate.
          content: {application/json: {schema: {$ref: "#/components/schemas/Certificate"}}}
        default: {$ref: "#/components/responses/Error"}
  /events:
    get:
      operationId: listEvents
      parameters:
        - {name: cluster, in: query, description: Only this cluster's., schema: {type: string}}
        - {name: since, in: query, description: Only those from this time on., schema: {type: string, format: date-time}}
      responses:
        "200":
          description: The last 100,000 changes to the fleet and its clusters, from the oldest.
          content: {application/json: {schema: {$ref: "#/components/schemas/EventList"}}}
        default: {$ref: "#/components/responses/Error"}
  /copies:
    get:
      operationId: listCopies
      responses:
        "200":
          description: The databases that are being copied now, with the longest time left first.
          content: {application/json: {schema: {$ref: "#/components/schemas/CopyList"}}}
        default: {$ref: "#/components/responses/Error"}
  /top:
    get:
      operationId: getTop
      responses:
        "200":
          description: The load and latency of each cluster and machine that has had work in the last 5 to 20 seconds, with the busiest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Top"}}}
        default: {$ref: "#/components/responses/Error"}
  /usage:
    get:
      operationId: getUsage
      parameters:
        - {name: since, in: query, required: true, description: When the period begins., schema: {type: string, format: date-time}}
        - {name: until, in: query, description: When it ends. The default is now., schema: {type: string, format: date-time}}
      responses:
        "200":
          description: What each cluster has used, including those that were deleted in the period.
          content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}
        default: {$ref: "#/components/responses/Error"}
  /authority:
    get:
      operationId: getAuthority
      responses:
        "200":
          description: The certificates to trust and, during a rotation, who still uses the old authority.
          content: {application/json: {schema: {$ref: "#/components/schemas/Authority"}}}
        default: {$ref: "#/components/responses/Error"}
  /upgrade:
    get:
      operationId: getUpgrade
      responses:
        "200":
          description: The fleet's version and, if that is behind, the parts that it waits for.
          content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
        default: {$ref: "#/components/responses/Error"}
  /upgrade/finish:
    post:
      operationId: finishUpgrade
      description: >-
        Raises the fleet's version, which ends the way back to the last release. It gets 409 while any part runs
        an older release, or does not answer. Only an admin may.
      parameters: [{$ref: "#/components/parameters/Ticket"}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/FinishRequest"}}}
      responses:
        "200":
          description: The fleet's version has been raised, now or earlier.
          content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
        default: {$ref: "#/components/responses/Error"}
  /rollout:
    get:
      operationId: getRollout
      responses:
        "200": {$ref: "#/components/responses/Rollout"}
        default: {$ref: "#/components/responses/Error"}
  /rollout/start:
    post:
      operationId: startRollout
      description: >-
        Chooses clusters to move to a new release, and holds the others on the one that they run. Upgrade a machine only once
        getRollout shows that it keeps the last release. Only an admin may, as with the calls below.
      parameters: [{$ref: "#/components/parameters/Ticket"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RolloutRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Rollout"}
        default: {$ref: "#/components/responses/Error"}
  /rollout/pause:
    post:
      operationId: pauseRollout
      description: No more members are restarted for the new release.
      parameters: [{$ref: "#/components/parameters/Ticket"}]
      responses:
        "200": {$ref: "#/components/responses/Rollout"}
        default: {$ref: "#/components/responses/Error"}
  /rollout/resume:
    post:
      operationId: resumeRollout
      description: Goes on after a pause or a stop.
      parameters: [{$ref: "#/components/parameters/Ticket"}]
      responses:
        "200": {$ref: "#/components/responses/Rollout"}
        default: {$ref: "#/components/responses/Error"}
  /rollout/undo:
    post:
      operationId: undoRollout
      description: Takes every cluster back to the last release. It gets 409 once the upgrade is finished.
      parameters: [{$ref: "#/components/parameters/Ticket"}]
      responses:
        "200": {$ref: "#/components/responses/Rollout"}
        default: {$ref: "#/components/responses/Error"}
  /rollout/end:
    post:
      operationId: endRollout
      description: Has the machines drop the last release. It gets 409 while a cluster runs another release than its machines have.
      parameters: [{$ref: "#/components/parameters/Ticket"}]
      responses:
        "200": {$ref: "#/components/responses/Rollout"}
        default: {$ref: "#/components/responses/Error"}
  /tickets:
    post:
      operationId: drawTicket
      responses:
        "200":
          description: A ticket for one change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Ticket"}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    certificate: {type: mutualTLS}
  parameters:
    Name: {name: name, in: path, required: true, schema: {type: string, pattern: "^[a-z0-9]([a-z0-9-]*[a-z0-9])?$"}}
    Ticket:
      name: Requorum-Ticket
      in: header
      description: Send the same ticket with every attempt at one change. A copy that arrives late then undoes no later change.
      schema: {type: string}
  responses:
    Cluster:
      description: The cluster.
      content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
    Rollout:
      description: The rollout. Only getRollout lists the machines.
      content: {application/json: {schema: {$ref: "#/components/schemas/Rollout"}}}
    Error:
      description: >-
        400, 403, 404 and 409 are refusals, and changed nothing. After 503 a change may still take
        effect, and is safe to repeat at another operator.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Spec:
      type: object
      description: A cluster's entry in a fleet file. A field that is left out takes its default.
      additionalProperties: false
      properties:
        members: {type: integer, enum: [3, 5], default: 3}
        priority: {type: integer, description: Higher recovers first.}
        labels: {type: object, maxProperties: 16, additionalProperties: {type: string}}
        pool: {type: string, description: The only machines that it may use. By default those are the ones that joined no pool.}
        layout: {type: array, items: {type: string}, description: "A zone, rack or machine for each first member."}
        mirror: {type: string, enum: [exposed, all, none]}
        quota: {type: string, examples: [8GiB]}
        maxRequest: {type: string, examples: [2MiB]}
        maxTxnOps: {type: integer}
        compaction: {type: string, examples: [1h]}
        retention: {type: string, examples: [720h]}
        watchProgress: {type: string, examples: [5s]}
        logLevel: {type: string, enum: [debug, info, warn, error]}
        limits: {$ref: "#/components/schemas/Limits"}
        gateway: {type: string, enum: [pass, retry], description: "With retry, the gateways end TLS, and send calls again when a member is lost."}
        clientCA: {type: string, description: "The PEM certificates of the tenant's own authorities, whose clients the cluster admits too."}
    Limits:
      type: object
      description: What the cluster's clients may take. A field that is left out takes its default.
      additionalProperties: false
      properties:
        writesPerSecond: {type: integer, description: For the whole cluster.}
        bytesPerSecond: {type: string, examples: [10MiB], description: For the whole cluster.}
        connections: {type: integer, description: For each member.}
        watches: {type: integer, description: For each member.}
    Status:
      type: object
      required: [state, generation, voters, bytes]
      properties:
        state: {type: string, examples: [Creating, Healthy, Degraded, Recovering, Blocked, Disputed, Full, Deleting, Unknown]}
        generation: {type: integer, description: Rises with each recovery.}
        voters: {type: integer, description: The members that vote and are caught up.}
        bytes: {type: integer, format: int64, description: The size of the database.}
        release: {type: string, description: "What its voters run, such as 0.2/3f9a12bc. If they run several, commas join those."}
    Cluster:
      type: object
      required: [name, uid, spec, status]
      properties:
        name: {type: string}
        uid: {type: string}
        spec: {$ref: "#/components/schemas/Spec"}
        status: {$ref: "#/components/schemas/Status"}
    ClusterList:
      type: object
      required: [clusters]
      properties:
        clusters: {type: array, items: {$ref: "#/components/schemas/Cluster"}}
    CertificateRequest:
      type: object
      required: [publicKey]
      additionalProperties: false
      properties:
        publicKey: {type: string, description: A PEM block of type PUBLIC KEY.}
        user: {type: string, description: The etcd user that the certificate logs in as.}
    Certificate:
      type: object
      required: [endpoints, cacert, cert]
      properties:
        endpoints: {type: array, items: {type: string}}
        cacert: {type: string}
        cert: {type: string}
    Event:
      type: object
      required: [at, by, what]
      properties:
        at: {type: string, format: date-time}
        by: {type: string, description: "A role and a name, with a slash between."}
        cluster: {type: string}
        what: {type: string}
    EventList:
      type: object
      required: [events]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
    Copy:
      type: object
      required: [cluster, volume, machine, bytes, totalBytes, bytesPerSecond]
      properties:
        cluster: {type: string}
        volume: {type: string, description: The member that receives it.}
        machine: {type: string}
        source: {type: string, description: The volume of the member that sends it. It is absent for the backup store.}
        sourceMachine: {type: string}
        bytes: {type: integer, description: What has arrived.}
        totalBytes: {type: integer, description: "The most that it will take. Free space is not sent, so a copy may end early."}
        bytesPerSecond: {type: integer, description: Over the last 5 to 10 seconds.}
        secondsLeft: {type: integer, description: It is absent if the copy has no rate.}
        installing: {type: boolean, description: All of it has arrived.}
    CopyList:
      type: object
      required: [copies]
      properties:
        copies: {type: array, items: {$ref: "#/components/schemas/Copy"}}
    Top:
      type: object
      required: [at, seconds, clusters, machines, unheard]
      properties:
        at: {type: string, format: date-time}
        seconds: {type: number, description: The time that the figures cover.}
        clusters: {type: array, items: {$ref: "#/components/schemas/ClusterLoad"}}
        machines: {type: array, items: {$ref: "#/components/schemas/MachineLoad"}}
        unheard: {type: array, items: {type: string}, description: The machines that gave no figures. Their members' work is left out.}
    ClusterLoad:
      type: object
      required: [name, readsPerSecond, writesPerSecond, failedPerSecond, readP99Seconds, writeP99Seconds, writeMeanSeconds, queueSeconds, diskSeconds, peersSeconds, mirrorSeconds]
      properties:
        name: {type: string}
        readsPerSecond: {type: number}
        writesPerSecond: {type: number, description: Every transaction counts as a write.}
        failedPerSecond: {type: number, description: "Calls that were refused, timed out, or could not be answered."}
        readP99Seconds: {type: number}
        writeP99Seconds: {type: number}
        writeMeanSeconds: {type: number, description: The sum of the four parts below.}
        queueSeconds: {type: number, description: The wait for a turn at the member.}
        diskSeconds: {type: number, description: The wait for the leader's volume.}
        peersSeconds: {type: number, description: "The network, the followers, and applying the write."}
        mirrorSeconds: {type: number, description: The further wait for the leader's mirrors.}
    MachineLoad:
      type: object
      required: [name, zone, readsPerSecond, writesPerSecond, failedPerSecond, readP99Seconds, writeP99Seconds, writeMeanSeconds, entriesPerSecond, diskSeconds, mirrorSeconds, cpuBusy, diskBusy]
      properties:
        name: {type: string}
        zone: {type: string}
        readsPerSecond: {type: number}
        writesPerSecond: {type: number}
        failedPerSecond: {type: number}
        readP99Seconds: {type: number}
        writeP99Seconds: {type: number}
        writeMeanSeconds: {type: number}
        entriesPerSecond: {type: number, description: "Entries that its members save, as leaders or followers."}
        diskSeconds: {type: number, description: How long an entry waits for its disk.}
        mirrorSeconds: {type: number, description: How long its members' mirrors take to sync a save.}
        cpuBusy: {type: number, description: "The share of its cores that is in use, from 0 to 1."}
        diskBusy: {type: number, description: "The share of the time in which its disk has work, or 0 if that can't be measured."}
    Usage:
      type: object
      required: [since, until, clusters, unknown]
      properties:
        since: {type: string, format: date-time, description: "The request's, rounded down to an hour, or to a day of UTC if it reaches back more than 47 hours."}
        until: {type: string, format: date-time, description: "The request's, rounded in the same way, or else now."}
        clusters: {type: array, items: {$ref: "#/components/schemas/ClusterUsage"}}
        unknown: {type: array, items: {$ref: "#/components/schemas/Span"}, description: The times for which there are no accounts. They add no byte-hours.}
    Span:
      type: object
      required: [from, to]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
    ClusterUsage:
      type: object
      required: [name, uid, deleted, seconds, byteHours, reads, writes, failed, backupBytes, someUncounted, downSeconds, availability, downUnsure]
      properties:
        name: {type: string}
        uid: {type: string}
        deleted: {type: boolean}
        seconds: {type: number, description: How much of the period it existed for.}
        byteHours: {type: number, description: Of one copy of its database.}
        reads: {type: integer}
        writes: {type: integer}
        failed: {type: integer}
        backupBytes: {type: integer, description: What was written to the backup store.}
        someUncounted: {type: boolean, description: "Those four counts may be too low, as when a machine has died."}
        downSeconds: {type: number}
        availability: {type: number, description: "The share of its seconds in which it was not down, from 0 to 1."}
        downUnsure: {type: boolean, description: It may have been down for longer.}
    Ticket:
      type: object
      required: [ticket]
      properties:
        ticket: {type: string}
    Authority:
      type: object
      required: [ca, rotating, inForce, oldUsers]
      properties:
        ca: {type: string, description: The PEM text that clients should trust. It has two certificates during a rotation.}
        rotating: {type: boolean}
        inForce: {type: array, items: {$ref: "#/components/schemas/Issuer"}, description: During a rotation the old authority comes first.}
        oldUsers: {type: array, items: {$ref: "#/components/schemas/OldUser"}, description: Those whom the old authority's retirement would shut out. Afterwards it has the running machines that are shut out.}
    Issuer:
      type: object
      required: [subject, keyId, ends]
      properties:
        subject: {type: string}
        keyId: {type: string, description: "Its subject key identifier, in hexadecimal."}
        issuedBy: {type: string, description: It is set for a company's intermediate.}
        ends: {type: string, format: date-time}
    OldUser:
      type: object
      required: [kind, name]
      properties:
        kind: {type: string, description: "machine, gateway, client, admin, provisioner or viewer"}
        name: {type: string, description: "For a client, its cluster's."}
        user: {type: string, description: The etcd user that a client logs in as.}
        seen: {type: string, format: date-time, description: A machine that does not answer has none.}
    Upgrade:
      type: object
      required: [fleetVersion, release, due, older, silent]
      properties:
        fleetVersion: {type: string, description: "The oldest release that may run in the fleet, such as 0.1. It only rises."}
        release: {type: string, description: That of the operator which answers.}
        due: {type: boolean, description: "The fleet's version is behind, and every part runs the release."}
        older: {type: array, items: {$ref: "#/components/schemas/Part"}, description: The parts that run an older release.}
        silent: {type: array, items: {$ref: "#/components/schemas/Part"}, description: The parts that did not answer.}
    Part:
      type: object
      required: [kind, name]
      properties:
        kind: {type: string, description: "operator, machine, member or gateway"}
        name: {type: string}
    Rollout:
      type: object
      required: [state, from, chosen, watchSeconds, clusters, machines]
      properties:
        state: {type: string, examples: [none, moving, paused, stopped, undone]}
        why: {type: string, description: What paused or stopped it.}
        from: {type: array, items: {type: string}, description: "The release that clusters stay on until they are moved, such as 0.2/3f9a12bc."}
        chosen: {type: array, items: {type: string}, description: The labels of each start.}
        watchSeconds: {type: number, description: How long each wave is watched.}
        clusters: {type: array, items: {$ref: "#/components/schemas/RolloutCluster"}}
        machines: {type: array, items: {$ref: "#/components/schemas/RolloutMachine"}}
    RolloutCluster:
      type: object
      required: [name, stage, releases]
      properties:
        name: {type: string}
        stage: {type: string, examples: [held, waits for its machines, waits for its turn, restarting, watched, moved, returning, astray]}
        releases: {type: array, items: {type: string}, description: Those that its voters run.}
    RolloutMachine:
      type: object
      required: [name, installed, keepsLast]
      properties:
        name: {type: string}
        installed: {type: string, description: Its own program. It is empty if the machine does not answer.}
        keepsLast: {type: boolean, description: It has a copy of the last release.}
    RolloutRequest:
      type: object
      properties:
        labels: {type: array, items: {type: string}, description: "Each is KEY=VALUE, or KEY for any value. A cluster must have all of them."}
        all: {type: boolean, description: Chooses every cluster. Give either this or labels.}
        watch: {type: string, description: "How long each wave is watched, such as 5m. By default it is a minute."}
        from: {type: array, items: {type: string}, description: Needed only if the members run several builds of one release.}
    FinishRequest:
      type: object
      properties:
        version: {type: string, description: "The version to raise the fleet's to. By default it is the operator's release."}
        confirmStopped: {type: boolean, description: The parts that don't answer are known to be off.}
    Error:
      type: object
      required: [reason, detail]
      properties:
        reason: {type: string}
        detail: {type: string}
