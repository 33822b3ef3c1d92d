# Relative paths start at this file's directory.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # One job for each cluster. The alerts expect its name to start with "flowring".
  - job_name: flowring
    authorization:
      credentials_file: flowring.token  # flowring key token --monitoring
    # Off loopback, controllers use TLS. Copy tls/ca.pem from the cluster directory.
    # scheme: https
    # tls_config: {ca_file: ca.pem}
    static_configs:
      - targets: ["127.0.0.1:7400"]  # Every controller.
