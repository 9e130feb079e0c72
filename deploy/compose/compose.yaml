# Four relays and four builders, with a follower, traffic, Prometheus and Grafana. For trying things out: all the keys share a volume.
#
#   docker compose up --build        relay0 is at :7400, builder0 at :7401, the follower at :7402, Prometheus at :9090, Grafana at :3000
#   for i in 0 1 2 3; do docker compose exec builder$i tidewater launch; done    once, to begin the chain
#   docker compose kill builder3     the chain goes on
#   docker compose down --volumes
name: tidewater

x-node: &node
  image: tidewater
  pull_policy: never
  depends_on:
    genesis: {condition: service_completed_successfully}
  volumes: ["network:/etc/tidewater:ro", /data]
  restart: unless-stopped
  stop_grace_period: 15s

# A builder is healthy once it has all its batches. Wipe or replace one only while the others are.
x-builder: &builder
  <<: *node
  healthcheck:
    test: [CMD, wget, -qO, /dev/null, "http://127.0.0.1:7400/syncz"]
    interval: 5s
    start_period: 1m

services:
  genesis:
    build: ../..
    image: tidewater
    working_dir: /etc/tidewater
    entrypoint: [sh, /genesis.sh]
    volumes: ["network:/etc/tidewater", "./genesis.sh:/genesis.sh:ro"]

  relay0: {<<: *node, command: relay --key /etc/tidewater/relay0.key, ports: ["127.0.0.1:7400:7400"]}
  relay1: {<<: *node, command: relay --key /etc/tidewater/relay1.key}
  relay2: {<<: *node, command: relay --key /etc/tidewater/relay2.key}
  relay3: {<<: *node, command: relay --key /etc/tidewater/relay3.key}
  builder0: {<<: *builder, command: builder --key /etc/tidewater/builder0.key, ports: ["127.0.0.1:7401:7400"]}
  builder1: {<<: *builder, command: builder --key /etc/tidewater/builder1.key}
  builder2: {<<: *builder, command: builder --key /etc/tidewater/builder2.key}
  builder3: {<<: *builder, command: builder --key /etc/tidewater/builder3.key}

  follower:
    <<: *node
    command: follow --from builder0:7400,builder1:7400,builder2:7400,builder3:7400 --relay relay0:7400,relay1:7400,relay2:7400,relay3:7400
    ports: ["127.0.0.1:7402:7400"]

  traffic:
    <<: *node
    init: true
    entrypoint: [sh, -c]
    command:
      - >-
        while sleep 0.2; do
        tidewater submit --genesis /etc/tidewater/genesis.json --relay http://relay0:7400 --relay http://relay1:7400 >/dev/null;
        done

  prometheus:
    image: prom/prometheus:v3.5.0
    volumes: ["./prometheus.yml:/etc/prometheus/prometheus.yml:ro", "../alerts.yml:/etc/prometheus/alerts.yml:ro"]
    ports: ["127.0.0.1:9090:9090"]

  grafana:
    image: grafana/grafana:12.1.0
    environment:
      GF_AUTH_ANONYMOUS_ENABLED: "true"
      GF_DASHBOARDS_DEFAULT_HOME_DASHBOARD_PATH: /etc/grafana/dashboard.json
    volumes:
      - ./datasource.yml:/etc/grafana/provisioning/datasources/prometheus.yml:ro
      - ../dashboard.json:/etc/grafana/dashboard.json:ro
    ports: ["127.0.0.1:3000:3000"]

volumes:
  network:
