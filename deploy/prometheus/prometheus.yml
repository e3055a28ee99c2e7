# Scrapes one organization's own nodes. Replace the targets and the two file paths.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # The alert rules and the Grafana dashboard select this job name.
  - job_name: nilhaven
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/nilhaven-ca.pem
      # A node with http.tls.client_ca accepts the token below only with a client certificate.
      # cert_file: /etc/prometheus/nilhaven-client.pem
      # key_file: /etc/prometheus/nilhaven-client.key
    # Needed on an aggregator, for the series with a `member` label. Leave it out for member
    # nodes, where the token also authorizes queries and reports.
    authorization:
      credentials_file: /etc/prometheus/nilhaven-token
    static_configs:
      - targets: ["node0.example.org:8443", "node1.example.org:8443", "node2.example.org:8443"]
