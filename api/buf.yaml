version: v2
lint:
  use: [STANDARD]
  ignore_only: # Every call about a cart answers with the same message.
    RPC_REQUEST_RESPONSE_UNIQUE: [cellstone/v1/inventory.proto]
    RPC_RESPONSE_STANDARD_NAME: [cellstone/v1/inventory.proto]
breaking:
  use: [WIRE_JSON]
