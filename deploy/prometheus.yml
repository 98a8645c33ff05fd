# A Prometheus for one cluster. Its nodes have to serve --http on an address that this machine can reach.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: instep
    static_configs:
      # List the nodes of the map. A spare has no metrics until it is needed, and `instep cluster repair` watches it.
      - targets: ["a.example:7500", "b.example:7500", "c.example:7500"]
