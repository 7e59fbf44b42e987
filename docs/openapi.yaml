openapi: 3.0.3
info:
  title: Managing tenants through tso agent
  version: "1"
  description: |
    The calls of `tso agent --manage`. admin.md says how to start it, who may call it, and how to choose IDs.

    IDs and timestamps have 64 bits, so they are decimal strings. Every call is safe to repeat. A call keeps trying
    through elections and failures for 25 s. Answers may gain fields.
  license: {name: Apache-2.0, url: "https://www.apache.org/licenses/LICENSE-2.0"}
servers:
  - url: http://localhost:700
    description: The agent's --listen. On a Unix socket, any host name will do.
paths:
  /v1/tenants/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    put:
      operationId: createTenant
      summary: Create a tenant, unless it exists
      description: A tenant that was deleted is created again, and continues above every timestamp that it had.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                above:
                  description: A timestamp that all the tenant's must exceed. Nothing can undo it.
                  allOf: [{$ref: "#/components/schemas/Uint64"}]
                must_be_new:
                  description: |
                    Refuse a tenant that exists or, without `above`, was deleted. If you repeat a call that has
                    succeeded, the repeat is refused too.
                  type: boolean
                force:
                  description: |
                    Allow an `above` that is over a day ahead or over ten years old, or `must_be_new` for a tenant that
                    was deleted. If it allows neither, it lets the call go ahead while a linked cell cannot be asked
                    whether it has the ID. An agent that has that cell too does so only if `force` is the only field.
                  type: boolean
      responses:
        "200":
          description: The tenant exists. It did before or, after a long retry, the store cannot tell.
          content: {application/json: {schema: {$ref: "#/components/schemas/Done"}}}
        "201":
          description: This call has created the tenant.
          content: {application/json: {schema: {$ref: "#/components/schemas/Done"}}}
        "400": {$ref: "#/components/responses/BadInput"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Refused"}
        "410": {$ref: "#/components/responses/Moved"}
        "503": {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: showTenant
      summary: Describe a tenant
      description: The answer reflects every change that was complete before the call.
      responses:
        "200":
          description: The tenant.
          content: {application/json: {schema: {$ref: "#/components/schemas/Tenant"}}}
        "400": {$ref: "#/components/responses/BadInput"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Moved"}
        "503": {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: deleteTenant
      summary: Stop serving a tenant
      description: A repeat gives a bound again, while the tenant is among the last 200,000 that were deleted.
      responses:
        "200":
          description: The tenant is deleted.
          content: {application/json: {schema: {$ref: "#/components/schemas/Deleted"}}}
        "400": {$ref: "#/components/responses/BadInput"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "410": {$ref: "#/components/responses/Moved"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/tenants/{id}/limit:
    parameters: [{$ref: "#/components/parameters/id"}]
    put:
      operationId: limitTenant
      summary: Cap what a tenant may take in a second
      description: This replaces the whole limit, so a field that is left out sets no cap.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Limit"}}}
      responses:
        "200":
          description: The tenant has this limit.
          content: {application/json: {schema: {$ref: "#/components/schemas/Done"}}}
        "400": {$ref: "#/components/responses/BadInput"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "410": {$ref: "#/components/responses/Moved"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/tenants/{id}/advance:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      operationId: advanceTenant
      summary: Make a tenant's later timestamps exceed a value
      description: Nothing can undo it. A value that the tenant has passed changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [to]
              properties:
                to: {$ref: "#/components/schemas/Uint64"}
                force:
                  description: Allow a jump of over a day, or a value over ten years old.
                  type: boolean
      responses:
        "200":
          description: Every later timestamp of the tenant exceeds the value.
          content: {application/json: {schema: {$ref: "#/components/schemas/Done"}}}
        "400": {$ref: "#/components/responses/BadInput"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Moved"}
        "503": {$ref: "#/components/responses/Unavailable"}
components:
  parameters:
    id:
      name: id
      in: path
      required: true
      description: The tenant's ID, from 1.
      schema: {$ref: "#/components/schemas/Uint64"}
  schemas:
    Uint64:
      type: string
      pattern: "^[0-9]{1,20}$"
      example: "471600000000000000"
    Done:
      type: object
      required: [id]
      properties:
        id: {$ref: "#/components/schemas/Uint64"}
        advanced_to:
          description: |
            A create has put the tenant above this, since a cell that is restored, silent or lost may have got that far.
            Take a backup, as after any advance.
          allOf: [{$ref: "#/components/schemas/Uint64"}]
    Deleted:
      type: object
      required: [id, bound]
      properties:
        id: {$ref: "#/components/schemas/Uint64"}
        bound:
          description: No timestamp of the tenant exceeded it.
          allOf: [{$ref: "#/components/schemas/Uint64"}]
    Tenant:
      type: object
      required: [id, group, primary, ceiling, limit]
      properties:
        id: {$ref: "#/components/schemas/Uint64"}
        group: {$ref: "#/components/schemas/Uint64"}
        primary:
          description: The address of the server that issues its timestamps. It is empty while there is none.
          type: string
        ceiling:
          description: No timestamp that the tenant has had so far exceeds it.
          allOf: [{$ref: "#/components/schemas/Uint64"}]
        limit: {$ref: "#/components/schemas/Limit"}
    Limit:
      description: The most that a tenant may take in a second, over all its clients. 0 is no cap.
      type: object
      additionalProperties: false
      minProperties: 1
      properties:
        requests: {type: integer, format: int64, minimum: 0, maximum: 4294967295}
        values: {type: integer, format: int64, minimum: 0, maximum: 4294967295}
    Error:
      type: object
      required: [error]
      properties:
        error:
          description: The cause, and what to do about it, for a person.
          type: string
  responses:
    BadInput:
      description: The request is malformed, or the store refuses its timestamp. Nothing has changed.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Forbidden:
      description: The caller may not manage, the agent lacks --manage, or its certificate is not accepted.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    NotFound:
      description: The cluster has no such tenant.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Refused:
      description: The state of the tenant or of the cluster does not allow the change.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Moved:
      description: The tenant has left for a cell that the agent was not given.
      content:
        application/json:
          schema:
            type: object
            required: [error, moved_to]
            properties:
              error: {type: string}
              moved_to:
                type: object
                required: [name, founder, store]
                properties:
                  name: {type: string}
                  founder: {type: string, description: The ID of that cell's first cluster.}
                  store: {type: array, items: {type: string}, description: "Its members' addresses, if the agent knows them."}
    Unavailable:
      description: |
        The store did not answer, awaits its restore, or could not ask a linked cell. A change may have taken effect, or
        still do so. Repeat the call.
      headers:
        Retry-After: {required: true, schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
