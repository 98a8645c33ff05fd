# A trial cluster on one Linux machine, with its repair and a backup that follows it:
#   INSTEP_HOST=the.name.that.devices.dial docker compose -f deploy/compose.yml up
# The nodes take the machine's ports 7400 to 7402, and serve their status pages on 127.0.0.1:7500 to 7502.
# Run commands in the container that has the admin key:  docker compose -f deploy/compose.yml exec repair instep cluster status /cluster
name: instep

x-instep: &instep
  image: instep
  pull_policy: never
  network_mode: host
  restart: unless-stopped
  # No node waits for another's health: each is ready only once it has heard from the others.
  depends_on: { init: { condition: service_completed_successfully } }
  ulimits: { nofile: 131072 }

services:
  # It makes the cluster the first time, and gives each node its own key alone.
  init:
    image: instep
    build: { context: .., dockerfile: deploy/Dockerfile }
    user: "0"
    network_mode: none
    environment: { HOST: "${INSTEP_HOST:-127.0.0.1}" }
    entrypoint:
      - sh
      - -ec
      - |
        [ -e /cluster/cluster.toml ] || instep cluster init /cluster --node "$$HOST:7400" "$$HOST:7401" "$$HOST:7402"
        for n in 0 1 2; do
          cp /cluster/cluster.toml /nodes/$$n/
          cp /cluster/node-$$n.key /nodes/$$n/node.key
          chown 10001:10001 /nodes/$$n /nodes/$$n/cluster.toml /nodes/$$n/node.key
        done
        chown -R 10001:10001 /cluster /keys
    volumes: ["cluster:/cluster", "backup-key:/keys", "node0:/nodes/0", "node1:/nodes/1", "node2:/nodes/2"]

  node0:
    <<: *instep
    command: node run --cluster /node/cluster.toml --key /node/node.key --data /node/data --listen 0.0.0.0:7400 --http 127.0.0.1:7500
    volumes: ["node0:/node"]
  node1:
    <<: *instep
    command: node run --cluster /node/cluster.toml --key /node/node.key --data /node/data --listen 0.0.0.0:7401 --http 127.0.0.1:7501
    volumes: ["node1:/node"]
  node2:
    <<: *instep
    command: node run --cluster /node/cluster.toml --key /node/node.key --data /node/data --listen 0.0.0.0:7402 --http 127.0.0.1:7502
    volumes: ["node2:/node"]

  repair:
    <<: *instep
    init: true
    entrypoint:
      - sh
      - -c
      - |
        until instep cluster backup-key add /cluster /keys; do sleep 2; done
        while :; do instep cluster repair /cluster; instep cluster expire /cluster --yes; sleep 60; done
    volumes: ["cluster:/cluster", "backup-key:/keys"]

  # It ends, and is started again, until it has its key. For a bucket, set INSTEP_BACKUP=s3://BUCKET/PREFIX and the AWS_* variables.
  backup:
    <<: *instep
    init: true
    command: cluster backup /keys ${INSTEP_BACKUP:-/var/lib/instep/backup} --follow
    environment: [AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY]
    volumes: ["backup-key:/keys:ro", "backup:/var/lib/instep"]

volumes: { cluster: {}, backup-key: {}, backup: {}, node0: {}, node1: {}, node2: {} }
