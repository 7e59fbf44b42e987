# One job is one cluster. The rules and the dashboard find it by a name that begins with "tso".
# These targets are those of `tso dev`:  prometheus --config.file=deploy/monitoring/prometheus.yml
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tso
    static_configs:
      - targets: [127.0.0.1:7001, 127.0.0.1:7002, 127.0.0.1:7003, 127.0.0.1:7004] # The store.
      - targets: [127.0.0.1:7101, 127.0.0.1:7102, 127.0.0.1:7103] # The servers.
    # List each agent's --metrics too, or no panel or alert shows what callers wait. That port never has TLS.
    #   - targets: [db-1.example.com:7090, db-2.example.com:7090]
    #     labels: {__scheme__: http}
    # Under TLS, run `tso cert --viewer prometheus`, list each process by the address that it advertises, and add:
    # scheme: https
    # tls_config:
    #   ca_file: certs/viewer-prometheus/ca.crt
    #   cert_file: certs/viewer-prometheus/tls.crt
    #   key_file: certs/viewer-prometheus/tls.key
