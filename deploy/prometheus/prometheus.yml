global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  # Every node's `http` address. Metrics name no key, so they need no token.
  - job_name: siteswitch
    scheme: https
    tls_config:
      ca_file: ca.pem
      server_name: siteswitch
    static_configs:
      - labels: { place: east }
        targets: [a.east.example.org:7101, a.east.example.org:7201, a.east.example.org:7301, a.east.example.org:7401]
      - labels: { place: west }
        targets: [a.west.example.org:7101, a.west.example.org:7201, a.west.example.org:7301, a.west.example.org:7401]
      - labels: { place: witness }
        targets: [witness.example.org:7101]

  # Every process that has a guard: Lorewiki, Django, a gateway or the guard over HTTP.
  - job_name: lorewiki
    static_configs:
      - labels: { place: east }
        targets: [web-0.east.example.org:8000]
      - labels: { place: west }
        targets: [web-0.west.example.org:8000]
