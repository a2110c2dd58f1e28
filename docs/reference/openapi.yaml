openapi: 3.1.0
info:
  title: Bivane HTTP API
  version: "1"
  description: Every node serves this API on its client port. http-api.md explains each error code.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:7400
security:
  - token: []
paths:
  /v1/revocations:
    post:
      operationId: revokeTokens
      summary: End a subject's sessions under a prefix, and refuse its earlier tokens there. Needs "admin" on the prefix.
      requestBody:
        required: true
        content:
          application/json:
            schema: &revocation
              type: object
              required: [subject, prefix]
              properties:
                subject: { type: string }
                prefix: { type: string }
      responses:
        "200":
          description: Nodes in two failure domains have stored the revocation.
          content:
            application/json:
              schema: *revocation
        default: { $ref: "#/components/responses/Problem" }
  /v1/changes:
    get:
      operationId: readChanges
      summary: Read the documents that have changed since a cursor. Needs "read" on the prefix.
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - { name: cursor, in: query, description: "From the last answer. Without it, every document.", schema: { type: string } }
        - { name: wait_s, in: query, description: "How long to wait for a change. More than 50 counts as 50.", schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: A page of changes.
          content:
            application/json:
              schema:
                type: object
                required: [changes, cursor, more]
                properties:
                  changes:
                    type: array
                    items:
                      type: object
                      required: [id, seq, history_id, deleted]
                      properties:
                        id: { type: string }
                        seq: { type: integer }
                        history_id: { type: integer }
                        deleted: { type: boolean }
                  cursor: { type: string }
                  more: { type: boolean }
        default: { $ref: "#/components/responses/Problem" }
  /v1/docs:
    get:
      operationId: listDocuments
      summary: List documents in ID order. Needs "read" on the prefix.
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - { name: after, in: query, description: "The last ID of the previous page.", schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 1000 } }
      responses:
        "200":
          description: A page of documents.
          content:
            application/json:
              schema:
                type: object
                required: [documents, more]
                properties:
                  documents:
                    type: array
                    items:
                      type: object
                      required: [id, seq, size_bytes]
                      properties:
                        id: { type: string }
                        seq: { type: integer }
                        size_bytes: { type: integer }
                        updated_at: { type: string, format: date-time }
                  more: { type: boolean }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: createDocumentWithPrefix
      summary: Create a document with a generated ID. Needs "write". A retry creates another document.
      parameters:
        - $ref: "#/components/parameters/Residency"
        - { name: prefix, in: query, description: "The start of the ID, of at most 230 bytes.", schema: { type: string } }
      responses:
        "201": { $ref: "#/components/responses/Creation" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/docs/{id}:
    parameters:
      - $ref: "#/components/parameters/DocumentID"
      - $ref: "#/components/parameters/HistoryID"
    put:
      operationId: createDocument
      summary: Create a document. Needs "write".
      parameters:
        - $ref: "#/components/parameters/Residency"
        - { name: copy_from, in: query, description: The document whose content the new one gets. Needs "read" on it., schema: { type: string } }
        - { name: at_seq, in: query, description: Copy that document as it was at this seq. Needs "history" on it., schema: { $ref: "#/components/schemas/Number" } }
      responses:
        "200": { $ref: "#/components/responses/Creation", description: The document exists. }
        "201": { $ref: "#/components/responses/Creation" }
        default: { $ref: "#/components/responses/Problem" }
    get:
      operationId: readDocument
      summary: Read one page, linearizably. Needs "read".
      parameters:
        - { name: after, in: query, description: Return the edits after this seq., schema: { $ref: "#/components/schemas/Number" } }
        - { name: limit, in: query, description: The most edits to return., schema: { $ref: "#/components/schemas/Number" } }
        - { name: at_seq, in: query, description: Read the document as it was at this seq. Needs "history"., schema: { $ref: "#/components/schemas/Number" } }
        - { name: at_time, in: query, description: Read the document as it was at this time. Needs "history"., schema: { type: string, format: date-time } }
        - name: known_seq
          in: query
          description: The seq of an earlier page that this read continues. Every page is at least that recent.
          schema: { $ref: "#/components/schemas/Number" }
      responses:
        "200":
          description: A page of about 4 MiB or 65,536 edits at most.
          content: { application/json: { schema: { $ref: "#/components/schemas/Page" } } }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deleteDocument
      summary: Erase a document. Needs "admin".
      responses:
        "204": { description: Deleted. Every later request for the ID gets 410. }
        default: { $ref: "#/components/responses/Problem" }
  /v1/docs/{id}/versions:
    get:
      operationId: listVersions
      summary: List the versions, newest first. Needs "history".
      parameters:
        - $ref: "#/components/parameters/DocumentID"
        - $ref: "#/components/parameters/HistoryID"
        - { name: before, in: query, description: Return the versions below this seq., schema: { type: integer, minimum: 1 } }
        - { name: limit, in: query, description: The most versions to return., schema: { type: integer, minimum: 1, default: 100 } }
      responses:
        "200":
          description: A page of at most 1,000 versions.
          content:
            application/json:
              schema:
                type: object
                required: [versions, more]
                properties:
                  versions:
                    type: array
                    items:
                      type: object
                      required: [seq, subjects]
                      properties:
                        seq: { $ref: "#/components/schemas/Number" }
                        time: { type: string, format: date-time }
                        subjects: { $ref: "#/components/schemas/Strings" }
                  more: { type: boolean }
        default: { $ref: "#/components/responses/Problem" }
  /v1/docs/{id}/edits:
    post:
      operationId: appendEdit
      summary: Append an edit, and create the document if needed. Needs "write".
      parameters:
        - $ref: "#/components/parameters/DocumentID"
        - $ref: "#/components/parameters/HistoryID"
        - { name: client_id, in: query, description: The author. Without it a repeated request is a new edit., schema: { type: string, minLength: 1, maxLength: 256 } }
        - { name: client_seq, in: query, description: The author's number for the edit. It and client_id require each other., schema: { type: integer, minimum: 1 } }
        - { name: expected_seq, in: query, description: Append only if this is the last seq., schema: { $ref: "#/components/schemas/Number" } }
        - $ref: "#/components/parameters/Residency"
        - { name: known_seq, in: query, description: The latest seq that the author had seen when it first sent the edit. It requires client_id., schema: { $ref: "#/components/schemas/Number" } }
      requestBody:
        description: The edit, of 0 bytes to 4 MiB.
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: The edit is stored in two failure domains. A retry returns the first seq.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ack" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/docs/{id}/snapshot:
    put:
      operationId: writeSnapshot
      summary: Replace the edits up to seq. Needs "snapshot".
      parameters:
        - $ref: "#/components/parameters/DocumentID"
        - $ref: "#/components/parameters/HistoryID"
        - $ref: "#/components/parameters/FenceCount"
        - $ref: "#/components/parameters/IsRetry"
        - { name: seq, in: query, required: true, schema: { type: integer, minimum: 1 } }
        - name: snapshot_index
          in: query
          description: From the document's location. The request does not replace a snapshot of the same seq that was written since.
          schema: { $ref: "#/components/schemas/Number" }
      requestBody:
        description: The snapshot, of up to 128 MiB.
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: The edits up to seq are compacted.
          content: { application/json: { schema: { type: object, required: [seq], properties: { seq: { $ref: "#/components/schemas/Number" } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/docs/{id}/location:
    get:
      operationId: locateDocument
      summary: Find the owner and the replicas. Needs "read".
      parameters:
        - $ref: "#/components/parameters/DocumentID"
        - $ref: "#/components/parameters/HistoryID"
      responses:
        "200": { $ref: "#/components/responses/Location" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/docs/{id}/move:
    post:
      operationId: moveDocument
      summary: Move a document to a site. Needs "admin".
      parameters:
        - $ref: "#/components/parameters/DocumentID"
        - $ref: "#/components/parameters/HistoryID"
        - $ref: "#/components/parameters/FenceCount"
        - $ref: "#/components/parameters/IsRetry"
        - { name: site, in: query, required: true, schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Location" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sites:
    get:
      operationId: listSites
      summary: List this site and then the nearest ones, for failover.
      security: []
      responses:
        "200":
          description: The sites.
          content: { application/json: { schema: { $ref: "#/components/schemas/Sites" } } }
        default: { $ref: "#/components/responses/Problem" }
    head:
      operationId: probeSite
      summary: Check that the node answers.
      security: []
      responses:
        default: { description: The status and headers of GET. }
  /yjs/{id}:
    parameters:
      - $ref: "#/components/parameters/DocumentID"
      - $ref: "#/components/parameters/HistoryID"
      - { name: gc, in: query, description: With false the document keeps deleted content from now on. The import of a state with deleted content requires this parameter., schema: { type: boolean } }
    patch:
      operationId: storeYjsUpdate
      summary: Store the new part of a Yjs update as one edit. Needs "write".
      parameters:
        - $ref: "#/components/parameters/Residency"
      requestBody:
        description: A Yjs v1 update of up to 192 MiB.
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: The edits up to seq hold the whole update.
          content: { application/json: { schema: { type: object, properties: { seq: { type: integer } } } } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: compactYjsDocument
      summary: Compact a Yjs document now. Needs "write".
      parameters:
        - { name: min_seq, in: query, description: The seq of an in_progress error. The compaction of an earlier attempt answers this request if it has reached that seq., schema: { $ref: "#/components/schemas/Number" } }
      responses:
        "200":
          description: The state after compaction.
          content:
            application/json:
              schema:
                type: object
                properties: { seq: { type: integer }, snapshot_bytes: { type: integer }, compacted: { type: boolean } }
        default: { $ref: "#/components/responses/Problem" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer, bearerFormat: JWT }
  parameters:
    Residency: { name: residency, in: query, description: A new document stays at the nodes with this label. One that exists without it gets residency_conflict., schema: { type: string } }
    DocumentID:
      name: id
      in: path
      required: true
      description: 1 to 256 bytes of UTF-8 other than "." and "..", percent-encoded.
      schema: { type: string, minLength: 1, maxLength: 256 }
    FenceCount:
      name: fence_count
      in: query
      description: The request fails with unavailable unless the document's location still has this count.
      schema: { $ref: "#/components/schemas/Number" }
    IsRetry:
      name: is_retry
      in: query
      description: Raises the fence count, so that no earlier attempt can take effect. It requires fence_count.
      schema: { type: boolean }
    HistoryID:
      name: history_id
      in: query
      description: The request fails with history_changed unless the document has this history.
      schema: { type: integer, format: int64, minimum: 1 }
  responses:
    Creation:
      description: This request created the document.
      content:
        application/json:
          schema: { type: object, required: [id, created], properties: { id: { type: string }, created: { type: boolean } } }
    Location:
      description: The location, confirmed by the owner.
      content: { application/json: { schema: { $ref: "#/components/schemas/Location" } } }
    Problem:
      description: An RFC 9457 error. After 503, 507 or 429 the request may have taken effect, and can be repeated.
      headers:
        Retry-After: { description: Seconds. Present with 503, 507 and 429., schema: { type: integer } }
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }
  schemas:
    Number: { type: integer, format: uint64, minimum: 0 }
    Data: { type: string, contentEncoding: base64 }
    Strings: { type: array, items: { type: string } }
    Ack:
      type: object
      required: [seq, epoch, owner, stored_at, history_id, hops, lookup_hops, redirects]
      properties:
        seq: { $ref: "#/components/schemas/Number" }
        epoch: { $ref: "#/components/schemas/Number" }
        owner: { type: string }
        stored_at: { $ref: "#/components/schemas/Strings" }
        history_id: { $ref: "#/components/schemas/Number" }
        hops: { type: integer }
        lookup_hops: { type: integer }
        redirects: { type: integer }
    Edit:
      type: object
      required: [seq, client_id, client_seq, data]
      properties:
        seq: { $ref: "#/components/schemas/Number" }
        client_id: { type: string }
        client_seq: { $ref: "#/components/schemas/Number" }
        subject: { type: string }
        time: { type: string, format: date-time }
        data: { $ref: "#/components/schemas/Data" }
    Page:
      type: object
      required: [seq, epoch, owner, history_id, snapshot, edits, more]
      properties:
        seq: { $ref: "#/components/schemas/Number" }
        epoch: { $ref: "#/components/schemas/Number" }
        owner: { type: string }
        history_id: { $ref: "#/components/schemas/Number" }
        snapshot:
          type: [object, "null"]
          required: [seq, data]
          properties:
            seq: { $ref: "#/components/schemas/Number" }
            data: { $ref: "#/components/schemas/Data" }
        edits: { type: array, items: { $ref: "#/components/schemas/Edit" } }
        more: { type: boolean }
    Location:
      type: object
      required: [owner, epoch, replicas, path]
      properties:
        owner: { type: string }
        epoch: { $ref: "#/components/schemas/Number" }
        replicas:
          type: array
          items:
            type: object
            required: [site, node, failure_domain]
            properties: { site: { type: string }, node: { type: string }, failure_domain: { type: string }, id: { type: integer } }
        path: { $ref: "#/components/schemas/Strings" }
        reason: { type: string }
        fence_count: { $ref: "#/components/schemas/Number" }
        snapshot_index: { $ref: "#/components/schemas/Number" }
        residency: { type: string }
        size_bytes: { $ref: "#/components/schemas/Number" }
    Sites:
      type: object
      required: [site, node, sites]
      properties:
        site: { type: string }
        node: { type: string }
        sites:
          type: array
          items:
            type: object
            required: [name, failure_domain, urls, rtt_ms]
            properties:
              name: { type: string }
              failure_domain: { type: string }
              urls: { $ref: "#/components/schemas/Strings" }
              rtt_ms: { type: number }
    Problem:
      type: object
      required: [type, title, status, detail, code, retryable]
      properties:
        type: { const: "about:blank" }
        title: { type: string }
        status: { type: integer }
        detail: { type: string }
        retryable: { type: boolean }
        retry_after_ms: { type: integer }
        seq: { $ref: "#/components/schemas/Number" }
        next_client_seq: { $ref: "#/components/schemas/Number" }
        code:
          type: string
          enum:
            - unavailable
            - overloaded
            - site_isolated
            - recovery_blocked
            - disk_full
            - not_initialized
            - shutting_down
            - upload_timeout
            - in_progress
            - not_found
            - deleted
            - client_seq_gap
            - client_seq_reused
            - already_applied
            - client_expired
            - expected_seq_mismatch
            - snapshot_beyond_end
            - snapshot_incomplete
            - missing_yjs_dependency
            - history_changed
            - client_id_taken
            - move_refused
            - invalid_cursor
            - upgrade_pending
            - residency_conflict
            - residency_unsatisfiable
            - edit_too_large
            - document_too_large
            - invalid_request
            - invalid_document_id
            - invalid_client_id
            - invalid_yjs_update
            - unknown_endpoint
            - method_not_allowed
            - token_missing
            - token_invalid
            - token_expired
            - token_revoked
            - too_many_revocations
            - permission_denied
            - origin_forbidden
