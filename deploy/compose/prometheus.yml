global:
  scrape_interval: 5s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: tidewater
    static_configs:
      - targets: ["relay0:7400", "relay1:7400", "relay2:7400", "relay3:7400"]
      - targets: ["builder0:7400", "builder1:7400", "builder2:7400", "builder3:7400"]
      - targets: ["follower:7400"]
