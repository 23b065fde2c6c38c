# A Prometheus configuration. List every node by its own address, not by that of a proxy. The rules need the job name "mumble".
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - prometheus-rules.yml
scrape_configs:
  - job_name: mumble
    static_configs:
      - targets: [localhost:4000, localhost:4100, localhost:4200, localhost:4300]
