openapi: 3.0.3
info:
  title: tablesplit HTTP API
  version: "1"
  description: |
    Rows, search and status of one table. docs/http-api.md explains the semantics.

    The row path and the `Row` schema are shown for the default `shipments` table. For another table, the path has
    one percent-encoded segment per primary key column, and `GET /v1/schema` lists the columns.

    `x-right` is the least right that an operation's token needs. For a write, 2xx means saved, 4xx and 503 mean not
    applied, and 504 means that the outcome is unknown: repeat the request with the same `Idempotency-Key`.
security:
  - token: []
paths:
  /v1/rows/{shipment_id}/{account_id}:
    parameters:
      - {name: shipment_id, in: path, required: true, schema: {type: integer, format: int64}}
      - {name: account_id, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      operationId: getRow
      x-right: read
      summary: Read a row
      description: Without `from`, the read is linearizable and goes to the write side.
      parameters:
        - name: from
          in: query
          description: The copy to read. `search` holds only the key and the indexed columns.
          schema: {type: string, enum: [total, shards, search]}
      responses:
        "200":
          description: The row.
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Row"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: putRow
      x-right: write
      summary: Insert or replace a row
      description: A column that the body omits gets its default, or null. A key column in the body must equal the one in the path.
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
        - {name: If-None-Match, in: header, description: Insert only., schema: {type: string, enum: ["*"]}}
      requestBody: {$ref: "#/components/requestBodies/Row"}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "201": {$ref: "#/components/responses/Saved"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "408": {$ref: "#/components/responses/Timeout"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
    patch:
      operationId: updateRow
      x-right: write
      summary: Update the given columns of a row
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      requestBody: {$ref: "#/components/requestBodies/Row"}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "408": {$ref: "#/components/responses/Timeout"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
    delete:
      operationId: deleteRow
      x-right: write
      summary: Delete a row
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/IfMatch"}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
  /v1/search:
    post:
      operationId: search
      x-right: read
      summary: Filter, sort and count rows in the search index
      description: docs/search.md is the reference of the query language.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}
      responses:
        "200":
          description: One page of matching rows.
          content: {application/json: {schema: {$ref: "#/components/schemas/SearchResult"}}}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "408": {$ref: "#/components/responses/Timeout"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/route/{shard_key}:
    get:
      operationId: getRoute
      x-right: read
      summary: Find the shard and the current write side of a shard key value
      parameters:
        - {name: shard_key, in: path, required: true, description: The value in its text form., schema: {type: string}}
      responses:
        "200":
          description: The route. A cutover or rollback can change `write_side` at any time.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [shard, shard_count, write_side]
                properties:
                  shard: {type: integer}
                  shard_count: {type: integer}
                  write_side: {type: string, enum: [total, shard]}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/schema:
    get:
      operationId: getSchema
      x-right: read
      summary: Describe the table
      responses:
        "200":
          description: The table's definition.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
  /v1/status:
    get:
      operationId: getStatus
      x-right: read
      summary: Report the state of the split
      responses:
        "200":
          description: The same document as `tablesplit status --json`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/audit:
    get:
      operationId: listAuditEvents
      x-right: read
      summary: List the audit log, oldest first
      responses:
        "200":
          description: The events.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [events]
                properties: {events: {type: array, items: {$ref: "#/components/schemas/Event"}}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /:
    get:
      operationId: getStatusPage
      x-right: read
      summary: Serve the status page
      responses:
        "200": {description: The page., content: {text/html: {}}}
        "401": {description: "The same page, which holds no data and asks for a token.", content: {text/html: {}}}
  /metrics:
    get:
      operationId: getMetrics
      x-right: read
      summary: Serve this node's Prometheus metrics
      responses:
        "200": {description: The Prometheus text format., content: {text/plain: {}}}
        "401": {$ref: "#/components/responses/Unauthenticated"}
  /healthz:
    get:
      operationId: getHealth
      x-right: read
      summary: Report that the process runs
      responses:
        "200": {$ref: "#/components/responses/OK"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
  /readyz:
    get:
      operationId: getReadiness
      x-right: read
      summary: Report that each of the node's replicas votes, is complete and is at most about 2 s behind
      responses:
        "200": {$ref: "#/components/responses/OK"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "503": {$ref: "#/components/responses/Unavailable"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  headers:
    ETag:
      description: For If-Match. It is the row's version if that has an order, and otherwise opaque and without a dot.
      required: true
      schema: {type: string, pattern: '^"(\d+\.\d+|[\w-]+)"$'}
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: For at least five minutes, a repeat of the request returns the first result. The key is scoped to the row.
      schema: {type: string, maxLength: 256}
    IfMatch:
      name: If-Match
      in: header
      description: The ETag that the row must have, or `*` for any existing row.
      schema: {type: string}
  requestBodies:
    Row:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/Row"}}}
  responses:
    Saved:
      description: The write is durable on a majority of the write side's replicas. The status is 201 if it created the row.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content:
        application/json:
          schema:
            type: object
            description: Has version on the built-in store, and etag on PostgreSQL.
            additionalProperties: false
            oneOf: [{required: [version]}, {required: [etag]}]
            properties: {version: {$ref: "#/components/schemas/Version"}, etag: {$ref: "#/components/schemas/OpaqueETag"}}
    OK:
      description: The probe passed.
      content: {application/json: {schema: {type: object, additionalProperties: false, required: [ok], properties: {ok: {type: boolean}}}}}
    Invalid:
      description: The request is malformed or does not fit the schema.
      content: &error {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unauthenticated: {description: The token is missing or unknown., content: *error}
    Forbidden: {description: The token has too few rights., content: *error}
    NotFound: {description: There is no such row., content: *error}
    Timeout: {description: The request body did not arrive in time., content: *error}
    PreconditionFailed: {description: If-Match or If-None-Match does not hold., content: *error}
    TooLarge: {description: "The body, key, row or result exceeds its limit.", content: *error}
    Unavailable: {description: "The request was not applied, or the copy cannot answer safely yet. Retry it.", content: *error}
    OutcomeUnknown: {description: The write may have been applied. Repeat it with the same Idempotency-Key., content: *error}
  schemas:
    Error:
      type: object
      additionalProperties: false
      required: [code, error]
      properties:
        code:
          type: string
          enum: [invalid, unauthenticated, forbidden, not_found, unknown_route, method_not_allowed, timeout, precondition_failed,
                 too_large, unavailable, overloaded, not_ready, outcome_unknown, internal]
        error: {type: string, description: A message for people.}
    Version: {type: string, pattern: '^\d+\.\d+$', description: "EPOCH.POSITION. Compare the epochs, then the positions.", example: "1.42"}
    OpaqueETag: {type: string, pattern: '^[\w-]+$', description: "Stands in for a version that has no order. Use it only in If-Match."}
    Row:
      type: object
      additionalProperties: false
      properties:
        shipment_id: {type: integer, format: int64}
        account_id: {type: integer, format: int64}
        status: {type: string, nullable: true}
        carrier: {type: string, nullable: true}
        origin: {type: string, nullable: true}
        destination: {type: string, nullable: true}
        tracking_number: {type: string, nullable: true}
        description: {type: string, nullable: true}
        weight_grams: {type: integer, format: int64, nullable: true}
        created_at: {type: string, format: date-time, nullable: true}
        updated_at: {type: string, format: date-time, nullable: true}
        details: {type: string, nullable: true}
    Query:
      type: object
      additionalProperties: false
      properties:
        filter:
          type: object
          description: Maps a column to a value, a list of values, or an object with gte, gt, lte, lt, prefix or match.
          additionalProperties: true
          example: {account_id: 7, status: [held, lost], weight_grams: {gte: 1}, tracking_number: {prefix: RV1}, description: {match: pallet}}
        sort: {type: string, description: "A column, with - before it for descending order.", example: -created_at}
        limit: {type: integer, minimum: 0, maximum: 1000, default: 50}
        cursor: {type: string, nullable: true, description: The cursor of the previous page.}
        facets: {type: array, maxItems: 16, items: {type: string}}
    SearchResult:
      type: object
      additionalProperties: false
      required: [total, hits, facets, cursor, complete, lag_seconds]
      properties:
        total: {type: integer, format: int64}
        hits:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [row]
            oneOf: [{required: [version]}, {required: [etag]}]
            properties:
              row: {$ref: "#/components/schemas/Row"}
              version: {$ref: "#/components/schemas/Version"}
              etag: {$ref: "#/components/schemas/OpaqueETag"}
        facets:
          type: object
          additionalProperties:
            type: array
            items:
              type: object
              additionalProperties: false
              required: [value, count]
              properties: {value: {nullable: true}, count: {type: integer, format: int64}}
        cursor: {type: string, nullable: true, description: Null on the last page.}
        complete: {type: boolean, description: False while a shard that the filter can match is being copied or repaired.}
        lag_seconds: {type: number, description: "The age of the oldest change that the index may lack, or 0 if that is under about 2 s."}
    Schema:
      type: object
      additionalProperties: false
      required: [table, columns, primary_key, shard_key, max_row_bytes, shard_count]
      properties:
        table: {type: string}
        columns:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, type]
            properties:
              name: {type: string}
              default: {type: string}
              type: {type: string, enum: [int64, string, uuid, decimal, float64, bool, timestamp, date, bytes, json]}
              search: {type: array, items: {type: string, enum: [equality, facet, prefix, match, range, sort]}}
        primary_key: {type: array, items: {type: string}}
        shard_key: {type: string}
        max_row_bytes: {type: integer}
        shard_count: {type: integer}
    Event:
      type: object
      required: [time, principal, action]
      properties: {time: {type: string, format: date-time}, principal: {type: string}, action: {type: string}, detail: {type: string}}
    QueryList:
      type: object
      required: [count, shapes]
      properties:
        count: {type: integer, format: int64, description: "All executions, including those of unlisted shapes."}
        shapes:
          type: array
          nullable: true
          items:
            type: object
            required: [id, statements, route, count, share, last_seen, refused]
            properties:
              id: {type: string}
              statements: {type: array, items: {type: string}, description: SQL without its values.}
              route: {type: string}
              count: {type: integer, format: int64}
              share: {type: number}
              last_seen: {type: string, format: date-time}
              refused: {type: boolean}
              reason: {type: string}
              fix: {type: string}
    Safety:
      type: object
      required: [safe]
      properties: {safe: {type: boolean}, reason: {type: string}}
    Status:
      type: object
      description: The stable part of the status. The document has further diagnostic fields. An empty list can be null.
      required: [time, table, phase, next_step, copy, writes_per_second, max_lag_seconds, echoed_change_count, shards, sinks, logs, nodes,
                 hot_shard_keys, last_verify, cutover, rollback, problems, events]
      properties:
        time: {type: string, format: date-time}
        table: {type: string}
        phase: {type: string, enum: [idle, starting, aborting, copying, copied, ready, lagging, partly-cut-over, cut-over, finished, unknown]}
        colocated_tables: {type: array, items: {type: string}}
        reference_tables: {type: array, items: {type: string}}
        next_step: {type: string}
        copy:
          type: object
          required: [complete, paused, fraction, copied_row_count, rows_per_second, eta_seconds, rows_per_second_limit]
          properties:
            complete: {type: boolean}
            paused: {type: boolean}
            fraction: {type: number}
            copied_row_count: {type: integer, format: int64}
            rows_per_second: {type: number}
            eta_seconds: {type: number}
            rows_per_second_limit: {type: integer, format: int64}
        writes_per_second: {type: number}
        max_lag_seconds: {type: number}
        echoed_change_count: {type: integer, format: int64}
        cluster_version: {type: integer}
        outdated_nodes: {type: array, nullable: true, items: {type: string}}
        saved_writes: {type: array, items: {type: string}}
        shards:
          type: array
          nullable: true
          items:
            type: object
            required: [shard, write_side, epoch, fenced, lag_seconds]
            properties:
              shard: {type: integer}
              write_side: {type: string, enum: [total, shard, unknown]}
              epoch: {type: integer}
              fenced: {type: boolean}
              lag_seconds: {type: number}
        sinks:
          type: array
          nullable: true
          items:
            type: object
            required: [name, complete, paused, lag_seconds]
            properties: {name: {type: string}, complete: {type: boolean}, paused: {type: boolean}, lag_seconds: {type: number}, error: {type: string}}
        logs:
          type: array
          nullable: true
          items:
            type: object
            required: [name, head, reader_node, retention_margin_seconds]
            properties:
              name: {type: string}
              head: {type: integer, format: int64}
              reader_node: {type: string}
              retention_margin_seconds: {type: number, nullable: true}
        nodes:
          type: array
          nullable: true
          items:
            type: object
            required: [name, address, alive]
            properties: {name: {type: string}, address: {type: string}, alive: {type: boolean}}
        hot_shard_keys:
          type: array
          nullable: true
          items: {type: object, required: [value, share], properties: {value: {type: string}, share: {type: number}}}
        verification:
          type: object
          nullable: true
          description: The progress of the verification behind the copy, while it has no result.
          required: [fraction, row_count]
          properties: {fraction: {type: number}, row_count: {type: integer, format: int64}}
        last_verify:
          type: object
          nullable: true
          required: [time, passed, row_count, difference_count]
          properties:
            time: {type: string, format: date-time}
            passed: {type: boolean}
            row_count: {type: integer, format: int64}
            difference_count: {type: integer, format: int64}
            first_difference: {type: string, description: "A row that still differs, with its shard and copy."}
        cutover: {$ref: "#/components/schemas/Safety"}
        rollback: {$ref: "#/components/schemas/Safety"}
        queries:
          type: object
          description: The most frequent shapes that the proxies would refuse after a cutover. Absent without a proxy.
          required: [statements, transactions]
          properties:
            statements: {$ref: "#/components/schemas/QueryList"}
            transactions: {$ref: "#/components/schemas/QueryList"}
            unreachable_proxies: {type: array, items: {type: string}}
        problems: {type: array, nullable: true, items: {type: string}}
        events: {type: array, nullable: true, items: {$ref: "#/components/schemas/Event"}}
