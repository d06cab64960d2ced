# A cluster to try Rootline with: one node of each role over the stand-in store, at http://127.0.0.1:7400.
#   export ROOTLINE_TOKEN=$(openssl rand -hex 32)
#   docker compose --file deploy/compose.yml up --build --wait
name: rootline

x-container: &container
  build: { context: .., dockerfile: deploy/Dockerfile }
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  # The stand-in store does not catch signals, which a container's first process must.
  init: true
  ulimits: { nofile: 65536 }

x-node: &node
  <<: *container
  depends_on: [store]
  mem_limit: 3g
  stop_grace_period: 30s
  healthcheck:
    test: [CMD, curl, --fail, --silent, "http://127.0.0.1:7401/healthz"]
    interval: 2s
    start_period: 30s
  # Plain text stays on the project's own network, and on the host's loopback.
  environment:
    ROOTLINE_STORE: s3://rootline
    ROOTLINE_ENDPOINTS: http://store:9000
    ROOTLINE_LISTEN: 0.0.0.0:7401
    ROOTLINE_ADMIN_TOKEN: ${ROOTLINE_TOKEN:?set it to a secret of your own}
    ROOTLINE_ALLOW_PLAINTEXT: "1"
    ROOTLINE_ALLOW_PLAINTEXT_STORE: "1"
    AWS_ACCESS_KEY_ID: unchecked
    AWS_SECRET_ACCESS_KEY: unchecked

services:
  store:
    <<: *container
    command: store --dir /data --listen 0.0.0.0:9000 --allow-plaintext-store
    volumes: ["store:/data"]
  ingest:
    <<: *node
    command: serve --role ingest --advertise http://ingest:7401
  query:
    <<: *node
    command: serve --role query --advertise http://query:7401
    ports: ["127.0.0.1:7400:7401"]
  compact:
    <<: *node
    command: serve --role compact --advertise http://compact:7401

volumes:
  store:
